// The views of an epoch, a claim and an address.

import {
  createCode,
  createFields,
  createLink,
  createParagraph,
  createSection,
  createShortHash,
  createTable,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatAmount, formatCount, formatInteger } from "./format.js";
import { scanLength, scanList } from "./lists.js";
import { createClaimTable, createEliminationTable } from "./panels.js";
import { parseHex, parseInteger } from "./parse.js";
import { loadAccountResult, loadClaimResult, loadEpochResult } from "./results.js";
import { callMethod } from "./rpc.js";

const maxScannedClaims = 500;
const maxTableLength = 25;

/** @param {string} text an epoch number */
export async function loadEpoch(text) {
  const number = parseInteger(text, "an epoch number");
  const [result, epoch, eliminations] = await Promise.all([
    loadEpochResult(number),
    callMethod("getEpoch", number),
    loadRecentEliminations(),
  ]);
  const content = [result];
  if (epoch.root) content.push(createFields({ "Output root": createLink(`root/${number}`, createCode(epoch.root)) }));
  if (epoch.claims.length > 0) {
    const hasMore = Number(epoch.claimCount) > epoch.claims.length;
    const link = hasMore ? createParagraph("note", createLink(`children/${epoch.claims[0].parent}`, "View more")) : "";
    content.push(createSection(formatCount(epoch.claimCount, "pending claim"), createClaimTable(epoch.claims), link));
  }
  return [
    ...content,
    createEliminationSection(
      "Eliminated in this epoch",
      eliminations.filter((item) => item.epoch === epoch.epoch),
    ),
  ];
}

/** @param {string} text a claim ID */
export async function loadClaim(text) {
  const id = parseHex(text, 64, "a claim ID");
  const claim = await callMethod("getClaim", id);
  const evidence = !claim || claim.status === "faulty" ? await loadConviction(id, claim) : "";
  if (!claim)
    return [
      createParagraph("placeholder", "This claim is unknown, or was deleted after its epoch resolved."),
      evidence,
    ];
  const backers = (claim.backers ?? []).map((address) =>
    createParagraph("", createLink(`address/${address}`, createCode(address))),
  );
  const omittedCount = Number(claim.backerCount) - backers.length;
  const fields = createFields({
    ID: createCode(claim.id),
    "Output root": createCode(claim.root),
    Parent: createLink(`claim/${claim.parent}`, createCode(claim.parent)),
    Children: createLink(`children/${claim.id}`, "View pending children"),
    ...(backers.length > 0 && {
      Backers: createElement("div", {}, ...backers, omittedCount > 0 ? `and ${formatInteger(omittedCount)} more` : ""),
    }),
  });
  return [await loadClaimResult(claim), fields, evidence];
}

/** @param {Api.Hex} id @param {Api.Claim | null} claim */
async function loadConviction(id, claim) {
  const eliminations = await loadRecentEliminations();
  const citing = eliminations.filter((item) => item.claimId === id);
  if (citing.length > 0 || !claim) return createEliminationSection("Eliminated for this claim", citing);
  // An elimination cites only one of the claims that its proof convicted.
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

/** @param {string} text an address @param {string} offsetText the number of newest payouts and eliminations to skip */
export async function loadAddress(text, offsetText = "0") {
  const address = parseHex(text, 40, "an address");
  const offset = Number(parseInteger(offsetText, "an offset"));
  const [account, summary] = await Promise.all([callMethod("getAccount", address), callMethod("getSummary")]);
  const lastPayout = Number(summary.payoutCount) - offset;
  const payouts = await scanList("getPayouts", lastPayout);
  const eliminations = account.eliminated
    ? await scanList("getEliminations", Number(summary.ledger.eliminatedCount) - offset)
    : [];
  const isPartial = Number(summary.payoutCount) > payouts.length;
  return [
    await loadAccountResult(account),
    createFields({ Address: createCode(address) }),
    Number(account.pendingProposals) > 0 ? await loadProposals(account) : "",
    createEliminationSection(
      "Elimination",
      eliminations.filter((item) => item.account === address),
    ),
    createSection(
      isPartial
        ? `Bond payouts, among ${formatInteger(payouts.length)} of the ledger's ${formatInteger(summary.payoutCount)}`
        : "Bond payouts",
      createPayoutTable(payouts.filter((payout) => payout.recipient === address || payout.source === address)),
      lastPayout > scanLength
        ? createParagraph("note", createLink(`address/${address}/${offset + scanLength}`, "Search older payouts"))
        : "",
    ),
  ];
}

/** @param {Api.Account} account */
async function loadProposals({ address, pendingProposals }) {
  const backed = [];
  /** @type {Api.Hex | null} */
  let cursor = "0x0";
  let scannedCount = 0;
  while (
    cursor &&
    scannedCount < maxScannedClaims &&
    backed.length < Math.min(Number(pendingProposals), maxTableLength)
  ) {
    /** @type {Api.Page<Api.Claim>} */
    const page = await callMethod("getClaims", cursor, 100);
    backed.push(...page.items.filter((claim) => claim.backers?.includes(address)));
    scannedCount += page.items.length;
    cursor = page.next;
  }
  const listed = backed.slice(0, maxTableLength);
  const omittedCount = Number(pendingProposals) - listed.length;
  return createSection(
    "Pending proposals",
    listed.length > 0 ? createClaimTable(listed) : "",
    omittedCount > 0 ? createParagraph("note", `Not listed: ${formatCount(omittedCount, "proposal")}.`) : "",
  );
}

/** @param {Api.Payout[]} payouts */
function createPayoutTable(payouts) {
  const rows = payouts.map(({ number, kind, recipient, amount }) => [
    kind,
    createLink(`address/${recipient}`, createShortHash(recipient)),
    formatInteger(number),
    formatAmount(amount),
  ]);
  return createTable(["Kind", "Recipient", "No.", "Amount"], rows, "None is from or to this address.");
}
