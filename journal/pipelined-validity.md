# Proving before the seal

S = 60 segments, P = 20 s for one proof, C slots. An epoch takes an hour, and so does the default window W.

## Problem and roofline

A withdrawal waits W even without an attack. A validity proof ends the window, but at dae5c98 its S proofs started at the seal.

| Work, three hosts with 8 cores | Floor, by arithmetic |
|---|---|
| On demand, all segments disputed, 20 to 29 slots | 3 rounds of P + 0.4 s for a witness: 61.2 s |
| Validity from the seal | the same; 400 s with one slot a host |
| Validity before the seal | The last segment is final only at the seal: P + 0.4 s, plus 21.6 MB from the host's own rollup node |
| The same, losing a host | 1 s more to notice, if no result is lost. Otherwise 20 proofs again: 200 s with one slot a host |

The first row has the same floor for 21 slots as for 24, so a core for the other processes is free.

## Design

A job before the seal pays the whole cost, and its executor stores the post-root and the hash of the inputs. The job with
the seal compares that hash, and signs. The schedule knows nothing of this. Priorities in the executor keep these jobs out
of a dispute's way, and the prover's pool remembers which executor has which result.

| How a result survives its host | Verdict |
|---|---|
| It doesn't | 200 s, against a target of 60 |
| The executor signs an intermediate statement, which any executor turns into a receipt | Rejected without a build. One stolen key would get false receipts signed by the honest keys, and revoking it would not void them. A real proof is portable without this fault |
| The executor saves it to disk | It covers a restart, but not a lost host |
| A second executor proves it too, at the lowest priority | Kept. It doubles the proofs, but only in idle slots |

## Two provers computed some jobs twice

Each prover skipped an executor that it had filled itself. Two provers fill one in different orders, so they then sent the
same job to different executors: 68 proofs for 60 segments. Now only the executor's refusal moves a job on, and consecutive
segments start at consecutive executors.

## CPU priority

With `slots = 0`, proofs run at nice 10 on all cores but one. An idle priority was rejected, because unbonded junk could then
stop every proof. A positive `slots` keeps the normal priority: on a saturated machine, nice 10 makes a proof up to nine times slower.

## Measurements

One 32-core AMD EPYC VM, three loopback hosts confined to 8 cores each, full size, 500 identities over all segments and
100,000 junk messages a minute. The links were not limited. Each line is **one run**; the first three had one VM,
and the others a second one.

| Mode | Commit | Slots | Proofs | Delay | Worst honest acknowledgement |
|---|---|---|---|---|---|
| on demand | dae5c98 | 24 | 68 | W + 70.5 s | 75 ms |
| on demand | 387924a | 21 | 60 | W + 63.8 s | 49 ms |
| validity, an epoch in 130 s | 387924a | 21 | 119 | 20.6 s | 30 ms |
| the same, losing the leader's host | 62a50aa | 21, then 14 | 78 on the other two | 21.4 s | 49 ms |
| validity, from the seal | dae5c98 | 24 | 64 | 70.7 s | 67 ms |
| on demand | 62a50aa | 21 | 60 | W + 64.9 s | 61 ms |
| validity, an epoch in 460 s | 62a50aa | 3 | 60 | 21.6 s | 69 ms |

The last run had 6 cores for all three hosts, beside the three before it. At eight times the real rate its slots were never
idle for a whole proof, so it made no second copies. Two copies with one slot a host need an epoch of at least 816 s.
The figures of a third series were lost, because its log displaced them from the captured output.

A round took about 23 s with 8 proofs on 8 cores, and 21 s with 7. Both binaries had three rounds, so the duplicates cost no
round here, and the gain is that of the free core and the priority. Those two were not measured separately. The 512 ms
acknowledgement seen on real machines did not occur on loopback with either binary, so the limit on witness downloads is
untested against it.

| | On demand | Before the seal |
|---|---|---|
| Proofs in an undisputed epoch | 0 | 60, and 60 copies |
| Proofs under the attack | 60 | the same 120 |
| Machines to settle the attack in one P | 13 | 3 |
| The user's wait after the seal | 3,600 s, or 3,664 s | 21 s |

On demand stays the default, because the other mode pays for every epoch, and a real proof costs far more than 20 s of one core.
