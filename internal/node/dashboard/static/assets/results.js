// One search result for each kind of subject. A subject's own view starts with the same result.

import { abbreviateHash } from "./abbreviations.js";
import { createHighlight, createLink, createParagraph } from "./components.js";
import { createElement } from "./dom.js";
import { formatAmount, formatCount, formatDuration, formatInteger } from "./format.js";
import { scanList } from "./lists.js";
import { loadPortalAnswer } from "./portal.js";
import { callMethod, catchRpcError, lookUpValue } from "./rpc.js";
import { createAnswer, findEpochOfBlock, loadSettlement, loadUnconfirmedAnswer } from "./settlement.js";
import { loadConfig, loadL1Status, loadSummary, lookUpInBridge } from "./state.js";
import { getDeadlineMs, needsEndorsement } from "./tree.js";
import { describeTransfer, listWithdrawals } from "./withdrawal.js";
/** @import { Content } from "./dom.js" */
/** @import { Listing } from "./address_withdrawals.js" */
/** @import { Answer } from "./settlement.js" */
/** @import { Transfer } from "./withdrawal.js" */

/** The transaction that each looked-up hash has led to, which saves three round trips. @type {Map<Api.Hex, Api.Hex>} */
const transactionHashes = new Map();

/** @param {Content[]} subject @param {Answer} answer */
export function createResult(subject, { state, headline, explanation }) {
  return createElement(
    "div",
    { class: "result" },
    createParagraph("", ...subject),
    createParagraph("value", createHighlight(state, headline)),
    createParagraph("muted", explanation),
  );
}

/** @param {bigint | Api.Hex} epoch @param {string} label */
export function createEpochLink(epoch, label = "epoch") {
  return createLink(`epoch/${BigInt(epoch)}`, `${label} ${formatInteger(epoch)}`);
}

/** @param {bigint} epoch */
export async function loadEpochResult(epoch) {
  return createResult([createEpochLink(epoch, "Epoch")], await loadSettlement(epoch));
}

/** @param {bigint} block */
export async function loadBlockResult(block) {
  const epoch = await findEpochOfBlock(block);
  const link = createLink(`block/${block}`, `Block ${formatInteger(block)}`);
  return createResult([link, " in ", createEpochLink(epoch)], await loadSettlement(epoch));
}

/** @param {string} explanation */
export function createNotFoundResult(explanation) {
  return createResult([], createAnswer("error", "Not found", explanation));
}

/**
 * Describes the withdrawal or the transaction with a hash.
 * @param {Api.Hex} hash
 * @param {() => Promise<Element | undefined>} findOtherResult is called if there is none
 */
export async function loadTransactionResult(hash, findOtherResult = async () => undefined) {
  const [receipt, l1] = await Promise.all([loadReceipt(hash), loadL1Status()]);
  if (!receipt) {
    const otherResult = (l1 ? undefined : await loadReleaseResult(hash, hash)) ?? (await findOtherResult());
    if (otherResult) return otherResult;
    if (receipt === null) {
      const hint = "For a withdrawal on an OP Stack chain, enter the hash of its L2 transaction.";
      return createNotFoundResult(`No transaction, recent root or recent claim has this hash. ${hint}`);
    }
    const explanation = "This replica has no answer from a rollup node about this hash.";
    return createResult([], createAnswer("warning", "No answer yet", explanation));
  }
  const epoch = await findEpochOfBlock(BigInt(receipt.blockNumber));
  const createLocation = () => [` in block ${formatInteger(receipt.blockNumber)} of `, createEpochLink(epoch)];
  const withdrawals = listWithdrawals(receipt.logs);
  if (withdrawals.length === 0) {
    const link = createLink(`transaction/${hash}`, `Transaction ${abbreviateHash(hash)}`);
    const failure = createAnswer("error", "Failed", "It reverted, so it has withdrawn nothing.");
    return createResult([link, ...createLocation()], receipt.status === "0x0" ? failure : await loadSettlement(epoch));
  }
  const results = withdrawals.map(async (withdrawal) => {
    const releaseResult = l1 ? undefined : await loadReleaseResult(hash, withdrawal.hash);
    if (releaseResult) return releaseResult;
    const portalAnswer = l1 && (await loadPortalAnswer(l1, withdrawal.hash, withdrawal));
    const subject = [...describeWithdrawal(hash, withdrawal.hash, withdrawal.transfer), ...createLocation()];
    return createResult(subject, portalAnswer ?? (await loadSettlement(epoch)));
  });
  return results.length === 1 ? results[0] : createElement("div", {}, ...(await Promise.all(results)));
}

/** @param {Api.Hex} hash that of a transaction or of a withdrawal */
export function isKnownTransaction(hash) {
  return transactionHashes.has(hash);
}

/** Only the reference rollup also finds a transaction by its withdrawal's hash. @param {Api.Hex} hash */
async function loadReceipt(hash) {
  let transactionHash = transactionHashes.get(hash) ?? hash;
  let receipt = await lookUpValue("receipt", transactionHash);
  const withdrawal = receipt === null && (await lookUpValue("withdrawal", hash));
  if (withdrawal) {
    transactionHash = withdrawal.transactionHash;
    receipt = await lookUpValue("receipt", transactionHash);
  }
  if (receipt) transactionHashes.set(hash, transactionHash);
  else transactionHashes.delete(hash);
  return receipt;
}

/** Returns undefined unless the withdrawal has a release. @param {Api.Hex} query @param {Api.Hex} hash */
async function loadReleaseResult(query, hash) {
  // The arbiter's failure matters only without a payment.
  const listing = callMethod("getRelease", hash);
  listing.catch(catchRpcError);
  const payment = await lookUpInBridge("release", hash);
  const release = payment ?? (await listing);
  if (!release) return undefined;
  const answer = payment
    ? createAnswer("ok", "Paid", `The bridge paid it as release ${formatInteger(release.number)}.`)
    : await loadUnconfirmedAnswer(release);
  return createResult(describeWithdrawal(query, hash, release), answer);
}

/** @param {Api.Hex} query the hash that found it @param {Api.Hex} hash @param {Transfer} transfer */
function describeWithdrawal(query, hash, transfer) {
  const link = createLink(`withdrawal/${query}`, `Withdrawal ${abbreviateHash(hash, query)}`);
  return [link, ...describeTransfer(transfer)];
}

/** @param {Api.Claim} claim */
export async function loadClaimResult(claim) {
  const subject = [
    createLink(`claim/${claim.id}`, `Claim ${abbreviateHash(claim.id)}`),
    " in ",
    createEpochLink(claim.epoch),
  ];
  if (claim.status !== "pending") return createResult(subject, createStatusAnswer(claim.status));
  return createResult(subject, createAnswer("pending", "Pending", await describePendingClaim(claim)));
}

/** @param {string} status that of a claim which is not pending */
export function createStatusAnswer(status) {
  return createAnswer(status, status[0].toUpperCase() + status.slice(1), statusExplanations[status]);
}

/** @type {Record<string, string>} */
const statusExplanations = {
  resolved: "Its root is the final root of its epoch.",
  faulty: "A proof has convicted it, and its backers are eliminated.",
  cancelled: "All its backers were eliminated for other claims.",
  orphaned: "It was removed through no fault of its own. Its backers lost nothing for it.",
};

/** @param {Api.Claim} claim */
async function describePendingClaim(claim) {
  const timeLeftMs = getDeadlineMs(claim) - Number((await callMethod("getSummary")).nowMs);
  return [
    claim.proven ? "It is proven valid." : "",
    claim.endorsed ? "A vanguard has endorsed it." : "",
    needsEndorsement(claim) ? "No vanguard has endorsed it, so it has the longer fallback window." : "",
    timeLeftMs > 0 ? `Its window ends in ${formatDuration(timeLeftMs)}.` : "Its window has ended.",
  ].join(" ");
}

/** @param {Api.Account} account @param {Listing | undefined} listing its newest withdrawals */
export async function loadAccountResult({ address, balance, eliminated, pendingProposals }, listing) {
  const subject = [createLink(`address/${address}`, `Address ${abbreviateHash(address)}`)];
  if (eliminated)
    return createResult(
      subject,
      createAnswer("error", "Eliminated", "It has forfeited its bond, and can't propose again."),
    );
  const { bond, vanguards, treasury } = (await loadConfig()).parameters;
  if (BigInt(balance) === 0n && !vanguards.includes(address)) {
    const payouts = listing?.rows.length ? undefined : await describePayouts(address);
    const role = address === treasury && createAnswer("ok", "Treasury", "It receives a share of each forfeited bond.");
    return createResult(subject, payouts ?? (role || describeListing(listing)));
  }
  const role = vanguards.includes(address) ? "This vanguard" : "It";
  const proposals = formatCount(pendingProposals, "pending proposal");
  const explanation = `${role} has ${proposals}. A proposal needs a bond of ${formatAmount(bond)}.`;
  const headline = BigInt(balance) > 0n ? `${formatAmount(balance)} bonded` : "No bond";
  return createResult(subject, createAnswer(BigInt(balance) >= BigInt(bond) ? "ok" : "warning", headline, explanation));
}

/** Returns undefined unless the address has received a recent bond payout. @param {Api.Hex} address */
async function describePayouts(address) {
  const scanned = await scanList("getPayouts", Number((await loadSummary()).payoutCount));
  const payouts = scanned.filter(({ recipient }) => recipient === address);
  if (payouts.length === 0) return undefined;
  const total = payouts.reduce((sum, { amount }) => sum + BigInt(amount), 0n);
  const explanation = `It has no bond, and has recently received ${formatAmount(`0x${total.toString(16)}`)} from bonds.`;
  return createAnswer("ok", formatCount(payouts.length, "bond payout"), explanation);
}

/** @param {Listing | undefined} listing the newest withdrawals of an address without a bond */
function describeListing(listing) {
  if (!listing) {
    const explanation = "It has no bond, and this replica has no answer from a rollup node about its withdrawals.";
    return createAnswer("warning", "No answer yet", explanation);
  }
  const { rows, next } = listing;
  if (rows.length === 0) return createAnswer("", `No ${next ? "recent " : ""}withdrawals`, "It has no bond either.");
  const count = `${formatCount(rows.length, "withdrawal")}${next ? " or more" : ""}`;
  const unpaid = rows.filter(({ answer }) => answer.state !== "ok");
  if (unpaid.length === 0) return createAnswer("ok", count, next ? "The newest ones are paid." : "Each is paid.");
  const { state, headline } = unpaid[0].answer;
  return createAnswer(state, count, `The newest without a confirmed payment: ${headline}.`);
}
