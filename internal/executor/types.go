// Package executor proves segments and signs receipts for the sealed ones. It holds the service and its client.
package executor

import (
	"time"

	"arbiter/internal/executor/executorpb"
	"arbiter/internal/fleet"
	"arbiter/protocol"
)

// heartbeatInterval is the time between the messages of a call that has no result yet.
const heartbeatInterval = 200 * time.Millisecond

// Info describes an executor.
type Info struct {
	// Address signs the receipts. It follows a governed change of key.
	Address     protocol.Address
	GenesisHash protocol.Hash
	// Slots counts the executor's own.
	Slots int
	// ProofCost is the minimum CPU time of a job.
	ProofCost time.Duration
	// NotReadyReason is why jobs would fail at present, or "".
	NotReadyReason string
	// InstanceID changes when the executor loses its stored results. It is 0 if Job.IsBeforeSeal is not supported.
	InstanceID uint64
	// Fleet is set only in a session.
	Fleet FleetInfo
}

// FleetInfo describes an executor that queues jobs by urgency and splits them. It is zero for any other.
type FleetInfo struct {
	// SlotCount includes the slots of the other processes that work for the executor.
	SlotCount   int
	StartUnixMs int64
	// Progress is that of all sealed jobs of the deployment: the furthest stage, and the sum of their work.
	Progress Progress
}

// Job asks for the proof of one segment.
type Job = fleet.Job

// Stage is what a job is doing.
type Stage = executorpb.Stage

// The stages. A call has StageUnknown until its first heartbeat.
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

// Proof is what a receipt adds to its job.
type Proof struct {
	PostRoot  protocol.Hash
	Signature protocol.Signature
}

// NewReceipt returns the receipt that proof is for j. It verifies nothing.
func NewReceipt(j Job, proof Proof) protocol.Receipt {
	return protocol.Receipt{
		Epoch: j.Epoch, Segment: j.Segment, InputsRoot: j.InputsRoot,
		PreRoot: j.PreRoot, PostRoot: proof.PostRoot, Beneficiary: j.Beneficiary, Signature: proof.Signature,
	}
}
