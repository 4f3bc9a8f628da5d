# A damaged log tail passed for a torn write

**Found.** It was known from reading, and a model that tested replication reproduced it. After a power loss and one
flipped bit, five acknowledged deposits were missing.

**Cause.** The log's bounds reach the disk once a second. The sync marker was newer, but was compared with the file's
size instead of that of its valid records.

**Fix.** The marker is compared with the valid size. The marker can lack the last sync, so `checkTail` also reports an
invalid record whose write was complete: no sector of the tail is zero, and the record or the hard state after it is
whole.

**Test.** `TestDamagedTailIsDistinguishedFromATornWrite` fails without the checks. In the original case and its control,
the replica reports damage and waits.

**Cost.** None in speed. A file system that exposes stale blocks after a crash, such as ext4 with `data=writeback`, can
make a torn write look like damage.

**Attempts and limits.** If the last synced batch is truncated or has a zero sector, and the power loss also reverts its
marker, it equals a torn write. Only a peer can report that. A second fsync for each batch would cover it. That was
rejected by calculation: an election on disks with fsyncs of 300 ms would exceed the promised 2 s.
The same holds for a flipped bit in a record of that batch whose own data fills a sector with zeros.
