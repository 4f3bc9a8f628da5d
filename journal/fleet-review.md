# Review of the fleet with faulty workers

The question was whether workers can get a false receipt signed, delay an epoch beyond `delay_bound`, or stop an executor. The
reviewer had written the workers' commands and credentials, but not the planner, the confirmation or the placement. "Simulated" means
the real planner with `plantest`, and P = 20 s. Real processes ran on three cores of a shared machine.

The existing tests had workers that do their ordered tasks badly. Every finding below comes from something else: a worker that reports
what nobody has ordered, or sends a message that no honest worker would.

## False receipts: none

| Attempt | Result |
|---|---|
| Read every path to a signature | The signed root is the end of the job's trace. Only a majority of three nodes or the local worker sets that. A worker's result sets only `isWrapped` |
| A worker's result of the kind `confirm`, or for the second proof | Ignored. 300 seeds of random reports with those flags gave no wrong root |
| All workers and the only node agree on a wrong root | The existing simulation covers it with lying peers: the executor executes the segment |
| A wrong manifest in the cache, or an execution from before the seal | By reading, both are compared with the seal before use |
| `arbiter-bench run` with 12 lying workers, half of them replaced each second, three attackers, P = 4 s and two executor slots | The root came 2.98 s after the deadline; the bound is 12 s |

No real processes combined lying workers with a wrong rollup node.

## Delays

| Attempt, simulated | Before | Change |
|---|---|---|
| A worker without a slot sends a correct part that overlaps the ends of two executors' leaves, again and again | 23.0 s with a part every 2 s, the first interval that failed. The second proof never began, because the worker had no task | Such a part is not used |
| It sends every second step as a part, with the `expensive` profile and three slots | 27.9 s, for 59 joins | A worker's result also qualifies a job for the second proof |
| The first attempt, after those two changes | 20.007 s. The second proof waited for the first one's leaves, and then took the slots from its wrap | The second proof cancels the leaves of its own group |
| 32 workers report 1,024 invented tasks each for one proof, which differ in their seals | 3.6 s of real time under the queue's mutex for each round of reports, because removing a task is linear | A proof tracks 256 tasks. A round takes 12 ms |
| One worker claims 1,024 slots that other planners keep busy | 20 spare slots were reserved among the executors' 14, so no optional job ran | Those slots don't count |
| 512 overlapping ranges of holdings | By reading, each task examines the worker 512 times | The decoder requires disjoint, ascending ranges |
| 1,000 free slots that hold no segment, so that the executors cut too many leaves | At most 16.2 s on two to four slots | None |
| An invented leaf of the whole segment that never ends, or of one step | Within the bound | None |
| 300 seeds of random tasks, results, errors and progress | Run only after the changes: within the bound, and no panic | None |

I expected the hostage step to make the second proof wait for long leaves. It did not, and that test was removed because it passed
without any change.

## Memory and CPU time

| Attempt | Before | Change |
|---|---|---|
| 100 simultaneous reports of 1 MiB that list only empty tasks (`BenchmarkReportsOfEmptyTasks`) | 6.5 GB of heap, before any check of ours ran | Messages over 16 KiB are decoded one at a time: 314 MB |
| Invalid reports, a stream that ends after each message, or announcements to the placer | By reading, none was charged to a rate limit | One wrapper limits the streams and messages of every method on `worker_listen` |
| 256 results for each of 1,024 invented running tasks | All 262,144 were retained, and 32 such workers fit | Workers add none beyond 115,200 |

What remains is 1 MiB of undecoded data for each stream. It is the known issue `worker-memory`.

## Finished tasks

| Attempt, simulated | Before | Change |
|---|---|---|
| 256 wrong parts for a job before it starts, and parts of 21,600 invented jobs after it | The executors' finished proof was lost, and took 3.0 s again | Workers fill at most half of a proof's results. Proofs that only workers know have a cache of their own |

A planner that stands by can't tell an honest worker's result from an invented one, so one worker can still displace those of the others
there. That is part of `optional-proofs`.

## Segment data

By reading, an executor without a local rollup node took data from workers. A worker thus chose the port that the executor dialed, at the
worker's own source address. Each of its slow transfers also doubled the executor's timeouts, up to 256 times. Executors now read only from
executors and rollup nodes. Workers can still occupy the transfers that the placer allows each node, and the executor's tasks then download
their witnesses. I found no panic in the placer by reading, and sent no wrong or slow chunks beyond the existing tests.

## The workers' token

| Option | Verdict |
|---|---|
| Change `priority_token` | Every service would need a new file and a restart |
| A client certificate instead of the token | It would also separate groups of workers, but a deployment on one host has no TLS to its rollup node |
| **A token that names the serial of the workers' certificate** | Kept. The rollup nodes already follow the revocations |

A group with its own certificate shares that token, so revoking only the group leaves it valid.

## Upgrade from 869c424

That commit's binary ran three loopback hosts with `--validity`, 10 s epochs and no attacker. A shell loop restarted the processes instead of
systemd. The manual's six steps needed no change: epochs resolved after each, the rule version rose with the third host, and the second
`init --upgrade` moved all services to TLS. Two workers then got tasks, `replace-credential` disconnected one, and `audit --strict` found no
violation. The second `init --upgrade` prints the first one's steps again, which the operator must not repeat.
