// Reads of the API's numbered lists.

import { callMethod } from "./rpc.js";

const pageSize = 100;
/** The API has no index by account or claim, so a lookup reads this many entries of a list. */
export const scanLength = 2000;
const maxScannedClaims = 500;
const maxCachedPages = 200;

/** @typedef {"getEpochs" | "getEliminations" | "getPayouts" | "getEvents"} ListMethod */

/** Pages of entries that only a restore of the cluster changes. @type {Map<string, any[]>} */
export const pageCache = new Map();

/**
 * Loads the entries that exist among count entries from number first. A busy replica shortens its pages.
 * @template {ListMethod} Method
 * @param {Method} method
 * @param {number} first
 * @param {number} count
 * @returns {Promise<Api.Results[Method]["items"]>}
 */
export async function loadRange(method, first, count) {
  /** @type {any[]} */
  const items = [];
  while (items.length < count) {
    const page = await callMethod(method, first + items.length, Math.min(pageSize, count - items.length));
    items.push(...page.items);
    if (!page.next || page.items.length === 0) break;
  }
  return items;
}

/**
 * Loads at most count entries of a list that is numbered from 1, from number last downward.
 * @template {ListMethod} Method
 * @param {Method} method
 * @param {number} last
 * @param {number} count
 * @returns {Promise<Api.Results[Method]["items"]>}
 */
export async function loadDescending(method, last, count) {
  const limit = Math.min(last, count);
  return (await loadRange(method, last - limit + 1, limit)).reverse();
}

/**
 * Loads at most scanLength entries from number last downward. A repeated call reads only the new entries.
 * @template {ListMethod} Method
 * @param {Method} method
 * @param {number} last
 * @param {number} oldest the number of the oldest retained entry
 * @returns {Promise<Api.Results[Method]["items"]>}
 */
export async function scanList(method, last, oldest = 1) {
  const pages = [];
  const firstPage = Math.floor(Math.max(oldest - 1, last - scanLength) / pageSize);
  for (let start = firstPage * pageSize + 1; start <= last; start += pageSize) {
    const first = Math.max(start, oldest);
    pages.push(loadCachedRange(method, first, Math.min(start + pageSize, last + 1) - first));
  }
  return (await Promise.all(pages)).flat().reverse().slice(0, scanLength);
}

/** @param {ListMethod} method @param {number} first @param {number} count @returns {Promise<any[]>} */
async function loadCachedRange(method, first, count) {
  const key = `${method} ${first} ${count}`;
  const page = pageCache.get(key) ?? (await loadRange(method, first, count));
  if (pageCache.size >= maxCachedPages) pageCache.clear();
  pageCache.set(key, page);
  return page;
}

/**
 * Returns at most limit of the oldest pending claims that match.
 * @param {(claim: Api.Claim) => boolean | undefined} matches
 * @param {number} limit
 */
export async function scanPendingClaims(matches, limit) {
  const found = [];
  /** @type {Api.Hex | null} */
  let cursor = "0x0";
  for (let scannedCount = 0; cursor && scannedCount < maxScannedClaims && found.length < limit;) {
    /** @type {Api.Page<Api.Claim>} */
    const page = await callMethod("getClaims", cursor, pageSize);
    found.push(...page.items.filter(matches));
    scannedCount += page.items.length;
    cursor = page.next;
  }
  return found.slice(0, limit);
}
