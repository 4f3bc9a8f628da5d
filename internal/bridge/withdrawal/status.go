package withdrawal

import (
	"fmt"
	"time"

	"arbiter/internal/bridge"
	"arbiter/protocol"
)

// State is the step that a withdrawal is waiting for.
type State string

// The states of an undisturbed withdrawal, in order.
const (
	StateUnsealed   State = "unsealed"
	StateUnproposed State = "unproposed"
	StatePending    State = "pending"
	StateResolved   State = "resolved"
	StateHeld       State = "held"
	StateClaimable  State = "claimable"
	StateReleased   State = "released"
)

// The states that delay a withdrawal for an unknown time.
const (
	StateDisputed State = "disputed"
	StateOutage   State = "outage"
	StateHalted   State = "halted"
)

// Progress tells a user what a withdrawal is waiting for.
type Progress struct {
	State State `json:"state"`
	// TimeLeftMs is the time until the withdrawal is claimable, the bridge's hold included, or nil if it is unknown.
	TimeLeftMs *protocol.Uint64 `json:"timeLeftMs"`
	Detail     string           `json:"detail"`
}

// Status describes a withdrawal.
type Status struct {
	Hash        protocol.Hash    `json:"withdrawalHash"`
	Target      protocol.Address `json:"target"`
	Value       protocol.Amount  `json:"value"`
	BlockNumber protocol.Uint64  `json:"l2BlockNumber"`
	Epoch       protocol.Uint64  `json:"epoch"`
	Progress
}

func newProgress(state State, timeLeftMs *protocol.Uint64, format string, args ...any) Progress {
	return Progress{State: state, TimeLeftMs: timeLeftMs, Detail: fmt.Sprintf(format, args...)}
}

// describeEpoch returns the progress of a withdrawal whose root the bridge does not have.
func describeEpoch(epoch protocol.Epoch, windowMs, holdMs protocol.Uint64) Progress {
	delay := time.Duration(windowMs+holdMs) * time.Millisecond
	switch state := epoch.State; {
	case state == protocol.EpochResolved:
		return newProgress(StateResolved, nil, "epoch %d has resolved, and the bridge has yet to accept its root", epoch.Epoch)
	case epoch.TimeLeftMs != nil:
		return newProgress(StatePending, new(*epoch.TimeLeftMs+holdMs), "epoch %d is undisputed and in its challenge window", epoch.Epoch)
	case state == protocol.EpochDisputed:
		return newProgress(StateDisputed, nil, "epoch %d has %d conflicting claims and waits for proofs", epoch.Epoch, epoch.ClaimCount)
	case state == protocol.EpochBlocked:
		return newProgress(StateDisputed, nil, "epoch %d waits for a dispute in an earlier epoch", epoch.Epoch)
	case state == protocol.EpochSealed:
		return newProgress(StateUnproposed, nil, "epoch %d has no proposal; the window and the hold then take %s", epoch.Epoch, delay)
	default:
		return newProgress(StateUnsealed, nil, "epoch %d will be sealed after L2 block %d; the window and the hold then take %s",
			epoch.Epoch, epoch.L2BlockNumber, delay)
	}
}

func describeHold(root *bridge.HeldRoot) Progress {
	if root.HoldLeftMs > 0 {
		return newProgress(StateHeld, &root.HoldLeftMs, "the root of epoch %d is final and within the bridge's hold", root.Epoch)
	}
	return newProgress(StateClaimable, &root.HoldLeftMs, "the root of epoch %d is final and the bridge's hold has ended", root.Epoch)
}
