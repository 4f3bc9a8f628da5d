// Lists that the page has loaded whole, and displays one page at a time.

import { createLinkRow, createParagraph } from "./components.js";
import { formatInteger } from "./format.js";
import { parseInteger } from "./parse.js";
/** @import { Content } from "./dom.js" */

const pageSize = 25;

/**
 * @template T
 * @param {string} route the view, to which the page's number is appended
 * @param {string | undefined} pageText a number from 1, which is limited to the pages that exist
 * @param {T[]} items
 * @param {(items: T[]) => Content} createList
 */
export function createPage(route, pageText, items, createList) {
  const pageCount = Math.ceil(items.length / pageSize);
  const page = Math.max(1, Math.min(pageCount, Number(parseInteger(pageText ?? "1", "a page number"))));
  const list = createList(items.slice((page - 1) * pageSize, page * pageSize));
  if (pageCount <= 1) return [list];
  return [
    list,
    createParagraph("note", `Page ${formatInteger(page)} of ${formatInteger(pageCount)}`),
    createLinkRow({
      Previous: page > 1 && `${route}/${page - 1}`,
      Next: page < pageCount && `${route}/${page + 1}`,
      Last: page + 1 < pageCount && `${route}/${pageCount}`,
    }),
  ];
}
