# Why 500 identities take 63 s and not 57 s

## Question for another machine

The row needs 32 cores that run nothing else, at full size. Tasks wait for a core during 5% of the slots' time, although their hosts have
idle cores ([time-after-split-proofs.md](time-after-split-proofs.md)). Are those threads runnable or asleep, and how much does cheaper junk gain?

## Runs

`long-dispute-spread` on one VM with 32 cores, at 4568491b and with the change below. Each line is one run. The target is 62 s, and the limit 56.7 s.

| Code | Delay | Slots waiting for a core | Cores withheld from a host | Replicas' CPU time | Worst acknowledgement |
|---|---|---|---|---|---|
| before | **63.2 s** | 6% | not kept | 139 s | 38 ms |
| targets read once | **62.1 s** | 5% | 0.06 | 121 s | **1,878 ms** |
| the same | **65.7 s** | 10% in a sample of 8 s | up to 0.7 | 141 s | 50 ms |
| the same | **65.2 s** | 8% | 0.22-0.26 | 143 s | 31 ms |
| the same, 8 slots a host | **64.3 s** | 17% | 0.28-0.40 | 137 s | 52 ms |
| the same, 24 slots a host, by my mistake | **86.0 s** | 65% | 0.05 | 148 s | 49 ms |

In the run with 1,878 ms, 22 acknowledgements took over 100 ms, all within 35 s after the executors had flushed 4 GB of caches. The hosts waited
0.06-0.11 cores for the disk, against 0.01 in the last three runs. So I take it for the VM's disk, but I had no sampler running then.

## The cause

**My guess was wrong.** The Go runtime preempts a locked thread every 10 ms, and I expected the proofs to sleep during that handover. The kernel's
counters for the tasks' threads show 20 voluntary switches a second and no measurable sleep. The threads are runnable for 3-10% of the time, and are
preempted 250-300 times a second. So the other processes' short wake-ups land on the proofs' cores, although a core is idle on average.

Those processes use about 2.4 cores of the 24: the replicas 1.7, each rollup node 0.1 and each bridge 0.05-0.08.

| Option | Gain | Verdict |
|---|---|---|
| Remember that a receipt does not contradict a claim | Reading the targets of padded proofs was 23% of the replicas' profile, and is no longer among its 70 largest entries. One pair of runs gained 18 s of their CPU time and 1.1 s of delay, which is within the noise between runs | Kept. It also halves the reads for a list that is never repeated, because a rejection is checked again after its barrier |
| An eighth slot on each host | 0.9 s against the run before it, on a VM that lost more cores meanwhile | Not adopted: one run, and it adds contention beside the replica |
| Padding without a locked thread | Not built, since the threads do not sleep | |

## What stands in the way

The replicas' profile is now flat: 23% system calls, 10% signature recovery, 9% the Go scheduler and 8% reads of the store. Of the 5.4 s above the limit in the
best run, waiting for a core is about 2.8 s, idle slots at the start and the end 1.2 s, waiting for data 0.6 s, and joins and real work above its charge 0.5 s.
The target needs a machine that withholds nothing, and is then within the noise.
