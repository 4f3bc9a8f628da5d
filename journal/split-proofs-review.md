# Review of split proofs

A model that had not written them attacked the split proofs of 98a59c7: first by reading, then with tests on a simulated
clock, then on real processes. Reading found every bug but one. The runs below found none, because a crash, a pause or a wrong
setting is what the design was tested against. Its blind spot was a peer that lies about something other than a root.

Unless a row says otherwise, its test failed before the fix. P is 20 s, on three executors with 7 slots each.

## False receipts

| Bug | Test | Fix |
|---|---|---|
| The trace of a segment was retained as if finalized blocks never change. They do after `rollup promote --accept-data-loss`, and when nodes are rebuilt after a fork. A job with the new seal then passed the seal check and was confirmed with the old post-root. The retained wrap agreed, so no liar was needed. The deployment's prover would discard that receipt, but any guest could request it. | `TestTraceOfAReplacedChainConfirmsNoJob` | see below |
| The seal and the roots were two majority queries. A stolen rollup certificate can fork the two honest nodes. The stolen node then votes for the seal of one and the roots of the other, and the stolen executor supplies the wrap. | `TestSealAndRootsNeedTheSameMajority` | see below |

One query, `GetTransition`, now gets the seal, the pre-root and the post-root from each node, and needs one majority for all three.
The trace only has to match its ends. It costs one more call per node and job. Dropping the retained traces would have fixed only the
first bug, and would put 61 reads for each of 60 jobs between the seal and the root.

The first version of the second test passed on the broken code. Its three proxies stood before one node, and its honest node
answered at once. It failed only with three real nodes, and with the honest one kept out of the trace's majority.

## Stalls

| Bug | Before | After |
|---|---|---|
| A stolen executor reconnects every 200 ms with 1,000 slots. Each connection was a new worker without a record. | unfinished after 1 h | under 6 s |
| It fails each task, and says that another planner had ordered it. That counted as neither a failure nor a loss. | unfinished after 1 h | under 6 s |
| It reports a leaf that nobody has ordered, under a new identity twice a second. The planner waited for each. | unfinished after 1 h | under 65.1 s |
| As a planner, it starts and cancels the job's wrap in the honest executor's own slots. | unfinished after 1 h | under 65.1 s |
| As a planner, it leaves a hung task of the job on every worker. A worker with a stalled task got no other of that job. | unfinished after 1 h | under 6 s |
| As the provers' planner, it reports the job as queued, with a rising counter or with a proof cost of an hour. Only a job that had had a slot could be overdue. | unfinished after 200 s | under 161 s, once |
| The first majority of a trace included a forked node, so the trace ended at the fork. That failed attestations. An end-to-end test found it, in 7 of 8 runs. | job fails | the rest is read again |

The first five are one kind: each check looked at one task or one connection, and the thief chooses both. Closing them one by one
was rejected, because the variants are endless. For example, it can deliver nested leaves, each just before it is overdue. Falling
back to the local slots after a fixed time was rejected too, because slow downloads would then cost the whole fleet.

So each job has a budget of waiting time for each certificate, and one for all other planners together: 1 s + 3 P, the time after
which an unsplit proof is overdue. A lost task costs an eighth of it and a failure all, so the budget replaces the count of losses.
A thief can still use both budgets on every job. That is the "time until the governors act" of the promises.

The prover's clock for an overdue job now runs in the queue too, and stops while the job waits behind a more urgent one of the same
prover. That also fixed the opposite error: a job that was interrupted, and then waited over 60 s + 4 P behind earlier epochs, counted
as stalled when it resumed and went to a second planner.

Two attacks failed at first, for reasons that were luck. Reconnecting with a gap of 1 ns let the honest workers take the tasks, and
overlapping connections did not. Restarting a whole leaf in an honest slot failed, probably because of `cancelLongLeaves`, and restarting a wrap worked.

## Memory and threads

| Bug | Fix |
|---|---|
| A thief could have every planner retain 14,400 x 256 results of 1 MiB, and every worker 16,384. Sixty-four of the latter exceed a report's size, which would have cut the honest peers off from each other. Found by reading; the test covers only the new limit. | A part has at most 128 bytes, and idle proofs have 115,200 results in all. |
| It could open any number of streams with 1,024 slots each. Found by reading. | four per certificate |
| Its reports caused orders that it never read or never acknowledged. | It is disconnected when it is 4,096 orders behind. |
| It could start and cancel tasks faster than they return: 100 threads for 2 slots. | twice the slots |
| Each call of a guest read 61 outputs from every rollup node at once, and a wrong pre-root deleted the retained trace. | two reads at a time |

## Bounds

| Bug | Before | Fix |
|---|---|---|
| An attacker enters the oldest epoch while the limit on jobs during a flood delays its job. It then backs a claim in a later epoch whose job is at the end of the queue. It was covered, and the job was promoted only to the later epoch. By reading, the same followed the failure of its earlier job. | 2.96 P for J = 3 and C = 21, against a bound of 2 P | The cover is promoted to the attacker's earliest epoch after every change. Under 0.36 P. |
| A guest's failing jobs, or an outage of the rollup nodes, raised every worker's penalty to a minute. | the next job took 20 s | Guests cause no penalty, and a job that fails everywhere ends all penalties. Under 3.1 s. |
| A guest that joined and left a job ended it while its prover restarted. | 29.6 s instead of 20 s | The prover's last call counts for its 10 s, whoever else calls. |
| With two active planners, an optional job took a local slot from the other's required one. | 40.6 s instead of 20 s | Only a required job does. |
| A promotion replaced a guest's call, which ended its job. | one more job for each promotion | Only calls whose jobs outlast them are replaced. |
| A job of an earlier release's prover, which can't withdraw it, kept its slot for 10 s. So did a check. | | It ends with its call, and a check can be withdrawn. |
| A call that can't wait was admitted for the peers' slots too, which the prover counts separately. | an executor with 1 slot took a second job | It needs one of the executor's own. |

## What held

- Peers that lie about roots, with one or three rollup nodes. Nothing that a peer sends can set a trace or its confirmation.
- A retained execution under another seal, such as a voided one: it is compared with the sealed segment hashes.
- Two URLs of one rollup node count as one vote. A revoked certificate ends its open streams in both directions.
- No order or report that decodes was found to cause a panic.
- In the planner's simulation, 1,500 random backlogs kept the oldest epoch within (ceil(J / C) + 1) x P, and 600 random orders of
  arrival kept each proof within 1.4 P, in both profiles.
- `arbiter-bench strategies` ran on segments of one block, which are never split. It now uses 20, has three more known strategies, and
  checks the CPU time. On 4 slots with P = 1 s, 30 strategies bought at most 1 job and 1.11 P per bond. Ten under `expensive` bought
  1.16 P. So few slots can't use up the budget of 1.35 P; only the simulation does.
- `arbiter-bench chaos` found no violation during an upgrade from 869c424 with crashing provers and crashing and hanging executors, nor
  with a lying rollup node, a stolen executor key and a stolen host.

These are single runs after the first fixes: three executors with one slot each, two provers, three rollup nodes, P = 3 s, and five
cores of a busy machine. Each fault came 0.5 s after the first job. The limit is about 1.1 s for one attacker and 6 s for six.

| Case | Attackers | Delay | CPU time of the tasks that have a record |
|---|---|---|---|
| no fault; one rollup node | 1 | 1.20 s; 1.16 s | 3.06 s |
| planner killed; stopped | 1 | 1.64 s; 2.26 s | 3.09 s |
| peer stopped | 1 | 2.08 s | 3.09 s |
| planner stopped for 2 s | 6 | 8.23 s | 18.7 s |
| peer restarted | 6 | 6.37 s; 11.4 s in a first run, while a build used the same cores | 18.1 s |
| both provers restarted | 6 | 6.18 s | 18.1 s |
| preferred rollup node stopped | 6 | 8.20 s | 18.1 s |
| a peer has P = 60 s | 6 | 10.5 s | 25.4 s |
| a peer has `expensive` | 1 | 1.15 s | 2.9 s |
| the planner has P = 0 | 1 | 0.01 s | 0 s |
| one executor has no `peers` | 6 | 6.33 s | 18.1 s |
| one executor of 869c424; both provers | 6 | 6.21 s; 6.35 s | 12.3 s; 18.5 s |
| rollup nodes of 869c424 | 1 | 1.16 s | 3.06 s |
| segments of 1; 65; 3,600 blocks | 1 | 3.00 s; 1.43 s; 1.24 s | 3.00 s; 3.06 s; 3.06 s |
| `--validity`, from the seal: no fault; planner killed; rollup nodes of 869c424 | 0 | 0.39 s; 1.04 s; 3.89 s | |

## Not fixed

- An executor used to trust no rollup node. With three or more, a majority of them now confirms its receipts, so a list that was
  filled with untrusted sources of data needs a review before the upgrade.
- Rollup nodes of 869c424 serve no incomplete segment, so proving blocks as they arrive starts only once they are upgraded.
- If no executor reaches every slot, several plan at once, and take their own slots back from each other. That can lose a leaf.
- A thief can keep optional jobs from running, keep a core of each planner busy with reports, and make workers download witnesses.
- A guest can evict the results from before the seal with 14,400 jobs that it ends after their first task.
- Before the seal, a lying rollup node's blocks are not detected by the worker that reads them, so that segment can be proved repeatedly.

For untrusted workers and large fleets:

- The budgets are per certificate, so a worker's identity must be as hard to replace. A worker's declared slots are believed.
- A worker's speed is not measured. A task whose real work exceeds 1 s plus three times its cost is repeated on every worker.
- Every confirmation runs in the planner's own slots, which limits a fleet with fewer than three rollup nodes.
- Every result goes to every planner, and each plan scans every job's tasks under one mutex.
- A real proof doesn't fit in 128 bytes, so it needs a store that workers can read by hash.
