package monitor

import (
	"context"
	"fmt"

	"arbiter/internal/agent"
	"arbiter/protocol"
)

// rootCheck recomputes each resolved claim, from the one that is the latest when the monitor starts. It compares
// claim IDs, so a wrong checkpoint under a correct final root counts too.
type rootCheck struct {
	*agent.Agent
	checkedEpoch protocol.Uint64
	// problem is permanent, as is a resolved root.
	problem string
}

func newRootCheck(connection *agent.Agent) *rootCheck {
	view, _ := connection.Tracker.Watch()
	return &rootCheck{Agent: connection, checkedEpoch: max(view.ResolvedEpoch, 1) - 1}
}

func (c *rootCheck) findProblem(ctx context.Context) (string, error) {
	view, _ := c.Tracker.Watch()
	for ; c.problem == "" && c.checkedEpoch < view.ResolvedEpoch; c.checkedEpoch++ {
		page, err := c.Arbiter.GetRoots(ctx, c.checkedEpoch, 2)
		if err != nil || len(page.Items) < 2 {
			return "", err
		}
		parent, resolved := page.Items[0], page.Items[1]
		epochs, err := c.Rollup.GetCheckpoints(ctx, resolved.Epoch, 1)
		if err != nil {
			return "", err
		}
		if correctID := protocol.ComputeClaimID(parent.ClaimID, epochs[0]); resolved.ClaimID != correctID {
			c.problem = fmt.Sprintf("epoch %d resolved to claim %s with root %s, but the rollup node computes claim %s with root %s",
				resolved.Epoch, resolved.ClaimID, resolved.Root, correctID, epochs[0][len(epochs[0])-1])
		}
	}
	return c.problem, nil
}
