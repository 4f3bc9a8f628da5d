// The query string, which holds the search and the tree's position, so that a reload or a link restores them.

/** @typedef {"q" | "from"} Name */

/** @param {Name} name */
export function getUrlParameter(name) {
  return new URLSearchParams(location.search).get(name) ?? "";
}

/** Adds no history entry. @param {Name} name @param {string} value is removed if empty */
export function setUrlParameter(name, value) {
  if (value === getUrlParameter(name)) return;
  const url = new URL(location.href);
  if (value) url.searchParams.set(name, value);
  else url.searchParams.delete(name);
  history.replaceState(history.state, "", url);
}
