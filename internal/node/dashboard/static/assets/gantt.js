// Rows of intervals on a shared time axis. Each row also has its times as text.

import { createParagraph } from "./components.js";
import { createElement } from "./dom.js";
import { formatClockTime, formatSpan } from "./format.js";
/** @import { Content } from "./dom.js" */

/**
 * @typedef {Api.Interval & { style: string }} Bar The style selects the color.
 * @typedef {{ label: Content[], bars: Bar[], note?: Content }} Row The first bar spans the row. Later ones cover it.
 */

/** Returns the smallest interval that contains all others. @param {Api.Interval[]} intervals at least one */
export function computeSpan(intervals) {
  return {
    startUnixMs: intervals.reduce((start, { startUnixMs }) => Math.min(start, startUnixMs), Infinity),
    endUnixMs: intervals.reduce((end, { endUnixMs }) => Math.max(end, endUnixMs), -Infinity),
  };
}

/** @param {Api.Interval} interval */
export function getDurationMs({ startUnixMs, endUnixMs }) {
  return Math.max(0, endUnixMs - startUnixMs);
}

/** @param {Row[]} rows @param {Api.Interval} axis clips the bars */
export function createGantt(rows, axis = computeSpan(rows.map(({ bars }) => bars[0]))) {
  const items = rows.map(({ label, bars, note = "" }) => {
    const [span] = bars;
    return createElement(
      "li",
      {},
      createParagraph("label", ...label),
      createElement("div", { class: "track" }, ...bars.map((bar) => createTimedBar(bar, axis))),
      createParagraph("end muted", span.open ? "ongoing" : formatClockTime(span.endUnixMs)),
      createParagraph("length", formatSpan(getDurationMs(span)), ...(note ? [" (", note, ")"] : [])),
    );
  });
  const headings = [createAxis(axis), createParagraph("end", "Ended"), createParagraph("length", "Took")];
  return createElement("ol", { class: "gantt" }, createElement("li", { class: "muted" }, ...headings), ...items);
}

/** @param {Api.Interval} axis */
export function createAxis({ startUnixMs, endUnixMs }) {
  const labels = [startUnixMs, endUnixMs].map((timeMs) => createElement("span", {}, formatClockTime(timeMs)));
  return createParagraph("axis muted", ...labels);
}

/** @param {Record<string, Content>} labels by the style of their bars */
export function createLegend(labels) {
  const entries = Object.entries(labels).map(([style, label]) => createElement("span", { "data-style": style }, label));
  return createParagraph("legend muted", ...entries);
}

/** @param {Bar} bar @param {Api.Interval} axis */
function createTimedBar(bar, axis) {
  const toPercent = (/** @type {number} */ timeMs) =>
    Math.min(100, Math.max(0, (100 * (timeMs - axis.startUnixMs)) / Math.max(1, getDurationMs(axis))));
  const element = createElement("div", { "data-style": bar.style });
  element.style.left = `${toPercent(bar.startUnixMs).toFixed(2)}%`;
  element.style.width = `${(toPercent(bar.endUnixMs) - toPercent(bar.startUnixMs)).toFixed(2)}%`;
  return element;
}
