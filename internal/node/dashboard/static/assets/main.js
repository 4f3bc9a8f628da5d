// The page's state, its polling loop and its event handlers.

import { initializeDetails } from "./details.js";
import { getElement, setContent } from "./dom.js";
import { loadFinality, renderFinality } from "./finality.js";
import { formatInteger } from "./format.js";
import { renderConnection, renderReplicas } from "./health.js";
import { countColumns } from "./layout.js";
import { createEliminationTable, createRootTable, renderDeployment, renderLedger, renderTotals } from "./panels.js";
import { callMethod, catchRpcError } from "./rpc.js";
import { loadSnapshot } from "./snapshot.js";
import { renderBacklog, renderTree } from "./tree.js";

const pollIntervalMs = 1000;
const countdownIntervalMs = 100;
/** Arbiter time stops during an outage, so countdowns run at most this far past the last summary. */
const maxExtrapolationMs = 2 * pollIntervalMs;

/**
 * @type {{
 *   config?: Api.Config,
 *   status?: Api.Status,
 *   snapshot?: import("./snapshot.js").Snapshot,
 *   failure?: import("./rpc.js").RpcError,
 *   finality?: import("./finality.js").Finality,
 *   firstEpoch: number | null,
 *   blockText: string,
 * }}
 */
const state = { firstEpoch: null, blockText: "" };

/** Ends the wait that follows the current or last refresh. */
let requestRefresh = () => {};

async function pollReplica() {
  for (;;) {
    const refreshRequested = new Promise((resolve) => (requestRefresh = () => resolve(undefined)));
    if (!document.hidden) await refreshPage().catch(reportError);
    await Promise.race([refreshRequested, new Promise((resolve) => setTimeout(resolve, pollIntervalMs))]);
  }
}

async function refreshPage() {
  try {
    await loadState();
    state.failure = undefined;
  } catch (error) {
    state.failure = catchRpcError(error);
    if (state.failure.reason === "unreachable") state.status = undefined;
  }
  // Render before the next await, during which the countdown timer would draw the new snapshot under the old alert.
  renderPage();
  state.finality = await loadFinality(state.blockText, readClock().nowMs, state.finality);
  renderFinality(state.finality, readClock());
}

async function loadState() {
  state.status = await callMethod("getStatus");
  state.config ??= await callMethod("getConfig");
  const viewport = { firstEpoch: state.firstEpoch, columnCount: countColumns(getElement("tree").clientWidth) };
  state.snapshot = await loadSnapshot(viewport, state.snapshot);
}

function readClock() {
  const { snapshot, config, failure } = state;
  const elapsedMs = snapshot && !failure ? Math.min(performance.now() - snapshot.receivedAtMs, maxExtrapolationMs) : 0;
  return { nowMs: Number(snapshot?.summary.nowMs ?? 0) + elapsedMs, windowMs: Number(config?.genesis.windowMs ?? 0) };
}

function renderPage() {
  const { config, status, snapshot, failure } = state;
  renderConnection(failure, Boolean(snapshot));
  renderReplicas(status);
  renderCountdowns();
  if (config && status) {
    renderDeployment(config.genesis);
    setContent("footer", `arbiter ${status.version} · genesis ${config.genesisHash}`);
  }
  if (!snapshot) return;
  renderNavigation(snapshot);
  renderBacklog(snapshot);
  renderLedger(snapshot.summary);
  setContent("roots", createRootTable(snapshot.roots));
  setContent("eliminations", createEliminationTable(snapshot.eliminations));
}

function renderCountdowns() {
  const clock = readClock();
  renderFinality(state.finality, clock);
  if (!state.snapshot) return;
  renderTotals(state.snapshot, clock.nowMs);
  renderTree(state.snapshot.columns, clock);
}

/** @param {import("./snapshot.js").Snapshot} snapshot */
function renderNavigation({ firstEpoch, columns, summary }) {
  const lastEpoch = firstEpoch + columns.length - 1;
  setContent("tree-caption", `Epochs ${formatInteger(firstEpoch)} to ${formatInteger(lastEpoch)} of ${formatInteger(summary.sealedEpoch)} sealed`);
  getElement("earlier").toggleAttribute("disabled", firstEpoch === 0);
  getElement("later").toggleAttribute("disabled", lastEpoch >= Number(summary.sealedEpoch));
  getElement("follow").toggleAttribute("disabled", state.firstEpoch === null);
}

/** @param {number | null} firstEpoch */
function setFirstEpoch(firstEpoch) {
  state.firstEpoch = firstEpoch;
  requestRefresh();
}

/** Moves the tree by one page, with one column of overlap. @param {-1 | 1} direction */
function moveTree(direction) {
  if (state.snapshot) setFirstEpoch(state.snapshot.firstEpoch + direction * (state.snapshot.columnCount - 1));
}

getElement("earlier").addEventListener("click", () => moveTree(-1));
getElement("later").addEventListener("click", () => moveTree(1));
getElement("follow").addEventListener("click", () => setFirstEpoch(null));
getElement("backlog").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLElement && target.dataset.epoch) setFirstEpoch(Number(target.dataset.epoch) - 1);
});
getElement("finality-form").addEventListener("submit", (event) => {
  event.preventDefault();
  state.blockText = /** @type {HTMLInputElement} */ (getElement("block")).value;
  requestRefresh();
});
window.addEventListener("resize", () => {
  if (state.snapshot?.columnCount !== countColumns(getElement("tree").clientWidth)) requestRefresh();
});
document.addEventListener("visibilitychange", () => requestRefresh());
setInterval(() => document.hidden || renderCountdowns(), countdownIntervalMs);
initializeDetails();
pollReplica();
