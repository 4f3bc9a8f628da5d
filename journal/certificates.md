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

The answer goes out with the first majority, and later signatures are added to the cache. A client that still pins the old
signer set needs that: after {A, B, C} becomes {A, B, D}, the majority {A, D} does not verify for it.
