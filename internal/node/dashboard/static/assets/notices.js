// The conditions of a working cluster that delay withdrawals or need an operator.

import { createLink, createNotice } from "./components.js";
import { setContent } from "./dom.js";
import { formatDuration, formatInteger } from "./format.js";
import { isLedgerBalanced } from "./panels.js";
import { describePendingChange } from "./parameters.js";
import { problemTitles } from "./portal.js";
import { createEpochLink } from "./results.js";
import { state } from "./state.js";
import { getDeadlineMs } from "./tree.js";

/** A dispute normally ends within seconds of the deadline, even if its wrong claim has arrived just before. */
const overdueDisputeMs = 5000;

/**
 * Returns true if a notice other than that of a pending change is displayed.
 * @param {import("./snapshot.js").Snapshot} snapshot @param {Api.Config} config @param {number} nowMs arbiter time
 */
export function renderNotices({ summary: { bridge, ledger, frozenUntilMs }, backlog }, config, nowMs) {
  const notices = state.failure ? [] : [...createOutageNotices(), ...createDeliveryNotices()];
  const [oldest] = backlog;
  const overdueMs = oldest?.state === "disputed" ? nowMs - Math.min(...oldest.claims.map(getDeadlineMs)) : 0;
  if (overdueMs > overdueDisputeMs) {
    const explanation = ` still waits for proofs, ${formatDuration(overdueMs)} after its deadline.`;
    notices.push(createNotice("warning", "Dispute overdue", createEpochLink(oldest.epoch, "Epoch"), explanation));
  }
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
  const isDegraded = notices.length > 0;
  for (const pending of config.pendingChanges) {
    const description = `${describePendingChange(pending, config.parameters, nowMs)}. `;
    notices.push(
      createNotice("warning", "Parameter change pending", description, createLink("parameters", "View the change")),
    );
  }
  setContent("notices", ...notices);
  return isDegraded;
}

/** The other services have notices with more detail below. */
function createOutageNotices() {
  const { rollup, executors, executor, finalizer } = Object.groupBy(state.outages ?? [], ({ service }) => service);
  const formatLength = (/** @type {Api.Outage[]} */ [outage]) => formatDuration(outage.endUnixMs - outage.startUnixMs);
  const notices = [];
  if (rollup) {
    const explanation = `No rollup node has reported a new block for ${formatLength(rollup)}.`;
    notices.push(createNotice("error", "Rollup down", explanation, " New epochs are not sealed or certified."));
  }
  if (executors) {
    const explanation = `No executor has answered for ${formatLength(executors)}. A disputed epoch cannot resolve.`;
    notices.push(createNotice("error", "Executors down", explanation));
  } else if (executor) {
    const names = executor.map(({ machine }) => machine).join(", ");
    notices.push(createNotice("warning", "Executor unreachable", `Proofs continue without: ${names}`));
  }
  if (finalizer) {
    const explanation = `No finalizer has been able to pay for ${formatLength(finalizer)}.`;
    notices.push(createNotice("warning", "Finalizer stuck", explanation, " Withdrawals are not paid automatically."));
  }
  return notices;
}

function createDeliveryNotices() {
  const notices = [];
  if (state.isUncertified) {
    // The text of the problem names the rollup node, whose address is private.
    const cause = state.status?.rootCheck?.problem ? " This replica's rollup node is down or disagrees." : "";
    const explanation = "No majority of the voters has confirmed the latest root, so nothing is paid against it.";
    notices.push(createNotice("error", "Root not certified", explanation, cause));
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
