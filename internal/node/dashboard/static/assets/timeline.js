// The views of an epoch's timeline. They show one replica's own records, and need no quorum.

import {
  createHighlight,
  createLink,
  createLinkRow,
  createName,
  createParagraph,
  createSection,
} from "./components.js";
import { describeCause, getCauseTitle, isLate } from "./delays.js";
import { createElement } from "./dom.js";
import { formatCount, formatInteger, formatSpan, replaceControlCharacters } from "./format.js";
import { computeSpan, createGantt, createLegend, getDurationMs } from "./gantt.js";
import { createPage } from "./pages.js";
import { parseInteger } from "./parse.js";
import { createEpochLink } from "./results.js";
import { getRecord } from "./rpc.js";
import { createMachineSumTable, createTaskGantt, loadTasks } from "./tasks.js";
/** @import { Content } from "./dom.js" */
/** @import { Row } from "./gantt.js" */

const maxRowCount = 8;
/** Every phase has some delay, and marking all would hide the one that matters. */
const minMarkedDelayMs = 500;

/** @type {Record<string, string>} */
const phaseLabels = {
  blocks: "Blocks",
  finalization: "Finalization",
  seal: "Seal",
  proposal: "First proposal",
  window: "Challenge window",
  proofs: "Proofs",
  resolution: "Resolution",
  certificate: "Certificate",
  bridge: "Delivery to the bridge",
  l1: "Delivery to L1",
  hold: "Hold",
  payment: "Payment",
};

/** @type {Record<string, string>} */
const outageLabels = {
  rollup: "Rollup down",
  majority: "No majority",
  executors: "All executors down",
  executor: "Executor down",
  bridge: "Bridge down",
  l1: "L1 node down",
  relayer: "Relayer stuck",
  finalizer: "Finalizer stuck",
  recorder: "Not recorded",
};

/** @param {bigint} epoch */
export function getTimeline(epoch) {
  return getRecord("timeline", `/${epoch}?tasks=critical`);
}

/**
 * Returns a view of the timeline of the epoch in its route's first argument.
 * @param {(timeline: Api.Timeline, ...parameters: string[]) => Promise<Content[]>} loadContent
 */
function defineView(loadContent) {
  return async (/** @type {string} */ text, /** @type {string[]} */ ...parameters) => {
    const epoch = parseInteger(text, "an epoch number");
    const timeline = await getTimeline(epoch);
    const links = createLinkRow({
      "Previous epoch": epoch > 1n && `timeline/${epoch - 1n}`,
      "Next epoch": `timeline/${epoch + 1n}`,
    });
    const absence = `This replica has no record of epoch ${formatInteger(epoch)}. Each keeps its own for 30 days.`;
    return [
      createParagraph("", createEpochLink(epoch, "Epoch")),
      ...(timeline ? await loadContent(timeline, ...parameters) : [createParagraph("placeholder", absence)]),
      loadContent === loadTimelineSections ? links : createLinkRow({ "Whole timeline": `timeline/${epoch}` }),
    ];
  };
}

export const loadTimeline = defineView(loadTimelineSections);

export const loadProofs = defineView(async ({ epoch, proofs }, pageText) =>
  createPage(`proofs/${epoch}`, pageText, sortProofs(proofs), (page) => createProofGantt(epoch, page, proofs)),
);

export const loadProofTasks = defineView(async (timeline, segmentText, pageText) => {
  const segment = Number(parseInteger(segmentText, "a segment number"));
  const title = createParagraph("value", `Segment ${formatInteger(segment)}`);
  const tasks = timeline.proofs.length > 0 ? (await loadTasks(timeline))?.tasks : [];
  if (!tasks) return [title, createLoadingNote()];
  const own = tasks.filter((task) => task.segment === segment).sort((a, b) => a.startUnixMs - b.startUnixMs);
  return [title, ...createPage(`tasks/${timeline.epoch}/${segment}`, pageText, own, createTaskGantt)];
});

export const loadMachines = defineView(async (timeline, pageText) => {
  const machines = timeline.proofs.length > 0 ? (await loadTasks(timeline))?.machines : [];
  if (!machines) return [createLoadingNote()];
  return createPage(`machines/${timeline.epoch}`, pageText, machines, createMachineSumTable);
});

function createLoadingNote() {
  return createParagraph("muted", "Loading the tasks…");
}

/** @param {Api.Timeline} timeline */
export async function loadTimelineSections(timeline) {
  return [createCause(timeline), createPhases(timeline), ...(await loadProofSections(timeline))];
}

/** @param {Api.Timeline} timeline */
function createCause(timeline) {
  const { cause, causes, complete, criticalPath, delayMs } = timeline;
  const suffix = complete ? "" : " so far";
  const headline = isLate(timeline)
    ? createHighlight("error", `${formatSpan(delayMs)} late${suffix}: ${getCauseTitle(cause)}`)
    : createHighlight("ok", `On time${suffix}`);
  const shares = causes.map((item) => createElement("li", {}, `${formatSpan(item.durationMs)}: `, describeCause(item)));
  return createElement(
    "div",
    { id: "cause", "data-kind": cause.kind },
    createParagraph("value", headline),
    createParagraph("", replaceControlCharacters(criticalPath)),
    isLate(timeline) && shares.length > 1 ? createElement("ul", { class: "muted" }, ...shares) : "",
  );
}

/** @param {Api.Timeline} timeline */
function createPhases(timeline) {
  const { phases, outages, replica } = timeline;
  if (phases.length === 0) return "";
  const axis = computeSpan(phases);
  const longest = outages.toSorted((a, b) => getDurationMs(b) - getDurationMs(a)).slice(0, maxRowCount);
  const rows = [
    ...phases.map((phase) => createPhaseRow(phase, isLate(timeline))),
    ...outages.filter((outage) => longest.includes(outage)).map(createOutageRow),
  ];
  const omittedCount = outages.length - longest.length;
  const date = new Date(axis.startUnixMs).toLocaleDateString("en-US", { dateStyle: "medium" });
  return createSection(
    "Phases",
    createGantt(rows, axis),
    isLate(timeline) || outages.length > 0
      ? createLegend({ computing: "Expected", delay: "Delay", outage: "Outage" })
      : "",
    createParagraph(
      "note",
      `From ${date}, in your time zone, as recorded by ${replica}.`,
      omittedCount > 0 ? ` Not drawn: ${formatCount(omittedCount, "shorter outage")}.` : "",
    ),
  );
}

/** @param {Api.Phase} phase @param {boolean} marksDelay @returns {Row} */
function createPhaseRow(phase, marksDelay) {
  const row = { label: [phaseLabels[phase.name] ?? phase.name], bars: [{ ...phase, style: "computing" }] };
  if (!marksDelay || phase.delayMs < minMarkedDelayMs) return row;
  row.bars.push({ ...phase, startUnixMs: phase.endUnixMs - phase.delayMs, style: "delay" });
  return { ...row, note: createHighlight("error", `${formatSpan(phase.delayMs)} late`) };
}

/** @param {Api.Outage} outage @returns {Row} */
function createOutageRow(outage) {
  const title = createHighlight("error", outageLabels[outage.service] ?? outage.service);
  return {
    label: outage.machine ? [title, " ", createName(outage.machine)] : [title],
    bars: [{ ...outage, style: "outage" }],
  };
}

/** @param {Api.Timeline} timeline */
async function loadProofSections(timeline) {
  const { epoch, proofs, tasks: criticalTasks, omittedTasks } = timeline;
  if (proofs.length === 0) return [];
  const analysis = await loadTasks(timeline);
  const createMoreLink = (/** @type {string} */ view, /** @type {unknown[]} */ items) =>
    createLinkRow({ "View all": items.length > maxRowCount && `${view}/${epoch}` });
  const sections = [
    createSection(
      `${formatCount(proofs.length, "proof")}, latest first`,
      createProofGantt(epoch, sortProofs(proofs).slice(0, maxRowCount), proofs),
      createMoreLink("proofs", proofs),
    ),
    createSection("Critical path of the proofs", createTaskGantt(criticalTasks.slice(-2 * maxRowCount))),
  ];
  if (!analysis) return [...sections, createLoadingNote()];
  const { tasks, machines, chart } = analysis;
  const omission = `Not recorded: ${formatCount(omittedTasks, "further task")}.`;
  return [
    ...sections,
    createSection(
      formatCount(tasks.length, "task"),
      chart.cloneNode(true),
      omittedTasks > 0 ? createParagraph("note", omission) : "",
    ),
    createSection(
      `${formatCount(machines.length, "machine")}, slowest first`,
      createMachineSumTable(machines.slice(0, maxRowCount)),
      createMoreLink("machines", machines),
    ),
  ];
}

/** @param {Api.Proof[]} proofs */
function sortProofs(proofs) {
  return proofs.toSorted((a, b) => b.endUnixMs - a.endUnixMs);
}

/** @param {number} epoch @param {Api.Proof[]} proofs @param {Api.Proof[]} allProofs set the axis */
function createProofGantt(epoch, proofs, allProofs) {
  if (proofs.length === 0) return createParagraph("placeholder", "No proof is recorded.");
  const rows = proofs.map((proof) => ({
    label: [
      createLink(`tasks/${epoch}/${proof.segment}`, `Segment ${formatInteger(proof.segment)}`),
      `, ${formatCount(proof.tasks, "task")}`,
    ],
    bars: [{ ...proof, style: "computing" }],
  }));
  return createGantt(rows, computeSpan(allProofs));
}
