package monitor

import (
	"context"
	"fmt"
	"sort"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"arbiter/internal/agent"
	"arbiter/protocol"
)

// claimCheck finds a wrong claim that has a correct parent and no correct sibling. A wrong claim anywhere else is
// blocked, by a correct sibling of itself or of an ancestor.
type claimCheck struct {
	*agent.Agent
	timeLeft *prometheus.GaugeVec
}

func newClaimCheck(connection *agent.Agent, metrics promauto.Factory) *claimCheck {
	timeLeft := metrics.NewGaugeVec(prometheus.GaugeOpts{
		Name: "arbiter_monitor_wrong_claim_time_left_seconds",
		Help: "Arbiter time until the deadline of the oldest wrong claim without a correct sibling. Absent if there is none.",
	}, nil)
	return &claimCheck{Agent: connection, timeLeft: timeLeft}
}

func (c *claimCheck) findProblem(ctx context.Context) (string, error) {
	wrong, err := c.findUnopposedClaim(ctx)
	if err != nil {
		return "", err
	}
	if wrong == nil {
		c.timeLeft.Reset()
		return "", nil
	}
	summary, err := c.Arbiter.GetSummary(ctx)
	if err != nil {
		return "", err
	}
	timeLeft := time.Duration(wrong.DeadlineMs-min(wrong.DeadlineMs, summary.NowMs)) * time.Millisecond
	c.timeLeft.With(nil).Set(timeLeft.Seconds())
	return fmt.Sprintf("claim %s of epoch %d is wrong, has no correct sibling and reaches its deadline in %s", wrong.ID, wrong.Epoch, timeLeft), nil
}

// findUnopposedClaim makes O(log depth) queries, whatever the number of claims.
func (c *claimCheck) findUnopposedClaim(ctx context.Context) (*protocol.Claim, error) {
	var err error
	isMissing := func(correct *agent.Claim) bool {
		var claim *protocol.Claim
		if err == nil {
			claim, err = c.Arbiter.GetClaim(ctx, correct.ID)
		}
		return err == nil && (claim == nil || (claim.Status != protocol.StatusPending && claim.Status != protocol.StatusResolved))
	}
	// A pending claim's parent is pending or resolved, so the correct claims that exist are a prefix of the chain.
	view, _ := c.Tracker.Watch()
	chain := view.Chain.Claims
	index := sort.Search(len(chain), func(index int) bool { return isMissing(chain[index]) })
	if err != nil || index == len(chain) {
		return nil, err
	}
	tournament, err := c.Arbiter.GetTournament(ctx, chain[index].Parent)
	// The correct claim may have arrived since the search.
	if err != nil || tournament == nil || len(tournament.Claims) == 0 || !isMissing(chain[index]) {
		return nil, err
	}
	return &tournament.Claims[0], nil
}
