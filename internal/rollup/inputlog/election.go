package inputlog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"arbiter/internal/platform/service"
)

// dataLossTermStep puts the term after an accepted data loss above those of the absent members. If one of them returns,
// its state then replaces nothing that the others have acknowledged since.
const dataLossTermStep = 1_000_000_000

var errSuperseded = errors.New("a node has promised a later term")

// Promotion is an operator's request that a node become the leader.
type Promotion struct {
	// AcceptsDataLoss counts untrusted members too. It is for the loss of a majority's directories.
	AcceptsDataLoss bool `json:"acceptsDataLoss"`
}

// Promote returns once this node leads.
func (l *Log) Promote(ctx context.Context, promotion Promotion) error {
	l.electionErr.Store(nil)
	l.promotion.Store(&promotion)
	defer l.promotion.CompareAndSwap(&promotion, nil)
	if leader := l.leader.Load(); leader != nil {
		leader.stop() // Only a new election shows that the node still has a majority.
	}
	for l.promotion.Load() != nil {
		if service.Sleep(ctx, heartbeatInterval/10) {
			continue
		}
		if cause := l.electionErr.Load(); cause != nil && *cause != nil {
			return *cause
		}
		return ctx.Err()
	}
	return nil
}

// CheckTrusted returns an error if the node is a member that counts toward no majority.
func (l *Log) CheckTrusted() error {
	view := l.GetView()
	if view.IsTrusted || !view.Accepted.HasMember(l.name) {
		return nil
	}
	err := errors.New("data_dir is new, copied or rolled back, and the node has not caught up")
	if cause := l.electionErr.Load(); cause != nil && *cause != nil {
		return fmt.Errorf("%w: %w", err, *cause)
	}
	return err
}

func (l *Log) runElections(ctx context.Context) {
	for ctx.Err() == nil {
		if term, isCandidate := l.waitForCandidacy(ctx); isCandidate {
			err := l.collectPromises(ctx, term)
			l.candidacy.recordResult(err == nil || !l.mustWinElection())
			if err == nil {
				l.leadTerm(ctx, term)
			} else {
				l.options.Logger.Debug("election failed", "term", term.Number, "error", err)
			}
		}
		service.Sleep(ctx, heartbeatInterval/2)
	}
}

// isFollowing reports whether the node has no reason to poll the others.
func (l *Log) isFollowing() bool { return !l.timer.isExpired() && !l.mustWinElection() }

// mustWinElection reports whether the node needs an election even if the others have a leader.
func (l *Log) mustWinElection() bool { return !l.GetView().IsTrusted || l.promotion.Load() != nil }

// waitForCandidacy polls the other nodes and adopts their states, until this node could win an election. It changes
// no other node, so a node that was cut off does not depose a working leader. A non-member follows in this way.
func (l *Log) waitForCandidacy(ctx context.Context) (term Term, isCandidate bool) {
	if l.isFollowing() {
		return term, false
	}
	state := &l.GetView().Accepted
	_ = l.pollNodes(ctx, l.listNames(state), state, Request{}, func(latest answers) bool {
		newest := latest.findNewest()
		err := l.adoptState(ctx, newest.Name, &newest.Accepted)
		if l.isFollowing() || l.hasOtherNodes(state) {
			return true
		}
		latest[l.name] = new(l.GetStatus())
		if err == nil {
			err = l.checkCandidacy(latest)
		}
		l.electionErr.Store(&err)
		for _, status := range latest {
			term = Term{Number: max(term.Number, status.Promised.Number+1), Leader: l.name}
		}
		if promotion := l.promotion.Load(); promotion != nil && promotion.AcceptsDataLoss {
			term.Number += dataLossTermStep
		}
		isCandidate = err == nil
		return isCandidate
	})
	return term, isCandidate
}

func (l *Log) checkCandidacy(latest answers) error {
	own := latest[l.name]
	required := l.candidacy.getRequiredBlock(own, latest.findConfirmedLeader())
	if uint64(own.ExecutedBlock) < required.Number {
		return fmt.Errorf("the node has executed %d of %d blocks", own.ExecutedBlock, required.Number)
	}
	if err := l.options.CheckBlock(required); err != nil {
		return err
	}
	if own.HasLeader && own.Promised != own.Accepted.Term && l.promotion.Load() == nil {
		return errors.New("an election is in progress")
	}
	voters := maps.Clone(latest)
	if own.IsTrusted && l.promotion.Load() == nil {
		maps.DeleteFunc(voters, func(name string, status *Status) bool { return status.HasLeader && name != l.name })
	}
	_, err := l.checkQuorum(voters)
	return err
}

// checkQuorum returns nil if the newest state of voters, which include this node, covers every committed block.
// grantsTrust means that no better state exists anywhere, so untrusted voters may rely on it.
func (l *Log) checkQuorum(voters answers) (grantsTrust bool, err error) {
	state := &voters.findNewest().Accepted
	if !state.HasMember(l.name) {
		return false, fmt.Errorf("%s is not a member; add it with `arbiter rollup member add`", l.name)
	}
	requiredCount := len(state.Members) - state.getMajority() + 1
	var presentCount, trustedCount int
	for _, member := range state.Members {
		voter := voters[member.Name]
		if voter == nil {
			continue
		}
		presentCount++
		if voter.IsTrusted && !isRolledBack(member, &voter.Record) {
			trustedCount++
			if member.Name == l.name {
				requiredCount = state.getMajority()
			}
		}
	}
	promotion := l.promotion.Load()
	switch {
	case state.IsInitial && presentCount == len(state.Members):
		return true, nil
	case trustedCount >= requiredCount:
		return false, nil
	case len(state.Members) == 1 && len(voters) == len(l.listNames(state)):
		// A sole member has no one to catch up from. The configured peers confirm that it is still the only one.
		return true, nil
	case promotion != nil && promotion.AcceptsDataLoss && presentCount >= state.getMajority():
		return true, nil
	case state.IsInitial:
		return false, fmt.Errorf("%d of %d members answer, and the first start needs all", presentCount, len(state.Members))
	}
	return false, fmt.Errorf("%d of %d members answer and %d have an intact data_dir, expected at least %d",
		presentCount, len(state.Members), trustedCount, requiredCount)
}

// collectPromises returns nil once the node may lead term. The second round shows that the voters held their promises
// at the same time, so a voter that later loses its directory learns of term from the others.
func (l *Log) collectPromises(ctx context.Context, term Term) error {
	request := Request{Term: term}
	if l.mustWinElection() {
		request.MinTimeout = l.candidacy.computeTimeout(l.getWriteDuration())
	}
	voters, grantsTrust, err := l.runRound(ctx, l.listNames(&l.GetView().Accepted), request)
	if err != nil {
		return err
	}
	request.State = &l.GetView().Accepted
	request.GrantsTrust = grantsTrust
	if _, _, err := l.runRound(ctx, voters, request); err != nil {
		return err
	}
	return l.updateRecord(func(u *update) { u.IsTrusted = true })
}

// runRound waits until a quorum has promised the request's term, and adopts the quorum's newest state. It ends early
// if the timer expires, so that the next attempt can use other voters.
func (l *Log) runRound(ctx context.Context, names []string, request Request) ([]string, bool, error) {
	l.timer.suspend()
	l.timer.resume(request)
	var voters answers
	var grantsTrust bool
	var roundErr error
	err := l.pollNodes(ctx, names, &l.GetView().Accepted, request, func(latest answers) bool {
		for _, status := range latest {
			if status.Promised != request.Term {
				roundErr = errSuperseded
				return true
			}
		}
		if latest[l.name] == nil {
			return false
		}
		voters = latest
		grantsTrust, roundErr = l.checkQuorum(voters)
		return roundErr == nil || l.timer.isExpired()
	})
	if err := errors.Join(err, roundErr); err != nil {
		return nil, false, err
	}
	newest := voters.findNewest()
	return slices.Collect(maps.Keys(voters)), grantsTrust, l.adoptState(ctx, newest.Name, &newest.Accepted)
}
