// Element construction. Strings always become text nodes or attribute values, never markup.

/** @typedef {Node | string} Content */

/** The link that has opened the dialog. @type {{ element: Element | null }} */
export const dialogOpener = { element: null };

const svgTags = new Set(["svg", "path"]);

/**
 * @param {string} tag
 * @param {Record<string, string>} [attributes]
 * @param {...Content} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = svgTags.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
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
 * Sets an element's children. Corresponding nodes are updated in place, which keeps the focus and the text selection.
 * @param {string} id
 * @param {...Content} children
 */
export function setContent(id, ...children) {
  patchChildren(getElement(id), createElement("div", {}, ...children));
}

/**
 * Nodes with equal keys correspond in order. A link never corresponds to one with another target.
 * @param {Node} node
 */
function getKey(node) {
  if (!(node instanceof Element)) return node.nodeName;
  const link = node.matches("tr") ? node.querySelector("a") : node;
  return `${node.nodeName} ${link?.getAttribute("href") ?? node.getAttribute("data-key")}`;
}

/** @param {Node} target @param {Node} source */
function patchChildren(target, source) {
  const unmatched = Map.groupBy(target.childNodes, getKey);
  const next = [...source.childNodes].map((node) => {
    const existing = unmatched.get(getKey(node))?.shift();
    if (existing && !existing.isEqualNode(node)) patchNode(existing, node);
    return existing ?? node;
  });
  for (const node of [...unmatched.values()].flat()) {
    // A row of a permanent list stays while it has the focus or will get it back, even if newer rows have displaced it.
    const isPinned =
      node instanceof Element &&
      node.matches(".permanent tr") &&
      (node.contains(document.activeElement) || node.contains(dialogOpener.element));
    if (!isPinned) node.remove();
  }
  let position = target.firstChild;
  for (const node of next) {
    if (node === position) position = node.nextSibling;
    else target.insertBefore(node, position);
  }
}

/** @param {Node} target @param {Node} source */
function patchNode(target, source) {
  if (!(target instanceof HTMLElement || target instanceof SVGElement) || !(source instanceof Element)) {
    target.nodeValue = source.nodeValue;
    return;
  }
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    // The content security policy refuses the style attribute, but not the style property.
    if (name === "style") target.style.cssText = value;
    else target.setAttribute(name, value);
  }
  patchChildren(target, source);
}
