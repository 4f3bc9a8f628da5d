# A truncated Pebble manifest

## The failure

Fault seed 44052, at 1e4915a, broke `durability`, `linearizability` and `state_hash`. `damaged_disk` had cut the last 9 of the 636
bytes of one replica's Pebble manifest. The replica opened its store without an error and rejoined. A second later it omitted a
withdrawal that the others accepted, and acknowledged a deposit with that withdrawal's sequence number. Within 100 ms the state
hashes exposed it, and it downloaded its peers' state. The majority's history was correct throughout.

I first suspected the new direct read responses and early commit, because the links were delayed. The leader and the term had
not changed, and only the replica with the damaged file differed.

## The cause

Pebble starts a new manifest each time it opens. It takes an incomplete last record for a torn write, and that record can be the
only one with the last sequence number. Numbering then restarts, while all tables remain:

- Values that a compaction has moved to the lowest level have number 0 and stay visible. They form an old, consistent state.
- The replica replays its log onto that state, with equal state hashes.
- Each newer stored value reappears once the counter passes its number, and can replace a later write.

A unit test reproduces it: after the truncation, a key that was last set to `third` reads `second`. Without a prior compaction,
the store finds no position and is already treated as damaged, which may be why earlier seeds missed it. The failed run's data
directory was not kept, so the match with that run rests on its logs. The rollup node and the bridge open Pebble the same way.

## Options

| option | result |
|---|---|
| Refuse a manifest with an incomplete last record | Not built. A power loss leaves one too, and zeros or a cut between records would pass. |
| Store the sequence number in a file of our own | Not built. It adds a format and a sync to each flush. |
| Require that the next number exceeds that of every table | Chosen (adc6cc8). It tests the invariant itself, from metadata in memory. |

A replica that fails the check recovers from its peers, like any whose store does not open.

## What the first check missed

A review truncated the manifests of five small histories at every length: without a WAL, with one, and read-only.

- Without a WAL, each open failed, or yielded an earlier state and kept new writes. No refused directory opened later.
- **With a WAL, a state that never existed could open.** After write, flush, reopen, write, flush, write, flush,
  write, lengths 78 to 140 of 191 drop the last two flush records. The second write is then missing, while the remaining WAL files
  restore the third and the fourth. The bridge and the rollup node use a WAL. `checkWAL` now requires that the batches of the WAL
  continue the manifest's last sequence number without a gap. The test has that history, and fails without the check. It
  missed a lost WAL file that was written entirely before the manifest's last surviving record: see [KJ5](bugs/KJ5.md).
- A simulated power loss at each write of `Open` was harmless if all or none of the unsynced data survived. With a random half,
  Pebble itself refused one directory, whose marker named a manifest that did not exist: see [KJ35](bugs/KJ35.md).
