// Package history records what clients send to a cluster and get back, and checks the record against each promise.
//
// The checker has its own model of the protocol's rules and shares no code with the replicas' state machine.
// docs/promises.md lists the promises.
package history

import (
	"encoding/json"
	"time"

	"arbiter/protocol"
)

// Version is the version of the file format that Write produces. Version 2 adds the record kinds Withdrawal,
// BridgeClaim, BridgeBalance, Junk, Receipt, WorkerTasks and Restore, and optional header fields. It changes nothing
// that version 1 has.
const Version = 2

// History is the record of one run. Times are nanoseconds of one monotonic clock since the start of the run.
//
// A complete history ends with an idle cluster, from which a client has read the summary and every list in full.
type History struct {
	Header  Header
	Records []Record
}

// Header holds the parameters of a run.
type Header struct {
	Version int              `json:"version"`
	Seed    uint64           `json:"seed"`
	Genesis protocol.Genesis `json:"genesis"`
	// Signers are the addresses that a bridge pins to verify root certificates.
	Signers []protocol.Address `json:"signers"`
	// HonestAccounts must never be eliminated.
	HonestAccounts []protocol.Address `json:"honestAccounts"`
	// ProofTime is P: the time to compute one proof and commit it while nothing fails.
	ProofTime time.Duration `json:"proofTime"`
	// Hold is that of every bridge.
	Hold time.Duration `json:"hold,omitzero"`
	// FirstGovernors is what the replicas' configuration names, if the genesis has no governors.
	FirstGovernors *protocol.FirstGovernors `json:"firstGovernors,omitempty"`
	// Load is what the run set out to do. A history that falls short of it is incomplete.
	Load Load `json:"load,omitzero"`
}

// Load measures the size of a workload.
type Load struct {
	ReleasedWithdrawals int `json:"releasedWithdrawals"`
	// BatchedReleases counts the withdrawals that a bridge has released without a claim.
	BatchedReleases   int `json:"batchedReleases"`
	MaxPendingEpochs  int `json:"maxPendingEpochs"`
	MaxPendingClaims  int `json:"maxPendingClaims"`
	JunkSentPerMinute int `json:"junkSentPerMinute"`
	// These count the records of type Receipt, and the tasks in those of type WorkerTasks.
	Receipts           int `json:"receipts,omitzero"`
	CorrectWorkerTasks int `json:"correctWorkerTasks,omitzero"`
	WrongWorkerTasks   int `json:"wrongWorkerTasks,omitzero"`
}

// Record is one entry of a history. Exactly one field is set.
type Record struct {
	Call      *Call      `json:"call,omitempty"`
	Delivery  *Delivery  `json:"delivery,omitempty"`
	Period    *Period    `json:"period,omitempty"`
	Reference *Reference `json:"reference,omitempty"`

	Withdrawal    *Withdrawal    `json:"withdrawal,omitempty"`
	BridgeClaim   *BridgeClaim   `json:"bridgeClaim,omitempty"`
	BridgeBalance *BridgeBalance `json:"bridgeBalance,omitempty"`
	Receipt       *Receipt       `json:"receipt,omitempty"`
	WorkerTasks   *WorkerTasks   `json:"workerTasks,omitempty"`
	Restore       *Restore       `json:"restore,omitempty"`
	// Junk is the achieved number of junk messages a minute. The messages themselves are not recorded, so one that
	// takes effect is reported as a submission that no client sent.
	Junk int `json:"junk,omitempty"`
	// Failure is a process that exited by itself, or a cluster that did not recover from a fault.
	Failure string `json:"failure,omitempty"`
}

// Call is one JSON-RPC request to one replica, and its response.
type Call struct {
	Replica string          `json:"replica"`
	Start   time.Duration   `json:"start"`
	End     time.Duration   `json:"end"`
	Method  string          `json:"method"`
	Params  json.RawMessage `json:"params,omitempty"`
	// Result is empty if the call failed.
	Result json.RawMessage `json:"result,omitempty"`
	// Reason is empty if the call succeeded or no response arrived.
	Reason protocol.Reason `json:"reason,omitempty"`
	Error  string          `json:"error,omitempty"`
}

// Delivery is one root or event that a client received.
type Delivery struct {
	// Session names one subscription, or one client that reads the latest root from changing replicas.
	Session string        `json:"session"`
	Time    time.Duration `json:"time"`
	// Cursor is the epoch or event number at which the subscription starts. It is nil for reads, which may skip epochs.
	Cursor *protocol.Uint64 `json:"cursor,omitempty"`
	Root   *protocol.Root   `json:"root,omitempty"`
	Event  *protocol.Event  `json:"event,omitempty"`
}

// PeriodKind is what the fault injector knows to hold throughout a Period.
type PeriodKind string

// The period kinds.
const (
	// PeriodLoad: new submissions are continuously sent to every replica.
	PeriodLoad PeriodKind = "load"
	// PeriodFault: one fault is injected, healed and recovered from.
	PeriodFault PeriodKind = "fault"
	// PeriodDegraded: a majority of the voters may not be intact and connected, so the cluster need not make progress.
	PeriodDegraded PeriodKind = "degraded"
	// PeriodOutage: no such majority exists, so the cluster must not make progress.
	PeriodOutage PeriodKind = "outage"
	// PeriodIsolated: the Targets are a minority that exchanges no data with the other replicas or rollup nodes.
	PeriodIsolated PeriodKind = "isolated"
	// PeriodNoProver: no honest prover need be running and in sync with the rollup.
	PeriodNoProver PeriodKind = "no_prover"
	// PeriodStarved: a timer of the recording process was overdue, so the machine lacked CPU. It affects no check.
	PeriodStarved PeriodKind = "starved"
	// PeriodOldReplica: a member's release knows no rule version after that of the genesis, which must not rise.
	PeriodOldReplica PeriodKind = "old_replica"
)

// Period is an interval of a run.
type Period struct {
	Kind PeriodKind `json:"kind"`
	// Fault is the fault kind of a PeriodFault.
	Fault   string        `json:"fault,omitempty"`
	Targets []string      `json:"targets,omitempty"`
	Start   time.Duration `json:"start"`
	End     time.Duration `json:"end"`
}

// Reference holds the rollup node's own roots for one epoch.
type Reference struct {
	Epoch       protocol.Uint64 `json:"epoch"`
	Checkpoints []protocol.Hash `json:"checkpoints"`
}

// Receipt is what an executor has signed for a segment's correct pre-root and seal.
type Receipt struct {
	Epoch    protocol.Uint64 `json:"epoch"`
	Segment  protocol.Uint64 `json:"segment"`
	PostRoot protocol.Hash   `json:"postRoot"`
}

// WorkerTasks counts the results that honest and lying workers have delivered since the previous such record.
type WorkerTasks struct {
	CorrectCount int `json:"correct"`
	WrongCount   int `json:"wrong"`
}

// measureOverlap returns the total time that the periods share with the interval from start to end.
func measureOverlap(periods []Period, start, end time.Duration) (total time.Duration) {
	for _, period := range periods {
		total += max(0, min(period.End, end)-max(period.Start, start))
	}
	return total
}
