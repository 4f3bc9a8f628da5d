// The causes of delays, and the chart and the list of the recent epochs.

import { createHighlight, createLink, createName, createParagraph, createTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatInteger, formatSpan, replaceControlCharacters } from "./format.js";
import { createLegend } from "./gantt.js";
import { createPage } from "./pages.js";
import { getRecord } from "./rpc.js";

/** @type {Record<string, string>} */
const causeTitles = {
  none: "On time",
  rollup_outage: "Rollup outage",
  lost_majority: "Lost majority",
  executor_outage: "Executor outage",
  bridge_outage: "Bridge outage",
  l1_outage: "L1 outage",
  slow_worker: "Slow worker",
  too_few_slots: "Too few slots",
  slow_data: "Slow segment data",
  computation: "Proof computation",
  prover: "No proof running",
  slow_rollup: "Slow rollup",
  finalization: "Late finalization",
  sealer: "Late seal",
  proposer: "Late proposal",
  earlier_epoch: "Earlier epoch",
  root_check: "Late root check",
  bridge: "Slow or paused bridge",
  stuck_relayer: "Stuck relayer",
  stuck_finalizer: "Stuck finalizer",
};

const minBarWidth = 12;
/** The chart's scale, unless a delay is longer. It keeps the noise of punctual epochs small. */
const minScaleMs = 5000;
const listedLateCount = 3;
const noRecordText = "This replica has no record yet.";

/** The list has about 25 KB and changes slowly, so the page does not request it at every refresh. */
const reloadIntervalMs = 3000;
/** @type {{ summaries: Api.EpochDelay[], endMs: number }} */
let cache = { summaries: [], endMs: 0 };

async function loadSummaries() {
  if (Date.now() > cache.endMs) {
    cache = { summaries: (await getRecord("timelines")) ?? [], endMs: Date.now() + reloadIntervalMs };
  }
  return cache.summaries;
}

/** @param {Api.Cause} cause */
export function getCauseTitle({ kind }) {
  return causeTitles[kind] ?? kind;
}

/** @param {Api.Cause} cause */
export function describeCause(cause) {
  return createElement(
    "span",
    {},
    getCauseTitle(cause),
    ...(cause.machine ? [" (", createName(cause.machine), ")"] : []),
  );
}

/** @param {Api.EpochDelay} summary */
export function isLate({ cause }) {
  return cause.kind !== "none";
}

/** @param {number} width of the chart, in pixels */
export async function loadDelayChart(width) {
  const barCount = Math.min(100, Math.max(1, Math.floor(width / minBarWidth)));
  const summaries = (await loadSummaries()).slice(-barCount);
  if (summaries.length === 0) return [createParagraph("placeholder", noRecordText)];
  const scaleMs = Math.max(minScaleMs, ...summaries.map(({ delayMs }) => delayMs));
  const late = summaries.filter(isLate).reverse();
  const range = [summaries[0], summaries[summaries.length - 1]].map(({ epoch }) => `Epoch ${formatInteger(epoch)}`);
  const count = `${formatInteger(late.length)} of ${formatCount(summaries.length, "epoch")} late`;
  return [
    createParagraph("axis muted", createElement("span", {}, formatSpan(scaleMs)), createElement("span", {}, count)),
    // The links below and in the list serve keyboards and screen readers.
    createElement(
      "div",
      { class: "columns", "aria-hidden": "true" },
      ...summaries.map((summary) => createColumn(summary, scaleMs)),
    ),
    createParagraph("axis muted", ...range.map((label) => createElement("span", {}, label))),
    createLegend({ computing: "On time", delay: "Late", unfinished: "Not finished" }),
    late.length > 0 ? createDelayTable(late.slice(0, listedLateCount)) : "",
  ];
}

/** @param {Api.EpochDelay} summary @param {number} scaleMs */
function createColumn(summary, scaleMs) {
  const punctualStyle = summary.complete ? "computing" : "unfinished";
  const bar = createElement("div", { "data-style": isLate(summary) ? "delay" : punctualStyle });
  bar.style.height = `${((100 * summary.delayMs) / scaleMs).toFixed(1)}%`;
  const title = replaceControlCharacters(summary.criticalPath);
  return createElement("a", { href: `#timeline/${summary.epoch}`, title, tabindex: "-1" }, bar);
}

/** @param {Api.EpochDelay[]} summaries */
function createDelayTable(summaries) {
  const rows = summaries.map((summary) => [
    createLink(`timeline/${summary.epoch}`, `Epoch ${formatInteger(summary.epoch)}`),
    describeCause(summary.cause),
    summary.complete ? "Finished" : "Not finished",
    createHighlight(isLate(summary) ? "error" : "", formatSpan(summary.delayMs)),
  ]);
  return createTable(["Timeline", "Cause", "State", "Delay"], rows, noRecordText);
}

/** @param {string} [pageText] */
export async function loadDelays(pageText) {
  return createPage("delays", pageText, (await loadSummaries()).toReversed(), createDelayTable);
}
