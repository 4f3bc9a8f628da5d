# Large public requests grew a bridge to gigabytes

**Found.** The load search found it, with the mix `large-long-polls`. It is also KJ13 and KD17.

**Reproduction.** Eight free cores gave 306 to 426 MB. The same run with `GOMAXPROCS=32` and `taskset` on eight cores
gave 742, 1,589 and 2,937 MB, so the trigger is threads that wait for a CPU.

**Cause.** An eviction frees a connection's bytes in the table at once, and new requests take that room. The evicted
goroutine keeps its body until it runs again. A goroutine dump had such goroutines queued at the eviction's mutex.

**Fix.** The part of a public request beyond 32 KiB of charged memory also takes a semaphore of twice the limit, which
only the handler's return releases. The rollup nodes share this code.

**Test.** `TestEvictedRequestsCountUntilTheirHandlersReturn` holds 9.6 MB against a limit of 1 MiB without the fix.

**Cost.** A large public request can wait for evicted ones to finish.

**Second fix.** Heap profiles then had at most 120 MB live. The rest is garbage that is allocated during a mark phase of up
to 100 ms, and doubles the next goal. A bridge now uses the replicas' memory limit, which follows the live heap
(`TestBridgeLimitsItsGarbage`). That costs more collections once its heap exceeds 150 MB. A fixed limit was not tried,
because the bridge's live data has no fixed size.

| code | peak of six alternating runs, MB | median |
|---|---|---|
| without the limit | 620, 819, 873, 1,073, 1,383, 2,704 | 973 |
| with it | 327, 480, 492, 610, 667, 959 | 551 |

**What remains.** Half of the runs miss the target of 512 MB. The command saturates eight cores for a minute, so CI omits it:

```sh
GOMAXPROCS=32 taskset -c 0-7 arbiter-bench search --mixes 0 --names large-long-polls --load-processors 6 --proof-cost 100ms
```
