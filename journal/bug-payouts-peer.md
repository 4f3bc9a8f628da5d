# payouts-peer: one peer bridge makes another pay a denied release

**Found by** a model that tested payouts. A stolen bridge key listed a release, and the guardian denied its root during the hold. That bridge
then ran with `hold = "0s"`, and the honest bridge, which had it in `peer_urls`, credited the release. It is open.

**Cause.** Since [KD15](bug-KD15.md) a bridge ignores a denial for the epochs up to any peer's `clearedEpoch`, which nothing proves. The
release still needs a proof against a certified root, and waits for the honest bridge's own hold and for the end of a pause.

**Why it is open.** Each bridge measures its own hold, which stops during an outage. An honest peer can therefore pay before a denial that
arrives during this bridge's hold. This bridge receives the same lists and the same peer status in that case as from a false peer.

- Ignoring peers, or ignoring them for a root that this bridge saw before its denial, holds paid releases for good. That extends
  [consumers-2](bug-consumers-2.md) to bridges that have lost nothing.
- A majority of the peers is the false peer itself if there are two bridges. With three, one lost bridge would hide paid releases.
- Comparing the peer's reported hold stops this script, but not a peer that reports a false one.

These were rejected by reasoning, and none was implemented. A sound fix needs the arbiter to record the times of roots and denials, and a
hold that all bridges share. That changes the rules.

**Test.** `reproductions/payouts_false_peer_status_skips_denial.py`.
