// The search field, which takes a block, an epoch, a transaction, a withdrawal, a claim, a root or an address.

import { loadListing } from "./address_withdrawals.js";
import { createElement, getElement } from "./dom.js";
import { findRootResult } from "./history.js";
import { LiveRegion } from "./live.js";
import { createInputError, matchHex, matchInteger, normalizeText } from "./parse.js";
import {
  createNotFoundResult,
  loadAccountResult,
  loadBlockResult,
  loadClaimResult,
  loadEpochResult,
  loadTransactionResult,
} from "./results.js";
import { callMethod, catchRpcError } from "./rpc.js";
import { state } from "./state.js";

export const searchResults = new LiveRegion("results");

export function initializeSearch() {
  const input = /** @type {HTMLInputElement} */ (getElement("query"));
  // An answer must not stay below another question.
  input.addEventListener("input", () => searchResults.setLoader());
  getElement("search").addEventListener("submit", (event) => {
    event.preventDefault();
    const text = normalizeText(input.value);
    if (text)
      searchResults.setLoader(async () => [
        createElement("div", { class: "result-list" }, ...(await loadResults(text))),
      ]);
  });
}

/** @param {string} text */
async function loadResults(text) {
  const hash = matchHex(text, 64);
  if (hash) {
    const claim = await callMethod("getClaim", hash);
    if (claim) return [await loadClaimResult(claim)];
    return [await loadTransactionResult(hash, () => findRootResult((candidate) => candidate === hash))];
  }
  // The page abbreviates a hash with an ellipsis, which normalizeText has replaced by three periods.
  const [, prefix, suffix] = /^(0x[\da-f]{4,})\.{3}([\da-f]{4,})$/.exec(text.toLowerCase()) ?? [];
  if (prefix) {
    const result = await findRootResult((candidate = "") => candidate.startsWith(prefix) && candidate.endsWith(suffix));
    return [result ?? createNotFoundResult("No recent root or claim matches. Enter the whole hash.")];
  }
  const address = matchHex(text, 40);
  if (address) {
    const [account, listing] = await Promise.all([callMethod("getAccount", address), loadListing(address)]);
    return [await loadAccountResult(account, listing)];
  }
  const [, kind, digits] = /^(block|epoch|)\s*#?(.*)$/s.exec(text.toLowerCase()) ?? [];
  const number = matchInteger(digits);
  if (number === undefined) {
    throw createInputError(text, "a block or epoch number, a hash with 64 hex digits, or an address with 40");
  }
  if (kind === "epoch") return [await loadEpochResult(number)];
  const results = [await loadBlockResult(number)];
  if (kind === "" && number <= BigInt(state.snapshot?.summary.sealedEpoch ?? 0)) {
    await loadEpochResult(number).then((result) => results.push(result), catchRpcError);
  }
  return results;
}
