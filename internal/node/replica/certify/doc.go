// Package certify implements the root check. A faulty voter can write anything to the log, so a voter signs a root only
// if it trusts the root's claim ID. It recomputes that ID, which commits to every earlier root. It trusts the genesis,
// and an ID in these cases:
//
//   - It trusts the parent's ID, and its own rollup node has the parent's root and has executed and finalized this one.
//     Both are read at the seal, so resolution waits for nothing.
//   - A majority of its configured signers has signed the root. This serves a new voter, or one whose node is down, has
//     pruned or started from a snapshot. Each voter saves and serves its last certificate, so the signers need not
//     be up.
//   - Its rollup node has verified the root's certificate, and installed a snapshot at that root.
//   - It saved the root in confirmed-root.json. This serves a restart of all voters.
//   - The root is in trusted-history.json. This serves an upgrade, a restore, and roots without checkpoints.
//   - It trusts a descendant's ID. This serves old roots.
package certify
