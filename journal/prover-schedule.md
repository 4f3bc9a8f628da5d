# The prover's schedule

S is the number of segments, C of executor slots, N of attacker identities. P is one proving time, W the window.

## Problem

An attack's delay is the proving time that it forces. The prover must keep it below N x P, and below
(ceil(S / C) + 3) x P for the oldest epoch, while it follows up to 200,000 claims. The attacker chooses its timing, so
the bounds have to hold for entries placed within milliseconds of the prover's own actions. Real processes can't test
that reliably. So the schedule is a pure package, simulated against the real state machine in 1 ms steps, with 2 s jobs
and 1 to 4 ms per message.

## What to prove

Three schedules ran on real processes. Commit 615cca9 has the first two as a link-time variable.

1. One proof per identity. Kailua's validator queues one proof per distinct wrong proposal, and allows an identity one
   proposal per height.
2. One receipt per segment, shared by every claim that first goes wrong there.
3. The same, plus a validity proof once two identities have entered after the deadline. This is the one kept.

`arbiter-bench run --segments 24 --executor-slots 4 --seed 1`, three replicas. Each cell is one run, as jobs started and
excess delay. The 8 cores had a load average of 11 to 28 from other work, which stretches P.

| Attack | Per identity | Shared | Shared, with escalation |
|---|---|---|---|
| 50 identities x 40 roots, P = 500 ms | 50, 7,494 ms | 4, 556 ms | 4, 559 ms |
| 12 x 1 root, P = 200 ms | 12, 689 ms | 12, 644 ms | 12, 750 ms |
| 120 x 1 root, P = 200 ms | 120, 8,057 ms | 24, 1,650 ms | 24, 1,706 ms |
| 40 entering one after another, P = 200 ms | 40, 7,748 ms | 24, 4,695 ms | 24, 2,378 ms |

Sharing gains 5x to 13x when identities outnumber or overlap in segments, and nothing otherwise. Escalation gains a
further 2x against serial entry only. The last cell exceeds its target of 2,230 ms, at a load average of 28.

## Where the starting rules broke their bounds

The starting rules were: lowest epoch first, escalate at the second late identity, give the escalation every free slot,
and cancel a job only when its epoch resolves. Each row below is a simulation with that one correction absent.

| Counterexample | Delay | Bound | Correction |
|---|---|---|---|
| Decoys in later epochs refill the slots just before the deadline and before each late entry. Four rounds are lost, not three. S = 60, C = 8 | 24,026 ms | 22,544 ms (11 P) | later epochs' faults wait from the first late identity on |
| During an escalation, each identity enters between the end of a job and its proof. The freed slot has just gone to a validity segment, so the identity costs 2 P. N = 5 | 16,043 ms | 10,256 ms (N x P) | one slot stays free until the proof has taken effect and the claims before it are compared |
| A prover starts behind two late identities, and fills all slots with validity segments before it knows their faults. N = 3 | 4,113 ms | 2,148 ms (one round) | an escalation waits for the comparison of the claims known at its start |
| With `--validity`, a wrong claim arrives at the deadline just after every slot was refilled. N = 1 | 3,816 ms | 2,064 ms (N x P) | a fault preempts the newest optional validity job |

Failed attempts:

- The first reservation applied only if the finished job still had a live target. An attacker that eliminates itself as
  the next one enters defeated it: 22,044 ms against 20,496 ms, with C = 1 and N = 10.
- The slots of deferred faults first stayed idle. Giving them to the oldest epoch's segments took a serial attack with
  12 decoys from 40,010 to 38,063 ms (C = 4).
- The simulation missed the third counterexample. A real run showed it: 50 identities eliminated, 0 fault jobs started.

`--validity` is off by default because it costs S proofs for every epoch. It gains finality after ceil(S / C) x P.

## Following a flood

The schedule keeps one claim per identity and segment, and a count of uncovered identities that changes only when an
identity's coverage does. Time in the schedule and the mirror (`go test ./internal/agent/prover/schedule -bench .`, one run each):

| Attack | 1x | 10x |
|---|---|---|
| 20,000 claims of 50 identities | 29 ms | 186 ms |
| 500 identities with 40 claims each | 34 ms | 254 ms |
| 50 branches, 200 epochs deep | 19 ms | 119 ms |

The 10x attacks outrun the event history, which holds about 100,000 events. The prover then loads the tree again, and
that load is not in these times. I had assumed that an expired cursor was rare enough to restart the whole schedule.
That would let any large flood cancel every running job, so `ReplaceTree` keeps jobs and receipts.

A real prover spends about 0.75 CPU-seconds on 20,000 claims, so the schedule is a small part. In a profile of a cold
start, JSON decoding was 96% of loading the tree. encoding/json took 9.1 us per event, go-json-experiment 4.6 us.

## Two hazards of retries

- A proof that is still being retried after a pause or partition can arrive before the proposal for an epoch sealed
  meanwhile, and release a lone wrong claim there. Each proof therefore carries a guard that is checked against a
  linearizable summary, which costs one round trip, and its retries end after half a window (1 to 10 s).
- A retry can reorder a pipelined chain of proposals. A child is then accepted on an attacker's copy of its parent, and
  orphaned with it, although every proposal was acknowledged. Comparing sequence numbers misses an `already_proposed`
  answer, which has none. Instead the proposer compares its account's pending count with its own once a second.

## Results

Commit fc7b64b, three replicas, S = 60, C = 4, seed 2, one run each, 8 cores at a load average of 2 to 6.

| Attack | Fault + validity jobs | Excess delay | Target |
|---|---|---|---|
| none | 0 | 10 ms | 50 ms |
| 50 x 400 roots, P = 1,120 ms; 1,608 landed after the deadline | 4 + 1 | 653 ms | 2,490 ms |
| 5,000 x 1 root, P = 500 ms | 60 + 0 | 7,540 ms | 8,500 ms |
| 50 serial, P = 500 ms | 17 + 43 | 8,737 ms | 10,150 ms |
| the same, 12 decoys in 3 later epochs | 29 + 43 | 9,792 ms (oldest epoch 8,748) | 10,150 ms |
| the same, eliminating themselves | 17 + 43 | 8,628 ms | 10,150 ms |

Behind 20,000 claims, a new prover's proposal was committed after 63 ms and its first job started after 395 ms.
200 epochs sealed at once took three batches of proposals and had 53 ms of excess delay (151 ms at a load average of 29).

Further single runs, at a load average of 10 to 26. The last two are of commit 62937ec.

| Attack | Result |
|---|---|
| 60 identities, no proposer, C = 1, W = 1 s | the correct root resolved after a backlog of 13 windows |
| 50 branches, 200 and 2,000 deep, S = 4, P = 10 s | prover 0.44 and 2.9 CPU-seconds, replicas 5.2 and 31.8, idle time included. The last root arrived 45 and 258 ms after the proof |
| cold start behind 200,000 claims | proposal after 31 ms, first job after 1,773 ms, 4 jobs, 175 MB |
| 50 x 400 roots, 200 deep, 100,000 junk a minute, leader killed, P = 2,545 ms | 4 jobs, 1,931 ms against a target of 6,340 ms; 789 claims landed after the deadline |

In the 2,000-deep run, one acknowledgement to an agent took 1,557 ms. I did not find the cause.

## A crash that the simulation could not show

The simulation plans after every input, and the real loop after a batch of them. If one batch held an epoch's resolution and then
the end of its job, the plan cancelled a job that the prover had already forgotten, which calls a nil function. Reporting a job's
end now withdraws its pending cancellation (`TestJobThatEndsBeforeThePlanIsNotCancelled`).

## Removing the mirror

The sections above describe a prover that copied every pending claim and then applied every event. Claims below a wrong
parent forfeit nothing, so one bond could make that copy arbitrarily slow, and a stalled stream blinded the prover.

The schedule now pages `arbiter_getClaims` under each correct parent and acts on each page. Events only save time. If a
polled summary shows that the stream is more than one poll behind, or the stream has a gap, each tournament is read from
the last sequence known to be covered. Nothing starts over.

- A cursor lists new claims, not new backers of old ones. The oldest tournament is therefore read in full when it has no
  work left and an identity was eliminated, and once a second. It is small by then.
- Acting on each page brought back the third counterexample above: two late identities on the first pages filled the
  slots with validity work before the later pages showed their faults. An escalation now waits for the last page.
- A claim lists 16 backers. One synthetic identity stands for the rest, so no backers are paged.
- The proposer's acknowledgement now opens a dispute, so the reordered batch above had to be caught at once. A child
  counts as backed only if its sequence follows its parent's. After an accepted parent, `already_proposed` is asked again.

In the simulation, 20,000 claims below a wrong parent cost fewer than 20 listed claims. With `--descendants 77000
--restart-agents`, a real prover had its proposal acknowledged 345 ms after its start, and its first job at 356 ms, in
60 MB (one run, load average 50 on 8 cores).

A first run of that scenario resolved a wrong root. The benchmark kept the agents stopped until its flood had ended, which
took longer than the 2 s window that it had derived, and there were no vanguards.

## Rule version 2

With the entry cutoff, 50 serial identities cost one job and 985 ms at P = 1 s (one run, load average 49). In the
simulation, 500 identities over 60 segments cost one P with 60 slots.

**"A refused prover submits its proofs at once" breaks promise 2.** Let E be endorsed and wrong, and U unendorsed and wrong,
both past the deadline. A late outside prover gets `entry_closed`. If U's receipt is finished first, its proof resolves E.
With two endorsed wrong claims, either proof resolves the other. An underfunded prover has the same problem. So a refused
prover computes which claims each proof would leave, holds it if that is one resolvable wrong claim, and keeps one proof
in flight. With two endorsed wrong claims at different segments it waits for an honest vanguard.

**Escalation stays.** The cutoff refuses new claims, but not new backers. One identity can post a claim per segment, and
a fresh identity can back another of them just before each proof. In an endorsed tournament a late identity counts toward
escalation only if it needs a new job, so backing a claim that is already being proved starts nothing.

**The fallback** starts at twice the estimated work before the deadline, summed over the unendorsed epochs before it, and
at half the window at the latest. Starting at once would cost an outsider S proofs whenever a vanguard is a moment slower.

## Sharing executors

Two provers with 60 jobs each would fill 60 slots twice. Splitting the segments between them needs a failure detector,
and losing one then costs another P. Instead the executors merge equal jobs, and every prover derives the same ring of
executors for a segment. Ties between segments now depend on the reward address, not on the prover's key. In one run on
real processes, two provers started 12 jobs each, and three executors with 4 slots computed 4 each.

`job_timeout` used to cancel a job that was merely slow, for ever. Executors now report work done. A job that shows none
for 1 s is offered to the others without being cancelled.

## One job per bond

The second release (dae5c98) broke the rule that work grows with identities. 17 bonds bought 3,602 jobs, because the
synthetic identity for unlisted backers was one per claim. One bond bought 24, through speculation at the deadline. The
simulation missed both: no attack in it had more than 16 backers of a claim, and its bound counted only fault jobs, while
speculation counted as validity work.

Speculation, escalation, the reserved slot and the deferral of later epochs are all deleted; dae5c98 has their code. What is
left is one rule, whose bounds the package comment derives. Every correction in the second section above, except the
preemption of optional jobs, existed only to repair escalation.

| Option for unlisted backers | Result |
|---|---|
| One synthetic identity per claim | The defect |
| Ignore them until the listed ones are eliminated | Not built. Jobs stay within N, but each 16 bonds hide the next layer for a whole round |
| Page `arbiter_getBackers` | Kept. It costs one read for a claim that already cost the attacker 17 proposals |

The new simulated attacks, run against the old schedule, showed three more faults:

- **A wrong root resolved.** The guard of a refused prover also saw only 16 backers. It took a claim for a surviving rival
  although the proof eliminated all its backers, and so released the last, endorsed wrong claim.
- Any change of the rules forgot which attackers were covered: 2 jobs for 1 bond.
- A forged validity proof that also eliminated its own backer left a claim with nobody to convict, which then resolved.

On real processes, the three known strategies of `arbiter-bench strategies` bought 25 jobs each from dae5c98, with 1, 18 and 3
bonds (S = C = 25). They and 12 mutations bought at most one job per bond from the new schedule (seed 7, S = 60, C = 2).
The random simulations passed with `-seeds 1500`.

**What it costs.** Without the cutoff of rule version 3, that is during an upgrade or without vanguards, 50 serial backers
take 50 jobs and up to 50 P in the simulation. Escalation bounded that by 11 P with 8 slots. Decoys in a later epoch can
cost the oldest one more P, which deferral used to prevent. Both are within W + N x P, and `--validity` ends the first.
