# How the benchmarks attack and measure

A load generator can flatter its target in several ways: a flood that lands early hides proving time inside the window,
a closed loop slows down when the server does, and two honest requests miss a stall. These are the choices that avoid
that, and what they then showed. Figures are single runs on a 32-core AMD EPYC VM with 8 executor slots, at commits
574aa30, 60d05e9 and 4b0a31e, unless another machine is named.

## When a late flood starts

The same 20,000 roots landed in 494 ms on that VM and in 4,274 ms on a busy 8-core one. No fixed rate fits both: a
lead that is safe on the slow machine would finish a short proof before the deadline on the fast one, and report no
excess delay. So `run` first sends a sample to a scratch cluster.

| lead, as a multiple of the sample's time | result |
|---|---|
| 1.5, without junk | 20,000 roots took 494 ms of a 698 ms lead; 200,000 took 4,423 of 5,813; 2.3 GB took 10,412 of 16,091 |
| 2.25, with junk | two runs landed in full; two had 1 and 1,095 of 29,950 proposals after the deadline |
| 3, with junk | chosen: 15 of 15 rounds landed in full |

The prover starts on the first roots of a flood, so about one lead of its proving time lies inside the window. That
is why the flood's excess delay, 310 ms, is below its proof cost of 873 ms. The report gives `floodLeadMs`, `floodMs`
and `attackProposalsLate` so that a reader can see this.

A proposal is kept as a seed and a signature, and its checkpoints are generated again when it is sent. They are
ChaCha8 output, because repeated bytes would let a store compress the flood away.

## Junk

Messages are encoded once and then only written. One process sent 9.93 million a minute, of which 8.04 million a
minute were answered, three quarters with `overloaded`. The kinds were chosen by reading the admission code:

- Padded target lists name real pending claims of the receipt's epoch, because each of those costs a read of its body.
  Unknown IDs cost only a map look-up.
- A fifth of the connections reconnect after 15 answers, one fewer than admission tolerates, and so keep competing with
  honest newcomers.

The padded lists, about 2% of the messages, were the most costly kind in an 8-core profile of the combined attack:
1.32 of the 1.85 CPU-seconds spent under the state machine's read lock, which blocks the apply loop.

## What delays readers

5,000 reads a second, with 50 x 400 roots and branches 200 deep as the flood, and 100,000 junk messages a minute:

| load | admission's log window | read p99, ms | worst honest ack, ms | flood, ms |
|---|---|---|---|---|
| junk | 4 MiB | 4 | 4 | |
| flood | 4 MiB | 48 | 84 | 834 |
| flood | 512 KiB | 47 | 44 | 865 |
| both | 4 MiB | 184 | 220 | 1,650 |
| both | 512 KiB | 47 | 99 | 1,076 |

Junk alone costs readers nothing; it hurts together with a flood. The smaller window removes that interaction, but
lowered 115 KB writes from 3,325 to 2,594 a second. The cause of the remaining 47 ms was not found.

## Raising each attack

No run had a wrong root, a lost write or an election. Latency and memory give way first.

| attack | worst honest ack, ms | replica memory, MB | what broke |
|---|---|---|---|
| 200,000 roots | 118 | 475 | nothing |
| 1,000,000 roots | 1,079 | 1,356 | both the 250 ms and the 512 MB limit; memory grows by about 1.1 KB per pending claim |
| 50,000 identities | 2,503 | 443 | honest latency. The probable cause is that a first proposal of any bonded identity has priority |
| 20,000 pending epochs, 8 branches | 1,057 | 477 | honest latency, which here includes the whole batch of 20,000 seals |
| 37 million junk messages a minute | 108 | 346 | nothing; 40 million were requested |

## Wrong guesses

- Readers had a p99 of 142 ms in the combined attack, and the leader kill was the obvious cause. Without the kill it was
  175 ms.
- The next suspect was the generator, whose readers ran while all its cores signed the attack. They now run only from
  the seal to the last root. The p99 with the kill stayed at 138 ms.
- The first depth rows used 50 identities with one root each and 10 s proofs. That is seven rounds of proving, so they
  timed out and would have measured mostly idle time. They now take one round. Idle time still matters: replica CPU is
  2.71, 3.50 and 10.81 s at depths 1, 200 and 2,000, so the ratio is 3.1 as measured and 10.3 net of depth 1.
- With replicas 80 ms apart, a run reported one junk submission in the log. The tool cancelled requests at the end of
  a round, so it never saw the rejection of an honest proposal that had raced the resolution. It now waits for them.

## Fairness to etcd

A put that was forwarded to a dead leader can wait for a request timeout, so the time until a closed-loop client
resumes would measure that timeout. Both systems instead get a new write on a surviving replica every 2 ms. etcd 3.4.16
took 1,376, 2,259 and 4,847 ms with its defaults, and 499 to 598 ms with arbiter's election timeout. arbiter took 30 to
42 ms, because it campaigns when the leader's connections close. With a paused leader it has no such signal, and took
520 to 783 ms.

## Why the first release had no run on many machines

The largest cluster has five replicas, and fits 32 cores with its attackers. Proxies supply distance and partitions. The targets that are
still missed (the readers' p99, large writes, 24 slots, a running replica's memory) all reproduce on one machine, so none needed more.
