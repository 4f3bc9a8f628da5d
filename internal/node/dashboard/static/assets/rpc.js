// Calls to the replica that served the page: its JSON-RPC API, and its lookups in the bridge and the rollup.

const timeoutMs = 15000;

/** A failed call. The reason is the API's error.data.reason, "unreachable", or "input" for text that a user gave. */
export class RpcError extends Error {
  /** @param {string} reason @param {string} message */
  constructor(reason, message) {
    super(message);
    this.reason = reason;
  }
}

/**
 * Calls arbiter_<method>.
 * @template {keyof Api.Results} Method
 * @param {Method} method
 * @param {...(string | number | bigint)} parameters
 * @returns {Promise<Api.Results[Method]>}
 */
export async function callMethod(method, ...parameters) {
  const body = JSON.stringify({
    jsonrpc: "2.0",
    id: 1,
    method: `arbiter_${method}`,
    params: parameters.map(encodeParameter),
  });
  const { result, error } = await fetchJson(".", {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body,
  });
  if (error) throw new RpcError(error.data?.reason ?? "", error.message);
  if (result === undefined) throw new RpcError("unreachable", "The response has no result.");
  return result;
}

/**
 * Returns the answer of the bridge or the rollup, or undefined if it gives none. It fails if the replica does.
 * @template {keyof Api.Lookups} Name
 * @param {Name} name
 * @param {...(string | number | bigint)} parameters
 * @returns {Promise<Api.Lookups[Name] | undefined>}
 */
export async function lookUpValue(name, ...parameters) {
  const value = await fetchJson(["lookup", name, ...parameters.map(encodeParameter)].join("/"));
  if (value?.error) throw new RpcError(value.error.data?.reason ?? "unreachable", value.error.message);
  return value?.noAnswer ? undefined : value;
}

/**
 * Returns the replica's own record from /v1/, or null if it has none. That needs no quorum.
 * @template {keyof Api.Records} Name
 * @param {Name} name
 * @param {string} suffix the rest of the URL
 * @returns {Promise<Api.Records[Name] | null>}
 */
export async function getRecord(name, suffix = "") {
  const value = await fetchJson(`v1/${name === "timeline" ? "timelines" : name}${suffix}`, {}, null);
  if (value?.error) throw new RpcError("overloaded", value.error.message);
  return value;
}

/** Encodes a number as a hex quantity. @param {string | number | bigint} value */
function encodeParameter(value) {
  return typeof value === "string" ? value : `0x${value.toString(16)}`;
}

/** @param {string} url @param {RequestInit} [request] @param {null} [absentValue] the result for status 404 */
async function fetchJson(url, request, absentValue) {
  try {
    const response = await fetch(url, { ...request, signal: AbortSignal.timeout(timeoutMs) });
    return response.status === 404 && absentValue !== undefined ? absentValue : await response.json();
  } catch (error) {
    throw new RpcError("unreachable", String(error));
  }
}

/** Returns a failed call's error, and rethrows any other. @param {unknown} error */
export function catchRpcError(error) {
  if (error instanceof RpcError) return error;
  throw error;
}

/** @type {Record<string, [title: string, explanation: string]>} */
const failureDescriptions = {
  no_quorum: [
    "No quorum",
    "Unless other replicas form a majority, challenge windows are paused. Resolved roots remain final.",
  ],
  recovering: ["Recovering", "This replica serves no data until it has caught up."],
  overloaded: ["Overloaded", "This replica refuses some reads to keep capacity for proposals and proofs."],
  unreachable: ["Unreachable", "This replica does not answer. Other replicas may still be settling epochs."],
};

/** @param {RpcError} failure @returns {[title: string, explanation: string]} */
export function describeFailure({ reason, message }) {
  return failureDescriptions[reason] ?? [reason === "input" ? "Not recognized" : "Request failed", message];
}
