// The contents of the details dialog. Each view takes the arguments of its route.

import {
  createCode,
  createCopyable,
  createFields,
  createHighlight,
  createLink,
  createLinkRow,
  createParagraph,
  createShortHash,
} from "./components.js";
import { loadDelays } from "./delays.js";
import { loadFleet } from "./fleet.js";
import { formatAmount, formatCount, formatInteger } from "./format.js";
import { loadDescending } from "./lists.js";
import { createClaimTable, createEliminationTable, createRootTable } from "./panels.js";
import { loadParameters } from "./parameters.js";
import { parseHex, parseInteger } from "./parse.js";
import { loadBlockResult, loadTransactionResult } from "./results.js";
import { callMethod } from "./rpc.js";
import { loadAddress, loadClaim, loadEpoch, loadWithdrawals } from "./subjects.js";
import { loadMachines, loadProofs, loadProofTasks, loadTimeline } from "./timeline.js";
/** @import { Content } from "./dom.js" */

const pageSize = 25;

/** @type {Map<string, { title: string, isLocal?: boolean, load: (...parameters: string[]) => Promise<Content[]> }>} */
export const views = new Map(
  Object.entries({
    address: { title: "Address", load: loadAddress },
    block: { title: "Block", load: loadBlock },
    children: { title: "Pending claims with one parent", load: loadChildren },
    claim: { title: "Claim", load: loadClaim },
    delays: { title: "Delays of recent epochs", load: loadDelays, isLocal: true },
    eliminations: { title: "Eliminations", load: loadEliminations },
    epoch: { title: "Epoch", load: loadEpoch },
    evidence: { title: "Elimination evidence", load: loadEvidence },
    fleet: { title: "Proving fleet", load: loadFleet, isLocal: true },
    machines: { title: "Machines of an epoch, slowest first", load: loadMachines, isLocal: true },
    parameters: { title: "Parameters", load: loadParameters },
    proofs: { title: "Proofs of an epoch, latest first", load: loadProofs, isLocal: true },
    root: { title: "Root certificate", load: loadRoot },
    roots: { title: "Resolved roots", load: loadRoots },
    tasks: { title: "Tasks of a proof", load: loadProofTasks, isLocal: true },
    timeline: { title: "Timeline", load: loadTimeline, isLocal: true },
    transaction: { title: "Transaction", load: loadTransaction },
    withdrawal: { title: "Withdrawal", load: loadTransaction },
    withdrawals: { title: "Older withdrawals", load: loadWithdrawals },
  }),
);

/** @param {string} block */
async function loadBlock(block) {
  return [await loadBlockResult(parseInteger(block, "a block number"))];
}

/** @param {string} hash */
async function loadTransaction(hash) {
  return [await loadTransactionResult(parseHex(hash, 64, "a hash"))];
}

/** @param {string} epoch */
async function loadRoot(epoch) {
  const root = await callMethod("getRoot", parseInteger(epoch, "an epoch number"));
  if (!root) return [createParagraph("placeholder", `Epoch ${epoch} has not resolved.`)];
  const fields = createFields({
    Epoch: createLink(`epoch/${Number(root.epoch)}`, formatInteger(root.epoch)),
    "L2 block": formatInteger(root.l2BlockNumber),
    "Output root": createCopyable(root.root),
    Claim: createLink(`claim/${root.claimId}`, createCode(root.claimId)),
    ...Object.fromEntries(
      (root.signatures ?? []).map((signature, index) => [`Signature ${index + 1}`, createCode(signature)]),
    ),
  });
  return [
    fields,
    createParagraph(
      "note",
      "This page displays the signatures without verifying them. A bridge verifies them against its pinned signers.",
    ),
  ];
}

/** @param {string} [lastEpoch] */
async function loadRoots(lastEpoch) {
  const count = (await callMethod("getSummary")).resolvedEpoch;
  const { last, note } = selectLastNumber(lastEpoch, count, "resolved epoch");
  const table = createRootTable(await loadDescending("getEpochs", last, pageSize));
  return [note, table, createPageLinks("roots", last, count)];
}

/** @param {string} [lastNumber] */
async function loadEliminations(lastNumber) {
  const count = (await callMethod("getSummary")).ledger.eliminatedCount;
  const { last, note } = selectLastNumber(lastNumber, count, "elimination");
  const table = createEliminationTable(await loadDescending("getEliminations", last, pageSize));
  return [note, table, createPageLinks("eliminations", last, count)];
}

/**
 * Limits the number in a link to a list's length. Lists are numbered from 1, and 0 selects the first page.
 * @param {string | undefined} text
 * @param {Api.Hex} count
 * @param {string} noun
 */
function selectLastNumber(text, count, noun) {
  const requested = parseInteger(text || count, "a number");
  if (requested === 0n) return { last: Math.min(pageSize, Number(count)), note: "" };
  if (requested <= BigInt(count)) return { last: Number(requested), note: "" };
  return {
    last: Number(count),
    note: createParagraph("caution", `There is no ${noun} ${formatInteger(requested)} yet.`),
  };
}

/** @param {string} parentText @param {string} cursor */
async function loadChildren(parentText, cursor = "0") {
  const parent = parseHex(parentText, 64, "a claim ID");
  const { items, next } = await callMethod("getClaims", parseInteger(cursor, "a cursor"), pageSize, parent);
  return [
    createClaimTable(items),
    next ? createParagraph("note", createLink(`children/${parent}/${Number(next)}`, "Next page")) : "",
    createParagraph(
      "note",
      "These are the children of ",
      createLink(`claim/${parent}`, createShortHash(parent)),
      ". The epoch can have claims with other parents.",
    ),
  ];
}

/** @param {string} number */
async function loadEvidence(number) {
  const evidence = await callMethod("getEvidence", parseInteger(number, "an elimination number"));
  if (!evidence) return [createParagraph("placeholder", `No elimination has number ${number}.`)];
  const fields = createFields({
    Proposer: createLink(`address/${evidence.account}`, createCode(evidence.account)),
    Forfeited: formatAmount(evidence.forfeited),
    "Reward paid to": createLink(`address/${evidence.beneficiary}`, createCode(evidence.beneficiary)),
    Epoch: formatInteger(evidence.epoch),
    "Faulty claim": createLink(`claim/${evidence.claimId}`, createCode(evidence.claimId)),
    ...describeProof(evidence),
    "Proposer's signature": createCode(evidence.proposal.signature),
  });
  return [fields, createParagraph("note", createCode("arbiter audit"), " verifies this evidence.")];
}

/** @param {Api.Evidence} evidence @returns {Record<string, Content>} */
function describeProof({ receipt, validity, proposal }) {
  if (validity) {
    return {
      Proof: `Validity proof with ${formatCount(validity.receipts.length, "receipt")}`,
      "Proven sibling": createCode(validity.claimId),
    };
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

/** @param {string} view @param {number} last the highest number on the current page @param {Api.Hex} count */
function createPageLinks(view, last, count) {
  return createLinkRow({
    Older: last > pageSize && `${view}/${last - pageSize}`,
    Newer: last < Number(count) && `${view}/${Math.min(last + pageSize, Number(count))}`,
  });
}
