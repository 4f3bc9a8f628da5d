// The queries behind the page. Their number and size do not depend on the number of claims or on the cluster's age.

import { loadDescending, loadRange } from "./lists.js";
import { callMethod } from "./rpc.js";

const recentRowCount = 6;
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
 * @property {Api.Epoch[]} roots The newest resolved epochs.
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
  if (
    previous?.summary.eventCount === summary.eventCount &&
    previous.firstEpoch === firstEpoch &&
    previous.columnCount === columnCount
  ) {
    return { ...previous, ...header };
  }
  const [columns, backlog, roots, eliminations] = await Promise.all([
    loadRange("getEpochs", firstEpoch, columnCount),
    loadBacklog(summary),
    loadDescending("getEpochs", Number(summary.resolvedEpoch), recentRowCount),
    loadDescending("getEliminations", Number(summary.ledger.eliminatedCount), recentRowCount),
  ]);
  return { ...header, columns, backlog, roots, eliminations };
}

/** @param {Viewport} viewport @param {Api.Summary} summary */
function selectFirstEpoch({ firstEpoch, columnCount }, summary) {
  const maximum = Number(summary.sealedEpoch) - columnCount + 1;
  return Math.max(0, Math.min(firstEpoch ?? Number(summary.resolvedEpoch), maximum));
}

/** @param {Api.Summary} summary */
function loadBacklog({ resolvedEpoch, sealedEpoch }) {
  const count = Math.min(Number(sealedEpoch) - Number(resolvedEpoch), maxBacklogLength);
  return loadRange("getEpochs", Number(resolvedEpoch) + 1, count);
}
