// Element construction. Strings always become text nodes or attribute values, never markup.

/** @typedef {Node | string} Content */

const svgTags = new Set(["svg", "path"]);

/**
 * @param {string} tag
 * @param {Record<string, string>} [attributes]
 * @param {...Content} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = svgTags.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`no element has id ${id}`);
  return element;
}

/**
 * Sets an element's children. Unchanged nodes are kept, and with them the focus and the text selection.
 * @param {string} id
 * @param {...Content} children
 */
export function setContent(id, ...children) {
  patchChildren(getElement(id), createElement("div", {}, ...children));
}

/** @param {Node} target @param {Node} source */
function patchChildren(target, source) {
  const current = [...target.childNodes];
  const next = [...source.childNodes];
  for (const [index, node] of next.entries()) {
    const existing = current[index];
    if (!existing) target.appendChild(node);
    else if (existing.isEqualNode(node)) continue;
    else if (existing.cloneNode().isEqualNode(node.cloneNode())) patchChildren(existing, node);
    else existing.replaceWith(node);
  }
  for (const node of current.slice(next.length)) node.remove();
}
