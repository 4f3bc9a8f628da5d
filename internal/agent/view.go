package agent

import (
	"errors"

	"arbiter/protocol"
)

// The reasons in View.Err for which an agent refuses to use the answers of its rollup nodes.
var (
	// ErrDiverged means that a resolved root differs from that of a majority of the nodes. No agent extends it.
	ErrDiverged = errors.New("the arbiter and the rollup node disagree")
	// ErrOtherChain means that a rollup node has other inputs than the seal, or another root before them.
	ErrOtherChain = errors.New("the rollup node is on another chain")
)

// View is an immutable state of a Tracker.
type View struct {
	SealedEpoch, ResolvedEpoch protocol.Uint64
	// Rules are the rule version and the parameters in force.
	Rules *protocol.Rules
	// Chain continues the resolved claim.
	Chain Chain
	// Generation rises whenever Chain is discarded. Within one generation, the claim of an epoch never changes.
	Generation uint64
	// BackedEpoch is the last epoch up to which each claim of Chain is resolved or backed by this agent.
	BackedEpoch protocol.Uint64
	// Refusal is why the arbiter does not let this agent back the epoch after BackedEpoch, or nil.
	Refusal error
	// Err is why Chain ends before SealedEpoch, or why the resolved roots are not verified.
	Err error
	// isVerified is set once the newest resolved roots have been compared with the rollup, or that has timed out.
	isVerified bool
}

// IsCurrent reports whether the agent can judge every sealed epoch.
func (v *View) IsCurrent() bool { return v.isVerified && v.Chain.LastEpoch >= v.SealedEpoch }
