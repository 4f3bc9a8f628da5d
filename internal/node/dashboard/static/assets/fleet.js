// The slots of the executors and their workers, and the backlog.

import { createBadge, createFields, createHighlight, createName, createParagraph, createTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatClockTime, formatCount, formatDuration, formatInteger } from "./format.js";
import { createLegend } from "./gantt.js";
import { createPage } from "./pages.js";
import { getRecord } from "./rpc.js";

const noFleetText = "This replica knows no executor.";
const slotUses = /** @type {const} */ (["computing", "waiting", "idle"]);

export async function loadFleetSummary() {
  const fleet = await getRecord("fleet", "?machines=none");
  return fleet?.executors ? createSummary(fleet) : [createParagraph("placeholder", noFleetText)];
}

/** @param {string} [pageText] */
export async function loadFleet(pageText) {
  const fleet = await getRecord("fleet");
  if (!fleet?.executors) return [createParagraph("placeholder", noFleetText)];
  // The sort is stable, so that rows move only when a machine's state changes.
  const machines = fleet.machines.toSorted((a, b) => Number(a.state === "active") - Number(b.state === "active"));
  return [...createSummary(fleet), ...createPage("fleet", pageText, machines, createMachineTable)];
}

/** @param {Api.Fleet} fleet */
function createSummary(fleet) {
  const machines = `${formatCount(fleet.executors, "executor")}, ${formatCount(fleet.workers, "worker")}`;
  const inactive =
    fleet.inactive > 0 ? [", ", createHighlight("warning", `${formatInteger(fleet.inactive)} not active`)] : [];
  return [
    createParagraph(
      "value",
      `${formatInteger(fleet.computing + fleet.waiting)} of ${formatCount(fleet.slots, "slot")} in use`,
    ),
    createSlotBar(fleet),
    createLegend({
      computing: `${formatInteger(fleet.computing)} computing`,
      waiting: `${formatInteger(fleet.waiting)} waiting for data or a core`,
      idle: `${formatInteger(fleet.idle)} idle`,
    }),
    createFields({
      Backlog: fleet.backlogCpuMs > 0 ? `${formatDuration(fleet.backlogCpuMs)} of CPU time` : "None",
      "Expected end": describeBacklogEnd(fleet),
      Machines: createElement("span", {}, machines, ...inactive),
    }),
  ];
}

/** @param {Api.Fleet} fleet */
function describeBacklogEnd({ backlogCpuMs, backlogEndUnixMs, timeUnixMs }) {
  if (backlogCpuMs === 0) return "–";
  if (backlogEndUnixMs === 0) return createHighlight("error", "Unknown: no slot is active");
  return `in ${formatDuration(Math.max(0, backlogEndUnixMs - timeUnixMs))}, at ${formatClockTime(backlogEndUnixMs)}`;
}

/** @param {Api.SlotCounts} counts */
function createSlotBar(counts) {
  const parts = slotUses.map((use) => {
    const part = createElement("div", { "data-style": use });
    part.style.flexGrow = String(counts[use]);
    return part;
  });
  return createElement("div", { class: "slots" }, ...parts);
}

/** @param {Api.Machine[]} machines */
function createMachineTable(machines) {
  const rows = machines.map((machine) => [
    createName(machine.name),
    slotUses.map((use) => formatInteger(machine[use])).join(" / "),
    // A worker chooses its name, so only this column tells it from an executor.
    machine.executor ? "Executor" : "Worker",
    machine.state === "active"
      ? `${Math.round(100 * machine.speed)}%`
      : createBadge(machine.state === "penalized" ? "warning" : "error", machine.state),
  ]);
  return createTable(["Machine", "Computing / waiting / idle", "Role", "Speed"], rows, noFleetText);
}
