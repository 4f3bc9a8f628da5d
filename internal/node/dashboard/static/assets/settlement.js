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
    return createAnswer("error", "Denied", `${explanation}The deployment that replaces this one pays withdrawals.`);
  }
  const isPaused = controls.some(({ paused }) => paused);
  const epoch = await loadUnresolvedEpoch(provingEpoch, summary);
  let answer = epoch && describeEpoch(epoch, isPaused || l1 ? undefined : bridge, l1, config);
  if (answer && number === 0n) {
    answer = createAnswer("pending", "Final, not claimable yet", `Its withdrawals need epoch 1: ${answer.headline}.`);
  }
  const problem = l1 && describeProblem(l1);
  if (problem) return { ...problem, explanation: `${problem.explanation} The root: ${answer?.headline ?? "Final"}.` };
  if (isPaused) {
    const explanation = "Nothing is paid until a guardian resumes the bridge.";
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
  return describeHold(provingEpoch, bridge, bridge && (await lookUpInBridge("hold", provingEpoch)));
}

/** The arbiter's list is no evidence of a payment, because a bridge can hold a release. @param {Api.Release} release */
export async function loadUnconfirmedAnswer({ number, epoch }) {
  const deniedEpoch = BigInt((await loadSummary()).bridge.deniedEpoch);
  const listing = `The arbiter lists it as release ${formatInteger(number)}`;
  if (deniedEpoch > 0n && BigInt(epoch) >= deniedEpoch) {
    const explanation = `${listing}, but its root is denied. It is paid only if a bridge's hold had ended before that.`;
    return createAnswer("error", "Denied, payment not confirmed", explanation);
  }
  const explanation = `${listing}. No bridge reports its payment, which a hold or a pause can delay.`;
  return createAnswer("pending", "Released, payment not confirmed", explanation);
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

/** @param {Api.Bridge} bridge */
function getOutcome(bridge) {
  return bridge.paysAutomatically ? "Paid" : "Claimable";
}

/** @param {bigint} epoch @param {Api.Bridge | undefined} bridge @param {Api.Hold | null | undefined} hold */
function describeHold(epoch, bridge, hold) {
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
      `${getOutcome(bridge)} in ${formatDuration(holdLeftMs)}`,
      "The root is final, and the bridge holds withdrawals until then.",
    );
  }
  if (bridge.paysAutomatically && epoch > BigInt(bridge.paidEpoch ?? 0)) {
    return createAnswer("resolved", "Final and being paid", "The bridge's hold has ended, and it pays by itself.");
  }
  if (bridge.paysAutomatically) return createAnswer("resolved", "Final and released", "The bridge's hold has ended.");
  return createAnswer("resolved", "Final and claimable", "The bridge's hold has ended.");
}

/**
 * Returns the expected time until the payment, or else until the root is final.
 * @param {number} finalInMs @param {Api.Bridge | undefined} bridge @param {Api.L1Status | null} l1
 * @param {string} step what the epoch waits for, if its window has not started
 */
function describeCountdown(finalInMs, bridge, l1, step = "") {
  const formatTime = (/** @type {number} */ timeMs) => `${step && "about "}${formatDuration(timeMs)}`;
  if (bridge) {
    const headline = `${getOutcome(bridge)} in ${formatTime(finalInMs + Number(bridge.holdMs))}`;
    const explanation = `Unless it is disputed, the root is final in ${formatTime(finalInMs)}.`;
    return createAnswer("pending", headline, `${step}${explanation} The bridge's hold follows.`);
  }
  const payer = l1
    ? `the portal, which can pay them in about ${formatDuration(finalInMs + Number(l1.withdrawalDelayMs))}`
    : "the bridge";
  const explanation = `${step}That holds unless it is disputed. Withdrawals then wait for ${payer}.`;
  return createAnswer("pending", `Final in ${formatTime(finalInMs)}`, explanation);
}

/** Returns undefined while the rollup is down. @param {Api.Epoch} epoch */
function estimateSealMs({ l2BlockNumber }) {
  if (!state.schedule || state.outages?.some(({ service }) => service === "rollup")) return undefined;
  const blockCount = Math.max(0, Number(l2BlockNumber) - Number(state.schedule.finalizedBlock));
  return (blockCount * Number(state.schedule.blockIntervalNs)) / 1e6;
}

/**
 * @param {Api.Epoch} epoch @param {Api.Bridge | undefined} bridge @param {Api.L1Status | null} l1
 * @param {Api.Config} config
 */
function describeEpoch(epoch, bridge, l1, { parameters }) {
  const windowMs = Number(parameters.windowMs);
  const timeLeft = formatDuration(Number(epoch.timeLeftMs));
  if (epoch.awaitsEndorsement) {
    const explanation = `Without a vanguard's endorsement or a validity proof, the root is final in ${timeLeft}.`;
    return createAnswer("warning", "Waiting for an endorsement", explanation);
  }
  switch (epoch.state) {
    case "pending":
      return describeCountdown(Number(epoch.timeLeftMs), bridge, l1);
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
      return describeCountdown(windowMs, bridge, l1, "Not proposed yet. ");
  }
  const sealMs = estimateSealMs(epoch);
  if (sealMs !== undefined) return describeCountdown(sealMs + windowMs, bridge, l1, "Not sealed yet. ");
  const explanation = `Its ${formatDuration(windowMs)} window starts once it is sealed and proposed.`;
  return createAnswer("unsealed", "Not sealed yet", explanation);
}
