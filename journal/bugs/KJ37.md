# A rollup follower that cannot call the sequencer

A model that reviewed the rollup's first replication protocol suspected two hangs. Neither happens with Raft.

**One-way link.** `TestChainContinuesWhileFollowersCannotCallTheSequencer` blocks only the connections that followers open to the
sequencer. One such follower reports that it is not ready, while the others take transactions. With two, they elect a new
sequencer and take transactions themselves. All three have every block once the links return, without a restart. No code changed.

**Slow disk.** The sequencer hands over as any leader does. A model that tested withdrawals saw that on the real programs.
