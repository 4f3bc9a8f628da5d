// The queries behind the page. Their number and size do not depend on the number of claims or on the cluster's age.

import { loadDescending, loadRange } from "./lists.js";
import { callMethod } from "./rpc.js";

const recentRowCount = 6;
const maxBacklogLength = 200;

/**
 * @typedef {object} Viewport The epochs that the tree displays.
 * @property {number} columnCount
 * @property {number | null} firstEpoch null follows the oldest dispute, or else the oldest unresolved epoch.
 *
 * @typedef {object} Snapshot
 * @property {Api.Summary} summary
 * @property {number} receivedAtMs performance.now() when the summary arrived.
 * @property {Viewport} viewport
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
  const header = { summary, receivedAtMs: performance.now(), viewport, columnCount };
  if (
    previous?.summary.eventCount === summary.eventCount &&
    previous.viewport.firstEpoch === viewport.firstEpoch &&
    previous.columnCount === columnCount
  ) {
    return { ...previous, ...header };
  }
  const [backlog, roots, eliminations] = await Promise.all([
    loadBacklog(summary),
    loadDescending("getEpochs", Number(summary.resolvedEpoch), recentRowCount),
    loadDescending("getEliminations", Number(summary.ledger.eliminatedCount), recentRowCount),
  ]);
  const firstEpoch = selectFirstEpoch(viewport, summary, backlog);
  const loaded = [...roots.toReversed(), ...backlog].filter(({ epoch }) => Number(epoch) >= firstEpoch);
  const isLoaded = Number(loaded[0]?.epoch) === firstEpoch && loaded.length >= columnCount;
  const columns = isLoaded ? loaded.slice(0, columnCount) : await loadRange("getEpochs", firstEpoch, columnCount);
  return { ...header, firstEpoch, columns, backlog, roots, eliminations };
}

/** @param {Viewport} viewport @param {Api.Summary} summary @param {Api.Epoch[]} backlog */
function selectFirstEpoch({ firstEpoch, columnCount }, summary, backlog) {
  const disputedEpoch = Number(backlog.find(({ state }) => state === "disputed")?.epoch ?? 0);
  const followedEpoch = Math.max(Number(summary.resolvedEpoch), disputedEpoch - columnCount + 1);
  return Math.max(0, Math.min(firstEpoch ?? followedEpoch, Number(summary.sealedEpoch) - columnCount + 1));
}

/** @param {Api.Summary} summary */
function loadBacklog({ resolvedEpoch, sealedEpoch }) {
  const count = Math.min(Number(sealedEpoch) - Number(resolvedEpoch), maxBacklogLength);
  return loadRange("getEpochs", Number(resolvedEpoch) + 1, count);
}
