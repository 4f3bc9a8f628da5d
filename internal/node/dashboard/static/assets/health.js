// The replica table, the connection badge and the outage alert.

import { createBadge, createParagraph, createTable } from "./components.js";
import { createElement, setContent } from "./dom.js";
import { formatInteger } from "./format.js";
/** @import { RpcError } from "./rpc.js" */

/** @type {Record<string, [title: string, explanation: string]>} */
const failureDescriptions = {
  no_quorum: [
    "No quorum",
    "Unless other replicas form a majority, challenge windows are paused. Resolved roots remain final.",
  ],
  recovering: ["Recovering", "This replica serves no data until it has caught up. Open the dashboard of another replica."],
  overloaded: ["Overloaded", "This replica refuses some reads to keep capacity for proposals and proofs."],
  unreachable: ["Unreachable", "This replica does not answer. Other replicas may still be settling epochs."],
};

/** @param {RpcError | undefined} failure @param {boolean} hasData whether older data is still displayed */
export function renderConnection(failure, hasData) {
  document.body.classList.toggle("stale", Boolean(failure));
  if (!failure) {
    setContent("connection", createBadge("ok", "Live"));
    return setContent("alert");
  }
  const [title, explanation] = failureDescriptions[failure.reason] ?? ["Request failed", "This replica refused a query."];
  setContent("connection", createBadge("error", title));
  setContent(
    "alert",
    createElement("strong", {}, title),
    createParagraph("", explanation, hasData ? " The gray panels show the last data received." : ""),
    createParagraph("muted", failure.message),
  );
}

/** @param {Api.Status | undefined} status */
export function renderReplicas(status) {
  const rows = (status?.members ?? []).map((member) => [
    member.name,
    member.name === status?.leader ? "Leader" : member.voter ? "Voter" : "Learner",
    member.reachable ? formatInteger(member.appliedIndex) : "–",
    createHealthBadge(member),
  ]);
  setContent("replicas", createTable(["Name", "Role", "Applied", "Health"], rows, "The membership is unknown."));
  setContent("replicas-caption", status ? `Seen from ${status.name} · term ${formatInteger(status.term)}` : "");
}

/** @param {Api.Member} member */
function createHealthBadge({ reachable, ready }) {
  if (!reachable) return createBadge("error", "Unreachable");
  return ready ? createBadge("ok", "Ready") : createBadge("warning", "Not ready");
}
