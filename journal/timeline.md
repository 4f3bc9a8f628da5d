# The timeline of an epoch

## Problem

Nobody could say why an epoch was late. Events carry arbiter time, which stops without a majority and also while no claim is pending, so
a 40 s outage of the rollup showed as 1 s. Task records existed only in the executors' memory, on ports that listen on loopback.

## Who records

| Option | Why not, or why |
|---|---|
| Each service stores its own spans, and a request gathers them | Six stores and six new private routes. A service that is down, which is the interesting case, can't say so. Anonymous requests would reach the executors. |
| The monitor records | It has no public port, so it would need one and a relay in the dashboard. |
| Times in the replicated state | It needs a rule version, and records nothing without a majority. |
| **Each replica polls, and stores files** | One store. The replica already has the public port, the dashboard, the bridges' URLs and the L1 observer. No request leaves the process. The survivor of a lost majority sees that outage. |

Only the last was built. Its price: each replica repeats the work (43 ms a second at 8,000 busy slots, and 8 ms in an executor), the
replicas' files now list the executors, so that adding one restarts them, and an executor's `listen` accepts replica certificates for one
method, twice a second.

**Counters, not events.** The first plan read the event list with a cursor. That costs CPU time for each submission of a flood, and a
cursor can expire. Every milestone turned out to be a rising epoch number in some status: the head, the finalized head, the sealed,
resolved, accepted, cleared, paid and relayed epochs. So one function records all of them. Only the first claim and its deadline need a
query of the state machine, once an epoch.

**No back-dating.** I planned to date what a restarted replica had missed from the events' arbiter times. That is wrong, because the clock
also stops while nothing is pending: a replica that was down for 30 minutes after a resolution would report a lost majority. A gap now
counts as no delay. The one sound inference remains: if the same claim is pending before and after, then missing arbiter time is an outage.

**Files, not Pebble.** Pebble has ordered keys and range deletes, but treats a disk error as fatal, and these records must never stop a
replica. A gzip member for each report, appended without a sync, takes 50 bytes a task. Plain JSON would have taken about 1.6 GB or more
for 30 days of 10,000 tasks an hour (estimated).

## What is late

A fixed expectation fails for an OP Stack chain, whose finalization normally takes longer than anything else, and for L1. A bare median
would call half of all epochs late. So those phases count beyond 1.5 times their median, or during an outage. The block interval is
learned too: `opstack.ReadSchedule` needs an execution client, and a voter knows only its op-node.

## Who is to blame for the proofs

The time table's critical path alone was not enough, and its walk moved to `tasklog` for both. The planner routes around a slow worker, so
in the slow-worker test the last chain ran at full speed on the executor, after waiting. Waiting time is therefore divided by what
occupied the slots meanwhile.

| Run | Result |
|---|---|
| One slot, 12 proofs; only the last chain's own wait counts as a queue | **Wrong**: `computation` 8.2 s, `too_few_slots` 2.0 s. The prover holds back its jobs, so the last was requested only 3 s before its end. |
| The wait of any task counts | `too_few_slots` 9.1 s of 10.2 s |
| The same test beside a second deployment of about 30 processes, on three cores | The executor got 6% of a core, the verdict was `slow_worker` on executor-1, and the test timed out. The verdict was true. The test needs its own cores, as `scripts/test` gives it, and now runs one replica. |

The first output also listed `lost_majority 0.1 s` in healthy epochs, which was the error of polling. Less than 1 s in a phase is now
ignored.

## Margins

The end-to-end scenarios, with the race detector and the page's check, on three cores of a shared machine. The first two ran alone, and
the other three together. No run failed.

| Scenario | Runs | The named cause, of the whole delay |
|---|---|---|
| A worker with 12 slots that runs 5% of the time | 4 | 8.5-8.9 s of 10.7-11.1 s |
| One slot for 12 proofs | 4 | 9.0 s of 10.1 s |
| The rollup is killed | 3 | all of 8.5-9.1 s |
| Two of three replicas are killed | 3 | all of 8.0-9.7 s |
| The relayers are frozen | 3 | all of 11.0-12.0 s |

## Other findings

- The first configuration gave each voter all op-nodes. A test of `init` refused that, rightly: a replica's file must not hold another
  host's secret URL.
- The fault runs damage a random file of a data directory. The timeline's files would soon have outnumbered those that matter, so that
  fault skips them. Their damage has unit tests.
- On real machines, a frozen executor cost a third of the workers' records for 20 s, because uploads had no acknowledgement. They now have
  one, with a timeout of 2 s. A record can then arrive twice with two clock corrections, so copies are recognized by their durations.
- With a frozen rollup during a dispute, the first analysis said `slow_data`, because the tasks were running and waiting for their data.
  That wait now goes to the outage.
- A devnet's first epoch is about 3 s late by `rollup_outage`, because the replicas start before the rollup. That is true, and stays.

## Not done

- The recorder's effect on a scheduler with 8,000 slots is computed from the benchmark above, and was not measured in a whole run.
- The Grafana dashboard's queries run in Prometheus's engine on real metrics. Grafana itself has not loaded the file.
