# Replacing a leader

## Problem

An attacker gains from every millisecond without a leader at the deadline. A short election timeout shortens that, but a loaded or distant
leader is then replaced for no reason.

## Options

Time from the fault to the next acknowledged write under full load, three trials on 32 cores. etcd stands for a timeout alone, since it
runs the same Raft library.

| option | SIGKILL | paused |
|---|---|---|
| a 1 s timeout (etcd's default) | 961, 932, 1,482 ms | 1,049, 1,081, 2,312 ms |
| a 500 ms timeout (etcd) | 747, 535, 580 ms | 527, 607, 638 ms |
| **500 ms, and a campaign as soon as the leader's connection closes** | 25, 21, 22 ms | 717, 718, 504 ms |

A closed connection needs no timeout, and a wrong alarm is harmless: followers that still hear the leader refuse the pre-vote. So the timeout
only has to cover silence, and can stay at six round trips of 80 ms. Shorter timeouts were not measured. In 11 minutes of the combined attack
there was no election, on loopback or 80 ms apart. Heartbeats have their own connection, and the Raft loop waits for no write.

## What failed

A leader that could send but not receive took 1.2-2.05 s to replace (fault seed 101). It needed one to two timeouts to resign, and its
followers then needed as many to notice. It now tells them when it resigns.

Two survivors needed four elections and 2.01 s (fault seed 9049). When pre-votes with equal logs cross, Raft grants both, and each replica
then votes for itself. The retry has about 140 ms of jitter, which is little against links of up to 40 ms each way that the round-trip
estimate has not yet followed. Now the pre-candidate with the lower ID ignores the other's pre-vote and repeats its own. That precedence
ends one election timeout after it last knew a leader, so a replica that cannot reach a majority cannot block the others.

To reproduce it, an overlay blocked one replica's outgoing links and delayed all links by 35 ms from 150 ms later. Of 38 changes of leader,
4 had a split vote before the fix and 0 after it. The slowest resumptions were 1.37 and 1.31 s: three splits in a row did not recur.
No other option was tried.

## One timeout instead of one to two

Raft draws each follower's timeout from 500 to 1,000 ms, so even a clean election could miss a target of 700 ms, and one trial in three had
taken 1.54 s. The cause of that tail was not isolated. Now only a leader ticks Raft. A follower counts the silence itself, and after exactly
one timeout does what it does for a closed connection. The fixed order of the campaigns replaces the randomness.

Thirty trials with a paused leader at peak load, on 32 cores, took 513-586 ms with a median of 533 ms
(`arbiter-bench compare --etcd none --phases pause`). A cut-off leader was not timed; its followers see the same silence. An election still needs a
majority that has heard nothing for 500 ms. But a pause of 500-700 ms, which the old timeout often sat out, now always causes one.
Six runs of the combined attack, about 35 s each and half of them 80 ms apart, had no election. The 11-minute runs were not repeated.
