// Elements that several panels share.

import { abbreviateHash } from "./abbreviations.js";
import { createElement } from "./dom.js";
import { replaceControlCharacters } from "./format.js";
/** @import { Content } from "./dom.js" */

/** @param {string} className @param {...Content} children */
export function createParagraph(className, ...children) {
  return createElement("p", { class: className }, ...children);
}

/** @param {string} state selects the color @param {string} label */
export function createBadge(state, label) {
  return createElement("span", { class: "badge", "data-state": state }, label);
}

/** @param {string} state selects the color @param {Content} content */
export function createHighlight(state, content) {
  return createElement("span", { class: "highlight", "data-state": state }, content);
}

/** @param {string} state selects the color @param {string} title @param {...Content} explanation */
export function createNotice(state, title, ...explanation) {
  const attributes = { class: "notice", "data-state": state, "data-key": title };
  return createElement("div", attributes, createElement("strong", {}, title), createParagraph("", ...explanation));
}

/** @param {string} title @param {...Content} children */
export function createSection(title, ...children) {
  return createElement("section", {}, createElement("h3", {}, title), ...children);
}

/** @param {string} text */
export function createCode(text) {
  return createElement("code", {}, text);
}

/** A worker chooses its name, so the element limits its width and isolates its direction. @param {string} name */
export function createName(name) {
  const text = replaceControlCharacters(name);
  return createElement("bdi", { class: "name", title: text }, text);
}

/** main.js handles the button's clicks. @param {string} text */
export function createCopyable(text) {
  const button = createElement("button", { type: "button", class: "copy" }, "Copy");
  return createElement("span", {}, createCode(text), " ", button);
}

/** @param {Api.Hex} hash @param {string} [query] see abbreviateHash */
export function createShortHash(hash, query) {
  return createElement("code", { title: hash }, abbreviateHash(hash, query));
}

/** @param {string} route a view of views.js with its arguments @param {Content} content */
export function createLink(route, content) {
  return createElement("a", { href: `#${route}` }, content);
}

/** @param {Record<string, string | false>} routes by label. false omits a link. */
export function createLinkRow(routes) {
  const links = Object.entries(routes).flatMap(([label, route]) => (route ? [createLink(route, label)] : []));
  return links.length > 0 ? createParagraph("note links", ...links) : "";
}

/** @param {string} state selects the color @param {number} fraction from 0 to 1 */
export function createBar(state, fraction) {
  const fill = createElement("div");
  fill.style.width = `${(100 * fraction).toFixed(1)}%`;
  return createElement("div", { class: "bar", "data-state": state }, fill);
}

/** @param {Record<string, Content>} fields values by label */
export function createFields(fields) {
  const entries = Object.entries(fields).flatMap(([label, value]) => [
    createElement("dt", {}, label),
    createElement("dd", {}, value),
  ]);
  return createElement("dl", { class: "fields" }, ...entries);
}

/**
 * @param {string[]} headings The third column is hidden on narrow screens.
 * @param {Content[][]} rows
 * @param {string} emptyText
 */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createParagraph("placeholder", emptyText);
  const body = createElement("tbody", {}, ...rows.map((row) => createRow("td", row)));
  return createElement("table", {}, createElement("thead", {}, createRow("th", headings)), body);
}

/** @param {string} cellTag @param {Content[]} cells */
function createRow(cellTag, cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement(cellTag, {}, cell)));
}
