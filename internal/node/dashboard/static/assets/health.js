// The replica table, the connection badge and the outage alert.

import { createBadge, createNotice, createTable } from "./components.js";
import { createElement, setContent } from "./dom.js";
import { formatInteger } from "./format.js";
import { describeFailure } from "./rpc.js";
import { state } from "./state.js";
/** @import { RpcError } from "./rpc.js" */

/** A leader can still answer for a moment after it has lost its majority. @param {Api.Status} status */
export function hasQuorum({ name, leader, members }) {
  const voters = (members ?? []).filter((member) => member.voter);
  const unreachable = voters.filter((member) => !member.reachable);
  return name !== leader || unreachable.length === 0 || 2 * unreachable.length < voters.length;
}

/** @param {RpcError | undefined} failure @param {{ isDegraded: boolean, isUpdating: boolean }} conditions */
export function renderConnection(failure, { isDegraded, isUpdating }) {
  document.body.classList.toggle("stale", Boolean(failure) || isUpdating);
  const status = failure?.reason === "unreachable" ? undefined : state.status;
  renderReplicas(status);
  if (failure) {
    const [title, explanation] = describeFailure(failure);
    const staleness = state.snapshot ? " The gray panels show the last data received." : "";
    setContent("connection", createBadge("error", title));
    setContent("alert", createNotice("error", title, explanation, staleness, ...createReplicaLinks()));
    return;
  }
  if (isUpdating) return setContent("connection", createBadge("", "Updating"));
  const members = status?.members ?? [];
  const failed = members.filter((member) => !member.reachable || !member.ready);
  if (failed.length > 0) {
    setContent("connection", createBadge("warning", "Degraded"));
    setContent("alert", createMemberNotice(members, failed));
    return;
  }
  const badge = isDegraded ? createBadge("warning", "Degraded") : createBadge("ok", "Live");
  setContent("connection", state.snapshot ? badge : createBadge("", "Connecting"));
  setContent("alert");
}

/** @param {Api.Member[]} members those of a replica whose last read had a quorum @param {Api.Member[]} failed */
function createMemberNotice(members, failed) {
  const names = failed.map((member) => member.name).join(", ");
  const countVoters = (/** @type {Api.Member[]} */ list) => list.filter((member) => member.voter).length;
  if (2 * countVoters(failed) > countVoters(members)) {
    const explanation = `A majority is settling epochs, but this replica has no current status of ${names}.`;
    return createNotice("warning", "Replica states unknown", explanation);
  }
  const title = `${failed.length} of ${members.length} replicas out of service`;
  return createNotice("warning", title, `Settlement continues without ${names}.`);
}

function createReplicaLinks() {
  const urls = (state.services?.replicaUrls ?? []).map((url) => new URL(url.replace(/^ws/, "http")));
  const links = urls
    .filter((url) => url.origin !== location.origin)
    .map((url) => createElement("a", { href: new URL(location.search + location.hash, url).href }, url.host));
  return links.flatMap((link, index) => [index === 0 ? " Try another replica: " : ", ", link]);
}

/** @param {Api.Status | undefined} status */
function renderReplicas(status) {
  const rows = (status?.members ?? []).map((member) => [
    member.name,
    member.name === status?.leader ? "Leader" : describeRole(member),
    member.reachable ? formatInteger(member.appliedIndex) : "–",
    createHealthBadge(member),
  ]);
  setContent("replicas", createTable(["Name", "Role", "Applied", "Health"], rows, "The membership is unknown."));
  setContent("replicas-caption", status ? `Seen from ${status.name} · term ${formatInteger(status.term)}` : "");
}

/** @param {Api.Member} member */
function describeRole({ voter, nonVoting }) {
  if (nonVoting) return "Non-voting";
  return voter ? "Voter" : "Learner";
}

/** @param {Api.Member} member */
function createHealthBadge({ reachable, ready }) {
  if (!reachable) return createBadge("error", "Unreachable");
  return ready ? createBadge("ok", "Ready") : createBadge("warning", "Not ready");
}
