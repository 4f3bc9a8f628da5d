# An emptied first member forked the chain

A model that tested withdrawals found it. The first node of a grown group was emptied while its `replication.peers` named
only itself. It became a second sequencer.

**Cause.** It knew of no other node, and created a log at once.

**Fix.** A sole member checks the seals and waits 1 s for pings before it creates a log, and asks the callers for their
status. If two ready voters of another log ping it later, it leaves its own log and joins theirs.

**Test.** `TestEmptiedMemberThatListsOnlyItselfRejoinsItsGroup`.

**Cost and limits.** A sole member's first start takes 1 s longer. Before the first seal, one that no other member reaches
has no witness, and still acknowledges.
