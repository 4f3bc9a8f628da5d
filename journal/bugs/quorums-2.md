# A follower was no witness of the leader's last acknowledged writes

**Found.** A model that tested quorums found it. The leader and one follower committed a deposit. The leader died at once,
and returned on a volume from before it, beside a lagging voter. The follower reported no rollback in 10 of 11 rounds,
and when the other two won the election, all replicas lost the deposit.

**Cause.** A follower learned the leader's progress only from pings, 100 ms apart.

**Fix.** Each append and heartbeat carries the leader's last durable index, which the follower records. The message
that announces a commit thus also shows whether the leader's disk has the entry. Rollup nodes share the code.

**Test.** `TestFollowerThatHasCommittedAnEntryWitnessesTheLeadersCopy` fails without the fix. The original case and its
control pass.

**Cost.** A few bytes in a field that Raft and earlier releases ignore.

**Attempts and limits.** Recording the commit index was rejected: followers alone can commit an entry, and an intact
leader would become suspect. A leader that is cut off between its fsync and its next message, and is then rolled back,
has shown that progress to nobody. That is KJ6.
