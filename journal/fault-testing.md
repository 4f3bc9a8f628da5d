# Fault testing

The problem: show that the promises hold while processes, links and disks fail, with a checker that cannot share a bug with the
state machine. `internal/harness/history` was written from the specification and the wire types, before its author had read
`internal/tournament`. Its model passed the 60 protocol vectors on the first run.

## Design choices

These were decided by reasoning. Only the chosen option was built.

| question | rejected | chosen |
|---|---|---|
| Where to record | In the test's own clients. The agents' and the sequencer's submissions would be missing, so nothing could be replayed | A proxy before each replica. Its call intervals are also narrower than the clients', which makes the check stricter |
| Linearizability | A search over all orders, as Porcupine does | Results carry a sequence, which fixes the order of states. One greedy pass assigns each response the earliest state that explains it. A 21 MB history with 8,788 responses is checked in 1.4 CPU-seconds |
| Power loss | Buffering writes in the process until a sync. SIGKILL would then drop them too, which a real kernel does not | Real writes and an undo journal that outlives the process. A power loss also drops what an earlier process left unsynced |
| Planted defects | Build tags, which keep the defects in the tree | `go build -overlay`. All five were caught by the first seed, at two different commits |

## What the runs found

No run of the unmodified code broke a safety promise. Four defects cost availability.

| defect | evidence | fix |
|---|---|---|
| A leader that could send but not receive held its followers for two timeouts in a row | Seed 101, `one_way_partition,delay` for 90 s: 26 stalls over 1.2 s, two of them over 2 s (2.03 and 2.05 s). Also seed 111 | The leader tells its followers when it resigns. Afterwards at most 1.35 s |
| A replica with a flipped bit in a table started, became leader and approved a member's removal. The background scan found the damage 4 s after the flip, which left one intact voter of two | Seed 103, `damaged_disk,power_loss,membership_change,kill` for 90 s: the cluster stayed down | Tables are verified at start |
| Under load, a follower that needed a snapshot never found a donor: the offered index was always newer than the last ping | Seeds 121, 125 and 127: not ready after 20 s | The choice of donor no longer depends on the pinged index |
| Only the donor paused its log compaction, and it could be a follower | Read from the code while diagnosing seeds 131, 133 and 134 | A lagging follower downloads from the leader |

Mixed runs were poor at finding these. Thirteen of the first 15 seeds passed with all four defects present. Repeating a few
fault kinds for 90 s exposed the first two at once. The third was unreachable until runs used a short log retention.

The other two of those 15 seeds failed. Seed 1 hit the recorder bug below. Seed 6 resumed after 2.33 s, on 8 cores that other
jobs kept at a load average of 30 or more. Its three restarted processes took 0.3 to 0.7 s to listen, against 0.03 s
otherwise. We attribute that to CPU starvation, and changed neither the limit nor the product for it.

## Changes to the test after a failure

1. The recorder treated the error notification that ends a subscription as undecodable. It now skips it. No check changed.
2. The short retention went from 0.1 s to 2 s. Installing a snapshot and reconnecting took 0.3 to 0.9 s, so with 0.1 s a follower
   needed a new snapshot each time (seeds 131, 133, 134). The product's value is 10 s. This is a weaker condition, and the limit
   remains: retention must outlast an installation. `long_downtime` was added so that snapshots are still forced.
3. The devnet's ports moved below 16384. The 32-core VM takes ephemeral ports from 16384 up, and 9 of 47 runs (from seed 1001) died
   with "address already in use". The other 38 passed. That series was abandoned, and the next used new seeds.

## Independent check of those changes

A model that wrote none of the tests compared each change with the code before it.

| change | as strict? | correction |
|---|---|---|
| 1 | No. It skipped every notification without a result, also one without an error | Only an error is skipped |
| 2 | No. Nothing verified that `long_downtime` caused a snapshot | With short retention, the downtime doubles until a target installs one, or the run fails. Seeds 7001 and 7002 needed no doubling in 17 injections. A retention shorter than an installation is still untested |
| 3 | Yes. No limit, workload or check depends on a port | |
| Commit 458e5d1, not listed above | No. Acknowledgements counted as items of the list of submissions, so a history that never read the list passed `durability` | `complete_history` requires every submission in a page of the list |

One end-to-end test changed too. `TestKillingAllReplicasKeepsEveryAcknowledgedSubmission` once failed with a dial timeout
on a replica that was ready. The probable cause, from the logs: a writer dialed just as the replica was killed, got no answer, and the
check joined that dial after the restart. The check now uses its own client, still with one attempt per replica.

## 100 seeds

Commit 4b0a31e with change 3, on one 32-core AMD EPYC VM: `JOBS=10 scripts/chaos-seeds 2001 100 results`. The load average was 80 to 90.
The VM's real clock was stepped 3 hours forward and back during the first ten seeds.

| measure | result |
|---|---|
| violations | 0 in 50 runs with 3 replicas and 50 with 5 |
| faults | 3,780, with all 28 kinds in every run |
| acknowledged writes, resolved epochs, eliminations | 200,371; 3,545; 7,524 |
| linearized responses, stream deliveries | 838,643; 1,740,907 |
| slowest resumption of each run | median 0.98 s, 90th percentile 1.20 s; the worst three 1.53, 1.61 and 1.98 s |

The 1.98 s (seed 2005) is unexplained, because the script then deleted the logs of a seed that passed. The same seed gave
1.12 s on the 8-core machine. Reports now say when the slowest resumption began, and every fault log is kept.
Seed 1, which CI runs, passed when restricted to two cores (0.67 s).

## Repeat on the final code

A model that wrote neither the product nor the checker repeated the series with new seeds, on the same kind of VM with `JOBS=10`.
Sampled load averages were 60 to 170. One seed failed. The same model then changed the election and ran 100 further seeds.
No limit, workload or check changed.

| measure | 1a80402, seeds 9001-9100 | e76e2d5, seeds 9101-9200 |
|---|---|---|
| violations | 1: `resumption`, seed 9049 | 0 |
| faults, with all 28 kinds in every run | 3,749 | 3,795 |
| acknowledged writes, resolved epochs, eliminations | 201,335; 3,618; 8,005 | 199,792; 3,614; 7,550 |
| linearized responses, stream deliveries | 828,219; 1,752,640 | 828,888; 1,730,628 |
| slowest resumption of each run: median, 90th percentile | 1.01 s, 1.30 s | 1.01 s, 1.20 s |
| the worst three | 1.53, 1.64 and 2.01 s | 1.31, 1.47 and 1.52 s |
| planted defects caught by the first seed | 5 of 5 | 5 of 5 |

Seed 9049 had three replicas and resumed after 2.011 s. A one-way partition hit the leader of term 2, and link delays began 0.17 s
later. The next leader was elected 1.77 s after the partition, in term 6, so three elections had failed. The probable cause is split
votes: the logs don't record votes. [failover.md](failover.md) has the reproduction and the fix. With one failure in the 200 earlier
seeds, 100 clean seeds alone would not show that the fix works.

### Root reads that skip unapplied entries

A review of commit fd7d374 found no stale read. But ordinary fault runs hardly test that path, because their applier keeps up.
We removed each condition of `canResolve` with a build overlay, and then also delayed two of the three appliers by 100 ms per batch.

| build | unit test | seed 1, all faults | seed 1, slow appliers, `clock_jump` for 60 s |
|---|---|---|---|
| unchanged | passes | not run | no violation in 24,652 responses |
| ignores proofs | fails | not caught | `linearizability`, `monotonic_reads` |
| ignores deadlines | fails | not caught | `linearizability`, `monotonic_reads` |

With slow appliers, the unchanged logic also passed 46 kills, partitions, power losses and leadership transfers (seed 3).
A property test now covers `EarliestResolutionMs`. A slow applier is not yet a fault kind.

## Rule version 2 and the whole deployment

Hundreds of clean seeds had missed that a slow rollup node resolves a wrong root, that a wiped bridge pays twice and that a
`chown` stops the cluster. The runs had no such faults, no bridge, and 35 writes a second. The delay check also added one P and
2 s to the promise.

### The model against the state machine

The model was extended from the specification and the wire types, without the state machine's source. Its author saw only three
lines of that source, in a search for a place to plant a defect. A seeded test gives both the same log, and compares each outcome, event and summary.

Reading the specification gave five candidate counterexamples, and the black-box test gave a sixth:

| case | outcome |
|---|---|
| After a revocation as compromised, a wrong claim returns. The prover's identical proof counts as a retry and does nothing | Rule changed: such a proof is a new submission |
| The first fix still returned the old success if the proof was now invalid, so a prover would never replace a revoked executor's receipt | Rule changed. `TestUndoneProofFromRevokedExecutorIsRejected` failed first |
| A new vanguard can't endorse the claims that it already backs | Rule changed: the appointment endorses them |
| Two wrong endorsed claims are past their deadline. A late prover is refused, and its first proof resolves the other claim | The promise's assumption now says "before the wrong claim's deadline" |
| Revoking the last vanguard gives the rules of version 1 | Kept and documented |
| Two changes that are valid alone are invalid together | A wrong guess: each change is a whole set |

The other differences were the model's own guesses where the text was silent: the order of a release's checks, a release for
epoch 0, and two fields of results. After those, 800 seeds of 400 entries agreed. The test runs 80. Random logs never reached the second
case above, which needs five particular steps; it showed up as an odd condition that the model needed in order to agree.

### Design choices

| question | rejected | chosen |
|---|---|---|
| Where W + N x P starts | At the seal. With no attacker, no system can meet that, so the check would need an allowance again | At the honest proposal. The time from the seal to that proposal has its own limit, so neither part can borrow from the other |
| Recording junk | Through the proxies, which would decode and store 100,000 messages a minute | Junk bypasses them. Any that commits is a listed submission that nobody sent |
| 200 pending epochs | One burst, which would overlap few faults | An epoch every 50 ms with W = 10 s, for the whole run |
| Mixed versions | New files with a version 1 genesis, which the old program can't read | The old program's own `init`. Proxies are inserted by replacing addresses in the files' text |
| Saturated machines | Subtracting starved time from the limits | The report states it, and no check uses it |

### What the first runs found

These ran on 8 cores that other jobs kept at a load average of 30 to 80, so they say little about time limits.

| finding | evidence | cause |
|---|---|---|
| A new replica diverged from two of the previous release | `state_hash`, at the first proposal | Two changes had landed apart: the state machine passed a body's offset that the replica did not set yet |
| Sealing fell behind without end under the combined attack | 16 s with no seal; a follower unready for 40 s | One linearizable read per epoch, in sequence, before each seal |
| A restarted bridge was unready for 40 s under the combined attack | It read 200 deposits a second, on a starved machine | Pages of 100, one round trip each |
| Resumption took 2.05 s on a machine that was not starved | Seed 11: a partition began 0.8 s before another replica's last slow sync ended, and that replica needed a snapshot | The test was wrong: no majority was intact. `slow_disk` now lasts until its targets have caught up |
| `getConfig` returned old parameters | `linearizability` | The new check was wrong: the API documents the method as local. It now requires equal answers per version, and none early |
| A restarted prover was not ready within 40 s | `recovery`, under the combined attack | The test was wrong: two other faults had cut the prover off for all but 2 s of that time. The timeout now starts when such a fault ends, and the next one waits |
| A run used 3.6 GB of disk | | The simulated disk kept every removed file. It now frees those that no power loss can restore |
| The planted rollup defect was not caught as `rollup_durability` in three seeds | Only `recovery` was reported | A read barrier refused transactions before the missing majority mattered. The defect now removes both |
| `acknowledge-before-fsync` was not caught as `durability` in three seeds | Two seeds reported a cluster that stayed down, and one no loss | Probably the log's bounds revealed the loss at the higher write rate. The defect now also clears them, and the first seed catches it |

Six other runs broke a time limit, and no limit changed for them. Seed 1, with and without an upgrade, proposed epochs after 257 to
293 ms with no fault, while an ordinary commit took 100 to 200 ms. Seed 6 resumed after 2.24 s, during about half of which the recorder's
own timers were overdue. Three runs under the combined attack were starved for 41 to 43 s each. We attribute those to the machine.

### The first series on 32 cores

14 runs ran at once. Seeds 3001-3010 and the upgrades 3101-3102 passed, at 250 to 303 writes a second. Their slowest
resumption was 1.46 s, and their slowest honest proposal 1.91 s. Both seeds under the combined attack failed, and the test changed each time:

| seed | violation | change | as strict? |
|---|---|---|---|
| 3081 | The monitor was not ready within 40 s, during which the injected fork hid the chain from it | The timeout starts after such a fault, as above | Yes |
| 3081 | Epochs 1 to 5 were proposed 259 to 282 ms after their seals | The start-up counts as time without a prover: the rollup seals before the agents are started | Yes |
| 3082 | After a fork of about 28 s, the backlog of about 500 epochs was proposed up to 2.78 s late, against a limit of 2.25 s | The limit grows by one P for every 64 waiting epochs | For backlogs below 64 epochs. No constant can bound a larger one |

Another model reviewed these changes. It rejected the first fix for seed 3082, which counted the time until an agent's `/readyz` as
time without a prover: that let the product set its own limit, and relaxed W + N x P too. The limit in the table is its proposal.

One whole run under the combined attack followed on the shared machine (seed 3085, no vanguards), starved for 164 of its 350 s. It had
127,577 acknowledged writes, up to 31,326 pending claims and 1,303 pending epochs, and broke no promise of safety. It broke `resumption` and
`honest_proposal`. In its longest stall, 8.6 s, a returning majority included a replica that first needed a snapshot. That case may exceed
2 s on an idle machine too, once the state is large.

## Last independent check

A model that wrote neither the product nor the checker ran this one, and then made the fix below.

| run | result |
|---|---|
| Seed 3083, combined attack, 8 cores, a commit that was later rebased | Passed: 102,642 writes, slowest resumption 1.39 s, starved for 23 s. An earlier run of this seed had five violations, whose report was lost. They remain unexplained |
| Seed 3084, combined attack, 8 cores, an earlier run | `honest_proposal`, 254 ms against 250 ms, starved for 18.6 s. Not diagnosed |
| Seeds 4081-4086, combined attack, 32 cores | Five passed. Seed 4082 broke `delay_bound`: 10.32 s against 10.25 s |
| Seed 1, before and after the fix; seed 3101 with an upgrade, after it | Passed |

### A stalled leader stopped the clock

In seed 4082, `stalled_disk` hit the leader at 6.47 s. The followers went on committing, but every result from about 7.5 s to
8.5 s has the arbiter time 6,580 ms. The leader's clock may lead its own applied entries by 1 s, and it gave up the leadership only
at the stall timeout of 2 s. The rule for slow disks did not apply, because it needs one completed slow sync.

We rejected capping the clock by the commit index: windows would then run while no replica applies entries or answers a prover.
The leader now hands over once one sync has run for 500 ms and another voter is much faster.
`TestStalledLeaderHandsOverBeforeTheStallTimeout` failed first. No limit changed. The report lists only five violations of a
promise, and only the start of that history was examined, so the run may have had others.

Seed 4082 with `--faults stalled_disk,delay --duration 30s` reproduces the defect on 8 cores. One run of each build had 11 stalls:

| build | violations | longest delay past W | slowest resumption |
|---|---|---|---|
| before | `delay_bound` | 2.13 s | 0.30 s |
| after | none | 0.73 s | 0.80 s |

### Review of three changes to checks

| change | as strict? | correction |
|---|---|---|
| `getConfig` is checked as a local read | Right, because the first release already documented it as local, but too weak. Outdated rules under the current `configVersion` passed, and clients rely on that number | A summary matches the model only if the rules read under its version do. `TestSummaryMatchesOnlyWithTheRulesOfItsConfigVersion` failed first |
| `slow_disk` lasts until its targets have caught up | Yes for the promise, which assumes healthy disks. No time is excluded from `resumption`, and the wait has the recovery timeout. But runs no longer reach by this path a majority that needs a snapshot | Listed as a gap in the manual |
| The "overwritten" case restores an older copy | No. The first release detected any `cp -a` over its files by the change time. Birth times miss a copy with the current marker, which after a crash can lack 500 ms of writes. That is documented, and is the cost of surviving a `chown`. The new case also replaced the marker by hand, so it did not show that a replica does | `TestCopyOfARunningReplicaIsRecognizedWhenWrittenOverItsFiles` |

The 8.6 s stall of seed 3085 did not recur, and is not fixed. A snapshot is the whole state, so its installation has no constant
bound. The assumption "majority" excuses a wiped, old or damaged replica, but does not clearly excuse one that was only down for
longer than the log's retention.

## The series 5001 to 5100

Seeds 5081-5100 ran under the combined attack, three at a time on 32 cores, and 5001-5072 eight at a time there. Seeds
5073-5080 ran two at a time on 8 cores. Seed 4082, which had found the stalled leader, passed in full after that fix.
94 seeds passed. No limit was changed, and no failed seed was run again.

| seeds | violation | what preceded it |
|---|---|---|
| 5003, 5026, 5031, 5034 | `honest_proposal`: 261 to 289 ms against 250 | Each came 1.3 to 3.0 s after `rollup_restart`. In 5003 the proposer and both provers were late. The guess is a retry delay, or a follower's late finalized head; it is not diagnosed |
| 5049 | `delay_bound`: 3.845 s against 3.795 s | `slow_disk`, `executor_crash`, `rollup_refusing` and `delay` overlapped. Not diagnosed |
| 5099 | `honest_proposal`: 3.262 s against 3.25 s | After `quorum_loss` and `rollup_batch_limit`, the proposer worked through a backlog at 16 epochs per 0.3 s |

An earlier attempt ran four attack seeds on one 8-core machine each. That is too little CPU for them, and the report of
seed 3083, with five violations, was lost unread.

## The third release's series

All ran on one 32-core VM. No limit was changed, no failed seed was run again, and only time limits were broken.

| seeds | commit | layout | passed | violations |
|---|---|---|---|---|
| 31001-31008 | 2c2f9b8 | 8 at once, unpinned | 1 of 8 | `honest_proposal` in 7, `resumption` in 2, `delay_bound` in 1. About 450 threads were runnable, so the series was stopped, with 8 more seeds unfinished |
| 32001-32025 | 2c2f9b8 | 6 cores each, by `taskset` | 18 of 25 | `delay_bound` in 32005, 32007, 32013, 32015 and 32025. `honest_proposal` in 32012 and 32024: 271 and 268 ms against 250, not diagnosed |
| 34001-34003, combined attack | 2b47f2f | 8 cores each | 2 of 3 | `honest_proposal` in 34002: at least 3.8 s against 2.25, not diagnosed |
| 35001, `--faulty-host`; 35003, `--upgrade-from` | 2b47f2f | 8 cores | both | |
| 37001-37020 | b604467 | 6 cores each | 20 of 20 | |

The logs of 32005, 32015 and 32025 show one cause. All instances of a fault run share one host, and `init` gave every voter the
first rollup node of its host. While that node was down, no root was certified. Voters now follow the majority when their host
has several nodes. 32007 and 32013 were late just after `rollup_wiped`, which fits, but their logs were not read. The first guess,
that the check lacked the new assumption about current rollup nodes, was wrong.

A model that had changed no test compared the tests with dae5c98's, by reading. Two assertions had been lost, and are restored: the
power loss of the rollup's log, and the relayer's maximum fee. These gaps remain:

- The seeded simulation went with the rollup's own consensus.
- The replica's tests use an election timeout of 1.5 s. Those of `consensus` use the default.
- `--faulty-host` records no history, forges no Raft message and has no L1.
- No fault run removes the last vanguard or revokes the sequencer, and `run --hosts` does not count rejected entries as junk.

## Two further series

These ran on one 32-core VM, with 6 pinned cores a seed, or 10 under the combined attack. No limit was changed, and no seed was run again.

| seeds | commit | passed | violations | starved time a seed: median, maximum |
|---|---|---|---|---|
| 44001-44080 | 1e4915a | 78 of 80 | 44029, 44052 | 0.9 s, 7.0 s |
| 44101-44120, combined attack | 1e4915a | 20 of 20 | | 8.5 s, 23.2 s |
| 45001-45080 | e773a58 | 79 of 80 | 45046 | 0.7 s, 3.8 s |

- **44052 broke `durability`, `linearizability` and `state_hash`** after a [truncated manifest](truncated-manifest.md). adc6cc8 fixes that.
- **44029** counted 3 jobs against 2 attackers. A revocation had orphaned the targets of two. Their proofs were rejected with
  `no_fault` just before the prover learned of the revocation, so it took the attackers for eliminated and reported no lost job.
  47ca42f counts such jobs as lost. A review found that it also counted some accepted proofs, which b602e0a corrects.
- **45046** took 252 ms for a proposal, against 250. It is not diagnosed. In the second before, proofs of 20 ms took up to 203 ms,
  which suggests that five voters and the restarted rollup nodes had saturated the six cores.

The combined series was meant to have both fixes, but was started with the earlier build by mistake. That build also had the cost loop
in C. No series has run with b602e0a or with the check of the WAL.

## Changes since the fourth release

A model that had changed none of these tests compared 788505b with 058eb42.

### Orphaned attackers in the count of jobs

**Justified, but too wide, and now narrower.** The promise counts identities, and an orphaned attacker is one. But the allowance took any
orphaned backer of the process's whole life. A prover that had reported its jobs for an early revocation as lost, and was killed in a later
dispute, got credit for both. Now only epochs count that the process had not yet seen resolved one sample before its last. The new case
of the unit test has 2 attackers, where the former rule counted 3. Seed 1 passes with `stolen_keys` and `prover_crash`.

### The L1 builder and the finalizers' checks

**As strict as before.** The builder returns 3.8 million gas for each batch, which no step of this workload uses. Without that, full blocks
would be emptier than before the finalizers existed. The relayers' limits are unchanged. A duplicate batch still leaves its planned gas
unfilled, at most a tenth of a block.

One build had four defects, and seed 1 reported each, with blocks of 1 s:

| defect | report |
|---|---|
| the contract skips its check of the payment | 16 withdrawals finalized although their target rejects them |
| half of the dust is selected | 8 withdrawals below `min_value` proven, and the portal's balance is wrong |
| `gas_per_block` is ignored | 20,807,870 gas in a block, against 6,000,000 |
| the finalizer sends only in every 16th block | 39 blocks to a payment, against 12 |

A payment that no batch had made counted as a delay of 0. It is now a violation.

### Removed and changed tests

| removed test | verdict |
|---|---|
| `TestAbandonedJobContinuesUntilItsTimeoutOrItsWithdrawal`, `TestCheckIsWithdrawnToo` | Replaced by the timeout's test, and by two tests of sessions that cover both orders and both purposes |
| `TestJobEndsWithACallThatStatesNoPurpose`, `TestOnlyAPeerThatAnswersUnreadyIsPingedSooner`, `TestTransfersBackOffIfEachLeaderIsSlow`, `TestOnlyTheScheduleWithdrawsAJobAndAPromotionDoesNot`, `TestPrefetchReturnsToTheFirstNode` | Renamed, with the same or more assertions |
| `TestEachOfSeveralStalledLeadersHandsOverInTime`, `TestBackoffEndsUnderAFastLeader` | Replaced with tighter times: 650 ms instead of 1 s, and four leaders with 2 s each |
| `TestJobsWithASealPreemptThoseBeforeItAndThoseTheirBackups` | The same for today's three classes |
| `TestWrongCacheIsReplacedBeforeAnyJob`, `TestOneHonestNodeOutweighsAWrongCacheAndAWrongNode` | The execution in advance is gone, as the changelog says. Three tests cover a wrong node and a wrong cache |
| `TestPrefetchWaitsOnlyForANodeThatIsAboutToCatchUp` | Its subject is gone |
| `TestPrefetchRejectsALedgerWithAPartialAccount` | Its replacement had only a wrong whole account. **The partial one is restored** |

- **"Loss just before the seal"** had become a loss in mid-epoch. The manual of 869c424 promised that "losing a host costs no further proof",
  though `promises.md` did not. With `peers`, which `init --upgrade` writes, that still holds. **The case is restored** for executors with
  peers, at its old limit. Without peers it does not hold, and the changelog now states that effect beside the upgrade step.
- `TestSealAndRootsNeedTheSameMajority` accepted any error. **It now accepts only a contradiction or a missing majority.**
- The expected failures of KD30, KD40 and KD42 became regression tests. What remains of KD42 has no expected failure.
- Several end-to-end tests of the bridge now set `wait_for_claims`, and two of L1 set `--finalizers 0`, which keeps their subject. Kills during
  automatic payment are left to the fault runs and the bridge's unit tests.

### The checker's limits

**No limit changed.** The additions only add violations, except that the model expects `outcome_unknown` for a rejection that is not final,
as rule version 5 says.

- **Time credit.** Arbiter time still may not outrun real time, or gain over 1 s in an outage. The sum of the elections' credits is not in
  the history, so only unit tests check its limit of 1 s. The manual now says so.
- **Slow members** record no degraded period, so `resumption` applies in full. The time until a healthy member leads is only logged. CI's
  seed [draws seven of these nine faults](slow-leader.md#slow-members-in-ci).
- **Automatic payment.** Each withdrawal's final balance is still checked on each bridge, but only half are claimed, and a claim can lose
  the race. The new promise `hold` had no planted defect, and now has `automatic-payment-skips-hold`. Seed 1 catches it, and still
  catches `bridge-pays-twice`.
