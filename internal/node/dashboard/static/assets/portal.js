// The last steps of a withdrawal in a deployment whose portal on L1 pays.

import { formatAmount, formatDuration } from "./format.js";
import { lookUpValue } from "./rpc.js";
/** @import { Answer } from "./settlement.js" */

/** @type {Record<string, string>} */
export const problemTitles = {
  l1_unavailable: "L1 state unknown",
  not_attached: "Portal not attached",
  not_respected: "Portal trusts other roots",
  factory_replaced: "Portal has a new factory",
  factory_misconfigured: "L1 refuses roots",
  roots_delayed: "Roots not reaching L1",
  game_void: "Latest root voided on L1",
  portal_paused: "Portal paused",
  pause_misconfigured: "Monitors cannot pause",
  pause_expiring: "Pause expiring",
  portal_underfunded: "Portal underfunded",
};

const finalizeHint = 'Unless a finalizer pays it, run "arbiter l1 finalize HASH", or use an OP Stack wallet.';
const paymentBlockers = ["l1_unavailable", "not_attached", "factory_replaced", "not_respected", "portal_paused"];

/** @param {Api.L1Status} l1 @param {string[]} kinds @returns {Answer | undefined} */
export function describeProblem(l1, kinds = paymentBlockers) {
  const problem = l1.problems.find(({ kind }) => kinds.includes(kind));
  if (!problem) return undefined;
  return { state: "warning", headline: problemTitles[problem.kind], explanation: `Cause: ${problem.detail}.` };
}

/** @param {Api.L1Status} l1 @param {bigint} epoch a resolved epoch @returns {Answer} */
export function describeRelay(l1, epoch) {
  if (epoch > BigInt(l1.relayedEpoch)) {
    const explanation = "A relayer normally delivers the root within two L1 blocks.";
    const problem = describeProblem(l1, ["factory_misconfigured", "roots_delayed"]);
    return problem ?? { state: "pending", headline: "Final, on the way to L1", explanation };
  }
  const delay = formatDuration(Number(l1.withdrawalDelayMs));
  const explanation = `The portal pays a withdrawal ${delay} after its proof. ${finalizeHint}`;
  return describeProblem(l1, ["game_void"]) ?? { state: "resolved", headline: "Final and on L1", explanation };
}

/**
 * Returns undefined if the withdrawal's epoch gives the whole answer.
 * @param {Api.L1Status} l1 @param {Api.Hex} hash @param {Api.Payment} payment
 * @returns {Promise<Answer | undefined>}
 */
export async function loadPortalAnswer(l1, hash, { value }) {
  const record = await lookUpValue("portal", hash);
  if (!record) {
    const explanation = "This replica has no answer from its L1 node.";
    return { state: "warning", headline: problemTitles.l1_unavailable, explanation };
  }
  if (record.paid) return { state: "ok", headline: "Finalized", explanation: "The portal has finalized and paid it." };
  if (record.held) {
    const explanation = "The portal's bridge hook holds it until the chain's operator releases it.";
    return { state: "warning", headline: "Held by the chain", explanation };
  }
  if (record.replayable) {
    const explanation = "The portal has finalized it, but the messenger's call failed. Anyone can repeat relayMessage.";
    return { state: "error", headline: "Message failed", explanation };
  }
  if (record.paid === false) {
    const explanation = "The portal has finalized it, but its call to the target failed and cannot be repeated.";
    return { state: "error", headline: "Payment failed", explanation };
  }
  if (record.finalized) {
    const explanation = "The portal has finalized it. The L1 node serves no log that shows whether it was paid.";
    return { state: "resolved", headline: "Finalized", explanation };
  }
  if (describeProblem(l1)) return undefined;
  if (BigInt(l1.portalBalance) < BigInt(value)) {
    const explanation = `It has only ${formatAmount(l1.portalBalance)}. Finalizing this withdrawal now would lose it.`;
    return { state: "error", headline: problemTitles.portal_underfunded, explanation };
  }
  if (record.timeLeftMs === null) return undefined;
  const timeLeftMs = Number(record.timeLeftMs);
  if (timeLeftMs === 0) return { state: "resolved", headline: "Ready to finalize", explanation: finalizeHint };
  const explanation = "It is proven, and within the portal's delay.";
  return { state: "pending", headline: `Ready to finalize in ${formatDuration(timeLeftMs)}`, explanation };
}
