# governors-1: a restore over many copied epochs never settled

A model that tested the fixes of governance and restores found it.

- **Symptom:** With `retained_epochs` 6 and 10 segments, a restore reopened more than 6 epochs that most rollup nodes had
  copied from a snapshot. Each node rebuilt 6, the proposer reported `pruned`, and nothing resolved.
- **Cause:** A node rebuilds only `retained_epochs` beyond the resolved epoch, and `rollup_getEpochs` failed the whole page at
  the first pruned one. The agents' fallback reads 128 outputs at once, so it failed too.
- **Fix:** The response ends before a pruned epoch. A pruned first epoch is still an error. Responses could already be short.
  The fallback, which agents use behind a proxy that refuses `rollup_getEpochs`, reads the first epoch alone if a block is pruned.
- **Tests:** `TestRebuiltEpochsAreServedWhileLaterOnesStayPruned` and `TestRebuiltEpochsAreReadFromOutputsWhileLaterOnesStayPruned`.
- **Cost:** The fallback returns one epoch per read until the nodes have caught up, and asks twice for a pruned first epoch.
