# Held releases raised no alert

**Found by** a model that read the bridge's metrics. A release that a stolen key had listed during the hold, or that a denial held for
good, showed only in `bridge_getStatus`.

**Cause.** The fix for [KD15](KD15.md) added `heldCount` without a metric.

**Fix.** The gauge `arbiter_bridge_held_releases`, and the warning `ArbiterReleasesHeld` after five minutes.

**Test.** A case in `deploy/prometheus/alerts_test.yml`.
