# `apply` never replaced a running rollup node while another one was down

A model that tested the system noted it as a lead, and a run on four loopback hosts confirmed it.

- **Symptom:** After `init --replace-host`, with the old host still running and a second of three rollup nodes stopped,
  `apply` never added the successor and ended at its `--timeout`. Nothing was lost.
- **Cause:** The group refuses a removal that leaves no ready majority, and a node retries a refused command for 30 s. All
  commands of a round shared one timeout of 30 s, so the addition that permits the removal was never sent.
- **Fix:** Each command has its own timeout. The same run then took 32 s, and 2 s with every node running.
- **Test:** `TestRollupSuccessorIsAddedAfterARemovalTimesOut`.
- **Cost:** A node that hangs after it has listed the members delays that round by 30 s for each remaining command.
