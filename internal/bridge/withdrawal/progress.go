package withdrawal

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"arbiter/protocol"
)

func newProgress(state State, timeLeftMs *protocol.Uint64, format string, args ...any) Progress {
	return Progress{State: state, TimeLeftMs: timeLeftMs, Detail: fmt.Sprintf(format, args...)}
}

// readProgress returns the progress of a claim against the root of epoch, and the view of the most advanced bridge.
// The view is nil if no bridge answers.
func (c *Client) readProgress(ctx context.Context, hash protocol.Hash, epoch protocol.Uint64) (Progress, *bridgeView) {
	view, err := c.selectBridge(ctx, hash, epoch)
	if err != nil {
		return newProgress(StateOutage, nil, "no bridge answers: %v", err), nil
	}
	if progress, isKnown := describeView(view, cmp.Or(view.heldEpoch, epoch)); isKnown {
		return progress, view
	}
	return c.readEpochProgress(ctx, epoch, view.status.HoldMs), view
}

// readEpochProgress returns the progress of a withdrawal whose root the payer does not have.
func (c *Client) readEpochProgress(ctx context.Context, epoch, holdMs protocol.Uint64) Progress {
	progress, _ := readOnce(c.pageCache, [2]protocol.Uint64{epoch, holdMs}, func() (Progress, error) {
		return c.fetchEpochProgress(ctx, epoch, holdMs), nil
	})
	return progress
}

func (c *Client) fetchEpochProgress(ctx context.Context, epoch, holdMs protocol.Uint64) Progress {
	ctx, cancel := withTimeShare(ctx, 4)
	defer cancel()
	description, err := c.arbiter.GetEpoch(ctx, epoch)
	var settings protocol.Config
	if err == nil {
		settings, err = c.arbiter.GetConfig(ctx)
	}
	if err != nil {
		const format = "no replica with a quorum answers, and challenge windows pause without one: %v"
		return newProgress(StateOutage, nil, format, err)
	}
	progress := describeEpoch(description, settings.Parameters.WindowMs, holdMs)
	if progress.State == StateUnsealed {
		if schedule, err := c.rollup.GetSchedule(ctx); err == nil {
			sealDelayMs := schedule.EstimateDelayMs(description.L2BlockNumber)
			progress.TimeLeftMs = new(sealDelayMs + settings.Parameters.WindowMs + holdMs)
		}
	}
	return progress
}

// describeView returns the progress of a withdrawal, unless that depends on the state of its epoch in the arbiter.
func describeView(view *bridgeView, epoch protocol.Uint64) (progress Progress, isKnown bool) {
	status := &view.status
	suspension := protocol.GetReason(status.CheckNotSuspended(epoch))
	switch {
	case view.release != nil:
		progress = newProgress(StateReleased, new(protocol.Uint64), "the bridge paid it as release %d",
			view.release.Number)
	case view.isLeftToPortal:
		progress = newProgress(StateOutage, nil, "the bridges leave withdrawals to a portal that network.toml does "+
			"not name: get the current network.toml, and run `arbiter l1 finalize`")
	case view.isDeclined():
		progress = newProgress(StateOutage, nil, "a bridge does not answer, and the others leave withdrawals to a "+
			"portal: if the current network.toml names one, run `arbiter l1 finalize`")
	case status.HaltCause != "":
		progress = newProgress(StateHalted, nil, "the bridge has halted: %s", status.HaltCause)
	case suspension == protocol.ReasonRootDenied && view.isCreditHeld:
		progress = newProgress(StateDenied, nil, "a guardian has denied the roots from epoch %d on; the arbiter lists "+
			"its release, but no bridge that answers has paid it", status.Control.DeniedEpoch)
	case suspension == protocol.ReasonRootDenied:
		progress = newProgress(StateDenied, nil,
			"a guardian has denied the roots from epoch %d on; the deployment that replaces this one pays it",
			status.Control.DeniedEpoch)
	case suspension == protocol.ReasonBridgePaused:
		progress = newProgress(StatePaused, nil, "%s has paused the bridge, with the note %q",
			status.Control.PausedBy, status.Control.Note)
	case view.root == nil:
		return progress, false
	case status.NotReadyCause != "" && !status.LacksLaterRoot:
		progress = newProgress(StateOutage, nil, "no bridge is ready: %s", status.NotReadyCause)
	case view.root.HoldLeftMs > 0:
		progress = newProgress(StateHeld, &view.root.HoldLeftMs,
			"the root of epoch %d is final and within the bridge's hold", epoch)
	case view.isCreditHeld:
		progress = newProgress(StateHeld, nil, "the arbiter lists its release, which is within the bridge's hold")
	case status.PaysAutomatically:
		progress = newProgress(StateClaimable, &view.root.HoldLeftMs,
			"the hold of epoch %d has ended, and the bridge pays it without a claim", epoch)
	default:
		progress = newProgress(StateClaimable, &view.root.HoldLeftMs,
			"the root of epoch %d is final and the bridge's hold has ended", epoch)
	}
	return progress, true
}

// describeEpoch returns the progress of a withdrawal whose root the bridge does not have.
func describeEpoch(epoch protocol.Epoch, windowMs, holdMs protocol.Uint64) Progress {
	delay := time.Duration(windowMs+holdMs) * time.Millisecond
	switch state := epoch.State; {
	case state == protocol.EpochResolved:
		return newProgress(StateResolved, &holdMs,
			"epoch %d has resolved, and the bridge has yet to accept its root", epoch.Epoch)
	case epoch.TimeLeftMs != nil && epoch.AwaitsEndorsement:
		return newProgress(StateUnendorsed, new(*epoch.TimeLeftMs+holdMs),
			"epoch %d waits for a vanguard's endorsement or a validity proof, or else for the fallback window",
			epoch.Epoch)
	case epoch.TimeLeftMs != nil:
		return newProgress(StatePending, new(*epoch.TimeLeftMs+holdMs),
			"epoch %d is undisputed and in its challenge window", epoch.Epoch)
	case state == protocol.EpochDisputed:
		return newProgress(StateDisputed, nil,
			"epoch %d has %d conflicting claims and waits for proofs", epoch.Epoch, epoch.ClaimCount)
	case state == protocol.EpochBlocked:
		return newProgress(StateDisputed, nil, "epoch %d waits for a dispute in an earlier epoch", epoch.Epoch)
	case state == protocol.EpochSealed:
		return newProgress(StateUnproposed, new(windowMs+holdMs),
			"epoch %d has no proposal; the window and the hold then take %s", epoch.Epoch, delay)
	default:
		return newProgress(StateUnsealed, nil,
			"epoch %d will be sealed after L2 block %d; the window and the hold then take %s",
			epoch.Epoch, epoch.L2BlockNumber, delay)
	}
}
