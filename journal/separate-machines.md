# Measurements on separate machines

## Questions

One 32-core machine cannot answer these.

1. Does a full-size dispute over all 60 segments take one proving time? It needs 60 free cores for the proofs alone. With
   30 slots on 32 cores and junk running, two rounds of 20 s proofs took 53.0 s, because proofs, replicas and the junk
   generator shared the cores. Loopback also hides the 1.36 GB of witness data that each executor needs per epoch.
2. What does the silent loss of a machine cost? A killed process closes its sockets; a lost machine does not.
3. Does junk delay settlement when it shares a 500 Mbit/s link with Raft?
4. Can each host be destroyed and replaced by following the guide, with real names, certificates and disks?
