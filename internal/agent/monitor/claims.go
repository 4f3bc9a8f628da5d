package monitor

import (
	"cmp"
	"context"
	"fmt"
	"sort"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"arbiter/internal/agent"
	"arbiter/internal/audit"
	"arbiter/protocol"
)

// claimCheck examines the first epoch whose correct claim is not pending. A wrong claim anywhere else is blocked, by a
// correct sibling of itself or of an ancestor. It has no mutable state.
type claimCheck struct {
	*agent.Agent
	timeLeft *prometheus.GaugeVec
}

// undefendedEpoch is the first epoch whose correct claim is not pending. All fields are nil if there is none.
type undefendedEpoch struct {
	// correct is nil unless the claim has been proposed and removed.
	correct *protocol.Claim
	// wrong is the oldest pending claim with the correct parent, or nil.
	wrong *protocol.Claim
	// descendants are the correct claims of the later epochs.
	descendants []*agent.Claim
}

func newClaimCheck(m *monitor) *claimCheck {
	timeLeft := m.metrics.NewGaugeVec(prometheus.GaugeOpts{
		Name: "arbiter_monitor_wrong_claim_time_left_seconds",
		Help: "Arbiter time until a wrong claim without a correct sibling resolves. Absent if there is none.",
	}, nil)
	if m.savedAlerts.isFiring(AlertUnopposedWrongClaim) {
		timeLeft.With(nil).Set(0) // The only bound that is known before the first check.
	}
	return &claimCheck{Agent: m.Agent, timeLeft: timeLeft}
}

func (c *claimCheck) findUnopposedProblem(ctx context.Context) (string, error) {
	undefended, err := c.findUndefendedEpoch(ctx)
	if err != nil {
		return "", err
	}
	wrong := undefended.wrong
	if wrong == nil {
		c.timeLeft.Reset()
		return "", nil
	}
	summary, err := c.Arbiter.GetSummary(ctx)
	if err != nil {
		return "", err
	}
	deadlineMs := wrong.DeadlineMs
	if wrong.NeedsEndorsement() {
		deadlineMs = wrong.FallbackDeadlineMs
	}
	timeLeft := time.Duration(deadlineMs-min(deadlineMs, summary.NowMs)) * time.Millisecond
	c.timeLeft.With(nil).Set(timeLeft.Seconds())
	return fmt.Sprintf("claim %s of epoch %d is wrong, has no correct sibling and reaches its deadline in %s",
		wrong.ID, wrong.Epoch, timeLeft), nil
}

// findForgedProof finds the effects that only a false receipt can have. resolved has epoch 0 if no wrong claim has
// resolved.
func (c *claimCheck) findForgedProof(ctx context.Context, resolved audit.WrongClaim) (string, error) {
	undefended, err := c.findUndefendedEpoch(ctx)
	correct, convictionErr := c.findConvictedClaim(ctx, undefended)
	if correct != nil {
		return fmt.Sprintf("claim %s of epoch %d is correct, but has been convicted by %s",
			correct.ID, correct.Epoch, c.describeForger(ctx, correct.ID)), nil
	}
	wrong := undefended.wrong
	if wrong == nil && resolved.Epoch != 0 {
		wrong, err = c.Arbiter.GetClaim(ctx, resolved.ClaimID)
	}
	if wrong != nil && wrong.Proven {
		return fmt.Sprintf("claim %s of epoch %d is wrong, but has a validity proof", wrong.ID, wrong.Epoch), nil
	}
	return "", cmp.Or(err, convictionErr)
}

// findConvictedClaim returns the first correct claim that is faulty, or nil. A conviction cancels the earlier claims
// of the eliminated backers, so it can follow any number of removed claims.
func (c *claimCheck) findConvictedClaim(ctx context.Context, undefended undefendedEpoch) (*protocol.Claim, error) {
	claim := undefended.correct
	for index := 0; claim != nil && claim.Status != protocol.StatusFaulty; index++ {
		if index == len(undefended.descendants) {
			return nil, nil
		}
		var err error
		if claim, err = c.Arbiter.GetClaim(ctx, undefended.descendants[index].ID); err != nil {
			return nil, err
		}
	}
	return claim, nil
}

// findUndefendedEpoch makes O(log depth) queries, whatever the number of claims.
func (c *claimCheck) findUndefendedEpoch(ctx context.Context) (undefendedEpoch, error) {
	var claim *protocol.Claim
	var err error
	isMissing := func(correct *agent.Claim) bool {
		if err == nil {
			claim, err = c.Arbiter.GetClaim(ctx, correct.ID)
		}
		exists := claim != nil && (claim.Status == protocol.StatusPending || claim.Status == protocol.StatusResolved)
		return err == nil && !exists
	}
	// A pending claim's parent is pending or resolved, so the correct claims that exist are a prefix of the chain.
	view, _ := c.Tracker.Watch()
	chain := view.Chain.Claims
	index := sort.Search(len(chain), func(index int) bool { return isMissing(chain[index]) })
	if err != nil {
		return undefendedEpoch{}, err
	}
	if index == len(chain) {
		return undefendedEpoch{}, checkAllJudged(view)
	}
	tournament, err := c.Arbiter.GetTournament(ctx, chain[index].Parent)
	// The correct claim may have arrived since the search.
	if !isMissing(chain[index]) {
		return undefendedEpoch{}, err
	}
	undefended := undefendedEpoch{correct: claim, descendants: chain[index+1:]}
	if tournament != nil && len(tournament.Claims) > 0 {
		undefended.wrong = &tournament.Claims[0]
	}
	return undefended, nil
}
