// The totals, the ledger, and the tables of roots, claims and eliminations.

import {
  createBadge,
  createBar,
  createFields,
  createHighlight,
  createLink,
  createShortHash,
  createTable,
} from "./components.js";
import { createElement, setContent } from "./dom.js";
import { formatAmount, formatCount, formatDuration, formatInteger } from "./format.js";
import { getDeadlineMs, needsEndorsement } from "./tree.js";
/** @import { Content } from "./dom.js" */
/** @import { Snapshot } from "./snapshot.js" */

/** @param {Api.Config} config */
export function renderDeployment({ genesis: { chainId, blocksPerEpoch }, parameters: { windowMs, bond } }) {
  const facts = [
    `Chain ${BigInt(chainId)}`,
    `${formatCount(blocksPerEpoch, "block")} per epoch`,
    `${formatDuration(Number(windowMs))} challenge window`,
    `${formatAmount(bond)} bond`,
  ];
  setContent("deployment", `${facts.join(" · ")} · `, createLink("parameters", "Parameters"));
}

/** @typedef {[value: Content, caption: string]} Total */

/** @param {Snapshot} snapshot @param {number} nowMs arbiter time */
export function renderTotals({ summary, backlog, roots }, nowMs) {
  const unresolvedCount = Number(summary.sealedEpoch) - Number(summary.resolvedEpoch);
  setContent(
    "totals",
    createTotal(
      "Resolved epoch",
      formatInteger(summary.resolvedEpoch),
      `Final through block ${formatInteger(roots[0]?.l2BlockNumber ?? 0)}`,
    ),
    createTotal(
      "Next resolution",
      ...describeNextResolution(
        backlog.find((epoch) => epoch.state !== "resolved"),
        summary,
        nowMs,
      ),
    ),
    createTotal(
      "Pending claims",
      formatInteger(summary.pendingClaimCount),
      `In ${formatCount(unresolvedCount, "unresolved epoch")}`,
    ),
    createTotal("Eliminated proposers", formatInteger(summary.ledger.eliminatedCount), "Each forfeits its whole bond"),
  );
}

/** @param {Api.Epoch | undefined} epoch @param {Api.Summary} summary @param {number} nowMs @returns {Total} */
function describeNextResolution(epoch, { frozenUntilMs }, nowMs) {
  if (!epoch) return ["Idle", "Every sealed epoch has resolved"];
  const name = `Epoch ${formatInteger(epoch.epoch)}`;
  if (epoch.state === "disputed")
    return [
      createHighlight("disputed", "Disputed"),
      `${name} has ${formatCount(epoch.claimCount, "conflicting claim")}`,
    ];
  if (epoch.claims.length === 0) return [createHighlight("warning", "Waiting"), `${name} has no proposal`];
  const timeLeft = formatDuration(Math.max(nowMs, getDeadlineMs(epoch.claims[0]), Number(frozenUntilMs)) - nowMs);
  if (epoch.awaitsEndorsement) return [createHighlight("warning", timeLeft), `${name} waits for an endorsement`];
  return [timeLeft, `${name}, unless disputed`];
}

/** @param {string} label @param {Content} value @param {string} caption */
function createTotal(label, value, caption) {
  return createElement(
    "div",
    { class: "card" },
    createElement("dt", { class: "muted" }, label),
    createElement("dd", { class: "value" }, value),
    createElement("dd", { class: "muted" }, caption),
  );
}

/** @param {Api.Ledger} ledger */
export function isLedgerBalanced({ deposited, held, paid }) {
  return BigInt(deposited) === BigInt(held) + BigInt(paid);
}

/** @param {Api.Summary} summary */
export function renderLedger({ ledger, payoutCount }) {
  setContent(
    "ledger-state",
    isLedgerBalanced(ledger) ? createBadge("ok", "Balanced") : createBadge("error", "Imbalance"),
  );
  setContent(
    "ledger",
    createBar("pending", Number(ledger.held) / Math.max(1, Number(ledger.deposited))),
    createFields({
      Held: createHighlight("pending", formatAmount(ledger.held)),
      [`Paid (${formatCount(payoutCount, "payout")})`]: formatAmount(ledger.paid),
      Deposited: formatAmount(ledger.deposited),
    }),
  );
}

/** @param {Api.Epoch[]} epochs resolved ones */
export function createRootTable(epochs) {
  const rows = epochs.map(({ epoch, l2BlockNumber, root }) => [
    createLink(`epoch/${Number(epoch)}`, formatInteger(epoch)),
    formatInteger(l2BlockNumber),
    createShortHash(root ?? "", `epoch ${Number(epoch)}`),
    createLink(`root/${Number(epoch)}`, "View"),
  ]);
  return createTable(["Epoch", "Block", "Output root", "Certificate"], rows, "No epoch has resolved yet.");
}

/** @param {Api.Claim[]} claims */
export function createClaimTable(claims) {
  const rows = claims.map((claim) => [
    createLink(`claim/${claim.id}`, createShortHash(claim.id)),
    formatInteger(claim.epoch),
    createShortHash(claim.root),
    claim.endorsed ? createBadge("ok", "Endorsed") : createHighlight("warning", needsEndorsement(claim) ? "None" : "–"),
  ]);
  return createTable(["Claim", "Epoch", "Output root", "Vanguard"], rows, "There is no pending claim.");
}

/** @param {Api.Elimination[]} eliminations */
export function createEliminationTable(eliminations) {
  const rows = eliminations.map((elimination) => [
    createLink(`address/${elimination.account}`, createShortHash(elimination.account)),
    formatInteger(elimination.epoch),
    formatAmount(elimination.forfeited),
    createLink(`evidence/${Number(elimination.number)}`, `No. ${formatInteger(elimination.number)}`),
  ]);
  return createTable(["Proposer", "Epoch", "Forfeited", "Evidence"], rows, "No proposer has been eliminated.");
}
