# Resuming within two seconds

Seeds 5099 and 3082 resumed 2.03 and 2.07 s after a restart of all voters ([proposal-delay.md](proposal-delay.md)). Repeating a few
fault kinds, and reading the logs at each run's smallest margin, showed three separate causes.

## A restart under attack

`--combined-attack --replicas 5 --seed 41012 --faults metadata_change,rollup_refusing,delay` on 8 cores resumed after 2.70 s at b20d218.
A replica needed 0.06 s to join Raft at its first start, and up to 1.5 s during the flood. The guess had been the size of the state. But a profile of each
process's first 2 s had 19% in admission, checking retries and junk, and 13% in the root check, which read every pending epoch from three nodes.

A replica now leaves clients in the listener's backlog until it is ready, for at most 600 ms. For 2 s, the root check reads only the 16 epochs that
resolve next (d742ca8).

| build | slowest start of two replicas | slowest resumption |
|---|---|---|
| before, beside one plain run, while profiling | 1.09 s | 1.18 s |
| after | 0.75 s | 1.15 s |

That is one run each, and shows no gain in the resumption itself. The 2.70 s came with three other attack runs on the machine, and that layout was not
repeated. A comparison that would have done so lost five of its six runs to a timeout that we had set too low: checking a history takes another 20 to 40 s.

Pebble's 4 KiB writes through the simulated disk took about a tenth of the replicas' CPU time. Tables are now written in 128 KiB blocks (ef5632a). The gain was not measured.

## A voter whose disk had stalled

Seed 41005 resumed after 1.48 s. A follower's disk stalled for longer than the log's retention, and the leader was wiped just after it recovered. The
majority then waited 1.1 s for that follower's snapshot, which a larger state would have made a violation. Each reachable voter now tells its peers which
entries it needs, until one fsync has run for 30 s (3526787). The existing bound of 4 GiB applies. `TestFollowerWhoseDiskStalledNeedsNoSnapshot` failed first.

## Split votes

`--replicas 5 --seed 41030 --duration 20s --faults power_loss,overlapping_faults,long_downtime,wiped_after_acknowledging,delay` resumed after 2.44 s.
Four voters ran, with round trips up to 80 ms, and the two with the latest entries had started together. The term went from 10 to 13, so the probable cause is
two split votes; the logs don't record votes. The precedence between crossing pre-votes had counted from the start of the process, and had mostly expired
when the store was open. It now counts from the start of Raft. Two candidates of one term also order their next campaigns by log and ID (96dadb3).
The only fault run of that change had a load average near 90 on 8 cores, and was starved for 42 s. It broke `resumption` and `honest_proposal`, and nothing else.

## A bare majority on delayed links

CI's fault seed passed by only 0.2-0.5 s. On simulated time, with two of three voters and round trips of 80 ms, the 1,508 ms were:

| step | ms |
|---|---|
| TLS, HTTP/2 and the first ping | 244 |
| the wait for the absent voter's report of a rollback | 820 |
| pre-vote and vote | 160 |
| the first commit, a read barrier and the state hash | 200 |
| the write | 80 |

The wait guards against a loss of data, so it keeps its 800 ms. It began at the first status, to be sure that the network is up. A peer's
certificate shows that two round trips earlier, so the wait for a voter without a connection now starts then (`witness_absence.go`). Its result
counts only if the majority that then takes part in Raft was reachable throughout. That gave 1,326 ms. A first attempt shortened only the retries of
a refused connection, and gained nothing beside a silent host.

| `--faults power_loss,delay --duration 50s` | smallest margin, seed 1 | seed 2 |
|---|---|---|
| before, on five cores ([ci-schedule.md](ci-schedule.md)) | 449 ms | 505 ms |
| now, on six cores of a shared machine | 674 ms | 697 ms |

The whole seed 1 had margins of 537, 540 and 877 ms, and 490 ms on four cores, against 406, 699 and 768 ms before. The delays that its power loss meets differ between runs,
so those few show only the lower end. Running the pre-vote during the wait would gain 80 ms more, but would send Raft messages from a disk that
may have been rolled back.
