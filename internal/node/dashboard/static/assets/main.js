// The page's polling loop and its event handlers.

import { loadDelayChart } from "./delays.js";
import { pollDelivery } from "./delivery.js";
import { details, initializeDetails } from "./details.js";
import { getElement, setContent } from "./dom.js";
import { loadFleetSummary } from "./fleet.js";
import { formatInteger } from "./format.js";
import { classifyAge, recordRoundTrip, recordVisibility } from "./freshness.js";
import { hasQuorum, renderConnection } from "./health.js";
import { countColumns } from "./layout.js";
import { pageCache } from "./lists.js";
import { LiveRegion } from "./live.js";
import { getUrlParameter, setUrlParameter } from "./location.js";
import { renderNotices } from "./notices.js";
import { createEliminationTable, createRootTable, renderDeployment, renderLedger, renderTotals } from "./panels.js";
import { matchInteger } from "./parse.js";
import { callMethod, catchRpcError, lookUpValue, RpcError } from "./rpc.js";
import { initializeSearch, searchResults } from "./search.js";
import { loadSnapshot } from "./snapshot.js";
import { readClock, state } from "./state.js";
import { renderBacklog, renderTree } from "./tree.js";

const pollIntervalMs = 1000;
const countdownIntervalMs = 100;
const [delays, fleet] = [new LiveRegion("delay-chart"), new LiveRegion("fleet-summary")];
const liveRegions = [searchResults, details, delays, fleet];

/** The tree's first epoch. null follows the oldest dispute or unresolved epoch. @type {number | null} */
let selectedEpoch = null;
/** The wall-clock time at which the last refresh ended. Unlike performance.now(), it advances while a device sleeps. */
let refreshedAtMs = Date.now();
/** Ends the wait that follows the current or last refresh. @type {(value?: undefined) => void} */
let requestRefresh;

async function pollReplica() {
  for (;;) {
    const { promise: refreshRequested, resolve } = Promise.withResolvers();
    requestRefresh = resolve;
    if (!document.hidden) await refreshPage().catch(reportError);
    setTimeout(resolve, pollIntervalMs);
    await refreshRequested;
  }
}

async function refreshPage() {
  state.failure = await loadState().then(() => undefined, catchRpcError);
  if (state.failure) {
    pageCache.clear();
    state.isUncertified = false; // The replica's own failure gives the same error.
  }
  refreshedAtMs = Date.now();
  renderPage();
}

async function loadState() {
  if (!state.services) lookUpValue("services").then((services) => Object.assign(state, { services }), catchRpcError);
  const startMs = performance.now();
  const status = await callMethod("getStatus").catch(catchRpcError);
  state.status = status instanceof RpcError ? undefined : status;
  if (status instanceof RpcError) throw status;
  recordRoundTrip(performance.now() - startMs);
  if (!hasQuorum(status)) throw new RpcError("no_quorum", "");
  const viewport = { firstEpoch: selectedEpoch, columnCount: countColumns(getElement("tree").clientWidth) };
  const snapshot = await loadSnapshot(viewport, state.snapshot);
  const isConfigCurrent = !state.failure && state.config?.configVersion === snapshot.summary.configVersion;
  Object.assign(state, { snapshot, config: isConfigCurrent ? state.config : await callMethod("getConfig") });
}

function renderPage() {
  const { config, status, snapshot } = state;
  renderTimedContent();
  if (!config || !snapshot) return;
  if (status) setContent("footer", `arbiter ${status.version} · genesis ${config.genesisHash}`);
  renderDeployment(config);
  renderNavigation(snapshot);
  renderBacklog(snapshot);
  renderLedger(snapshot.summary);
  setContent("roots", createRootTable(snapshot.roots));
  setContent("eliminations", createEliminationTable(snapshot.eliminations));
}

/** Renders what changes between two refreshes: countdowns, and the marks on data that has become too old. */
function renderTimedContent() {
  if (!document.hidden) recordVisibility();
  const age = classifyAge(refreshedAtMs);
  const clock = readClock();
  const isDegraded = state.config && state.snapshot ? renderNotices(state.snapshot, state.config, clock.nowMs) : false;
  const failure = state.failure ?? (age === "overdue" ? new RpcError("unreachable", "") : undefined);
  renderConnection(failure, { isDegraded, isUpdating: age === "updating" });
  for (const region of liveRegions) region.renderContent();
  if (!state.config || !state.snapshot) return;
  renderTotals(state.snapshot, clock.nowMs);
  renderTree(state.snapshot.columns, clock);
}

function reloadLiveRegions() {
  if (document.hidden) return;
  for (const region of liveRegions) region.reloadContent().catch(reportError);
}

/** @param {import("./snapshot.js").Snapshot} snapshot */
function renderNavigation({ firstEpoch, columns, summary }) {
  const lastEpoch = firstEpoch + columns.length - 1;
  const range = `${formatInteger(firstEpoch)} to ${formatInteger(lastEpoch)}`;
  setContent("tree-caption", `Epochs ${range} of ${formatInteger(summary.sealedEpoch)} sealed`);
  getElement("earlier").toggleAttribute("disabled", firstEpoch === 0);
  getElement("later").toggleAttribute("disabled", lastEpoch >= Number(summary.sealedEpoch));
  getElement("follow").toggleAttribute("disabled", selectedEpoch === null);
}

/** @param {number | null} firstEpoch */
function setFirstEpoch(firstEpoch) {
  selectedEpoch = firstEpoch === null ? null : Math.max(0, firstEpoch);
  setUrlParameter("from", String(selectedEpoch ?? ""));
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
document.addEventListener("click", ({ target }) => {
  if (!(target instanceof Element) || !target.matches("button.copy") || !target.previousElementSibling) return;
  // navigator.clipboard is absent on a page that is served without TLS.
  getSelection()?.selectAllChildren(target.previousElementSibling);
  document.execCommand("copy");
});
window.addEventListener("resize", () => {
  if (state.snapshot?.columnCount !== countColumns(getElement("tree").clientWidth)) requestRefresh();
});
document.addEventListener("visibilitychange", () => {
  requestRefresh();
  reloadLiveRegions();
  renderTimedContent();
});
setInterval(() => document.hidden || renderTimedContent(), countdownIntervalMs);
setInterval(reloadLiveRegions, pollIntervalMs);
const linkedEpoch = matchInteger(getUrlParameter("from"));
if (linkedEpoch !== undefined) selectedEpoch = Number(linkedEpoch);
initializeSearch();
initializeDetails();
delays.setLoader(() => loadDelayChart(getElement("delay-chart").clientWidth), true);
fleet.setLoader(loadFleetSummary, true);
pollReplica();
pollDelivery(pollIntervalMs);
