// Reads of the API's numbered lists.

import { callMethod } from "./rpc.js";

const pageSize = 100;
/** The API has no index by account or claim, so a lookup reads this many entries of a list. */
export const scanLength = 2000;
const maxCachedPages = 100;

/** @typedef {"getRoots" | "getEpochs" | "getEliminations" | "getPayouts"} ListMethod */

/** Pages of eliminations and payouts, which only a restore of the cluster changes. @type {Map<string, any[]>} */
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
 * @template {"getEliminations" | "getPayouts"} Method
 * @param {Method} method
 * @param {number} last
 * @returns {Promise<Api.Results[Method]["items"]>}
 */
export async function scanList(method, last) {
  const items = [];
  const firstPage = Math.floor(Math.max(0, last - scanLength) / pageSize);
  for (let first = firstPage * pageSize + 1; first <= last; first += pageSize) {
    const count = Math.min(pageSize, last - first + 1);
    const key = `${method} ${first} ${count}`;
    const page = pageCache.get(key) ?? (await loadRange(method, first, count));
    if (pageCache.size >= maxCachedPages) pageCache.clear();
    pageCache.set(key, page);
    items.push(...page);
  }
  return items.reverse().slice(0, scanLength);
}
