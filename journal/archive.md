# The archive of the committed log

## Problem

After the loss of most disks, the operator had only the last backup that somebody had taken by hand. The restore closed the gap
from the bridges' records, the operator's record, signed files and L1, and whatever none of them had was lost. The target: an
archive at most 1 s behind, also across leader changes, whose outage costs settlement nothing.

[An independent review](archive-review.md) has since changed the writer and the reader.

All figures are from four cores of a shared machine, with every process, the load and the store on them, and files in memory.

## Who writes

| Option | Why not |
|---|---|
| A separate service that follows a replica | It is one more role with its own failover, and its outage needs the replicas to keep log for it. |
| Only the leader | A change of leader takes 0.6-1.7 s, during which the last entries stay unarchived. A leader that can't reach the store stops the archive. |
| Every voter, everything | Five times the traffic. |
| **The leader after 175 ms, any other voter after 500 ms** | Chosen. |

Applied entries are equal on all voters, so two writers need no lock or conditional write. Segments may overlap, and the reader
compares the overlap. The first three options were rejected by reasoning, and not built.

The followers must learn where the archive ends. The first design listed keys with inverted indexes. A directory's driver reads
all names for each listing, up to 43,000 here, and S3 charges twelve times more for a listing than for a read. One small object
`head` replaced it. It costs a second write for each segment, and also lets a restore notice that the last segments are missing.

The writer has no queue: it reads the Raft log. If that has been compacted during an outage, it writes a snapshot. So an outage
costs no memory and no disk. Only a running export holds back compaction, and it is cancelled below 1 MB/s or after a stall.

## What a restore checks

It applies the entries through the replica's own state machine, and compares the state hash at the end of each segment with the
writer's. That finds forks, foreign snapshots and any difference in the replay. Sharing that code showed that a restore from a data
directory had its own replay, which skipped the revocation that the removal of a member implies, and the time credits of elections.

It then verifies the last certificate against the state's root, and replays the governance history from the genesis. It does not
verify each submission's signature: a faulty voter can commit a forged one to the live log, and the restore must then still work.
A forger with the store's credentials can therefore alter balances, as in a backup. The voters' root check, the audit and the
bridges' records remain the defence, and the manual recommends versioning.

Wrong first guesses, each now with a test:

- Choosing the cluster that no other has replaced picks the wrong one after an abandoned restore. It must also have written last.
- A follower that had seen a `head` beyond its own state never looked again, and would have stayed silent as the leader.
- A page size of 100,000 suits a directory, but SeaweedFS refuses it.

## Lag and cost

`arbiter-bench compare --etcd none --phases small` or `large`, three replicas, with `archive_url` added to their files. The age is
`arbiter_archive_age_seconds` of all voters, sampled every 150 ms. A follower looks only after 500 ms, so its age overstates the lag.

| Load | Archive | Writes a second | CPU a write | Largest age |
|---|---|---|---|---|
| 100,000 of 2 KB, 35 MB/s | none | 18,496; 15,427 | 169; 200 us | |
| | directory | 16,990; 17,890 | 184; 175 us | 0.52; 0.52 s |
| | SeaweedFS | 13,560; 12,554 | 212; 228 us | 0.53; 0.52 s |
| 4,000 of 115 KB, about 200 MB/s | none | 2,011; 1,816; 2,035 | 1,565; 1,732; 1,547 us | |
| | directory | 1,584; 1,532; 1,799 | 2,082; 2,137; 1,787 us | 0.98; **1.04**; 0.80 s |
| | SeaweedFS | 1,611 | 1,640 us | **2.66 s**, and rising |
| 16,000 of 115 KB | directory | 1,814 | 1,747 us | **3.09 s**, and rising |

SeaweedFS ran on the same four cores, which explains most of its cost. **The target is missed above about 50 MB/s to that store,
and 170 MB/s to a directory.** One writer uploads one segment of 16 MB at a time. [Larger segments](#the-lag-under-a-flood) have
since raised both rates. With a backlog, the followers would upload the same entries again, so they now leave it to its writer for 3 s. One run each
showed no clear gain on these saturated cores: 1,611 against 1,380 writes a second, but 110 against 141 MB archived by the end.

Nine runs with SeaweedFS archived nothing and were discarded. In its first seconds that server stalls larger uploads while it
assigns a volume; a wait of 16 s cured it. Two servers with equal ports also corrupt each other across network namespaces, through
sockets in /tmp.

| Restore, with three or five output directories | Time |
|---|---|
| a fault run's state after 5-30 s | 0.1-0.3 s |
| 12,000 entries of the combined attack, from a store 80 ms from the voters and local to the command | 1.9 s |
| 100,000 proposals, 232 MB, all from the log: directory; SeaweedFS | 3.1 and 2.6 s; 3.3 and 4.0 s |
| 13,000 large proposals, 1.5 GB, all from the log in a directory | 5.8 s |

## The lag under a flood

**Limit.** By its profile, the writer needs 1.1 ms of CPU time for each MB to a directory. To S3 it needs 2.4 ms: 0.8 for the SHA-256 of an
endpoint without TLS, 0.6 to read the log, and the rest in copies and sockets. So 200 MB/s take a quarter or half of a core. SeaweedFS
took 11 ms for each MB, so it needs 2.2 cores for that rate, and cannot reach it on three cores that the voters and the load fill.

Three causes were ours:

1. One upload of at most 16 MB ran at a time, with a poll interval and a read of `head` before each. Its rate was bound by latency.
2. A follower that had written one segment followed its own segments from then on, and never yielded again. A listing showed every entry
   stored twice or three times, exactly when the store was the limit.
3. Each segment was first copied into a buffer of its size, which was a fifth of the writer's CPU time.

| Option for 1 | |
|---|---|
| Several segments in flight | A crash leaves a later segment without an earlier one. The restore could not tell that from a lost object without a new format. Not built. |
| Compression | The flood is hashes. Not built. |
| **A segment holds a second of the last upload's rate, from 16 to 96 MB, in concurrent parts** | An object still appears at once. A failed upload returns to 16 MB, so an outage costs no more reads than before. |

The writer alone, fed 200 MB/s of 115 KB entries for 8 s. The store is a mock of S3 that answers after 20 ms, and takes 80 MB/s on each
connection. The machine was shared, and its load average was above 70.

| Writer | Archived, MB/s | Largest age |
|---|---|---|
| segments of 16 MB | 56 | 5.8 s, and rising |
| up to 96 MB, five parts at once | 179; 182 | 0.98; 1.00 s |
| **up to 96 MB, twelve parts at once** | 188; 192 | **0.66; 0.64 s** |
| the same, to a directory | 196 | 0.23 s |

Three voters, `arbiter-bench compare --phases large` and the store together on three cores, which other jobs used too. The load reached
only 70-150 MB/s there, so **200 MB/s was not measured with real voters**. The last column has the largest age on any voter.

| Store | Writer | Load, MB/s | Largest age |
|---|---|---|---|
| directory | before | 68; 114; 152 | 1.9; 1.8; 1.5 s |
| | larger segments, without the copy | 84; 113 | 0.69; 0.53 s |
| the mock | before | 137 | 8.0 s, at 37 MB/s |
| | larger segments | 137 | 4.6 s, at about 100 MB/s |
| | and followers yield | 144 | 4.1 s |
| | and twelve parts | 134 | 4.1 s |
| SeaweedFS | before | 77 | 13.8 s |
| | larger segments | 95; 124 | 8.7; 7.3 s, with each entry stored twice |
| | and followers yield | 128 | 6.4 s, at 55 MB/s |

**With an object store on saturated cores the target is still missed.** The writer got a quarter of a core there, and needs more.

The same load on cores that ran nothing else, one run each:

| Store | Cores | Load, MB/s | Largest age |
|---|---|---|---|
| directory | 5; 20 | 250; 720 | 0.77; 0.51 s |
| SeaweedFS on the same cores | 8; 20 | 260; 560 | **4.0; 2.2 s**, rising until the load ended after 7 and 3 s |

So a directory meets the target, and SeaweedFS does not take such a flood. A store on other machines is unmeasured.

**Wrong guesses.** A buffer of 4 MB in place of 256 KB, to save hand-overs to the S3 client's goroutine, changed nothing (4.2 against 4.1 s).
Twelve parts seemed useless too, until the writer ran without the load beside it. One run with SeaweedFS archived nothing, because it began
within that server's slow start.

After these changes and [the read-back](bugs/archive-2.md), fault seed 7302 with `--faults restore,archive_outage,kill,long_downtime` had eight
restores, which lacked at most 201 ms, and no violation. The same seed with `--restores` gave no result: my timeout of 200 s ended it before its check.

## Restores in the checked history

The checker does not split the history. Every response until one second before the destruction is checked in full against the
surviving history, so a longer loss appears as an ordinary violation. Of the last second it keeps the roots, the recorded payouts
and the archived acknowledgements. Its model repeats the restore, and must equal the restore's report before and after.

Eleven restores under load on one machine lost 0-177 ms of acknowledgements. The first two runs failed through errors of the model:
the offset of account versions, and one more use of the version. The first run with every other fault failed too: the harness approved
versions of the signers below those of a restored cluster, which rightly refused the change.

Five voters in three regions, as network namespaces 80 ms apart, with the store and the clients in a fourth:

| | Limit | Usual load | Combined attack, with 3,000 instead of 120,000 junk messages a minute |
|---|---|---|---|
| the leader's region has 1.2 s round trips | 2 s | 1.43 s | at most 1.71 s |
| the leader's region is cut off | 2 s | 1.39 s | 1.71 s |
| acknowledgements that the archive lacked | 1 s | 70 ms, 13 writes | 33 ms, 2 writes |
| `arbiter restore` | | 0.5 s | 1.9 s |
| from the restored start to a write | 2 s | 1.11 s | 1.69 s |
| to a root | W and more | 4.2 s (W = 3 s) | 12.0 s (W = 10 s) |
| violations | 0 | 0 | only the rate of junk |

Failed rehearsals:

- The "restored" voters ran on their old directories, because their configuration had the coordinator's absolute paths, and the
  namespaces shared one file system. The checker reported it at once.
- Four cores can't carry the whole combined attack. A flood reached 29,211 claims only once the load had a higher priority.
- A restarted monitor never became ready. It read one claim for each resolved epoch, one after another, and 20 epochs a second are
  faster than a read of 160 ms. A resolved epoch has no pending claim, so that check now reads none. The next rehearsal passed.
  It has no unit test: another check also reads resolved claims, which defeated a test that counted the reads.

## What the archive removes

The archive is optional, lacks its last second, and earlier backups must still restore. So the fences, the operator's record, the
signed files and the handling of a directory's uncommitted second all stay, and the manual marks them as the exception. Gone are the
restore's own replay of committed entries, and KD4: a revocation made without the directory of `init` is in the archive, which
`TestArchiveKeepsARevocationMadeOutsideTheDeploymentDirectory` checks in place of the expected failure. Without an archive that loss
is the limit KD34, and `ArbiterNoArchive` fires. restore-3 needs epochs that were lost long enough to be pruned, so only a backup has it.

A second pass went through each special case of the restore, and deleted none:

| Special case | Why it stays |
|---|---|
| A data directory's uncommitted second (`tail.go`, `--committed-only`) | Only that source needs it. The released manual offers it, and it is the newest source whenever a disk survives or the archive was behind. |
| The operator's record, `--governance`, `--applied`, `--pending` | They cover a backup, and an archive whose store was down during a revocation. A restore can't tell how far an archive was behind. |
| The bridges' records, the pause without one, the vault's payouts | A payment in the last second is irreversible. |
| `--signer`, `--member`, the checkpoints of recorded roots, `--trust-unlinked-roots` | They apply only to roots and voters after the source, so a current archive rarely needs them, and a backup often. |
| The fences and `restored-signers.json` | They stop old hosts that return, whatever the source. |

| Known issue | With a current archive |
|---|---|
| restore-3 | It does not occur. |
| migration-1 | It does not occur, [since a change of the check](bugs/migration-1.md). |
| runbooks-3, successors-1, imports-1, holds-4, KD34 | Only for what happened in the last second, or for a release that a bridge never listed. |
| KJ29 | A forged record can still add payouts after the archive's end. |
| KD6 | Unchanged: it concerns the old hosts. |
| majority-contact | Unchanged: it concerns a restart, not a restore. |
