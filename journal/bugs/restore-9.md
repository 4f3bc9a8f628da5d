# restore-9: a damaged bridge record was read as an earlier one

**Found by** a model that tested the restore.

**Symptom.** After one flipped bit in the record's WAL, `arbiter restore` exited 0 with a state that lacked 60 roots and a
payout. The paid account had its bond again.

**Cause.** Pebble takes damage for a torn write, and opens the state before it, unless a later 32 KiB block shows that the
damaged one was synced. The first WAL of a store has no such offsets, and no WAL has them for its last block.

**Options.** The report suggested flushing a new store once, which replaces the first WAL. That leaves the last block, which
holds the newest payouts: the test's second variant shows it. A synced counter would add a sync to every commit.

**Fix.** After each commit the bridge overwrites `watermark.json` with the highest counters that the directory has had.
`ReadRecord` refuses a record below them, names both, and says how to go on. The counters never fall, so a bridge that starts
on the damaged record keeps the evidence until it has read the lost part from the arbiter again.

**Test.** `TestRecordWithADamagedWALIsRefusedUntilItIsComplete`, in `internal/bridge`.

**Cost.** One unsynced write of about 100 bytes for each commit that raises a counter, and a new file. After a power loss the
file can be some seconds old, and detects no damage to those seconds. A record that only earlier releases have written has no
such file. Pauses and denials have no counter in it.
