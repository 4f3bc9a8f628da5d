# Review of the timelines

An operator's check of `arbiter timeline`, its routes and its pages, by someone who did not write them. All runs were on five cores
of a shared machine. Each fix has a test that fails on the previous code, except that the tests of the status's text and of the
dashboard's links were run only after their fixes, and that the cost of forged records has a benchmark.

## Wrong verdicts

| Attempt | Before | Change | After |
|---|---|---|---|
| Real processes: one voter loses all links for 12 s (nftables) | It kept 3 epochs as 11 s late, by `lost_majority` and `rollup_outage`. The others had none. The metrics say to take the maximum. | Arbiter time that has run for 3 s proves that a majority existed. The outage becomes a gap, which now precedes the outages of other services. | 0 of 23 late. During the partition it still says "no majority", which it can't tell apart. |
| Real processes: a replica starts recording behind a backlog | All 4 later epochs were 3 s late by `slow_rollup`, because the backlog's blocks took "usually" 0 s. | Such epochs, and phases in an outage, are no samples. | 0 of 13 late |
| Real processes: `--validity`, window 15 s, the executor is killed | **0 of 16 late**, although each took 15 s longer. | Where most epochs are proven, the window expects a proof. | 8 late, the first by `executor_outage` |
| The same, first version of the fix | | The later 7 said `earlier_epoch`. In the window, the executors' outage now comes first. | Unit test only |
| The first proven epochs, and a rare proof in another deployment | Late by the whole proof, although earlier than the window. Real proofs of under 2 s hid this. | No usual duration means no delay. | Unit test |
| Finalization uniform over a batch interval of 6 h | Late whenever above 1.5 medians | It must also pass Tukey's fence. The 90th percentile was rejected: a problem in a tenth of the epochs would hide itself. | 0 of 100, and a stall of 12 h is found |
| The wall clock steps forward by an hour (unit test; the host's clock is shared) | An hour of `lost_majority` | A change of the offset to the monotonic clock disables that inference. Shifting all times was rejected, because a suspend looks the same. | A gap. A step while the process is stopped is still taken for a lost majority if one claim stays pending. |
| A rollback reopens epochs (unit test) | The lost history stayed. | Those records are deleted. A restore needs nothing, because it replaces `data_dir`. | Recorded again |
| Over 40,000 tasks, so that the last are omitted | `prover`: "no task was running" | The recorded tasks stand for all, and the sentence counts the rest. | Their cause |
| A replica that can't reach the bridges | The command could prefer it. | That outage counts against it. | |

## Private addresses

| Where | Finding |
|---|---|
| `/lookup/services` of a non-voting replica | It listed every voter's URL, which operators are told to keep private. `init` now gives it only non-voting ones. |
| `arbiter_getStatus`, `/readyz` and every `recovering` error | By reading, a failed download quoted the peer's address. |
| `arbiter_getPayoutCertificate`, and any error without a reason | By reading, they quoted the failures of peers and signers. Two sibling methods had each got their own fix, so addresses are now removed where errors are encoded. The bridge's `notReadyCause` gets the same. |
| A worker named `executor-1.corp` | It lost its domain and became `executor-1`. |
| 14 methods and routes of real replicas with L1, after the fixes, without a voter and the rollup, and then without a majority | No address. `getL1Status` and `getRoot` were clean by reading too. |

A worker's short host name stays public, because the timeline has to name the machine. `--id` hides it.

## Cost

| Attempt | Result |
|---|---|
| Forged records: many short waits, and as many tasks that span them all | The analysis was quadratic: **4.8 s for 4,000 tasks**, so minutes for the 40,000 that one worker may send. With prefix sums it takes 11 ms, and 71 ms for 40,000. |
| Up to 1,024 open late epochs, as during a bridge's outage | Each pass read all their tasks, and the pause was capped at 5 s. A pass now stops reading after 10,000 tasks, and the epochs take turns. |
| A replica's certificate at an executor's `listen` | gRPC buffered 64 MiB for each of any number of calls, before it checked the role. A second server would have needed another port, so the workers' accounting now applies to each such certificate, with 4 MiB. The same at a voter remains KJ10. |
| 500 clients that ask for distinct epochs, and 500 that don't read | A linearizable read took 1.1 ms instead of 1.4 ms, and the slowest 1% 4.8 ms instead of 2.4 ms. The replica grew from 87 MB to 285 MB; its collector allows 400% garbage. The timelines were small, and writes were not timed. |
| `timeline/` can't be written, or a damaged record is requested | A warning for each attempt, and no retry. Now one a minute, and the entry is saved later. |
| Real process: every file truncated or replaced by a directory | The replica starts and records. This is now an end-to-end test. |
| Growth, by reading | Entries, outages, machines, tasks and files all have a bound. |

## Tests

- The fault runs' random damage skips `timeline/`. It then has the same candidates and the same random draws as before that
  directory existed, so it is as strict.
- The five causes passed 5 times each with the race detector, 3 of them with six deployments at once. In those 3, the slot of the
  test for too few slots got about a third of a core, and the true verdict was `slow_worker` on the executor, so the previous test
  would have failed. It now accepts that verdict if the tasks' records show under two thirds of a core.
- Two new tests of closed connections passed without the limit, after 20 s: the server's keepalive closed them. The helper now answers
  pings.

## Not done

With a portal there was no last payment. [timeline-portal-payment.md](timeline-portal-payment.md) has the later solution.
