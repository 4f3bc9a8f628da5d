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
