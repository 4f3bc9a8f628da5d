# No leader was elected after a disk stall

**Found.** A model that tested replication found it. After a stall of 20 s during an election, the first write took
another 20 s.

**Cause.** The candidate dropped the votes that the end of its stall released. Both voters then waited twice as long as
that fsync had taken.

**Fix.** A message that waited for the local disk is never dropped. A vote waits at most one election timeout after the
needed disks are idle.

**Test.** `TestVoteDoesNotWaitForAStallThatHasEnded` and `TestMessagesThatAStallReleasesAreNotDropped`. In three runs of
the original case, the first write came after 0.1 to 0.2 s. The control passes.

**Cost.** None.

**Attempts and limits.** The first fix kept only the votes, and the original case then wrote nothing for 40 s: the new
leader dropped its own acknowledgement of its first entry.
