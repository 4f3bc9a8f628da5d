// Polls of the steps before a seal and after a resolution. Each can block while its step is down, so each has its own loop.

import { callMethod, catchRpcError, getRecord, lookUpValue } from "./rpc.js";
import { state } from "./state.js";

/** @param {number} intervalMs */
export function pollDelivery(intervalMs) {
  for (const refresh of [refreshSchedule, refreshBridge, refreshCertificate, refreshL1, refreshOutages]) {
    repeatRefresh(refresh, intervalMs);
  }
}

/** @param {() => Promise<void>} refresh @param {number} intervalMs */
async function repeatRefresh(refresh, intervalMs) {
  if (!document.hidden && !state.failure) await refresh().catch(catchRpcError).catch(reportError);
  setTimeout(repeatRefresh, intervalMs, refresh, intervalMs);
}

async function refreshSchedule() {
  if (state.services?.hasRollup) state.schedule = await lookUpValue("schedule");
}

async function refreshBridge() {
  if (!state.services?.hasBridge) return;
  state.bridge = await lookUpValue("bridge");
  state.isBridgeSilent = !state.bridge;
}

async function refreshCertificate() {
  if (!state.snapshot) return;
  const failure = await callMethod("getRoot", state.snapshot.summary.resolvedEpoch).then(() => null, catchRpcError);
  state.isUncertified = failure?.reason === "no_quorum";
}

async function refreshL1() {
  state.l1 = await callMethod("getL1Status");
}

async function refreshOutages() {
  state.outages = await getRecord("outages");
}
