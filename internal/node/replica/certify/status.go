package certify

import (
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const probeInterval = time.Second

// GetStatus says which roots this replica may sign, and what is wrong with its check.
func (r *Roots) GetStatus() protocol.RootCheck {
	status := protocol.RootCheck{ConfirmedEpoch: r.checker.getConfirmedEpoch(), Problem: *r.checker.problem.Load()}
	switch {
	case r.checker.hasNode():
	case !r.options.GetMembers().IsVoter(membership.ComputeID(r.options.Name)):
		// No certificate waits for this replica.
		summary, _ := r.options.State.Watch()
		status.ConfirmedEpoch = summary.ResolvedEpoch
	case r.checker.settings.IsDisabled:
		status.Problem = "unsafe_skip_root_check is set, so this voter signs roots unchecked"
	default:
		status.Problem = "rollup_urls is not set, so this voter signs no root: run arbiter init --upgrade"
	}
	return status
}

// probeNode finds a node that is down or wrong even while the other voters certify every root. It also replaces a
// wrong answer once the node is repaired.
func (c *checker) probeNode(ctx context.Context) {
	logger := c.settings.Logger
	var previous protocol.Summary
	for service.Sleep(ctx, probeInterval) {
		// The previous summary excludes a root that has resolved only just now.
		err := c.compareRoot(ctx, min(c.getConfirmedEpoch()+1, previous.ResolvedEpoch))
		previous, _ = c.options.State.Watch()
		problem := ""
		if err != nil && ctx.Err() == nil {
			problem = describePublicly(err)
		}
		hadProblem := *c.problem.Swap(&problem) != ""
		switch {
		case problem != "" && !hadProblem:
			logger.Warn("the rollup node does not confirm a resolved root", "error", err)
		case err == nil && hadProblem:
			logger.Info("the rollup node confirms the resolved roots again")
		}
	}
}

func (c *checker) compareRoot(ctx context.Context, epoch protocol.Uint64) error {
	computed, err := c.computed.refresh(ctx, epoch)
	if errors.Is(err, opstack.ErrPruned) && epoch <= c.getConfirmedEpoch() {
		return nil
	}
	if err != nil {
		return &noRootError{epoch: epoch, cause: err}
	}
	// A replica without a readable state says so in its readiness.
	_ = c.options.State.ReadArchive(func(archive tournament.Archive) {
		parent := archive.GetRoot(epoch - 1)
		switch root := archive.GetRoot(epoch); {
		case root == nil:
		case root.Root != computed.Root:
			err = newMismatchError(*root, computed.Root)
		case epoch > 0 && parent != nil && parent.Root != computed.ParentRoot:
			err = newMismatchError(*parent, computed.ParentRoot)
		case epoch > 0 && !c.claims.matchesID(archive, *root):
			err = fmt.Errorf("epoch %d has resolved to claim ID %s, which is not its hash", epoch, root.ClaimID)
		}
	})
	return err
}

// noRootError means that the rollup node has not answered. Its cause names the node's private address.
type noRootError struct {
	epoch protocol.Uint64
	cause error
}

func (e *noRootError) Error() string { return e.describeCause(e.cause.Error()) }
func (e *noRootError) Unwrap() error { return e.cause }

func (e *noRootError) describeCause(cause string) string {
	return fmt.Sprintf("the rollup node gives no root for epoch %d: %s", e.epoch, cause)
}

// describePublicly returns the text of err for the status, which anyone can read.
func describePublicly(err error) string {
	if noRoot, isNoRoot := errors.AsType[*noRootError](err); isNoRoot {
		return noRoot.describeCause("the replica's log has the cause")
	}
	return err.Error()
}

func newMismatchError(resolved protocol.Root, computed protocol.Hash) error {
	return fmt.Errorf("epoch %d has resolved to root %s, but the rollup node has %s",
		resolved.Epoch, resolved.Root, computed)
}
