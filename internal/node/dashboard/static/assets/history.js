// Lookups of roots and of deleted claims, for which the API has no index.

import { abbreviateHash } from "./abbreviations.js";
import { createLink } from "./components.js";
import { scanList, scanPendingClaims } from "./lists.js";
import { createEpochLink, createResult, createStatusAnswer, loadClaimResult } from "./results.js";
import { callMethod } from "./rpc.js";
import { loadSettlement } from "./settlement.js";

/** Describes the resolved epoch or the claim that has a root or an ID. @param {(hash?: Api.Hex) => boolean} matches */
export async function findRootResult(matches) {
  const { resolvedEpoch } = await callMethod("getSummary");
  const resolved = (await scanList("getEpochs", Number(resolvedEpoch))).find((epoch) => matches(epoch.root ?? ""));
  if (resolved?.root) {
    const link = createLink(`root/${BigInt(resolved.epoch)}`, `Root ${abbreviateHash(resolved.root)}`);
    return createResult([link, " of ", createEpochLink(resolved.epoch)], await loadSettlement(BigInt(resolved.epoch)));
  }
  const claim = await findBestClaim(matches);
  return claim ? loadClaimResult(claim) : findRemovedClaimResult(matches);
}

/**
 * Claims with wrong checkpoints can have the correct root, and can be older than the correct claim.
 * @param {(hash?: Api.Hex) => boolean} matches
 */
async function findBestClaim(matches) {
  const [claims, events] = await Promise.all([
    scanPendingClaims((claim) => matches(claim.root) || matches(claim.id), Infinity),
    loadRecentEvents(),
  ]);
  const { claimId } =
    events.find(
      (event) => (event.kind === "resolved" || event.endorsed) && (matches(event.root) || matches(event.claimId)),
    ) ?? {};
  const recent = claimId && (await callMethod("getClaim", claimId));
  if (recent && ["pending", "resolved"].includes(recent.status)) claims.unshift(recent);
  return claims.find((claim) => claim.proven) ?? claims.find((claim) => claim.endorsed) ?? claims.at(0);
}

async function loadRecentEvents() {
  const [summary, oldest] = await Promise.all([callMethod("getSummary"), callMethod("getEvents", 0, 1)]);
  if (oldest.items.length === 0) return [];
  return scanList("getEvents", Number(summary.eventCount), Number(oldest.items[0].number));
}

/** Describes a claim whose removal is among the newest events. @param {(hash?: Api.Hex) => boolean} matches */
export async function findRemovedClaimResult(matches) {
  const events = await loadRecentEvents();
  const proposal = events.find((event) => event.kind === "proposed" && (matches(event.claimId) || matches(event.root)));
  const { claimId = "", epoch } = proposal ?? {};
  const removal = events.find((event) => event.kind === "removed" && event.claimIds?.includes(claimId));
  if (!epoch || !removal?.status) return undefined;
  const link = createLink(`claim/${claimId}`, `Claim ${abbreviateHash(claimId)}`);
  return createResult([link, " in ", createEpochLink(epoch)], createStatusAnswer(removal.status));
}

/** Returns the proposers of a claim among the newest events, oldest first. @param {Api.Hex} id */
export async function findBackers(id) {
  const proposals = (await loadRecentEvents()).filter(({ kind, claimId }) => kind === "proposed" && claimId === id);
  return [...new Set(proposals.reverse().map(({ account = "" }) => account))];
}
