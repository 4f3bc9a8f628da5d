// When an epoch is final, and when its withdrawals can be claimed.

import { formatCount, formatDuration, formatInteger } from "./format.js";
import { describeProblem, describeRelay } from "./portal.js";
import { callMethod } from "./rpc.js";
import { loadConfig, loadL1Status, loadSummary, lookUpInBridge, state } from "./state.js";

/** @typedef {{ state: string, headline: string, explanation: string }} Answer The state selects the color. */

/** @param {string} color @param {string} headline @param {string} explanation @returns {Answer} */
export function createAnswer(color, headline, explanation) {
  return { state: color, headline, explanation };
}

/** @param {bigint} block */
export async function findEpochOfBlock(block) {
  const { genesis } = await loadConfig();
  const offset = block - BigInt(genesis.anchorBlock ?? 0);
  return offset > 0n ? (offset - 1n) / BigInt(genesis.blocksPerEpoch) + 1n : 0n;
}

/** @param {bigint} number an epoch @returns {Promise<Answer>} */
export async function loadSettlement(number) {
  // A withdrawal from before the anchor block is proven against the root of epoch 1.
  const provingEpoch = number > 0n ? number : 1n;
  const [l1, summary, bridge, config] = await Promise.all([
    loadL1Status(),
    loadSummary(),
    state.l1 ? undefined : lookUpInBridge("bridge"),
    loadConfig(),
  ]);
  // A portal ignores both of these. A bridge releases only what both permit.
  const controls = l1 ? [] : [summary.bridge, bridge?.control ?? summary.bridge];
  const denial = controls.find(({ deniedEpoch }) => BigInt(deniedEpoch) > 0n && provingEpoch >= BigInt(deniedEpoch));
  if (denial) {
    const explanation = `A guardian has denied the roots from epoch ${formatInteger(denial.deniedEpoch)} on. `;
    return createAnswer("error", "Denied", `${explanation}Claim withdrawals in the deployment that replaces this one.`);
  }
  const isPaused = controls.some(({ paused }) => paused);
  const epoch = await loadUnresolvedEpoch(provingEpoch, summary);
  let answer = epoch && describeEpoch(epoch, isPaused || l1 ? undefined : bridge, config);
  if (answer && number === 0n) {
    answer = createAnswer("pending", "Final, not claimable yet", `Its withdrawals need epoch 1: ${answer.headline}.`);
  }
  const problem = l1 && describeProblem(l1);
  if (problem) return { ...problem, explanation: `${problem.explanation} The root: ${answer?.headline ?? "Final"}.` };
  if (isPaused) {
    const explanation = "Nothing can be claimed until a guardian resumes the bridge.";
    return createAnswer("warning", "Bridge paused", `${explanation} The root: ${answer?.headline ?? "Final"}.`);
  }
  if (answer) return answer;
  if (state.isUncertified && !(await callMethod("getRoot", provingEpoch).catch(() => null))) {
    const explanation = "The root has resolved, but no majority of the voters has confirmed it.";
    return createAnswer("warning", "Waiting for a certificate", explanation);
  }
  if (l1) return describeRelay(l1, provingEpoch);
  if (bridge?.paidOnL1) return createAnswer("resolved", "Final", "A portal pays, and this replica does not read it.");
  if (bridge && !summary.bridge.open && Number(config.ruleVersion) > 1) {
    return createAnswer("warning", "Final, not claimable yet", "A guardian has yet to import the earlier releases.");
  }
  return describeHold(bridge, bridge && (await lookUpInBridge("hold", provingEpoch)));
}

/**
 * Returns undefined for a resolved epoch. That answer needs no quorum.
 * @param {bigint} number @param {Api.Summary} summary
 */
async function loadUnresolvedEpoch(number, summary) {
  if (number <= BigInt(summary.resolvedEpoch)) return undefined;
  if (state.failure && (await callMethod("getRoot", number))) return undefined;
  const epoch = await callMethod("getEpoch", number);
  return epoch.state === "resolved" ? undefined : epoch;
}

/** @param {Api.Bridge | undefined} bridge @param {Api.Hold | null | undefined} hold */
function describeHold(bridge, hold) {
  if (!bridge || hold === undefined) {
    return createAnswer(
      "resolved",
      "Final",
      "Withdrawals also wait for the bridge's hold, and this replica has no answer from a bridge.",
    );
  }
  if ((bridge.notReadyCause && !(bridge.lacksLaterRoot && hold)) || bridge.haltCause) {
    return createAnswer("warning", "Final, not claimable yet", "The bridge is not ready to release withdrawals.");
  }
  const holdLeftMs = Number(hold?.holdLeftMs ?? bridge.holdMs);
  if (!hold || holdLeftMs > 0) {
    return createAnswer(
      "pending",
      `Claimable in ${formatDuration(holdLeftMs)}`,
      "The root is final, and the bridge holds withdrawals until then.",
    );
  }
  return createAnswer("resolved", "Final and claimable", "The bridge's hold has ended.");
}

/** @param {Api.Epoch} epoch @param {Api.Bridge | undefined} bridge @param {Api.Config} config */
function describeEpoch(epoch, bridge, { parameters }) {
  const windowText = formatDuration(Number(parameters.windowMs));
  const timeLeft = formatDuration(Number(epoch.timeLeftMs));
  if (epoch.awaitsEndorsement) {
    const explanation = `Without a vanguard's endorsement or a validity proof, the root is final in ${timeLeft}.`;
    return createAnswer("warning", "Waiting for an endorsement", explanation);
  }
  switch (epoch.state) {
    case "pending":
      if (!bridge)
        return createAnswer(
          "pending",
          `Final in ${timeLeft}`,
          `That holds unless it is disputed. Withdrawals then wait for the ${state.l1 ? "portal" : "bridge"}.`,
        );
      return createAnswer(
        "pending",
        `Claimable in ${formatDuration(Number(epoch.timeLeftMs) + Number(bridge.holdMs))}`,
        `Unless it is disputed, the root is final in ${timeLeft}. The bridge's hold follows.`,
      );
    case "disputed":
      return createAnswer(
        "disputed",
        "Disputed",
        `Proofs must reduce its ${formatCount(epoch.claimCount, "claim")} to one.`,
      );
    case "blocked":
      return createAnswer(
        "blocked",
        "After an earlier dispute",
        "Epochs resolve in order, and an earlier one is disputed.",
      );
    case "sealed":
      return createAnswer("sealed", "Not proposed yet", `Its ${windowText} window starts with the first proposal.`);
    default:
      return createAnswer(
        "unsealed",
        "Not sealed yet",
        `Its ${windowText} window starts once it is sealed and proposed.`,
      );
  }
}
