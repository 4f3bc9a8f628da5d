// The views of an epoch, a claim and an address.

import { createListingTable, loadListing } from "./address_withdrawals.js";
import {
  createCode,
  createCopyable,
  createFields,
  createLink,
  createLinkRow,
  createParagraph,
  createSection,
  createShortHash,
  createTable,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatAmount, formatCount, formatInteger } from "./format.js";
import { findBackers, findRemovedClaimResult } from "./history.js";
import { scanLength, scanList, scanPendingClaims } from "./lists.js";
import { createClaimTable, createEliminationTable } from "./panels.js";
import { parseHex, parseInteger } from "./parse.js";
import { loadAccountResult, loadClaimResult, loadEpochResult } from "./results.js";
import { callMethod, catchRpcError, RpcError } from "./rpc.js";
import { getTimeline, loadTimelineSections } from "./timeline.js";

const maxTableLength = 25;

/** @param {string} text an epoch number */
export async function loadEpoch(text) {
  const number = parseInteger(text, "an epoch number");
  const [result, epoch, eliminations, timeline] = await Promise.all([
    loadEpochResult(number),
    callMethod("getEpoch", number),
    loadRecentEliminations(),
    loadEmbeddedTimeline(number),
  ]);
  const content = [result];
  if (epoch.root) {
    const certificate = createLink(`root/${number}`, "View");
    content.push(createFields({ "Output root": createCopyable(epoch.root), Certificate: certificate }));
  }
  if (epoch.claims.length > 0) {
    const hasMore = Number(epoch.claimCount) > epoch.claims.length;
    const link = hasMore ? createParagraph("note", createLink(`children/${epoch.claims[0].parent}`, "View more")) : "";
    content.push(createSection(formatCount(epoch.claimCount, "pending claim"), createClaimTable(epoch.claims), link));
  }
  return [
    ...content,
    ...timeline,
    createEliminationSection(
      "Eliminated in this epoch",
      eliminations.filter((item) => item.epoch === epoch.epoch),
    ),
  ];
}

/** A replica that is too busy to serve the timeline still shows the rest of the epoch. @param {bigint} epoch */
async function loadEmbeddedTimeline(epoch) {
  const timeline = await getTimeline(epoch).catch(catchRpcError);
  if (timeline instanceof RpcError) return [createLinkRow({ Timeline: `timeline/${epoch}` })];
  return timeline ? loadTimelineSections(timeline) : [];
}

/** @param {string} text a claim ID */
export async function loadClaim(text) {
  const id = parseHex(text, 64, "a claim ID");
  const claim = await callMethod("getClaim", id);
  // The API lists only the backers of a pending claim.
  const backers = claim?.status === "pending" ? (claim.backers ?? []) : await findBackers(id);
  const evidence = ["pending", "resolved"].includes(claim?.status ?? "")
    ? ""
    : await loadConviction(id, claim, backers);
  const backerField = backers.length > 0 && { Backers: createBackerList(backers, Number(claim?.backerCount ?? 0)) };
  if (!claim) {
    const removed = await findRemovedClaimResult((hash) => hash === id);
    const placeholder = "This claim is unknown, or was deleted after its epoch resolved.";
    return [removed ?? createParagraph("placeholder", placeholder), createFields({ ...backerField }), evidence];
  }
  const fields = createFields({
    ID: createCopyable(claim.id),
    "Output root": createCopyable(claim.root),
    Parent: createLink(`claim/${claim.parent}`, createCode(claim.parent)),
    Children: createLink(`children/${claim.id}`, "View pending children"),
    ...backerField,
  });
  return [await loadClaimResult(claim), fields, evidence];
}

/** @param {Api.Hex[]} backers @param {number} backerCount */
function createBackerList(backers, backerCount) {
  const listed = backers.slice(0, maxTableLength);
  const omittedCount = Math.max(backerCount, backers.length) - listed.length;
  return createElement(
    "div",
    {},
    ...listed.map((address) => createParagraph("", createLink(`address/${address}`, createCode(address)))),
    omittedCount > 0 ? `and ${formatInteger(omittedCount)} more` : "",
  );
}

/** @param {Api.Hex} id @param {Api.Claim | null} claim @param {Api.Hex[]} backers */
async function loadConviction(id, claim, backers) {
  const eliminations = await loadRecentEliminations();
  const citing = eliminations.filter((item) => item.claimId === id);
  if (citing.length > 0) return createEliminationSection("Eliminated for this claim", citing);
  const ofBackers = eliminations.filter((item) => backers.includes(item.account));
  if (ofBackers.length > 0 || !claim || claim.status === "orphaned") {
    return createEliminationSection("Backers eliminated for another claim", ofBackers);
  }
  // The proposals are older than the scanned events.
  const related = eliminations.filter((item) => item.epoch === claim.epoch);
  if (related.length > 0)
    return createEliminationSection("Eliminated in its epoch, with evidence that cites another claim", related);
  return createParagraph("note", "Its evidence is among the ", createLink("eliminations", "older eliminations"), ".");
}

async function loadRecentEliminations() {
  return scanList("getEliminations", Number((await callMethod("getSummary")).ledger.eliminatedCount));
}

/** @param {string} title @param {Api.Elimination[]} eliminations */
function createEliminationSection(title, eliminations) {
  if (eliminations.length === 0) return "";
  const link =
    eliminations.length > maxTableLength
      ? createLink(`eliminations/${Number(eliminations[maxTableLength].number)}`, "Older")
      : "";
  return createSection(
    title,
    createEliminationTable(eliminations.slice(0, maxTableLength)),
    link && createParagraph("note", link),
  );
}

/** @param {string} text an address @param {string} [lastText] the number of the newest payout to list */
export async function loadAddress(text, lastText) {
  const address = parseHex(text, 40, "an address");
  const [account, summary, listing] = await Promise.all([
    callMethod("getAccount", address),
    callMethod("getSummary"),
    loadListing(address),
  ]);
  const payoutCount = Number(summary.payoutCount);
  const lastPayout = Math.min(payoutCount, Number(parseInteger(lastText ?? summary.payoutCount, "a payout number")));
  const lastElimination = Number(summary.ledger.eliminatedCount) - (payoutCount - lastPayout);
  const eliminations = account.eliminated ? await scanList("getEliminations", lastElimination) : [];
  // The payouts have no index by address, so the view of a user scans them only on request.
  const isUser = Number(listing?.rows.length) > 0 && BigInt(account.balance) === 0n && !account.eliminated;
  return [
    await loadAccountResult(account, listing),
    createFields({ Address: createCopyable(address) }),
    listing?.rows.length || listing?.next ? createSection("Withdrawals", ...createListingTable(address, listing)) : "",
    Number(account.pendingProposals) > 0 ? await loadProposals(account) : "",
    createEliminationSection(
      "Elimination",
      eliminations.filter((item) => item.account === address),
    ),
    isUser && !lastText
      ? createParagraph("note", createLink(`address/${address}/${lastPayout}`, "Bond payouts"))
      : await loadPayouts(address, lastPayout),
  ];
}

/** @param {string} text an address @param {string} [cursorText] */
export async function loadWithdrawals(text, cursorText = "0") {
  const address = parseHex(text, 40, "an address");
  return createListingTable(address, await loadListing(address, parseInteger(cursorText, "a cursor")));
}

/** @param {Api.Hex} address @param {number} last the number of the newest payout to list */
async function loadPayouts(address, last) {
  const scanned = await scanList("getPayouts", last);
  const payouts = scanned.filter((payout) => payout.recipient === address || payout.source === address);
  const next = Number(payouts[maxTableLength]?.number ?? last - scanLength);
  return createSection(
    next > 0 ? `Bond payouts, No. ${formatInteger(next + 1)} to ${formatInteger(last)}` : "Bond payouts",
    createPayoutTable(address, payouts.slice(0, maxTableLength)),
    next > 0 ? createParagraph("note", createLink(`address/${address}/${next}`, "Older")) : "",
  );
}

/** @param {Api.Account} account */
async function loadProposals({ address, pendingProposals }) {
  const limit = Math.min(Number(pendingProposals), maxTableLength);
  const listed = await scanPendingClaims((claim) => claim.backers?.includes(address), limit);
  const omittedCount = Number(pendingProposals) - listed.length;
  return createSection(
    "Pending proposals",
    listed.length > 0 ? createClaimTable(listed) : "",
    omittedCount > 0 ? createParagraph("note", `Not listed: ${formatCount(omittedCount, "proposal")}.`) : "",
  );
}

/** @param {Api.Hex} address @param {Api.Payout[]} payouts from or to it */
function createPayoutTable(address, payouts) {
  const rows = payouts.map(({ number, kind, source, recipient, amount }) => {
    const [direction, other] = recipient === address ? ["from ", source] : ["to ", recipient];
    const link = createLink(`address/${other}`, createShortHash(other));
    return [kind, createElement("span", {}, direction, link), formatInteger(number), formatAmount(amount)];
  });
  return createTable(["Kind", "From or to", "No.", "Amount"], rows, "None is from or to this address.");
}
