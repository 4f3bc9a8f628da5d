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
