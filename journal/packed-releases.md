# Packed releases

## Problem

At 869c424 each release left 2.9 KB in a replica and 5.8 KB in a bridge, nearly all of it trie nodes that its neighbours had too.
A restore held everything in memory: 1.77 GB for 200,000 releases.

## The limit

A trie of N random keys has N leaves of 35 B and about 0.36 N branches, together 84-113 B a key. A mass exit needs all of them
once. An ordinary epoch of 6,700 after 5,000,000 shares only the top three levels, so each release needs about 1,040 B. The
withdrawal itself adds about 100 B, and the index of hashes 50 B.

## Options

| option | mass exit | decision |
|---|---|---|
| A table of nodes by hash | about 100 B, and 45 B of key a node | Rejected without a run: one more random write for each node, and six reads for a proof. |
| A multiproof without the leaves and the derivable hashes | about 170 B in all | Rejected without a run: every reader would have to hash the trie to list one release. |
| Each release as its difference from the previous one, in the order of the trie keys | 260 B in all | Chosen. |

The chosen encoding knows nothing about tries: a proof is "the first k nodes of the previous one, and then these". So it is
lossless for any list, also one with forged or imported items, and one codec serves the submission, the replica's chunks of 32 KB,
`arbiter_getPackedReleases` and the bridge's record. Decoded proofs share the memory of their nodes, and the rest of the code still
sees ordinary releases. The rule for a proof is unchanged too: the fast verifier accepts only plain proofs, and passes all others
to `VerifyRelease`.

- A faulty voter can put a proof with any amount of padding in the log. A decoder that limits the nodes would then fail on its own
  state, so the encoder drops the nodes after the 65th.
- A proof shares at most 15 nodes, which bounds what one byte of input can allocate.

## A restore in bounded memory

The working copy of the state is a temporary Pebble database. The replay of a log's last second tries several outcomes, for which
it had cloned a B-tree. Each attempt is now an indexed batch that is committed or dropped. The records' releases are merged and
replayed as one stream, and compared in the same pass.

A bridge that found another list used to mark its whole record as unreplicated, which with shared nodes would have written five
times its size. It now reads the last 4,096 releases again, and doubles that until the lists agree.

## Measured

`go test ./e2e -run TestLongList -v -args -releases 5000000`, with one replica and one bridge on four cores of a busy machine, and
their files in memory. The memory is the peak resident size of the process.

| measure | first build | last build | target |
|---|---|---|---|
| state for each release of the mass exit | 260 B | 260 B | 400 B |
| the same for 6,702 further releases | 1,254 B | 1,254 B | 1.5 KB |
| memory of the replica, the bridge and a backup | 374, 228 and 97 MB | 357, 208 and 100 MB | 512 MB |
| restore from a current backup | 14 s, 442 MB | 16 s, 378 MB | 512 MB |
| restore from an empty backup and the record | 56 s, 444 MB | 82 s, 362 MB | 512 MB |
| an empty bridge holds everything, and then credits it | 137 s, 80 s | 94 s, 66 s | |

The first build restored with one record. It would have needed 64 MB more for each further one, so a record that is only read
now has a cache of 4 MB, and the last build restored with two.

On three hosts a replica's directory had 310 B a release after 400,000, and 270 B after 1,000,000. For the ten seconds in which the
log still holds the batches, it peaked at 304-442 B.

`bridge import --from-bridge` still holds a record's releases in memory, and `audit` one hash for each release.
