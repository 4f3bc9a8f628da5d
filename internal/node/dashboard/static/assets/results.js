// One search result for each kind of subject. A subject's own view starts with the same result.

import { createHighlight, createLink, createParagraph } from "./components.js";
import { createElement } from "./dom.js";
import { abbreviateHash, formatAmount, formatCount, formatDuration, formatInteger } from "./format.js";
import { scanList } from "./lists.js";
import { loadPortalAnswer } from "./portal.js";
import { callMethod, lookUpValue } from "./rpc.js";
import { createAnswer, findEpochOfBlock, loadSettlement } from "./settlement.js";
import { loadConfig, loadL1Status, loadSummary, lookUpInBridge } from "./state.js";
import { getDeadlineMs, needsEndorsement } from "./tree.js";
import { describeTransfer, listWithdrawals } from "./withdrawal.js";
/** @import { Content } from "./dom.js" */
/** @import { Answer } from "./settlement.js" */
/** @import { Transfer } from "./withdrawal.js" */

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

/** Only the reference rollup also finds a transaction by its withdrawal's hash. @param {Api.Hex} hash */
async function loadReceipt(hash) {
  const receipt = await lookUpValue("receipt", hash);
  if (receipt !== null) return receipt;
  const withdrawal = await lookUpValue("withdrawal", hash);
  return withdrawal ? lookUpValue("receipt", withdrawal.transactionHash) : null;
}

/** Returns undefined unless the withdrawal has a release. @param {Api.Hex} query @param {Api.Hex} hash */
async function loadReleaseResult(query, hash) {
  const payment = await lookUpInBridge("release", hash);
  const release = payment ?? (await callMethod("getRelease", hash));
  if (!release) return undefined;
  const answer = payment
    ? createAnswer("ok", "Paid", `The bridge paid it as release ${formatInteger(release.number)}.`)
    : await loadUnconfirmedAnswer(release);
  return createResult(describeWithdrawal(query, hash, release), answer);
}

/** The arbiter's list is no evidence of a payment, because a bridge can hold a release. @param {Api.Release} release */
async function loadUnconfirmedAnswer({ number, epoch }) {
  const deniedEpoch = BigInt((await loadSummary()).bridge.deniedEpoch);
  const listing = `The arbiter lists it as release ${formatInteger(number)}`;
  if (deniedEpoch > 0n && BigInt(epoch) >= deniedEpoch) {
    const explanation = `${listing}, but its root is denied. It is paid only if a bridge's hold had ended before that.`;
    return createAnswer("error", "Denied, payment not confirmed", explanation);
  }
  const explanation = `${listing}. No bridge reports its payment, which a hold or a pause can delay.`;
  return createAnswer("pending", "Released, payment not confirmed", explanation);
}

/** @param {Api.Hex} query the hash that found it @param {Api.Hex} hash @param {Transfer} transfer */
function describeWithdrawal(query, hash, transfer) {
  const link = createLink(`withdrawal/${query}`, `Withdrawal ${abbreviateHash(hash)}`);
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

/** @param {Api.Account} account */
export async function loadAccountResult({ address, balance, eliminated, pendingProposals }) {
  const subject = [createLink(`address/${address}`, `Address ${abbreviateHash(address)}`)];
  if (eliminated)
    return createResult(
      subject,
      createAnswer("error", "Eliminated", "It has forfeited its bond, and can't propose again."),
    );
  const { bond, vanguards } = (await loadConfig()).parameters;
  if (BigInt(balance) === 0n && !vanguards.includes(address)) {
    const explanation = "It has no bond. To follow a withdrawal that is not paid yet, search for its transaction hash.";
    const count = (await loadReleases(address)).length;
    const headline = count > 0 ? `${formatCount(count, "withdrawal")} released` : "Not a proposer";
    return createResult(subject, createAnswer("", headline, explanation));
  }
  const role = vanguards.includes(address) ? "This vanguard" : "It";
  const proposals = formatCount(pendingProposals, "pending proposal");
  const explanation = `${role} has ${proposals}. A proposal needs a bond of ${formatAmount(bond)}.`;
  const headline = BigInt(balance) > 0n ? `${formatAmount(balance)} bonded` : "No bond";
  return createResult(subject, createAnswer(BigInt(balance) >= BigInt(bond) ? "ok" : "warning", headline, explanation));
}

/** Returns the recent releases to an address, newest first. @param {Api.Hex} address */
export async function loadReleases(address) {
  if (await loadL1Status()) return []; // A release there is only an entry of the bridge's table.
  const releases = await scanList("getReleases", Number((await callMethod("getSummary")).releaseCount));
  return releases.filter((release) => release.target === address);
}
