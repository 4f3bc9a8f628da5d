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
