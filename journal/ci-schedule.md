# Scheduling CI

## The problem

`.ci/run` took 32 to 58 minutes, and failed twice in two runs on an idle machine with 32 cores. Its stages ran in turn. Within a
stage, eight packages or sixteen clusters shared all CPUs, one disk and one range of ports, and each process assumed the whole machine.
Syncs then took up to 2.3 s, and leaders gave their role away in tests that assume a stable one. So a larger machine made the tests less
dependable, and no smaller machine could reproduce its failures.

## Options

| Option | For | Against |
|---|---|---|
| Lower `-p` and `-parallel` | One line | Tried before (bugs/intermittent-tests.md). The failures stayed, and CI got slower |
| A fixed CPU range for each stage | Only `taskset` | The ranges need retuning as tests are added, and a stage's tests still disturb each other. Not built |
| `go test -exec` with a wrapper that locks CPUs | Keeps one `go test` | `go test` counts the wait for CPUs against its timeout, and links on the reserved CPUs. Not built |
| **A job for each package and each end-to-end test, with its own CPUs, files and ports** | A job has the same conditions on every machine, so ten cores test what 32 will do | Reserved CPUs idle while a test waits: they are 42% busy |

`internal/harness/schedule` starts jobs strictly in order. Letting small jobs overtake would fill gaps on ten cores, but could delay a
long job until the end. On 32 cores the gaps cost 7%.

The scheduler sets `GOMAXPROCS` and the affinity, which all children inherit. The first plan was to set it in `devnet.Process`, but
`arbiter devnet` and the benchmarks use that type too, and must not be limited.

## What needs a real disk

No test cuts real power. Those of durability use `faultfs`, which issues no real sync, or Pebble's file system in memory, so for them a
disk adds only latency. The replicas of a fault run use `faultfs` too. Its rollup nodes and bridges did sync on the disk, and in CI no
longer do; `scripts/chaos-seeds` still uses the directory that it is given.

Three jobs stay on the disk. `datadir` and `node/storage` recognize a copy by its inodes, and ext4's reuse of inode numbers is the hard
case. The devnet of the release archive runs every service on a real file system. Five end-to-end tests at once held at most 350 MB in
`/dev/shm`.

## Where the time goes

One run in a fresh clone, on 10 cores of a 32-core VM whose other cores were busy. The dependencies were in the build cache, except for
the release's. No test result was cached. All 204 test jobs passed. `lint` failed, rightly, for three findings in new code.

| Stage | Jobs | CPUs each | Wall time, summed | CPU time |
|---|---|---|---|---|
| Plain programs | | all | 9 s | |
| Alert rules, and compiling all tests with the race detector | | all | 61 s | |
| Fault run | 1 | 8 | 90 s | 288 s |
| Faulty host | 1 | 6, now 4 | 41 s | 40 s |
| Lint, up to its failure | 1 | 4 | 78 s | 293 s |
| Release and its devnet | 1 | 4 | 93 s | 231 s |
| Open bugs | 1 | 4 | 83 s | 55 s |
| Packages; the longest are `rollup` (169 s), `l1` (121 s) and `dashboard` (109 s) | 80 | 2 to 6 | 1,386 s | 2,104 s |
| End-to-end tests; the longest is an upgrade (66 s) | 124 | 3 to 8 | 1,762 s | 2,759 s |

The run took 1,809 s. A replay of its job times through the same queue gives the other machines, without the 70 s of builds:

| Cores | Half of the jobs done | 90% | All | Limit: CPU time / cores |
|---|---|---|---|---|
| 10 | 1,308 s | 1,645 s | 1,720 s | 577 s |
| 16 | 698 s | 901 s | 948 s | 361 s |
| 32 | 331 s | 430 s | 460 s | 180 s |

That predicts 9 minutes on 32 cores. The distance to the limit is the tests' own waiting, for epochs, windows and timeouts. Sharing
CPUs would recover it, and bring back the failures. The tail is 30 s, because the last jobs are short.

With two CPUs for every job, as on the smallest machine, the packages took 2,080 s and the end-to-end tests about 2,700 s. `rollup`
took 479 s of `go test`'s 600 s, while other jobs partly shared its CPUs.

## Failures that the runs found

**The upgrade from the second release hung on two shared CPUs.** Its deposits go at the rate of the two old replicas, which have no race
detector. The upgraded replica applied more slowly, so after its wipe it did not become ready in eight minutes. One attempt
paused the deposits while a replica was over 500 entries behind. On two CPUs the test then passed in 223 s. With a busy loop on those CPUs
too, it passed once in 367 s and failed once after 143 s, and that failure's message was lost. None of these runs logged a pause, so the
change had no shown effect, and it lightened a fault test's workload. It is reverted, and the test remains marginal on two CPUs. It has
passed every run on four or more. Building the old releases with the detector would equalize the rates, but would report their races.

**The fault run came within 76 ms of its limit for `resumption`.** Eleven runs of seed 1 passed, three of them by less than 200 ms. The
first guess was a split vote, but each restart took one term. After a power loss on links of up to 40 ms, a bare majority needs 0.3 s
to connect, 0.8 s to ask the absent voter for a rollback report, 0.3 s to elect a leader and 0.3 s to acknowledge a write. Half of that
election was a random delay before the first pre-vote, which `ignorePreVote` makes unnecessary. Each run below has about 15 power
losses (`--faults power_loss,delay --duration 50s`, five cores):

| First pre-vote | Smallest margin, seed 1 | Seed 2 |
|---|---|---|
| after two to four round trips | 234 ms | 289 ms |
| at once | 449 ms | 505 ms |

The limit of 250 ms for `honest_proposal`, which earlier series missed most often, had a margin of at least 204 ms in ten runs of seed 1.

## Complete runs on 32 cores

Each is `.ci/run` in a fresh clone on an otherwise idle machine, with the dependencies in the build cache and no cached test result.

The first took 573 s, and 2 of its 218 jobs failed:

- `TestUpgradeWritesEverySettingOfANewDeployment` was right: `init --upgrade` did not give existing executors their `peers`.
- `TestSequencerThatReachesNoReplicaTransfersItsRole` waited a minute for a sequencer. It had passed 68 of 68 runs on its own, as had
  869c424 in 70. I first suspected the earlier pre-vote above, and then that the other node had won the election. Some 790 runs of a shortened
  copy, with and without random delays, showed nothing. With the leader's handover at shutdown cut short, 1 of 300 runs stalled and
  gave the cause. The test waited until a rebuilt node votes, which in 340 of 340 runs was before it had caught up. If the leader stops
  in between, that node reaches neither a replica nor every member, and refuses to campaign, as designed. The test now also waits for the
  catch-up, and the stressed copy passed 317 of 317 runs. At that failure rate the count alone proves little; the stall's message does.

After those two fixes, five runs in a row passed all 218 jobs: the first three in 537, 514 and 519 s, and all in 513-537 s. The replay had predicted 530 s.

With the fleet, automatic payment and the finalizer there are 237 jobs, whose reservations fill 32 cores for 611 s. The first complete run took
780 s beside some other work, and failed two jobs, both in every repetition. The source check of a planted defect named a line that had been
edited, and the installer's test of a second deployment installed the first one again, after its helper had been changed.
The next one, at 8afacce, passed in 710 s.

With the archive, the timeline and the upgrade tests there are 255 jobs. The first complete run, at db2b5957, took 833 s and failed one.
viem's `getWithdrawalStatus` reads `finalizedWithdrawals` before it calls `checkWithdrawal`, and throws if a finalizer's block comes between
the two. Any wallet that polls beside a finalizer can meet that, so both examples now read the status a second time, which must see the payment.

The second, at 665596c2, took 835 s and failed two of 260 jobs:

- `TestChainContinuesWhileFollowersCannotCallTheSequencer` was right, and failed in every repetition. The change for partial partitions counts a
  pre-vote as a complaint for one election timeout. A voter that had just restarted sent one, and then followed the leader. One real complaint
  completed a majority with it, and replaced a leader that served a majority. That change had been tested without the rollup's package. A probe now
  says whether its sender knows a leader, which withdraws its pre-vote. The test then passed 36 of 36 runs with the race detector.
- `TestRestoreFromStaleBackupAgreesWithTheBridge` took a ready bridge for one with the newest root, although readiness allows a short lag. It now waits for that root.

## Shortening the run of 814 s

Of that run, 109 s were installation and builds, and 703 s the jobs, whose reservations fill 32 cores for 658 s. A run of 957 s on another
machine was no slower: a failing test had waited for its timeout of three minutes at the end. The gains for the queue come from a replay
of the jobs' times.

| Change | Gain | Made |
|---|---|---|
| The tests of the alert rules are a job, instead of a step before the builds | 20 s, their measured duration | yes |
| The four `npm ci`, SeaweedFS and the prebuilt programs install concurrently | not measured; the `npm ci` took 15 s in turn, and the longest 8 s | yes |
| The simulations of `consensus` and `replica` start later, and the longer jobs of three CPUs earlier | 11 s | yes |
| Small jobs overtake one that waits | 14 s | no: the large tests become the tail |
| Three CPUs for `dashboard` and `executor`, two for `placement`, and one for each simulation | 18 s more | no: it changes the conditions under which they have passed |

The output now ends with the assertions of each failed job, because the logs of an end-to-end test's processes had displaced them from an
excerpt.

Three complete runs in fresh clones then passed, in 755, 765 and 752 s. The first preceded the fleet's fifth review, and the others had 22272c9f.
