// The queries behind the page. Their number and size do not depend on the number of claims or on the cluster's age.

import { callMethod } from "./rpc.js";

const recentRowCount = 6;
const epochPageSize = 100;
const maxBacklogLength = 200;

/**
 * @typedef {object} Viewport The epochs that the tree displays.
 * @property {number} columnCount
 * @property {number | null} firstEpoch null follows the oldest unresolved epoch.
 *
 * @typedef {object} Snapshot
 * @property {Api.Summary} summary
 * @property {number} receivedAtMs performance.now() when the summary arrived.
 * @property {number} firstEpoch
 * @property {number} columnCount
 * @property {Api.Epoch[]} columns The sealed epochs of the viewport.
 * @property {Api.Epoch[]} backlog The oldest unresolved epochs.
 * @property {Api.Root[]} roots
 * @property {Api.Elimination[]} eliminations
 */

/**
 * Loads the summary, and the lists if an event has occurred since the previous snapshot or the viewport has moved.
 * @param {Viewport} viewport
 * @param {Snapshot} [previous]
 * @returns {Promise<Snapshot>}
 */
export async function loadSnapshot(viewport, previous) {
  const summary = await callMethod("getSummary");
  const { columnCount } = viewport;
  const firstEpoch = selectFirstEpoch(viewport, summary);
  const header = { summary, receivedAtMs: performance.now(), firstEpoch, columnCount };
  if (previous?.summary.eventCount === summary.eventCount && previous.firstEpoch === firstEpoch && previous.columnCount === columnCount) {
    return { ...previous, ...header };
  }
  const [columns, backlog, roots, eliminations] = await Promise.all([
    callMethod("getEpochs", firstEpoch, columnCount),
    loadBacklog(summary),
    loadDescending("getRoots", Number(summary.resolvedEpoch), recentRowCount),
    loadDescending("getEliminations", Number(summary.ledger.eliminatedCount), recentRowCount),
  ]);
  return { ...header, columns: columns.items, backlog, roots, eliminations };
}

/**
 * Loads at most count items of a list that is numbered from 1, from number last downward.
 * @template {"getRoots" | "getEliminations"} Method
 * @param {Method} method
 * @param {number} last
 * @param {number} count
 * @returns {Promise<Api.Results[Method]["items"]>}
 */
export async function loadDescending(method, last, count) {
  if (last === 0) return [];
  const limit = Math.min(last, count);
  return (await callMethod(method, last - limit + 1, limit)).items.reverse();
}

/** @param {Viewport} viewport @param {Api.Summary} summary */
function selectFirstEpoch({ firstEpoch, columnCount }, summary) {
  const maximum = Number(summary.sealedEpoch) - columnCount + 1;
  return Math.max(0, Math.min(firstEpoch ?? Number(summary.resolvedEpoch), maximum));
}

/** @param {Api.Summary} summary */
async function loadBacklog(summary) {
  const resolvedEpoch = Number(summary.resolvedEpoch);
  const lastEpoch = Math.min(Number(summary.sealedEpoch), resolvedEpoch + maxBacklogLength);
  const requests = [];
  for (let from = resolvedEpoch + 1; from <= lastEpoch; from += epochPageSize) {
    requests.push(callMethod("getEpochs", from, epochPageSize));
  }
  return (await Promise.all(requests)).flatMap((page) => page.items);
}
