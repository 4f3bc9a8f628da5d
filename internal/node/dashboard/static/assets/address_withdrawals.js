// The withdrawals from or to an address, paid or not, with the state of each.

import { createHighlight, createLink, createParagraph, createShortHash, createTable } from "./components.js";
import { formatAmount, formatInteger } from "./format.js";
import { loadPortalAnswer } from "./portal.js";
import { callMethod, lookUpValue } from "./rpc.js";
import { createAnswer, findEpochOfBlock, loadSettlement, loadUnconfirmedAnswer } from "./settlement.js";
import { loadL1Status } from "./state.js";
/** @import { Answer } from "./settlement.js" */

/** @typedef {{ rows: (Api.ListedWithdrawal & { answer: Answer })[], next: Api.Hex | null }} Listing */

/** A paid withdrawal is read from L1 again only after this time, which bounds the effect of a reorganization. */
const portalCacheMs = 60_000;
/** @type {Map<Api.Hex, Answer>} */
const portalPayments = new Map();

/**
 * Returns undefined if no rollup node answers.
 * @param {Api.Hex} address @param {bigint} cursor
 * @returns {Promise<Listing | undefined>}
 */
export async function loadListing(address, cursor = 0n) {
  const [page, l1] = await Promise.all([lookUpValue("withdrawals", address, cursor), loadL1Status()]);
  if (!page) return undefined;
  /** @type {Map<bigint, Promise<Answer>>} */
  const settlements = new Map();
  const rows = page.items.map(async (item) => {
    const epoch = await findEpochOfBlock(BigInt(item.blockNumber));
    const answer = await (l1 ? loadPortalPayment(l1, item, epoch) : loadBridgePayment(item));
    if (answer) return { ...item, answer };
    const settlement = settlements.get(epoch) ?? loadSettlement(epoch);
    settlements.set(epoch, settlement);
    return { ...item, answer: await settlement };
  });
  return { rows: await Promise.all(rows), next: page.next };
}

/** Returns undefined if the epoch gives the answer. @param {Api.ListedWithdrawal} item */
async function loadBridgePayment({ paid, withdrawalHash }) {
  if (paid) return createAnswer("ok", "Paid", "The bridge has paid it.");
  const release = paid === null && (await callMethod("getRelease", withdrawalHash));
  return release ? loadUnconfirmedAnswer(release) : undefined;
}

/** @param {Api.L1Status} l1 @param {Api.ListedWithdrawal} item @param {bigint} epoch */
async function loadPortalPayment(l1, item, epoch) {
  if (epoch > BigInt(l1.relayedEpoch) && l1.problems.length === 0) return undefined;
  const hash = item.withdrawalHash;
  const answer = portalPayments.get(hash) ?? (await loadPortalAnswer(l1, hash, item));
  if (answer?.state === "ok" && !portalPayments.has(hash)) {
    portalPayments.set(hash, answer);
    setTimeout(() => portalPayments.delete(hash), portalCacheMs);
  }
  return answer;
}

/** @param {Api.Hex} address @param {Listing | undefined} listing */
export function createListingTable(address, listing) {
  if (!listing) return [createParagraph("placeholder", "This replica has no answer from a rollup node.")];
  const rows = listing.rows.map(({ transactionHash, target, value, transfer, answer }) => [
    createLink(`withdrawal/${transactionHash}`, createShortHash(transactionHash)),
    transfer?.tokenAmount ? `${formatInteger(transfer.tokenAmount)} token units` : formatAmount(value),
    createLink(`address/${transfer?.recipient ?? target}`, createShortHash(transfer?.recipient ?? target)),
    createHighlight(answer.state, answer.headline),
  ]);
  const emptyText = listing.next ? "None is in these blocks." : "None is from or to this address.";
  return [
    createTable(["Transaction", "Amount", "Recipient", "State"], rows, emptyText),
    listing.next ? createParagraph("note", createLink(`withdrawals/${address}/${BigInt(listing.next)}`, "Older")) : "",
  ];
}
