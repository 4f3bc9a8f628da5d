# Review of durability

This is a model's review, by one that had not written the code. It looked for lost acknowledged data, two sequencers, double
payment, stale reads and permanent stalls in the rollup's input log, the replicas' early commit, the directory marker, the
bridge's record, and the upgrade of a three-host deployment from 41e9406. It was done by reading, and each finding then got a test.

## Findings

Each test failed before the fix, except where the table says otherwise.

| # | finding | fix | test |
|---|---|---|---|
| 1 | A rollup node that had run alone gained a term at each start. Once it got `[replication]`, its state outranked the group's, and its chain replaced the one with the acknowledged transactions. The existing test passed only because its node had started once | Every published state outranks an initial one. Chains that were built alone rank by length, and one that is longer than the group's ends its node | `TestNodeThatRanAloneDoesNotReplaceTheChainOfARunningGroup`, `TestFirstStartContinuesTheLongestChain` |
| 2 | After `--accept-data-loss`, an absent member could return with a higher term and undo what had been acknowledged since | That election raises the term by a billion | `TestNodeThatReturnsAfterAnAcceptedDataLossUndoesNothing` |
| 3 | A migrated bridge paid again after a backup was written over its directory | Each local release replaces a marker, and the migration replaces Pebble's `LOCK` | `TestAuthoritativeRecordThatIsRolledBackInPlacePaysNothing` |
| 4 | `init --upgrade` gave the bridge a key but no `[key]` table, so its disk stayed the only record for good. The executor got no `arbiter_urls`, so it followed no revocation. The existing test passed because an unimported bridge still pays | The keys that the first release lacked are listed and added | `TestUpgradeNamesWhatItLacksAndAddsEverySetting` |
| 5 | An empty member whose fsync took 1.5 s never regained its vote, and deposed the sequencer at each attempt: the fast members elected each other, which reset their backoff | A candidate that must win tells the voters how long it needs | `TestEmptyMemberRegainsItsVoteWithSlowDisks` |
| 6 | An empty member whose execution trailed by a constant time never started its election, because the head that it had to reach moved | It must reach a head of the last 15 s | `TestEmptyMemberRegainsItsVoteAlthoughItsExecutionTrails` |
| 7 | A sequencer without a majority never stepped down, and it and its remaining followers refused every election | A commit timeout of 5 s, which doubles | `TestLeaderWithoutAMajorityDoesNotBlockAnElection` |
| 8 | Batches had a fixed size, three blocks at full size, so a slow disk capped the block rate | A batch's work grows with the duration of the last commit | `TestBatchesGrowWithTheDurationOfASync`: 195 syncs for 96 blocks before |
| 9 | A replacement node executed from block 0, a week for a year's chain, during which a second loss would stop it | Snapshots, below | `TestEmptyNodeStartsAtTheResolvedEpochAndReplacesItsSource` |
| 10 | A node accepted an anchor whose next epoch it had pruned, which no agent could settle | It refuses to start | `TestAnchorBeforePrunedEpochsIsRefused` |
| 11 | A node that always trailed never compared its blocks with the sequencer's, and a candidate raced that comparison | It keeps one head until it has executed it, and a candidate compares first | By reading only |

A fault run's report that an epoch was sealed ahead of the rollup was no defect of the nodes: their logs had later blocks, and
the harness's proxies were hiding them from the agents.

## Snapshots

| option | problem |
|---|---|
| Copy the source's Pebble checkpoint | Up to 66 GB, none of it checked, and it includes the source's own record |
| Copy the permanent key ranges | The resolved root covers only the trie nodes that it reaches, and older roots' nodes are needed for proofs too |
| Fetch the ledger, and execute only the signed transactions | Chosen, and the only one built. Its time still grows with the number of signed transactions |

Signed transactions never touch the ledger, and the log delivers them anyway. The resolved root then checks the ledger and the whole
accounts trie, and the sealer checks each inputs root. The last blocks of earlier epochs, and the block hashes in receipts, are taken
on trust from a member. A wrong resolved root makes the check fail, and the node executes every block. No full-size snapshot was timed.

## Found sound

- Elections and commits of the input log, single-member changes, the recovery election of an untrusted node, and reads through
  `FindLeader`. A new simulation adds fsyncs of up to 1.5 s, one-way connections and power loss of all nodes. It and the earlier
  one each passed 150 seeds.
- Power loss in a rollup node: knowledge of a commit is not synced, but it precedes the executed blocks in the same write-ahead log.
- Early commit. A follower commits only durable entries of the current term that the leader has announced, and only while no
  configuration change is unapplied. The leader raises each read to its announcement as of the read's arrival, and request IDs are
  unique. A suspect replica's snapshot follows a fresh commit without it, so it covers entries that only followers knew to be committed.
- The marker under `chown -R`, copies and hard links, where the file system records birth times.
- The bridge's replicated releases, their import after a restore, and the import into an anchored deployment.

## Left as it is

- A rollback of the whole volume under a migrated bridge, before its import, can't be seen from that volume.
- The hold runs while every monitor is down. Stopping it needs a heartbeat from monitors, and would let their outage freeze withdrawals.
- A sequencer with a slow but working disk does not hand over, and a recovered node always becomes the sequencer.
- A follower that the sequencer can call, but that can't call the sequencer, can't fetch missed inputs until that changes.
- With a majority untrusted, for example after `chown -R` on a file system without birth times, the rollup waits for an operator.
