# Measurements on separate machines

## Questions

One 32-core machine cannot answer these.

1. Does a full-size dispute over all 60 segments take one proving time? It needs 60 free cores for the proofs alone. With
   30 slots on 32 cores and junk running, two rounds of 20 s proofs took 53.0 s, because proofs, replicas and the junk
   generator shared the cores. Loopback also hides the 1.36 GB of witness data that each executor needs per epoch.
2. What does the silent loss of a machine cost? A killed process closes its sockets; a lost machine does not.
3. Does junk delay settlement when it shares a 500 Mbit/s link with Raft?
4. Can each host be destroyed and replaced by following the guide, with real names, certificates and disks?

## Answers

Every machine had 8 cores and a link capped at 500 Mbit/s, and the load came from a further machine.
[performance.md](../docs/performance.md) has the current figures; these are the first ones.

| Question | Machines | Result |
|---|---|---|
| 1 | 3 hosts, 10 executors with 6 slots | 21.34 and 20.97 s. The jobs started 0.3 s before the deadline and took 20.6 to 21.3 s each |
| 2 | the same; the leader's host, which also ran the sequencer, a prover and a bridge, and one executor were cut off | 41.46 s |
| 3 | 3 hosts, 3 non-voting replicas | honest acknowledgements of 19 ms, and 179 to 189 ms at 80 ms distance, whether voters or non-voters got the junk |
| 4 | 3 hosts 80 ms apart, 3 spares | 63 of 63 acknowledged withdrawals released once |

What only these runs showed:

- **Old pins stalled for 7 to 11 s during a host replacement.** Once the new replica voted, the nearest majority included
  it, and a bridge or client that still pinned the old signers refused such certificates. On loopback the reconfiguration
  followed too quickly to notice. See [certificates.md](certificates.md).
- **Witness transfers fill the hosts' links.** To keep the runs short, an epoch took 130 s instead of an hour, so ten
  executors fetched data at 28 times the real rate. Honest acknowledgements then took up to 350 ms.
- **The benchmark called the operator's governance submissions junk**, because it knew neither their senders nor the new
  services' keys. A count of all submissions by kind and sender found no junk.
- The machines had no systemd, so the install script ran with a stand-in for `systemctl`.

## Three hosts with proofs beside the replicas

Question: on three 8-core hosts with 500 Mbit/s links, do proofs and witness transfers still delay an acknowledgement? dae5c98
took 512 ms there. On loopback with CPU affinity neither release shows that delay, so one machine cannot answer it. The
smallest layout that can has three hosts and one machine for the load.

One run each at 00779ce, with a full-size epoch every 130 s, P = 20 s, 7 slots a host, 500 identities and 100,000 junk messages
a minute. Neither had a violation. dae5c98 was not run beside them.

| mode | measure | result | target | worst honest acknowledgement |
|---|---|---|---|---|
| on demand | excess delay | 95.0 s | 65 s | 386 ms |
| `--validity` | seal to the bridge | 28.0 s | 22 s | 198 ms |

Both miss, although both met their targets on loopback. The schedule was at its floor: three rounds on demand, and one proof
after the seal with validity. But a proof of 20 CPU-seconds took about 31 s and 26 s. The links between these machines are
tunnels, which used more than 80 CPU-seconds on each host, and proofs now yield to every other process. That probably explains
part of the difference, which was not isolated. The lower priority is a trade: dae5c98's earlier figures on such machines were
78.1 s and 512 ms.

## Where the CPU time of three hosts goes

Question: why does a proof of 20 CPU-seconds take 31 s on three real hosts, and 21 s on loopback? One machine does not show it.
The layout is the same three hosts and one machine for the load, now with each process's CPU time, the time that its threads
wait for a core, and each link's bytes sampled every second.

Further question: do acknowledgements stay within 250 ms on 13 machines, and what does a lost host cost with `--validity`? The
first needs 13 machines and one for the load. The same 14 run four three-host deployments at once.

[three-host-cpu.md](three-host-cpu.md) has the answers.
