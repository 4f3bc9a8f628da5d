// The search field, which takes a block, an epoch, a transaction, a withdrawal, a claim, a root or an address.

import { expandAbbreviation, parseAbbreviation } from "./abbreviations.js";
import { loadListing } from "./address_withdrawals.js";
import { createParagraph } from "./components.js";
import { createElement, getElement } from "./dom.js";
import { findRootResult } from "./history.js";
import { LiveRegion } from "./live.js";
import { getUrlParameter, setUrlParameter } from "./location.js";
import { createInputError, matchHex, matchInteger, normalizeText } from "./parse.js";
import {
  createNotFoundResult,
  isKnownTransaction,
  loadAccountResult,
  loadBlockResult,
  loadClaimResult,
  loadEpochResult,
  loadTransactionResult,
} from "./results.js";
import { callMethod, catchRpcError } from "./rpc.js";
import { state } from "./state.js";

const maxExpansionCount = 6;
/** Longer text is invalid in any case, and could exceed the replica's limit for a request's header. */
const maxUrlQueryLength = 200;

export const searchResults = new LiveRegion("results");

export function initializeSearch() {
  const input = /** @type {HTMLInputElement} */ (getElement("query"));
  // An answer must not stay below another question.
  input.addEventListener("input", () => startSearch(""));
  getElement("search").addEventListener("submit", (event) => {
    event.preventDefault();
    startSearch(input.value);
  });
  input.value = getUrlParameter("q");
  startSearch(input.value);
}

/** @param {string} input ends the search if it is empty */
function startSearch(input) {
  const text = normalizeText(input);
  const expansions = expandAbbreviation(text);
  setUrlParameter("q", (expansions.length === 1 ? expansions[0] : text).slice(0, maxUrlQueryLength));
  if (!text) return searchResults.setLoader();
  const queries = expansions.length > 0 ? expansions.slice(0, maxExpansionCount) : [text];
  const warning = `${expansions.length} values have this abbreviation. Compare the whole value.`;
  searchResults.setLoader(async () => [
    expansions.length > 1 ? createParagraph("caution", warning) : "",
    createElement("div", { class: "result-list" }, ...(await Promise.all(queries.map(loadResults))).flat()),
  ]);
}

/** @param {string} text */
async function loadResults(text) {
  const hash = matchHex(text, 64);
  if (hash) return [await loadHashResult(hash)];
  const matches = parseAbbreviation(text);
  if (matches) {
    const result = await findRootResult(matches);
    return [result ?? createNotFoundResult("No recent root or claim matches. Enter the whole hash or address.")];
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

/** @param {Api.Hex} hash */
async function loadHashResult(hash) {
  const claim = isKnownTransaction(hash) ? null : await callMethod("getClaim", hash);
  if (claim) return loadClaimResult(claim);
  return loadTransactionResult(hash, () => findRootResult((candidate) => candidate === hash));
}
