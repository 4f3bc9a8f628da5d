// The contents of the details dialog. Each view takes the arguments of its route.

import { createBadge, createCode, createFields, createHighlight, createLink, createParagraph, createShortHash, createTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatAmount, formatCount, formatInteger } from "./format.js";
import { createEliminationTable, createRootTable } from "./panels.js";
import { callMethod, RpcError } from "./rpc.js";
import { loadDescending } from "./snapshot.js";
/** @import { Content } from "./dom.js" */

const pageSize = 25;

/** @type {Map<string, { title: string, load: (...parameters: string[]) => Promise<Content[]> }>} */
export const views = new Map(
  Object.entries({
    root: { title: "Root certificate", load: loadRoot },
    roots: { title: "Resolved roots", load: loadRoots },
    claim: { title: "Claim", load: loadClaim },
    children: { title: "Pending claims with one parent", load: loadChildren },
    evidence: { title: "Elimination evidence", load: loadEvidence },
    eliminations: { title: "Eliminations", load: loadEliminations },
  }),
);

/** @param {string} epoch */
async function loadRoot(epoch) {
  const root = await callMethod("getRoot", parseInteger(epoch));
  if (!root) return [createParagraph("placeholder", `Epoch ${epoch} has not resolved.`)];
  const fields = createFields({
    Epoch: formatInteger(root.epoch),
    "L2 block": formatInteger(root.l2BlockNumber),
    "Output root": createCode(root.root),
    Claim: createCode(root.claimId),
    ...Object.fromEntries((root.signatures ?? []).map((signature, index) => [`Signature ${index + 1}`, createCode(signature)])),
  });
  return [fields, createParagraph("note", "This page displays the signatures without verifying them. A bridge verifies them against its pinned signers.")];
}

/** @param {string} [lastEpoch] */
async function loadRoots(lastEpoch) {
  const last = parseInteger(lastEpoch ?? (await callMethod("getSummary")).resolvedEpoch);
  return [createRootTable(await loadDescending("getRoots", last, pageSize)), createOlderLink("roots", last)];
}

/** @param {string} [lastNumber] */
async function loadEliminations(lastNumber) {
  const last = parseInteger(lastNumber ?? (await callMethod("getSummary")).ledger.eliminatedCount);
  return [createEliminationTable(await loadDescending("getEliminations", last, pageSize)), createOlderLink("eliminations", last)];
}

/** @param {string} id */
async function loadClaim(id) {
  const claim = await callMethod("getClaim", id);
  if (!claim) return [createParagraph("placeholder", "This claim is unknown, or was deleted after its epoch resolved.")];
  const backers = (claim.backers ?? []).map((address) => createParagraph("", createCode(address)));
  const omittedCount = Number(claim.backerCount) - backers.length;
  return [
    createFields({
      Status: createBadge(claim.status, claim.proven ? `${claim.status}, proven valid` : claim.status),
      Epoch: formatInteger(claim.epoch),
      ID: createCode(claim.id),
      "Output root": createCode(claim.root),
      Parent: createLink(`claim/${claim.parent}`, createCode(claim.parent)),
      Children: createLink(`children/${claim.id}`, "View pending children"),
      ...(backers.length > 0 && { Backers: createElement("div", {}, ...backers, omittedCount > 0 ? `and ${formatInteger(omittedCount)} more` : "") }),
    }),
  ];
}

/** @param {string} parent @param {string} cursor */
async function loadChildren(parent, cursor = "0") {
  const { items, next } = await callMethod("getClaims", parseInteger(cursor), pageSize, parent);
  const rows = items.map((claim) => [
    createLink(`claim/${claim.id}`, createShortHash(claim.id)),
    formatInteger(claim.epoch),
    createShortHash(claim.root),
    formatInteger(claim.backerCount),
  ]);
  return [
    createTable(["Claim", "Epoch", "Output root", "Backers"], rows, "The parent has no pending children."),
    next ? createParagraph("note", createLink(`children/${parent}/${Number(next)}`, "Next page")) : "",
    createParagraph("note", "These are the children of ", createLink(`claim/${parent}`, createShortHash(parent)), ". The epoch can have claims with other parents."),
  ];
}

/** @param {string} number */
async function loadEvidence(number) {
  const evidence = await callMethod("getEvidence", parseInteger(number));
  if (!evidence) return [createParagraph("placeholder", `No elimination has number ${number}.`)];
  const fields = createFields({
    Proposer: createCode(evidence.account),
    Forfeited: formatAmount(evidence.forfeited),
    "Reward paid to": createCode(evidence.beneficiary),
    Epoch: formatInteger(evidence.epoch),
    "Faulty claim": createCode(evidence.claimId),
    ...describeProof(evidence),
    "Proposer's signature": createCode(evidence.proposal.signature),
  });
  return [fields, createParagraph("note", createCode("arbiter audit"), " verifies this evidence.")];
}

/** @param {Api.Evidence} evidence @returns {Record<string, Content>} */
function describeProof({ receipt, validity, proposal }) {
  if (validity) {
    return { Proof: `Validity proof with ${formatCount(validity.receipts.length, "receipt")}`, "Proven sibling": createCode(validity.claimId) };
  }
  if (!receipt) return {};
  return {
    Proof: `Fault proof for segment ${formatInteger(receipt.segment)}`,
    "Root before": createCode(receipt.preRoot),
    "Claimed root after": createHighlight("error", createCode(proposal.propose.checkpoints[Number(receipt.segment)])),
    "Executed root after": createHighlight("ok", createCode(receipt.postRoot)),
    "Executor's signature": createCode(receipt.signature),
  };
}

/** @param {string} view @param {number} last the highest number on the current page */
function createOlderLink(view, last) {
  return last > pageSize ? createParagraph("note", createLink(`${view}/${last - pageSize}`, "Older")) : "";
}

/** @param {string} text */
function parseInteger(text) {
  const value = Number(text);
  if (!Number.isSafeInteger(value) || value < 0) throw new RpcError("malformed", `"${text}" is not a non-negative integer.`);
  return value;
}
