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

**What remains.** The oversubscribed run still reaches 724 to 1,008 MB in four runs, against a target of 512 MB. Heap
profiles then have at most 120 MB live. The rest is garbage that is allocated during a mark phase of up to 100 ms, and
doubles the next goal. A fixed memory limit was not tried: the bridge's live data has no fixed size.
