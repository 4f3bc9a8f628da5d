# Replicating the rollup

At 41e9406 one node held the only copy of users' transactions. Restoring it from a copy either ended the deployment or lost an
acknowledged withdrawal, and a second node built a chain of its own, which cost a prover its bond.

## What to replicate

Generated transfers are a function of the block number, so a block's only free input is its signed transactions. The store
already kept those forever. The log is therefore "the chain has N blocks, and these have transactions", and a 41e9406 directory
is a complete log as it is. Nodes execute only committed inputs and skip invalid transactions, so no state is ever rolled back,
and the sequencer needs no speculative state.

## Options

Only the last was built.

| Option | Problem |
|---|---|
| Followers poll the sequencer, and an operator promotes one | The chain is frozen until the operator acts, and fencing needs terms and majorities anyway |
| Put the transactions in the arbiter's log | Users' traffic would share the settlement path, and a new deployment would lose the chain |
| etcd/raft | It needs a second log store, compaction, a snapshot that contains the first release's history, and the replica's guard against empty disks, since it panics or loses entries when a voter forgets |
| One replicated register, with a single uncommitted state | It is our own consensus code, and can't pipeline |

Blocks are batched over 50 ms, so one state in flight costs nothing on a LAN, and at 80 ms it only makes batches larger. With a
single uncommitted state there is no log matching and no truncation. Catching up is fetching immutable pages from anyone.

## Lost directories

Treating every restart as a possible rollback needs no detection, but with one of three hosts gone, any restart would freeze the
chain. So the node uses the replica's file marker, and each state records what each member has acknowledged.

Merely asking the others for their state is unsafe with five nodes: a leader outside the sample may still count the forgotten
acknowledgement. A recovering node therefore wins an election in which its own vote doesn't count, which fences that leader. The same
race exists for a forgotten vote, so a candidate collects its promises twice. The price is that a recovered node becomes the sequencer.

Review found one more hole before any test did: a copy from the time when a node was the only member would elect itself. A sole
untrusted member now waits for all its configured peers.

## Evidence

`TestRandomFaultsNeverChangeACommittedBlock` runs 3 to 5 logs on a simulated clock with partitions, delays, crashes that drop
unsynced writes, wiped and restored disks, promotions and membership changes. 400 seeds (`-seeds 400`) passed.
Its first version also passed 12 seeds with a build in which untrusted nodes vote, because a restored node nearly always reached a current
member. A restore now comes with a partition, and that build fails 11 of 60 seeds.

The fault harness found a delay that these tests missed. A node checked each seal with a call of its own, so with replicas 80 ms apart and
20 epochs a second it never caught up, and sealing stood still for 16 s. It now reads a page of epochs in each round.

Each batch now takes two syncs instead of one. One full-size node produced 1.69-1.80 million tx/s, against 1.47-1.55 million at
41e9406, in the runs of [rollup-witnesses.md](rollup-witnesses.md). We expected a small loss, and did not look for the gain's cause.

## Not built

Snapshot transfer and several corrections came later: see [durability-review.md](durability-review.md).
There is no follower for outsiders, which would have to verify each epoch's inputs against its
seal before executing them.

## Replacing it with etcd/raft

Choosing our own protocol was a mistake. At dae5c98, after 400 passing seeds, review and fault tests found four defects in it. A recent
copy written over a crashed node lost a withdrawal. A late message of the former sequencer dropped a committed transaction. An empty node
exited during a failover. A recovered node always became the sequencer, even if it could produce nothing. The objection to etcd/raft above,
a second log store and guard, disappears if the replica's are shared.

| Option | Result |
|---|---|
| Repair the four defects | Not built. The tree would keep two algorithms, and the simulation had shown that it misses races between goroutines. |
| A small second host around `raft.Node` | Not built. The rollback guard, recovery and disk handling are most of the host, and would exist twice. |
| The replica's host, with execution as its state machine | Not built. A backlog of blocks would look like a stalled disk, and a snapshot would carry the ledger. |
| The replica's host, with only the inputs as its state | Built: `node/consensus`. The chain store executes behind the log. Each signed transaction is stored once more. |

The hard part was creating a group, which `init` does for replicas. The rollup needs it at a first start, after an upgrade, under a new
genesis and after an accepted data loss. All four became one operation. Each node reduces what it has to a *seed*, the node with the best
seed creates a log in which it is the only voter, and the others copy that through the host's ordinary recovery. No block is added or read
until a majority has become voters, so even two creators cannot fork the chain. We rejected identical first snapshots on all nodes: they need
a transfer protocol of their own, and a wiped node could create its snapshot twice.

A batch names the block that it follows, and has no effect elsewhere. That one comparison removes the second defect's whole kind.

Mistakes on the way:

- The first version let an old copy of a sole member create a new log although its follower had more blocks. Reading found it.
- A lagging member applied the filter for non-voting replicas to a promoted follower, and so would have refused the entry that says it was
  promoted. Reading found this too. Rollup groups don't use the filter.
- We first stopped a node from sealing while it disagreed with the sequencer. A faulty sequencer would then have silenced the correct nodes.
  A node now sends a seal only once a majority has computed it, which costs one round trip and polls every 10 ms.
- Sharing the guard did not fix the first defect. It shrank the window from 5 s to 500 ms, and the test still failed. See below.
- That test first passed without any fix. It stopped a node right after the group's creation, when the commit of the last promotion was on
  no disk, so the survivors did not yet count as a majority.

### A copy that is newer than the marker

Writing a copy over a directory restores every file's content, so no content can reveal it. It does not remove newer *names*, and a tool
that does remove them has to create the older name again, with a new birth time. The log writer therefore renames an empty file after each
fsync, to a name with the log's size and the file's own birth time.

A rolled-back volume stays undetectable while no witness is reachable: the disks are then exactly those after a crash, from which two of
three must continue. What we could change is the aftermath. The node with the only copy used to exit and advise discarding it. A rollup node
now keeps its chain and alerts, and a replica keeps its diverged files.

### Cost and evidence

`arbiter-bench compare --etcd none --phases small` ran alternately on one 32-core VM, whose disk was noisy. The table has thousands of
writes a second, as the median and the range.

| Build | First series, 4 runs | Second series, 5 runs |
|---|---|---|
| 64c96e5, before the extraction | 25.0 (21.1-26.0) | 25.4 (20.6-30.8) |
| The extraction (8e2cd29) | | 27.4 (23.3-34.8) |
| With the rename before the acknowledgement | 22.9 (20.2-24.0) | 25.2 (22.0-38.9) |
| With the rename after the acknowledgement | | 27.6 (20.1-40.9) |

The first series suggested a loss of 9%, and the second did not repeat it. These runs can't exclude a cost of that size. We kept the rename
before the acknowledgement, because the other order leaves a window. The rollup's own block rate was not measured again.

The simulation went with the protocol. `chaos` with twelve kinds of rollup, host and disk faults passed seeds 4101, 4102 and 4104 on that VM
at 6f82f97. On an 8-core machine with a load above 50, at c86d94b, seeds 4101 and 4102 had missed the time limits of `honest_proposal` and
`resumption`, and 4103 had passed. No run lost or changed a block.

## A copy over the chain store

The test that writes a recent copy over a member's files failed once with "missing trie node". The log's guard was not reached:
the copy had left old and new files of the chain's Pebble store side by side, and the node exited while opening it. Nothing was
lost, but it needed an operator. The log has every input, so a member now moves such a store aside and executes the chain again.
It does so only with a log of the configured chain, because a changed `[chain]` table can give the same error.

## A rolled-back volume, with the seals as a witness

A and B acknowledge a withdrawal while C is down. Both stop, B's volume goes back in time, and B and C start. They used to elect a sequencer and replace the
block, even if the arbiter had sealed it.

| Option | Result |
|---|---|
| Stop producing while the seals are ahead of the chain | Not built. The election alone gives C a newer term than A's log, and a false seal would halt the chain. |
| Keep a node out of Raft until a peer has the sealed block | Not built. Once A answers, B and C can still elect each other first. |
| A started node campaigns only if its log has the last sealed block | Built (9e01634). B and C wait, A wins, and its unsealed blocks survive too. |

A node also campaigns if every member answers and none has executed more than its log has, so a false seal or an unreachable arbiter does not stop a complete
group. With one member down, restarted nodes now need a replica's answer before they elect, as they already did before they produced.
`TestMajorityWithARolledBackVolumeWaitsForTheMemberWithTheSealedBlocks` fails without the rule.

One case is left: none of the lost blocks was sealed, and no reachable node saw B's later state. The disks of B and C and the arbiter's state are then
exactly those of a run in which A and B crashed at the time of the image. A group that survives the loss of A must continue in that run, so it continues in this one.
Only a third copy before each acknowledgement would tell them apart, and the group has none while C is down. A keeps its chain and alerts when it returns.
With epochs of an hour, that covers most rollbacks of a few minutes.

`TestPowerLossOfTheWholeGroupKeepsServedBlocksAndAcknowledgedWithdrawals` drops the unsynced writes of all three nodes, and restarts the two followers first. It found no defect.
