// Package executor re-executes sealed segments and signs receipts for them. It holds the service and its client.
package executor

import (
	"time"

	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

const (
	// heartbeatInterval is the time between the messages of a call that has no result yet.
	heartbeatInterval = 200 * time.Millisecond
	// heartbeatTimeout is the time without a message after which the client abandons a call.
	heartbeatTimeout = time.Second
)

// Info describes an executor.
type Info struct {
	// Address signs the receipts.
	Address     protocol.Address `json:"address"`
	GenesisHash protocol.Hash    `json:"genesisHash"`
	// Slots is the number of jobs that run at once.
	Slots int `json:"slots"`
	// ProofCost is the minimum CPU time of a job.
	ProofCost time.Duration `json:"proofCostNs"`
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

// response is a message from the server. A call has one request, then heartbeats, whose Result is nil, then one result.
type response[T any] struct {
	Result *T `json:"result,omitempty"`
}

var (
	infoMethod  = transport.Method[struct{}, response[Info]]{Name: "/arbiter.executor.v1/GetInfo", Role: pki.RoleProver}
	proveMethod = transport.Method[Job, response[protocol.Receipt]]{Name: "/arbiter.executor.v1/Prove", Role: pki.RoleProver}
)
