// Lookups of roots and of deleted claims, for which the API has no index.

import { createLink } from "./components.js";
import { abbreviateHash } from "./format.js";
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
  const [pending] = await scanPendingClaims((claim) => matches(claim.root) || matches(claim.id), 1);
  return pending ? loadClaimResult(pending) : findRemovedClaimResult(matches);
}

/** Describes a claim whose removal is among the newest events. @param {(hash?: Api.Hex) => boolean} matches */
export async function findRemovedClaimResult(matches) {
  const [summary, oldest] = await Promise.all([callMethod("getSummary"), callMethod("getEvents", 0, 1)]);
  if (oldest.items.length === 0) return undefined;
  const events = await scanList("getEvents", Number(summary.eventCount), Number(oldest.items[0].number));
  const proposal = events.find((event) => event.kind === "proposed" && (matches(event.claimId) || matches(event.root)));
  const { claimId = "", epoch } = proposal ?? {};
  const removal = events.find((event) => event.kind === "removed" && event.claimIds?.includes(claimId));
  if (!epoch || !removal?.status) return undefined;
  const link = createLink(`claim/${claimId}`, `Claim ${abbreviateHash(claimId)}`);
  return createResult([link, " in ", createEpochLink(epoch)], createStatusAnswer(removal.status));
}
