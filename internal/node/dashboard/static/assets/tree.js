// The claim tree, and the overview of unresolved epochs below it.

import { createBar, createHighlight, createLink, createParagraph, createShortHash } from "./components.js";
import { createElement, getElement, setContent } from "./dom.js";
import { formatCount, formatDuration, formatInteger } from "./format.js";
import { computeEdgePath, computeLayout } from "./layout.js";
/** @import { Box, TreeNode } from "./layout.js" */
/** @import { Snapshot } from "./snapshot.js" */

/** @typedef {{ nowMs: number, windowMs: number }} Clock Arbiter time and the challenge window. */

/** The tree keeps its height for this long, so that the panels below do not move each time a dispute ends. */
const reservationMs = 10_000;
let reservation = { height: 0, endMs: 0 };

const maxListedDisputes = 10;

/** Reports whether a claim has to wait for its fallback deadline. @param {Api.Claim} claim */
export function needsEndorsement({ endorsed, proven, deadlineMs, fallbackDeadlineMs }) {
  return !endorsed && !proven && Number(fallbackDeadlineMs) > Number(deadlineMs);
}

/** @param {Api.Claim} claim */
export function getDeadlineMs(claim) {
  return Number(needsEndorsement(claim) ? claim.fallbackDeadlineMs : claim.deadlineMs);
}

/** @param {Api.Epoch[]} epochs @param {Clock} clock */
export function renderTree(epochs, clock) {
  const { columns, height } = computeLayout(epochs, getElement("tree").clientWidth);
  const nodes = columns.flatMap((column) => column.nodes);
  const tree = createElement(
    "div",
    { class: "tree" },
    createElement("svg", { "aria-hidden": "true" }, ...nodes.flatMap(createEdges)),
    ...columns.map(({ epoch, labelBox }) => setBox(createEpochLabel(epoch), labelBox)),
    ...nodes.map((node) => setBox(createNode(node, clock), node.box)),
  );
  if (height >= reservation.height || Date.now() > reservation.endMs) {
    reservation = { height, endMs: Date.now() + reservationMs };
  }
  tree.style.height = `${reservation.height}px`;
  setContent("tree", tree);
}

/** Draws one cell per unresolved epoch, if they do not all fit in the tree. @param {Snapshot} snapshot */
export function renderBacklog({ backlog, summary, firstEpoch, columnCount }) {
  if (backlog.length < columnCount) return setContent("backlog");
  const cells = backlog.map(({ epoch, state, claimCount }) =>
    createElement("button", {
      title: `Epoch ${formatInteger(epoch)}: ${state}, ${formatCount(claimCount, "claim")}`,
      tabindex: "-1",
      "data-state": state,
      "data-epoch": epoch,
      "aria-current": String(Number(epoch) >= firstEpoch && Number(epoch) < firstEpoch + columnCount),
    }),
  );
  const unresolvedCount = Number(summary.sealedEpoch) - Number(summary.resolvedEpoch);
  const prefix = unresolvedCount > backlog.length ? `The oldest ${backlog.length} of ` : "";
  const caption = `${prefix}${formatCount(unresolvedCount, "unresolved epoch")}. Select one to display it.`;
  setContent(
    "backlog",
    createParagraph("muted", caption),
    createElement("div", { class: "cells" }, ...cells),
    createDisputeList(backlog),
  );
}

/** @param {Api.Epoch[]} epochs */
function createDisputeList(epochs) {
  const disputed = epochs.filter(({ state }) => state === "disputed");
  if (disputed.length === 0) return "";
  const links = disputed
    .slice(0, maxListedDisputes)
    .map(({ epoch }) => createLink(`epoch/${Number(epoch)}`, `Epoch ${formatInteger(epoch)}`));
  const remainder = disputed.length > links.length ? `and ${disputed.length - links.length} more` : "";
  return createParagraph("disputes", createHighlight("disputed", "Disputed:"), ...links, remainder);
}

/** @param {HTMLElement | SVGElement} element @param {Box} box */
function setBox(element, box) {
  for (const [property, pixels] of Object.entries(box)) element.style.setProperty(property, `${pixels}px`);
  return element;
}

/** @param {Api.Epoch} epoch */
function createEpochLabel({ epoch, state }) {
  const name = createLink(`epoch/${Number(epoch)}`, Number(epoch) === 0 ? "Genesis" : `Epoch ${formatInteger(epoch)}`);
  return createElement("p", { class: "epoch-label", "data-key": epoch }, name, createHighlight(state, state));
}

/** @param {TreeNode} node */
function createEdges({ parent, box, kind, epoch }) {
  return parent
    ? [createElement("path", { d: computeEdgePath(parent.box, box), class: kind, "data-state": epoch.state })]
    : [];
}

/** @param {TreeNode} node @param {Clock} clock */
function createNode({ kind, epoch, claim }, clock) {
  if (claim) return createClaimNode(claim, claim.proven ? "proven" : epoch.state, clock);
  if (kind === "empty")
    return createElement("div", { class: "node omitted" }, createParagraph("muted", "No proposal yet"));
  const attributes = { class: `node ${kind}`, "data-state": epoch.state };
  if (epoch.root) {
    const caption = createParagraph("muted", `Block ${formatInteger(epoch.l2BlockNumber)}`);
    return createElement(
      "a",
      { ...attributes, href: `#root/${Number(epoch.epoch)}` },
      createShortHash(epoch.root),
      caption,
    );
  }
  return createElement(
    "a",
    { ...attributes, href: `#children/${epoch.claims[0].parent}` },
    createElement("strong", {}, `+${formatInteger(Number(epoch.claimCount) - epoch.claims.length)} more`),
    createParagraph("muted", `of ${formatCount(epoch.claimCount, "claim")}`),
  );
}

/** @param {Api.Claim} claim @param {string} state @param {Clock} clock */
function createClaimNode(claim, state, { nowMs, windowMs }) {
  const timeLeftMs = claim.proven ? 0 : Math.max(0, getDeadlineMs(claim) - nowMs);
  const endedLabel = claim.proven ? "proven" : "waiting";
  const countdown = createElement(
    "strong",
    { class: "highlight countdown" },
    timeLeftMs > 0 ? formatDuration(timeLeftMs) : endedLabel,
  );
  return createElement(
    "a",
    { class: "node claim", "data-state": state, href: `#claim/${claim.id}` },
    createShortHash(claim.root),
    createParagraph("muted", describeBacking(claim), countdown),
    createBar(state, Math.max(0, 1 - timeLeftMs / windowMs)),
  );
}

/** @param {Api.Claim} claim */
function describeBacking(claim) {
  if (claim.endorsed) return createHighlight("ok", "endorsed");
  return createElement("span", {}, needsEndorsement(claim) ? "unendorsed" : formatCount(claim.backerCount, "backer"));
}
