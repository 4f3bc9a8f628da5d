// The conditions of a working cluster that delay withdrawals or need an operator.

import { createLink, createNotice } from "./components.js";
import { setContent } from "./dom.js";
import { formatDuration, formatInteger } from "./format.js";
import { isLedgerBalanced } from "./panels.js";
import { describePendingChange } from "./parameters.js";
import { problemTitles } from "./portal.js";
import { state } from "./state.js";

/** @param {Api.Summary} summary @param {Api.Config} config @param {number} nowMs arbiter time */
export function renderNotices({ bridge, ledger, frozenUntilMs }, config, nowMs) {
  const notices = state.failure ? [] : createDeliveryNotices();
  if (!isLedgerBalanced(ledger)) {
    notices.push(
      createNotice("error", "Ledger imbalance", "The deposited bonds differ from those held plus those paid."),
    );
  }
  const portalNote = state.l1 ? " That alone does not stop the portal, which pays the withdrawals." : "";
  if (Number(bridge.deniedEpoch) > 0) {
    const explanation = `No bridge releases against epoch ${formatInteger(bridge.deniedEpoch)} or a later one.`;
    notices.push(createNotice("error", "Roots denied", explanation, portalNote));
  }
  if (bridge.paused) {
    const cause = bridge.note ? ` Cause: ${bridge.note}` : "";
    const explanation = "Releases and holds have stopped until a guardian resumes them.";
    notices.push(createNotice("error", "Bridge paused", explanation, portalNote, cause));
  }
  if (Number(frozenUntilMs) > nowMs) {
    const timeLeft = formatDuration(Number(frozenUntilMs) - nowMs);
    notices.push(
      createNotice(
        "warning",
        "Resolution suspended",
        `A compromised key was revoked. No epoch resolves for ${timeLeft}.`,
      ),
    );
  }
  for (const pending of config.pendingChanges) {
    const description = `${describePendingChange(pending, config.parameters, nowMs)}. `;
    notices.push(
      createNotice("warning", "Parameter change pending", description, createLink("parameters", "View the change")),
    );
  }
  setContent("notices", ...notices);
}

function createDeliveryNotices() {
  const notices = [];
  if (state.isUncertified) {
    const problem = state.status?.rootCheck?.problem;
    const explanation = "No majority of the voters has confirmed the latest root, so nothing is paid against it.";
    notices.push(createNotice("error", "Root not certified", explanation, problem ? ` Cause: ${problem}` : ""));
  }
  for (const { kind, detail } of state.l1?.problems ?? []) {
    notices.push(createNotice("error", problemTitles[kind], `Cause: ${detail}.`));
  }
  if (state.l1) return notices; // The portal pays, so no withdrawal depends on a bridge.
  if (state.isBridgeSilent) {
    notices.push(createNotice("warning", "Bridge unreachable", "No bridge answers, so withdrawals may not be paid."));
  }
  if (state.bridge?.haltCause) {
    notices.push(createNotice("error", "Bridge halted", `It releases nothing. Cause: ${state.bridge.haltCause}`));
  }
  return notices;
}
