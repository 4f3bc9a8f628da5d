// The view of the parameters in force and of their pending changes.

import { createCode, createFields, createLink, createParagraph, createSection } from "./components.js";
import { createElement } from "./dom.js";
import { formatAmount, formatDuration, formatInteger } from "./format.js";
import { callMethod } from "./rpc.js";
/** @import { Content } from "./dom.js" */

/** @type {[key: keyof Api.Parameters, label: string, format: (value: any) => Content][]} */
const fields = [
  ["windowMs", "Challenge window", formatWindow],
  ["fallbackWindowMs", "Fallback window", formatWindow],
  ["bond", "Bond", formatAmount],
  ["maxExtraProposals", "Proposal limit", formatInteger],
  ["sequencer", "Sequencer", createAddressLink],
  ["custodian", "Custodian", createAddressLink],
  ["treasury", "Treasury", createAddressLink],
  ["executors", "Executors", createAddressList],
  ["vanguards", "Vanguards", createAddressList],
  ["governors", "Governors", createAddressList],
  ["governorThreshold", "Governor threshold", formatInteger],
  ["bridges", "Bridges", createAddressList],
  ["monitors", "Monitors", createAddressList],
  ["guardians", "Guardians", createAddressList],
];

/** @param {Api.Hex} milliseconds */
function formatWindow(milliseconds) {
  return formatDuration(Number(milliseconds));
}

/** @param {Api.Hex} address */
function createAddressLink(address) {
  return createParagraph("", createLink(`address/${address}`, createCode(address)));
}

/** @param {Api.Hex[] | null} addresses */
function createAddressList(addresses) {
  return addresses?.length ? createElement("div", {}, ...addresses.map(createAddressLink)) : "None";
}

/** @param {Api.Parameters} current @param {Api.Parameters} next */
function listChangedFields(current, next) {
  return fields.filter(([key]) => String(current[key] ?? "") !== String(next[key] ?? ""));
}

/** @param {Api.PendingChange} pending @param {Api.Parameters} current @param {number} nowMs arbiter time */
export function describePendingChange({ number, change, effectiveMs }, current, nowMs) {
  const labels = listChangedFields(current, change).map(([, label]) => label.toLowerCase());
  const timeLeft = formatDuration(Math.max(0, Number(effectiveMs) - nowMs));
  return `Change ${formatInteger(number)} (${labels.join(", ") || "no difference"}) takes effect in ${timeLeft}`;
}

export async function loadParameters() {
  const [config, summary] = await Promise.all([callMethod("getConfig"), callMethod("getSummary")]);
  const changes = config.pendingChanges.map((pending) =>
    createSection(
      describePendingChange(pending, config.parameters, Number(summary.nowMs)),
      createParameterFields(pending.change, listChangedFields(config.parameters, pending.change)),
    ),
  );
  return [
    ...changes,
    createSection(
      `In force, under rule version ${Number(config.ruleVersion)}`,
      createParameterFields(config.parameters, fields),
    ),
  ];
}

/** @param {Api.Parameters} parameters @param {typeof fields} selected */
function createParameterFields(parameters, selected) {
  return createFields(Object.fromEntries(selected.map(([key, label, format]) => [label, format(parameters[key])])));
}
