// An epoch's tasks. There can be 50,000, so the page draws their sums, and single tasks only one page at a time.

import { createHighlight, createName, createParagraph, createTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatInteger, formatSpan } from "./format.js";
import { computeSpan, createAxis, createGantt, createLegend, getDurationMs } from "./gantt.js";
import { catchRpcError, getRecord } from "./rpc.js";

const bucketCount = 200;
/** A view is displayed without its tasks if they take longer, and gets them with its next refresh. */
const maxWaitMs = 700;
/** The tasks of an epoch that is still being proved are downloaded again at most this often. */
const reloadIntervalMs = 5000;
const stateLabels = { computing: "Computing", waiting: "Waiting for data", queued: "Waiting for a slot" };

/**
 * @typedef {{ name: string, taskCount: number, busyMs: number, cpuMs: number }} MachineSums
 * @typedef {{ tasks: Api.Task[], machines: MachineSums[], chart: Element }} TaskAnalysis
 */

/** @type {{ epoch: number, taskCount?: number, nextLoadMs: number, analysis?: TaskAnalysis } | undefined} */
let cache;

/** Returns undefined until the tasks have arrived. @param {Api.Timeline} timeline one with a proof */
export async function loadTasks({ epoch, proofs }) {
  const taskCount = proofs.reduce((sum, proof) => sum + proof.tasks, 0);
  if (cache?.epoch !== epoch) cache = { epoch, nextLoadMs: 0 };
  const entry = cache;
  if (entry.taskCount === taskCount || Date.now() < entry.nextLoadMs) return entry.analysis;
  entry.nextLoadMs = Infinity;
  const download = getRecord("timeline", `/${epoch}`)
    .then((timeline) => {
      if (timeline?.tasks.length) Object.assign(entry, { taskCount, analysis: analyzeTasks(timeline.tasks) });
    }, catchRpcError)
    .finally(() => (entry.nextLoadMs = Date.now() + (entry.analysis ? reloadIntervalMs : 0)));
  await Promise.race([download, new Promise((resolve) => setTimeout(resolve, maxWaitMs))]);
  return entry.analysis;
}

/** @param {Api.Task} task */
function splitTask({ readyUnixMs, startUnixMs, dataUnixMs, endUnixMs }) {
  return {
    whole: { startUnixMs: readyUnixMs, endUnixMs },
    queued: { startUnixMs: readyUnixMs, endUnixMs: startUnixMs },
    waiting: { startUnixMs, endUnixMs: dataUnixMs },
    computing: { startUnixMs: dataUnixMs, endUnixMs },
  };
}

/** @param {Api.Task[]} tasks @returns {TaskAnalysis} with the machine of the lowest speed first */
function analyzeTasks(tasks) {
  const machines = [...Map.groupBy(tasks, ({ machine }) => machine)].map(([name, own]) => ({
    name,
    taskCount: own.length,
    busyMs: own.reduce((sum, task) => sum + getDurationMs(splitTask(task).computing), 0),
    cpuMs: own.reduce((sum, task) => sum + task.cpuMs, 0),
  }));
  machines.sort((a, b) => getSpeed(a) - getSpeed(b));
  return { tasks, machines, chart: createLoadChart(tasks) };
}

/** Returns the share of a core that the tasks got. @param {MachineSums} machine */
function getSpeed({ cpuMs, busyMs }) {
  return busyMs > 0 ? Math.min(1, cpuMs / busyMs) : 1;
}

/** Returns a stacked chart of the mean number of tasks in each state. @param {Api.Task[]} tasks */
function createLoadChart(tasks) {
  const parts = tasks.map(splitTask);
  const axis = computeSpan(parts.map(({ whole }) => whole));
  const toPosition = (/** @type {number} */ timeMs) =>
    Math.max(0, Math.min(1, (timeMs - axis.startUnixMs) / Math.max(1, getDurationMs(axis)))) * bucketCount;
  const totals = new Float64Array(bucketCount);
  const layers = /** @type {(keyof typeof stateLabels)[]} */ (Object.keys(stateLabels)).map((style) => {
    for (const part of parts) {
      const [start, end] = [toPosition(part[style].startUnixMs), toPosition(part[style].endUnixMs)];
      for (let index = Math.floor(start); start < end && index < end; index++) {
        totals[index] += Math.min(end, index + 1) - Math.max(start, index);
      }
    }
    const steps = [...totals].map((total) => `V${(-total).toFixed(2)}h1`).join("");
    return createElement("path", { d: `M0 0${steps}V0Z`, "data-style": style });
  });
  const peak = Math.max(1, Math.ceil(Math.max(...totals) - 0.01));
  const attributes = {
    class: "load",
    viewBox: `0 ${-peak} ${bucketCount} ${peak}`,
    preserveAspectRatio: "none",
    role: "img",
    "aria-label": "Tasks in each state over time",
  };
  return createElement(
    "div",
    {},
    createParagraph("axis muted", `${formatInteger(peak)} at a time`),
    createElement("svg", attributes, ...layers.reverse()),
    createAxis(axis),
    createLegend(stateLabels),
  );
}

/** @param {Api.Task[]} tasks */
export function createTaskGantt(tasks) {
  if (tasks.length === 0) return createParagraph("placeholder", "No task is recorded.");
  const rows = tasks.map((task) => {
    const { whole, waiting, computing } = splitTask(task);
    const bars = [{ ...whole, style: "queued" }];
    if (getDurationMs(waiting) > 0) bars.push({ ...waiting, style: "waiting" });
    if (getDurationMs(computing) > 0) bars.push({ ...computing, style: "computing" });
    const note = task.outcome === "done" ? "" : createHighlight(task.outcome === "failed" ? "error" : "", task.outcome);
    return { label: [`${task.kind} on `, createName(task.machine)], bars, note };
  });
  return createElement("div", {}, createGantt(rows), createLegend(stateLabels));
}

/** @param {MachineSums[]} machines */
export function createMachineSumTable(machines) {
  const rows = machines.map((machine) => [
    createName(machine.name),
    formatInteger(machine.taskCount),
    formatSpan(machine.cpuMs),
    `${Math.round(100 * getSpeed(machine))}%`,
  ]);
  return createTable(["Machine", "Tasks", "CPU time", "Speed"], rows, "No task is recorded.");
}
