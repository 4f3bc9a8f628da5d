# power-1: a test's power cut was not simultaneous

**Found by** a model that investigated an intermittent failure of `.ci/run`.

**Symptom.** `TestPowerLossOfTheWholeGroupKeepsServedBlocksAndAcknowledgedWithdrawals` failed under CPU contention: after the
power cut, a rollup node was reported as rolled back, and the group stayed unready.

**Cause.** The test was wrong. It cut three disks in turn, up to 1.8 s apart. A disk that is cut reports every sync as
successful, so its node kept acknowledging entries, and a peer whose disk was not yet cut saved that progress. This violates
the `disks` assumption, and the nodes correctly refused service.

**Fix.** `cutPowerSimultaneously` stalls the syncs of all three logs, cuts the disks, and ends the stall. The limits, the
workload and the seed are unchanged. `cutPower` stays as it was, because the rollback test needs a node that runs on after it.

**Evidence.** The model that found it measured 27 failures in 32 concurrent copies before this change, and none after it.

**Cost.** None in the product.
