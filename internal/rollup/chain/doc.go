// Package chain defines these values:
//
//   - Generated transfers: A function of chain.seed and the block number. Account popularity approximates Zipf's law.
//     An overdraft has no effect.
//   - Ledger root: A binary SHA-256 tree over the balance and nonce of each of the chain.accounts accounts that those
//     transfers use.
//   - State root: An Ethereum state trie with the users, the message passer (0x42…0016), and one account (0x42…1000)
//     whose storage root is the ledger root. Every block has one.
//   - Block hash: The hash of an Ethereum header. Its timestamp is the block number, and its transactionsRoot is a
//     SHA-256 hash of the body.
//   - Output root: OP Stack version 0: keccak256(0, state root, message passer storage root, block hash).
//   - Seal: A SHA-256 Merkle root with one leaf per segment, which covers the segment's last block number and its
//     bodies' hashes.
//
// Generated transfers have no signatures, and users cannot send to or from the ledger's accounts. The transfers are
// regenerated instead of stored, which would take 1.3 GB per full-size epoch. No block commits to its receipts.
package chain
