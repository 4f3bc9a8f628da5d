// JSON-RPC calls to the replica that served the page.

const timeoutMs = 5000;

/** A failed call. The reason is the API's error.data.reason, or "unreachable". */
export class RpcError extends Error {
  /** @param {string} reason @param {string} message */
  constructor(reason, message) {
    super(message);
    this.reason = reason;
  }
}

/**
 * Calls arbiter_<method>. Numeric parameters are sent as hex quantities.
 * @template {keyof Api.Results} Method
 * @param {Method} method
 * @param {...(string | number | bigint)} parameters
 * @returns {Promise<Api.Results[Method]>}
 */
export async function callMethod(method, ...parameters) {
  const params = parameters.map((value) => (typeof value === "string" ? value : `0x${value.toString(16)}`));
  const { result, error } = await postRequest({ jsonrpc: "2.0", id: 1, method: `arbiter_${method}`, params });
  if (error) throw new RpcError(error.data?.reason ?? "", error.message);
  return result;
}

/** @param {object} request */
async function postRequest(request) {
  try {
    const response = await fetch(".", {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(timeoutMs),
    });
    return await response.json();
  } catch (error) {
    throw new RpcError("unreachable", String(error));
  }
}

/** Returns a failed call's error, and rethrows any other. @param {unknown} error */
export function catchRpcError(error) {
  if (error instanceof RpcError) return error;
  throw error;
}
