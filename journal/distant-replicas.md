# Round trips between distant replicas

## Problem

With replicas 80 ms apart, an undisputed epoch took 423 ms beyond its window. The target is three round trips plus 20 ms, or 260 ms.

## Count

Three things lie on the path: an agent sees the seal committed, its proposal reaches the leader, which starts the window, and the
deadline's entry commits and is signed. In round trips, with the sequencer, the agent and the bridge on followers:

| design | seal | proposal | deadline | signatures | sum |
|---|---|---|---|---|---|
| plain Raft, signatures on request | 2 | 0.5 | 1.5 | 1 | 5 |
| signatures pushed | 2 | 0.5 | 1.5 | 0 | 4 |
| pushed, and every client on the leader | 1 | 0 | 1 | 1 | 3 |
| **pushed, and followers commit by themselves**, 3 voters | 1 | 0.5 | 0.5 | 0.5 | 2.5 |
| the same, 5 voters | 1.5 | 0.5 | 1 | 0.5 | 3.5 |

Moving clients to the leader only wins in a benchmark, where they are next to every replica. It was not built.
Sending the deadline's entry half a round trip early would shorten the window in real time, and was not built either.

## Committing on a follower

An entry of the current term is committed once a majority has it on disk. The leader is merely the first to learn that. With three voters, a
follower that has the entry and hears that the leader has it knows as much. With five, the followers also tell each other.

That alone breaks reads: a follower can acknowledge a write while the leader's commit index, which ReadIndex returns, is still below it. So a
follower commits only what the leader has announced, and the leader raises each read index to its last announcement. A read can then wait
for a running fsync. On a LAN that costs more than the saved hop, so a leader announces only when a voter is at least 5 ms away.
A leader of the first release never announces, which keeps a mixed cluster safe.

## Result

`arbiter-bench run --replica-rtt 80ms --window 2s`, to the bridge's acceptance, on 32 cores. The two changes were not measured separately.

| voters | excess delay, ms |
|---|---|
| 3 | 208, 210, 210, 210, 210, 210, 211, 212, 243 |
| 5 | 211, 290, 290, 290, 290, 293: 30 ms over the target in five runs of six |
