# How root signatures reach the serving replica

## Problem

A root needs signatures from a majority, each made only after that replica has resolved it. The time to collect them is
excess delay.

## Options

Compared by counting steps; only the last was built.

| option | extra delay | after a replica is replaced |
|---|---|---|
| each replica commits its signature to the log | a forward, a commit and an fsync | old roots keep the removed signer's signature, and can fall below a majority of the new set |
| each replica pushes signatures, and all store them | half a round trip | the new member must sign and push all history, and a wiped one must fetch it |
| **the serving replica asks, and caches** | one round trip | any member signs any resolved root on demand |

Nothing is stored, so nothing can be lost or grow with age. The request names the whole root and a peer signs only an equal
one, so a diverged replica cannot get a certificate.

The answer goes out with the first majority. The first version went on asking for the other signatures, so that a client
which still pinned {A, B, C} could verify after D had replaced C. That never worked, because the API caches a root as first
encoded, and it is not needed: while all four are voters, every majority verifies against both sets. So a bridge changes its
signers between the addition and the removal, and the extra requests were deleted.

## Pushing as well

The round trip of a request was 80 ms of excess delay between distant replicas. Voters now also push the signature of each new root. Requests
remain for old roots and lost pushes, so still nothing is stored (distant-replicas.md).

## The signatures of a change of signers

L1 follows a change only with the outgoing majority's signatures, and those voters may be gone when L1 is next reachable.

| option | why not |
|---|---|
| sign on demand, like roots | two replacements leave no majority of the first set |
| commit the change, then its certificate | going from two voters to one, or losing a disk in between, loses the certificate for good |
| **sign first, and put the certificate in the change's entry** | chosen: neither exists in the state without the other |

The price is that a signature can exist for a change that never commits. The first version signed any list with the next version number, and a
review showed that one member could then obtain a certificate for keys of its choice. A voter now signs only a set that promoting one learner or
removing one voter yields.

## Pins from before a replacement

The argument above, that a bridge changes its pins between the addition and the removal, failed on real machines: after a lost host was
replaced, clients with the old pins got no root for 7-11 s, until they were reconfigured. A certificate now waits up to 300 ms for the
majority of each earlier set that the reachable voters can still form. A voter that is slower than that is left out, and such a client
then gets the root from that voter itself.
