// Package opstack implements the OP Stack's formats (output roots, withdrawals and their proofs),
// and a client for a rollup node that serves them.
package opstack

import "arbiter/protocol"

// OutputRootProof is the preimage of an output root.
type OutputRootProof = protocol.OutputRootProof

// BlockID identifies a block. Unlike the eth namespace, op-node encodes integers as JSON numbers.
type BlockID struct {
	Hash   protocol.Hash `json:"hash"`
	Number uint64        `json:"number"`
}

// L1BlockRef is op-node's reference to an L1 block.
type L1BlockRef struct {
	BlockID
	ParentHash protocol.Hash `json:"parentHash"`
	Timestamp  uint64        `json:"timestamp"`
}

// L2BlockRef is op-node's reference to an L2 block.
type L2BlockRef struct {
	L1BlockRef
	L1Origin       BlockID `json:"l1origin"`
	SequenceNumber uint64  `json:"sequenceNumber"`
}

// SyncStatus is the result of optimism_syncStatus. Blocks after SafeL2 have unpublished inputs, and an L1
// reorganization can replace those after FinalizedL2.
type SyncStatus struct {
	CurrentL1          L1BlockRef `json:"current_l1"`
	CurrentL1Finalized L1BlockRef `json:"current_l1_finalized"`
	HeadL1             L1BlockRef `json:"head_l1"`
	SafeL1             L1BlockRef `json:"safe_l1"`
	FinalizedL1        L1BlockRef `json:"finalized_l1"`
	UnsafeL2           L2BlockRef `json:"unsafe_l2"`
	SafeL2             L2BlockRef `json:"safe_l2"`
	FinalizedL2        L2BlockRef `json:"finalized_l2"`
	PendingSafeL2      L2BlockRef `json:"pending_safe_l2"`
}

// Output is the result of optimism_outputAtBlock.
type Output struct {
	Version               protocol.Hash `json:"version"`
	OutputRoot            protocol.Hash `json:"outputRoot"`
	BlockRef              L2BlockRef    `json:"blockRef"`
	WithdrawalStorageRoot protocol.Hash `json:"withdrawalStorageRoot"`
	StateRoot             protocol.Hash `json:"stateRoot"`
	SyncStatus            *SyncStatus   `json:"syncStatus"`
	// Copied is set by a node of the reference rollup that has the block from a snapshot, and has not executed it.
	Copied bool `json:"copied,omitzero"`
	// Snapshot accompanies Copied, unless an earlier version installed the snapshot.
	Snapshot SnapshotRoot `json:"snapshot,omitzero"`
}

// SnapshotRoot is the root at which a node has installed a snapshot, after it verified the certificate against its
// configured signers.
type SnapshotRoot struct {
	GenesisHash protocol.Hash   `json:"genesisHash"`
	Epoch       protocol.Uint64 `json:"epoch"`
	Root        protocol.Hash   `json:"root"`
	ClaimID     protocol.Hash   `json:"claimId"`
}

// GetProof returns the preimage that the node reports for OutputRoot.
func (o *Output) GetProof() OutputRootProof {
	return OutputRootProof{
		Version: o.Version, StateRoot: o.StateRoot,
		MessagePasserStorageRoot: o.WithdrawalStorageRoot, LatestBlockhash: o.BlockRef.Hash,
	}
}
