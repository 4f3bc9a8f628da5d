# Keeping settlement open under public load

## Problem

At 41e9406 the scheduler of [admission.md](admission.md) covered only decoding and checks. Pages were charged after they ran. TLS
handshakes, notifications and socket reads were not charged at all. 700 anonymous page reads a second kept restarted agents from
connecting, and one identity's 4,000 subscriptions hid a seal from them. Both let a wrong root resolve.

Each load used a resource that settlement shared with it: a queue, a rate limiter, the Go run queue, or the link. So the goal was
not to limit eight loads, but to leave no work outside a queue and no queue shared between settlement and other work.

## Design

A queue exists for each pair of a class (who) and a kind (what). Classes form three tiers with separate workers and budgets.
The [package comment](../internal/node/admission/doc.go) lists them. The alternatives below were rejected by reasoning unless they have numbers.

| question | choice | alternatives |
|---|---|---|
| how does a handshake get priority before authentication? | a signed credential as an ALPN protocol: 60 us to check, against about 600 for the handshake | a private port helps no outside prover. Client certificates are checked after the expensive part. Session tickets don't survive a restart |
| where do new connections wait? | in the process, after a quick accept | the kernel's backlog is FIFO, and overflow costs the client a retransmission of 1 s |
| order of handshakes | newest first; the client redials in parallel | in FIFO order 5,000 clients make everybody wait 6 s on half a core |
| order of requests | half least recently used, half longest waiting | the earlier virtual time forgot all debts whenever a backlog ended, so pulses were free. Least used alone lets 5,000 fresh identities starve a busy honest one |
| long pages | jobs of 16, then 64 items; under contention the page ends after the first | interleaving 5,000 whole pages holds 1 GB of partial results |
| output | charged to the job that produces it | a budget per connection would put an agent's acknowledgements behind its own pages |
| input | an allowance below TLS, which small requests and admitted submissions restore | a plain rate limit would also cap the 115 KB writes at a thirtieth of their rate |
| junk on a proxy's pooled connection | penalties slow submissions and input only | refusing by connection refused 74% of the honest root reads |

## A priority that Go lacks

Bounding the workers does not bound the goroutines that their jobs wake: a 2 us job causes a 25 us write. Go also polls the network
only when a processor is idle, or every 10 ms. So after each millisecond of work a worker writes to its own pipe and waits for the
poller to report it, which happens only once the runnable goroutines are done.

`arbiter-bench search --mixes 0 --names bonded-settlement-calls --replica-processors 2`, 32 cores, one run each, in ms:

| after each millisecond | seal to proposal | honest acknowledgement | resolution to bridge | bridge restart | prover restart |
|---|---|---|---|---|---|
| nothing | 119 | 361 | 240 | 349 | 1,140 |
| `runtime.Gosched` | 60 | 98 | 35 | 340 | 428 |
| wait on the pipe (chosen) | 38 | 82 | 15 | 123 | 271 |

Yielding matters. One run does not show that the pipe beats `Gosched`, whose slowest root read was quicker (158 against 303 ms).
On an idle cluster the wait cost nothing measurable: 115,000 and 123,000 reads a second with it, 120,000 without.

Three alternating runs of each, on 16 cores, later favoured the pipe, so it stays. In ms:

| | honest acknowledgement | acknowledgement to an agent | prover restart |
|---|---|---|---|
| pipe | 33, 39, 34 | 11, 16, 19 | 190, 130, 230 |
| `runtime.Gosched` | 79, 31, 85 | 44, 31, 16 | 285, 142, 296 |

A small job is estimated at 10 us, but with TLS its reply and the next request cost several times that. On two saturated
processors each worker gets one quantum per poll, so root reads crowded out submissions. `competing-proposers`, in ms:

| least that a job counts toward the quantum | honest acknowledgement | a busy honest client's read |
|---|---|---|
| 10 us | 773; 1,151 | 289; 366 |
| 25 us (chosen; provers and proposers were merged in the same commit) | 111 | 515 |
| 50 us | 286; 628 | 1,092; 1,277 |
| 150 us | 117; 85 | 1,310; 1,487 |

## Fewer kinds and classes

An attacker can flood any queue that it shares with its victim, so merging two queues does not change the worst case. It
matters only where one side's jobs are much larger.

| merged | mixes | result | kept |
|---|---|---|---|
| root notifications with status calls, events with dispute pages, parsing with reading, and the two demoted classes, all at once | both subscriber mixes, `large-junk`, `empty-receipts` | worst acknowledgement 43 ms against 33; all within targets | the first and the last |
| events with dispute pages | `competing-proposers` | seal to proposal 253 and 88 ms against 59 and 61 | no |
| provers with proposers | the same | acknowledgement 115 and 119 ms against 286 and 628, which is within that mix's noise | yes |

Parsing stays separate by reasoning: the queue for reading also waits for bandwidth, which these loopback mixes mostly don't meter.

## CPU time per junk message

Under 1,000,000 junk messages a minute, 30% of a replica's CPU time at dae5c98 went to reading the checkpoints of fault proofs'
targets. 2 to 5% of the junk is a proof with 1,024 targets, nearly all of them random hashes, and each was a miss in Pebble. My
guess had been the pipe and the scheduler, which were not among the top 90 functions. After the first chunk, targets are now
filtered in memory. One run each: 57.3 CPU-seconds for 865,000 answers a minute, and then 44.2 for 969,000, or 1.45 times less per answer.
Those reads now take 7%, and signatures and reading messages 20% each. 41e9406 read the targets too, and I did not profile it,
so this recovers most of the 1.65 times of [baseline.md](baseline.md) without showing what caused them.

## Mistakes

- The two schedulers of a tier raced for one token bucket. Each wake-up starts one job, so the scheduler with the larger jobs took
  nearly everything. Beside 4,000 bonded connections an honest root read took 1,392 ms and an acknowledgement 767 ms. Each scheduler
  may now use two thirds, small urgent jobs have four times the weight, and each class has its own barrier queue: 303 and 82 ms. The
  three changes were not timed separately.
- Credentials were first checked by the public workers that read the store. That is the one job that an agent shares with
  anonymous clients, and a slow page could hold it up. It has its own workers and budget.
- Only requests and responses counted as memory, and 7,000 stalled TLS subscribers took a replica to 536 MB. A heap profile showed
  about 22 KB per idle TLS connection, doubled by the collector. A soft limit that follows the live heap gave 435 MB. Connections now
  also count by their size, since `crypto/tls` never shrinks a buffer that a large record has grown.

## Limits

- N bonded identities that imitate an honest agent, pending proposal included, are in its class and get N shares. Its latency is then
  at most two rounds of small jobs, but a large dispute reads slowly. Vanguards don't have this limit.
- A new anonymous client looks like a flood of handshakes from its own network. If they arrive faster than they are served, it needs several dials.
- Budgets use estimates. An RSA certificate or a cold disk costs more than is charged, and then only the number of workers bounds it.
- Bandwidth is limited by reading slowly, which TCP senders respect. Each new connection can still send one receive window.
