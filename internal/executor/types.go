// Package executor proves sealed segments and signs receipts for them. It holds the service and its client.
package executor

import (
	"fmt"
	"time"

	"arbiter/internal/executor/executorpb"
	"arbiter/protocol"
)

// heartbeatInterval is the time between the messages of a call that has no result yet.
const heartbeatInterval = 200 * time.Millisecond

// Info describes an executor.
type Info struct {
	// Address signs the receipts. It follows a governed change of key.
	Address     protocol.Address `json:"address"`
	GenesisHash protocol.Hash    `json:"genesisHash"`
	// Slots is the number of jobs that run at once.
	Slots int `json:"slots"`
	// ProofCost is the minimum CPU time of a job.
	ProofCost time.Duration `json:"proofCostNs"`
	// NotReadyReason is why jobs would fail at present, or "".
	NotReadyReason string `json:"notReadyReason,omitzero"`
}

// Job asks for the receipt of one segment.
type Job struct {
	Epoch   protocol.Uint64 `json:"epoch"`
	Segment protocol.Uint64 `json:"segment"`
	// InputsRoot is the epoch's seal.
	InputsRoot  protocol.Hash    `json:"inputsRoot"`
	PreRoot     protocol.Hash    `json:"preRoot"`
	Beneficiary protocol.Address `json:"beneficiary"`
}

// Stage is what a job is doing.
type Stage = executorpb.Stage

// The stages. An executor of the first release reports only StageUnknown.
const (
	StageUnknown  = executorpb.Stage_STAGE_UNSPECIFIED
	StageQueued   = executorpb.Stage_STAGE_QUEUED
	StageFetching = executorpb.Stage_STAGE_FETCHING
	StageProving  = executorpb.Stage_STAGE_PROVING
)

// Progress tells a slow job from a stuck one.
type Progress struct {
	Stage Stage
	// Work has no unit. It rises only when the job obtains data or uses CPU time.
	Work uint64
}

func (j Job) newReceipt(postRoot protocol.Hash) protocol.Receipt {
	return protocol.Receipt{
		Epoch: j.Epoch, Segment: j.Segment, InputsRoot: j.InputsRoot,
		PreRoot: j.PreRoot, PostRoot: postRoot, Beneficiary: j.Beneficiary,
	}
}

// copyField fills target with a bytes field of a protobuf message.
func copyField(name string, target, field []byte) error {
	if len(field) != len(target) {
		return fmt.Errorf("%s has %d bytes, expected %d", name, len(field), len(target))
	}
	copy(target, field)
	return nil
}
