package agent

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"arbiter/protocol"
)

const maxComparisonTimeout = 2 * time.Second

// All methods in this file require the tracker's mutex.

// getComparisonTimeout returns how long one node's answer waits for those of the others.
func (t *Tracker) getComparisonTimeout() time.Duration {
	return min(t.view.Rules.Parameters.Window()/10, maxComparisonTimeout)
}

// extendChain appends every epoch that can be judged, and records in view.Err why the next one can't.
func (t *Tracker) extendChain() {
	view := &t.view
	view.Err = t.updateVerification()
	if !view.isVerified {
		return
	}
	startEpoch := view.Chain.LastEpoch
	for view.Chain.LastEpoch < view.SealedEpoch {
		epoch := view.Chain.LastEpoch + 1
		checkpoints, err := t.judgeEpoch(epoch, view.Chain.LastRoot)
		if err != nil {
			view.Err = err
			break
		}
		view.Chain.AppendSealedEpoch(t.seals[epoch], checkpoints)
	}
	if view.Chain.LastEpoch > startEpoch {
		t.notifyWatchers()
	}
}

// judgeEpoch returns the correct checkpoints of an epoch.
//
// Only nodes that start from parentRoot count. One that has executed the sealed inputs is believed at once, and
// overrules those that don't report their inputs. Without such a node, the others have a short time to object.
func (t *Tracker) judgeEpoch(epoch protocol.Uint64, parentRoot protocol.Hash) ([]protocol.Hash, error) {
	seal, isKnown := t.seals[epoch]
	if !isKnown {
		return nil, fmt.Errorf("the seal of epoch %d has not been read", epoch)
	}
	var sealed, unsealed []sourceEpoch
	var errs []error
	isComplete := true
	for _, s := range t.sources {
		answer, hasAnswer := s.epochs[epoch]
		parentErr := s.checkRoot(epoch-1, parentRoot)
		refutesAnswer := func(r *protocol.Receipt) bool { return r.Contradicts(parentRoot, answer.Checkpoints) }
		switch {
		case parentErr != nil:
			errs = append(errs, parentErr)
		case !hasAnswer:
			isComplete = false
			errs = append(errs, s.err)
		case slices.ContainsFunc(t.receipts[epoch], refutesAnswer):
			errs = append(errs, fmt.Errorf("%w: %s contradicts a receipt for epoch %d", ErrOtherChain, s.node, epoch))
		case answer.InputsRoot == nil:
			unsealed = append(unsealed, answer)
		case *answer.InputsRoot == seal:
			sealed = append(sealed, answer)
		default:
			errs = append(errs, fmt.Errorf("%w: %s has inputsRoot %s for epoch %d, and the seal has %s",
				ErrOtherChain, s.node, answer.InputsRoot, epoch, seal))
		}
	}
	undecided := Claim{Epoch: epoch, InputsRoot: seal, ParentRoot: parentRoot}
	hasWaited := func(answer sourceEpoch) bool { return time.Since(answer.readTime) >= t.getComparisonTimeout() }
	switch {
	case len(sealed) > 0:
		return findMajority(undecided, sealed)
	case len(unsealed) > 0 && (isComplete || slices.ContainsFunc(unsealed, hasWaited)):
		return findMajority(undecided, unsealed)
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("the checkpoints of epoch %d are being read", epoch)
}

// findMajority returns the checkpoints for a claim that lacks them, or a DisagreementError.
func findMajority(claim Claim, answers []sourceEpoch) ([]protocol.Hash, error) {
	var roots []protocol.Hash
	for _, candidate := range answers {
		voteCount := 0
		for _, answer := range answers {
			if slices.Equal(answer.Checkpoints, candidate.Checkpoints) {
				voteCount++
			}
		}
		if 2*voteCount > len(answers) {
			return candidate.Checkpoints, nil
		}
		roots = append(roots, candidate.GetRoot())
	}
	claim.Checkpoints = answers[0].Checkpoints
	var segment protocol.Uint64
	differs := func(answer sourceEpoch) bool { return answer.Checkpoints[segment] != claim.Checkpoints[segment] }
	for !slices.ContainsFunc(answers, differs) {
		segment++
	}
	return nil, &DisagreementError{
		Epoch: claim.Epoch, Segment: segment, InputsRoot: claim.InputsRoot, PreRoot: claim.GetPreRoot(segment),
		roots: roots,
	}
}

// DisagreementError is an ErrNodesDisagree. It names the first segment after which the nodes have different roots.
type DisagreementError struct {
	Epoch, Segment      protocol.Uint64
	InputsRoot, PreRoot protocol.Hash

	roots []protocol.Hash
}

// Unwrap returns ErrNodesDisagree.
func (e *DisagreementError) Unwrap() error { return ErrNodesDisagree }

func (e *DisagreementError) Error() string {
	return fmt.Sprintf("%s: epoch %d has the roots %v", ErrNodesDisagree, e.Epoch, e.roots)
}
