// What the page last read from the replica. Only main.js and delivery.js change it.

import { callMethod, lookUpValue } from "./rpc.js";

/** Arbiter time stops during an outage, so countdowns run at most this far past the last summary. */
const maxExtrapolationMs = 2000;

/**
 * @type {{
 *   config?: Api.Config,
 *   services?: Api.Services,
 *   status?: Api.Status,
 *   bridge?: Api.Bridge,
 *   l1?: Api.L1Status | null,
 *   outages?: Api.Outage[] | null,
 *   schedule?: Api.Schedule,
 *   isBridgeSilent?: boolean,
 *   isUncertified?: boolean,
 *   snapshot?: import("./snapshot.js").Snapshot,
 *   failure?: import("./rpc.js").RpcError,
 * }}
 */
export const state = {};

/** Returns the arbiter time and the challenge window. */
export function readClock() {
  const { snapshot, config, failure } = state;
  const elapsedMs = snapshot && !failure ? Math.min(performance.now() - snapshot.receivedAtMs, maxExtrapolationMs) : 0;
  return {
    nowMs: Number(snapshot?.summary.nowMs ?? 0) + elapsedMs,
    windowMs: Number(config?.parameters.windowMs ?? 0),
  };
}

export async function loadConfig() {
  return state.config ?? (await callMethod("getConfig"));
}

/** Returns null if no portal pays the deployment's withdrawals. Only that answer is cached. */
export async function loadL1Status() {
  return state.l1 === null ? null : await callMethod("getL1Status");
}

/** Without a working replica it returns the last summary, and a LiveRegion marks its content as not current. */
export async function loadSummary() {
  return state.failure && state.snapshot ? state.snapshot.summary : await callMethod("getSummary");
}

/**
 * Like lookUpValue, but it does not wait for a bridge that the last poll found silent.
 * @type {typeof lookUpValue}
 */
export async function lookUpInBridge(name, ...parameters) {
  return state.isBridgeSilent ? undefined : lookUpValue(name, ...parameters);
}
