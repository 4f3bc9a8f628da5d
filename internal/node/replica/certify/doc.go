// Package certify implements the root check. A faulty voter can write anything to the log, so a voter signs a root only
// if it trusts the root's claim ID. It recomputes that ID, which commits to every earlier root. It trusts the genesis,
// and an ID in these cases:
//
//   - It trusts the parent's ID, and its own rollup node has executed and finalized the root's block. The root is read
//     at the seal, so resolution waits for nothing.
//   - A majority of its configured signers has signed the root. This serves a new voter, or one whose node is down, has
//     pruned or started from a snapshot.
//   - It saved the root in confirmed-root.json, or the operator has set trusted_claim_id. This serves a restart of all
//     voters, or a restore.
//   - A restore has saved the root's certificate, from a majority of signers or of restored_signers. This serves roots
//     that only a bridge's record had.
//   - It trusts a descendant's ID. This serves old roots.
package certify
