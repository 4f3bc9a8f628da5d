# A lost WAL file opened a state that never existed

**Found.** A model that reviewed the manifest's checks found it by reading (also listed as KD23), and 43 kills did not
show it. A unit test now does. Pebble starts a WAL file whenever its memtable grows, and flushes much later. With one of
those files deleted after a compaction, later keys were present and earlier ones missing.

**Cause.** `checkWAL` compared the batches with the manifest's last sequence number, which each compaction advances past
the unflushed files.

**Fix.** The unflushed batches must be contiguous, and the first unflushed file must exist. Its number is read from the
manifest. Bridges and rollup nodes then treat the store as damaged. Replicas have no WAL.

**Test.** `TestOpenRefusesALostWALFileBeforeAnotherOne` fails without the fix.
`TestOpenAcceptsEveryIntactWALAfterAPowerLoss` guards against false refusals.

**Cost.** An open reads the manifest once more. No format changes, but the check depends on two tags of Pebble's manifest.

**Attempts and limits.** The first version refused an intact store: the flush in `pebble.Open` records a number that no
file has. The `OPTIONS` file of that start now bounds the first file's number. The loss of the *last* file still opens an
earlier, consistent state. A bridge's watermark detects that, and a rollup node executes its input log again, which a
refusal would prevent for a sole node.
