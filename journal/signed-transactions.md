# 1,000 signed transactions in a block

At 869c424 the sequencer offered 16 signed transactions to a block, so a chain with one-second blocks took 16 withdrawals a
second. Faster blocks reached 1,600 a second, because each transaction rewrote three trie paths and stored all of their nodes.
A bridge that pays by itself also needs to list an epoch's withdrawals, and the node had no `eth_getLogs`.

All figures are from three cores of a 32-core machine at a load average of 25 to 47, and each is one run unless it says otherwise.

## The limit

A signature recovery takes 37 µs, and a node needs one for each transaction, so a core can execute at most 27,000 a second. The node
that takes the call recovers the sender once more, and the load generator signs for 25 µs.

`BenchmarkMassExit` starts 8,400-9,200 withdrawals a second on one node. This is the CPU time of its first run, with 400,000:

| Work | µs for each withdrawal |
|---|---|
| two recoveries, with decoding | 86 |
| writing the tries, with their reads | 25 |
| admission: the sender's account, and whether a block has the transaction | 27 |
| Pebble's compactions | 22 |
| the generator's signature | 25 |

Three nodes with the rest of a deployment on the same three cores started 3,500 a second. A cache of recovered senders would save a
fifth on one node and less on three. It was not built: a chain needs 1,000 a second, where `BenchmarkFullBlocks` measured a median of
0.69 s, a p99 of 1.21 s and at most 1.31 s until a block held the transaction, with 27-29 s of CPU time a node for 64,000.

## Decisions

**The tries are written once a block.** `chain.UserAccounts` keeps the changed accounts and the new withdrawal hashes in memory, and
`Commit` writes them. The roots are the same, so stored chains continue, and nodes of both releases agree on a block of any size.
Storing the tries only at the end of a segment would save much of the 1.9 kB of disk space that a withdrawal takes. It was rejected
without being built, because `eth_getProof` is documented for every retained block.

**Each transaction has one binary record.** It was stored as JSON three times: under its hash, under its withdrawal's hash and in its
block's list. Now the two hashes and the two addresses point to one record, which holds the sender and the withdrawal's fields, so a
witness or a log needs no recovery. Old records are converted at the first start. A member that installs a snapshot reads block
hashes from its peers' JSON lists, so `ReadValues` still answers in that form, and mixed groups keep that path.

**A list of transactions is one call.** The calls of a JSON-RPC batch run in turn and each waits for its block, so a batch gains
nothing. With one transaction of a sender in flight, a sender of 3% of a million withdrawals would need 30,000 blocks.
`rollup_sendTransactions` queues up to 256 of a sender at once. Such sequences get only half of the queue, so that 16 accounts cannot
exclude single transactions. An earlier sequencer ignores the new field and takes the first transaction, and the node sends the rest again.

**The block limit depends on the segment size.** A witness has at most 1 GiB, and a larger segment cannot be proved. 16 transactions
of 4,096 bytes never reached that, but 1,024 do at 256 blocks a segment. The sequencer charges each transaction its size and 4,096
bytes of trie nodes, against half of the limit. The allowance is an estimate: the measured need is 1,180 bytes after 240,000 withdrawals,
and it grows by about 530 for each factor of 16.

**Proofs share their nodes.** `rollup_getStorageNodes` returns each node of many proofs once. For 1,024 slots in the order of their
trie keys that is 84 bytes a withdrawal, where one `eth_getProof` has about 2,500.

## What a leaf costs

A leaf of a split proof started from its segment's parent, and replayed the signed transactions of the earlier blocks.
`BenchmarkMassExitLeaf` runs the last leaf of 60 full-size blocks with 1,000 withdrawals each, on one core (mean of three):

| Option | Leaf | Trie nodes in the segment's data |
|---|---|---|
| no signed transactions, from [split-proofs.md](split-proofs.md) | 0.22 s | |
| replay, with the tries written only once | 4.17 s | 10.5 MB |
| replay with the senders as hints | not built: 2.2 s of the replay is recovery, so about 2 s would remain | 10.5 MB |
| one replay for all tasks of a process | not built: every worker would still pay it once | 10.5 MB |
| **each block carries its parent's accounts root and the nodes that it reads** | 0.31 s | 70.7 MB |

The leaf's pre-root commits to that accounts root, so nothing new is trusted. The price is data: such a segment has 14 MB of
transactions and 71 MB of nodes, beside 22 MB of transfers and the ledger. Only a mass exit pays it. Decoding and hashing all of the
segment's inputs takes a further 0.17 s. The witnesses under `/v1/` keep their format for executors of earlier releases, which still replay.

## Mistakes

I raised Pebble's memtable to 32 MiB and left its cache at 32 MiB. Pebble charges memtables to the cache, so every read went to
disk for its index block. Another profile showed 9 µs for each read.

| Cache, memtable | Started | Logs read | Proofs read |
|---|---|---|---|
| 32, 32 MiB | 8,700 a second | 40,100 | 30,900 |
| 160, 32 MiB | 9,200 | 43,800 | 50,000 |
| **96, 16 MiB** | 8,400 | 40,400 | 54,500 |

The new submission code also removed the line that a known defect of the fault runs replaces, and that test failed on main for 40 minutes.
