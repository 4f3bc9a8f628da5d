// The answer to "When is my block final?".

import { createHighlight, createLink, createParagraph } from "./components.js";
import { setContent } from "./dom.js";
import { formatCount, formatDuration, formatInteger } from "./format.js";
import { callMethod, catchRpcError } from "./rpc.js";
/** @import { Content } from "./dom.js" */
/** @import { Clock } from "./tree.js" */

/** @typedef {{ block: bigint, epoch: Api.Epoch, finalAtMs: number } | Error | undefined} Finality */

/**
 * @param {string} text a decimal or hex block number, as typed
 * @param {number} nowMs arbiter time
 * @param {Finality} previous is kept if it says that the same block is final, which no outage changes
 * @returns {Promise<Finality>}
 */
export async function loadFinality(text, nowMs, previous) {
  if (text.trim() === "") return undefined;
  const digits = text.trim().replace(/[,_]/g, "");
  if (!/^(\d+|0x[\da-f]+)$/i.test(digits) || BigInt(digits) >= 2n ** 64n) {
    return new Error(`"${text}" is not a block number. Enter an integer from 0 to 2^64 - 1.`);
  }
  const block = BigInt(digits);
  if (!(previous instanceof Error) && previous?.block === block && previous.epoch.state === "resolved") return previous;
  return callMethod("getRootForBlock", block).then((epoch) => ({ block, epoch, finalAtMs: nowMs + Number(epoch.timeLeftMs) }), catchRpcError);
}

/** @param {Finality} finality @param {Clock} clock */
export function renderFinality(finality, { nowMs, windowMs }) {
  if (!finality) {
    return setContent("finality", createParagraph("muted", "A block is final once the root of its epoch has resolved. A bridge can then release the block's withdrawals."));
  }
  if (finality instanceof Error) {
    return setContent("finality", createParagraph("value", createHighlight("error", "Unknown")), createParagraph("muted", finality.message));
  }
  const { block, epoch, finalAtMs } = finality;
  const [answer, explanation] = describeEpoch(epoch, Math.max(0, finalAtMs - nowMs), windowMs);
  setContent(
    "finality",
    createParagraph("value", createHighlight(epoch.state, answer)),
    createParagraph("muted", `Block ${formatInteger(block)} is in epoch ${formatInteger(epoch.epoch)}. `, explanation),
  );
}

/** @param {Api.Epoch} epoch @param {number} timeLeftMs @param {number} windowMs @returns {[string, Content]} */
function describeEpoch(epoch, timeLeftMs, windowMs) {
  switch (epoch.state) {
    case "resolved":
      return ["Final", createLink(`root/${Number(epoch.epoch)}`, "View the certificate")];
    case "pending":
      return [`In ${formatDuration(timeLeftMs)}`, "Its claim resolves then, unless it is disputed."];
    case "disputed":
      return ["Disputed", `Proofs must reduce its ${formatCount(epoch.claimCount, "claim")} to one.`];
    case "blocked":
      return ["After an earlier dispute", "Epochs resolve in order, and an earlier one is disputed."];
    case "sealed":
      return ["Not proposed yet", `Its ${formatDuration(windowMs)} window starts with the first proposal.`];
    case "unsealed":
      return ["Not sealed yet", `Its ${formatDuration(windowMs)} window starts once it is sealed and proposed.`];
  }
}
