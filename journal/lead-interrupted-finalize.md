# An interrupted `l1 finalize` can be repeated

**Found.** A model that tested the system saw the command exit during a restart of all rollup nodes. The withdrawal was
unpaid after two repetitions with 10 s timeouts on overloaded CPUs. The output was lost.

**Check.** Real programs with geth, one rollup node and a portal delay of 4 s, one run per row. Each target was paid exactly
once, with two L1 transactions.

| First run | Repetition |
|---|---|
| Starts while the rollup node is down, and exits with `connection refused` | Pays after 11 s |
| The rollup node is down for 4 s while it waits; it continues and pays | Exits with "already finalized" |
| Killed while it waits for the root | Pays after 9 s |
| Killed with a pending proof | Pays after 10 s |
| Killed during the portal's delay | Pays after 6 s |
| Killed with a pending payment, which is then included | Exits with "already been finalized" |

**Decision.** No bug was found. The first lookup of the withdrawal fails if no rollup node accepts a connection, which
fits the exit. A repetition that has to prove first can need more than 10 s, which fits the rest.
