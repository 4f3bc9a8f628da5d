# Committing to the rollup's state in every block

The target was 300,000 transfers a second over 4,000,000 accounts in 2 GB: 100 ms for a block of 30,000 transfers, with a
state root in every block.

## Roofline

One generated block touches 29,101 accounts. With four 16-byte accounts in a 64-byte leaf pair, that dirties 184,749 pairs
of a 20-level binary tree. `BenchmarkHashPairs` hashes a cached pair in 40 ns on an AMD EPYC core, so hashing needs
7.4 ms. Generating and applying the transfers takes 1.3 ms. The floor for one core is about 8.7 ms, or 3.4 million tx/s.

## Options

CPU time per block on an overloaded 8-core VM, where a pair cost 62 ns. The binary-tree rows give the range of three
alternating runs, each with one difference from the chosen design.

| Option | ms per block | Outcome |
|---|---|---|
| go-ethereum's trie in memory, writes and hashing only (one run) | 612 | misses the target, and its live heap is 1.7 GB |
| **Flat tree; 256 dirty pairs gathered, then hashed by gohashtree** | 27-29 | chosen |
| `crypto/sha256` for each pair | 51-55 | |
| gohashtree, one pair per call | 49-53 | the library gains only in batches |
| Transparent huge pages for the ledger and the tree | 27-28 | within noise |
| A read pass over 256 transfers' accounts before applying them | 30-31 | slower |
| Huge pages and the read pass | 24-28 | too small a gain for manual `mmap` |
| gohashtree forced from SHA-NI to AVX-512 | 21-25 | needs `go:linkname` into the library; not kept |

The guess that TLB misses dominate was wrong: huge pages changed nothing. Replay without hashing stayed at 1.3-1.8 ms a
block with either remedy or both.

On an idle 32-core VM the chosen design takes 15.6-17.2 ms a block, about twice the floor. `arbiter-bench rollup --blocks 3600`
gives 1.62-1.71 million tx/s, syncs and snapshots included. That is five times the target on one core, and block production
is not on the settlement path, so subtrees are not hashed in parallel.

## Ethereum's formats around the flat tree

The flat tree's root is the storage root of one account in a small Ethereum state trie, and blocks have Ethereum headers.
So account proofs verify against `stateRoot`, and a client can recompute a block's hash. With that, a block of 4 transfers
costs 9.3-9.8 µs, and a devnet epoch of 3,600 blocks about 52 ms of CPU time with its storage.

viem's `initiateWithdrawal` and `buildProveWithdrawal` ran unchanged against the node, and the verifier accepted the result.
It also accepted the proofs of two OP Mainnet withdrawals (`0x178f1e02…`, output 4529, and `0xabb9f726…`, game 6137) that
viem's test suite records, and rejected 12 alterations of each. Their output roots were computed from the recorded preimages
with viem. That data is not in this repository; `TestVerifyWithdrawalOfExternalChain` takes such a proof as a file.

## A bug found in review

Signed transactions were first stored in go-ethereum's JSON form. RLP admits a fee cap above 256 bits, and the JSON decoder
doesn't. One such transaction would have been included and then unreadable, leaving its segment without a witness, so no
fault in that segment could have been proved. The store now keeps the binary encoding (`TestUnusualTransactionsStayProvable`).

## A fuzz failure without an input

One run of `FuzzDecodeCall` failed at its time limit and saved no input. Go 1.26.8 does the same with an empty fuzz target: 6 of
300 runs with `-fuzztime 150ms` failed with `context deadline exceeded` on a busy machine. Its coordinator suppresses that error by
comparing it with a child context's, which may not be cancelled yet. A count sets no deadline, and `-fuzztime 300000x` passed.
