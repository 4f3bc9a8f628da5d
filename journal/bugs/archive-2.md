# archive-2: nobody read the archive back, and a diverged voter blocked a restore

**Found by** [a model's review](../archive-review.md), by reading. Tests with a simulated clock now cause each case below.

| Case | Before | Now |
|---|---|---|
| A voter's state has diverged, and it writes a segment. The entries are right, and the state hash is not. | A restore reported a fork until the next snapshot. | Hashes are chained, so a later segment with the replay's hash refutes the earlier one. The report names that segment. |
| Such a segment is the last. | The same. | The same, because nothing shows which side is right. Its `--until-index` loses that one segment, which is within the last second. |
| That voter writes a snapshot. | Every later segment contradicted it. Without one, the restore took the wrong state. | A voter uploads a snapshot only once a majority has had its state hash at that entry or later. |
| The store damages a segment or a snapshot. | Only a rehearsal found it. | The leader reads the newest snapshot and the segments after it back, once each. A defect makes a snapshot due. |
| A voter archives an altered entry with a valid checksum. | A fork until the next snapshot. | The leader compares each entry that it reads back with its own log. **Open** if that has been compacted. |

**Options.**

| Option | Why not |
|---|---|
| Let the restore fall back to an older snapshot after a mismatch | It can't tell a diverged state from the new history of a rolled-back cluster, and would drop that. The first snapshot has no older one. |
| Let each segment wait for a majority's hash | It adds a ping interval and a round trip to a lag of 1 s, and loses the last entries when all voters fail. |
| Read each object back before the next upload | It halves the writer's rate when that matters. |
| Let every voter read back | Three to five times the downloads, which a cloud bills. |
| Keep the log until it has been read back | The archive's outage would then cost disk space. |

**Cost.** One download of everything, at up to 10 MB/s. A flood above that rate is not read completely, but it causes a snapshot
after each 256 MB or more, and the reading continues from there. A new leader starts again at the newest snapshot. An object that
decays after its one reading is replaced by the next snapshot, within an hour.

**Two traps, each with a test.** A damaged snapshot is deleted once it has a successor, or a store that damages every upload would
displace the three intact ones in three minutes. And a rolled-back leader reads nothing back while the archive is ahead of it: it
would find its own entries different, and put a snapshot into the history that it has lost.

**Open.** `TestSnapshotReplacesAnAlteredEntryThatTheLogNoLongerHas` is expected to fail. The restore refuses such an archive, so no wrong
state results. A checksum chain over all entries would let the next writer notice, and needs a new format.
