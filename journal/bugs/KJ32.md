# KJ32: a replacement relay can't tell that its predecessor has roots of two forks

**Found by** a model that reviewed the contracts.

**Finding.** The report says that only `audit` compares the old relay's roots. A monitor does too: it reads every earlier game at
its start, and pauses the portal for one that the rollup nodes, or for a pruned epoch the arbiter, contradict.

**Why it stays.** The portal pays against those games with or without the replacement, so `l1 deploy` gains nothing by refusing,
and would keep the relay that accepts further forks. L1 has no checkpoints from which a contract could link the old roots.

**Test.** `TestPortalPaysNothingAgainstAForkThatTheReplacedRelayAccepted` requires the monitor's finding, and is expected to fail
for the payment that happens if no monitor has paused the portal.
