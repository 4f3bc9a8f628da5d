# Keeping a replica with a bad disk out of every vote

## Problem

etcd's Raft library trusts its storage. A wiped voter that returns under its ID votes for any candidate, and a write that
it had acknowledged is lost. If the leader is still up, the library panics instead, because the leader never lowers a
follower's match index.

## How a suspect replica returns

These were compared by reasoning; only the last was built.

| option | why not |
|---|---|
| remove it and add it under a new ID | two configuration changes per recovery, with a two-voter cluster between them |
| run Raft, but drop its votes until it has caught up | its acknowledgements still count toward commits, and the leader's match index is still wrong |
| copy a snapshot from any peer | the peer can be the one that lacks the write |
| **run no Raft node; a peer commits a new entry, then sends its state** | chosen |

The new entry commits only with a majority that excludes the suspect. Its index is above anything that the suspect ever
acknowledged to that leader, so the match index is true again. Any candidate for which the suspect had voted lacks the
entry, and cannot get a majority any more. The library is unchanged.

An intact follower that merely lags uses the same download without the commit. With it, a leader and one lagging follower
could never resume, because the commit would wait for that follower.

## Recognizing a copy

| identity | misses |
|---|---|
| inode of a file | `cp -a` over the old files keeps inodes, and ext4 reuses numbers after `rm -r` |
| inode and birth time | the same overwrite |
| inode and change time of one marker | `rsync` skips the marker, which never changes |
| the same, with a new marker every 500 ms | block-level snapshots, which the peers' records cover |
| **inode and birth time of that marker, and the birth time of the data's subdirectory** | those snapshots, and a copy from the last 500 ms before a crash that is written over the original |

The first release compared change times, on the argument that a false suspicion costs only one download. That was wrong: `chown` and new hard
links also set the change time, a container runtime does it to every replica, and suspects then wait for each other for good. The birth time
was rejected above for the overwrite, but with a rotating marker an older copy has to create its marker again. A tree of hard links shares the
marker, which is why a directory's birth time is compared too. A marker of the first release passes if its file was born no later than the
change time that it recorded.

## Torn tail or damage

A bad last record is normal after a power loss, and must not make a replica suspect: all replicas can have one at once.
The same bytes after an acknowledgement are a lost write. Checksums cannot tell the two apart, and a marker inside the log
is lost together with a truncated tail. So after each fsync, and before the acknowledgement, the log writes its synced
size to a separate file. That write is not synced, so it adds no disk wait; it survives SIGKILL, and reaches the disk within
a second. Damage to that last second of the log during a power loss is left to the peers' records.

## A full disk

Pebble treats a failed manifest write as fatal. Waiting for space inside the file system layer turns a full disk into a
stalled one, so one watchdog handles both, and the replica needs no restart and no download afterwards.

## Damage that is found too late

The first version checked only the log at start, on the argument that a vote depends on nothing else. That is safe, but a
fault run (seed 103) showed what it costs. A replica with a flipped bit in a table started, became the leader, and approved the
removal of another member. Its background check found the bit 1.8 s later, which left one intact voter of two, and the
cluster waited for good. The tables are now checked before the replica joins, up to 256 MiB.

## A follower that never caught up

A lagging follower picked its donor by the index in the last ping. The leader offers its newest state, so under load no ping was
recent enough, and each retry drew a newer offer. The unit test passed because it stopped writing first, and the fault runs passed
because 30 s never compacted a log of 20,000 entries. Seeds 121, 125 and 127 failed once the runs used a short retention. Waiting for the
next ping fixed those seeds but left a second loop: only the donor pauses its compaction, so the leader could compact past a
long download from another follower. A lagging follower now downloads from the leader that made the offer.

## Defects found by reading the code

The fault runs had found none of these. Each now has a test that failed before its fix.

| defect | wrong assumption | fix |
|---|---|---|
| a restarted one-member cluster read 0 deposits after acknowledging 1 | ReadIndex waits for the term's first commit. The library skips that for a sole voter, and the last commit index is not on disk | drop such requests until an entry of the term is applied |
| a candidate with a stalled disk became the leader | a leader's term is durable. With asynchronous writes, the peers' votes alone elect it. After a crash it could lead that term again, or be reported as rolled back | received votes pass through the log writer's queue. Holding the requests instead would put the two fsyncs in series |
| 3 submissions entered the log 5 times across a change of leader | once the new term is published, earlier proposals are complete. The applier completes them after it publishes. A copy of a rejected one could have taken effect | send again only once Raft's own applied index reaches the term |
| windows ran while two replicas disputed the state and the third was down | a majority that commits also serves clients | no time entries during a dispute |
| a suspect survivor recovered from a restored cluster, which then stopped for good | records of peers stay valid after a recovery. The new members reuse the names with lower boot counts, so the survivor made both suspect at once | the records belong to a cluster ID |
| a torn write kept a configuration change without the commit index of the previous one | the commit index is only a hint. Two unapplied changes allow disjoint majorities | write it before each change |
| the hourly check passed on a damaged table | a scan reads the disk. A state under 64 MiB stays in the block cache | each cycle also verifies the table files |
