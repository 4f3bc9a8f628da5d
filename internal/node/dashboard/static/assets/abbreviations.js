// Abbreviated hashes and addresses. The API has no index by prefix, so the page remembers those that it has displayed.

const maxEntryCount = 10_000;

/** The search text of each displayed value, least recently displayed first. @type {Map<Api.Hex, string>} */
const queries = new Map();

/** @param {Api.Hex} hash @param {string} [query] finds the subject, if the hash itself may not */
export function abbreviateHash(hash, query = queries.get(hash.toLowerCase()) ?? hash) {
  const key = hash.toLowerCase();
  queries.delete(key);
  queries.set(key, query);
  if (queries.size > maxEntryCount) queries.delete(queries.keys().next().value ?? key);
  return `${hash.slice(0, 8)}…${hash.slice(-4)}`;
}

/**
 * Returns a predicate for the values that text abbreviates, or undefined if it is no abbreviation.
 * @param {string} text from normalizeText, which replaces an ellipsis by three periods
 */
export function parseAbbreviation(text) {
  const [, prefix, suffix] = /^(0x[\da-f]{4,})\.{3}([\da-f]{4,})$/.exec(text.toLowerCase()) ?? [];
  return prefix ? (hash = "") => hash.startsWith(prefix) && hash.endsWith(suffix) : undefined;
}

/** Returns the search text of each displayed value that text abbreviates. @param {string} text */
export function expandAbbreviation(text) {
  const matches = parseAbbreviation(text);
  return matches ? [...new Set([...queries].filter(([hash]) => matches(hash)).map(([, query]) => query))] : [];
}
