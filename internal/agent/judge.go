package agent

import (
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// All methods in this file require the tracker's mutex.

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
		checkpoints, err := t.getMajorityCheckpoints(epoch, view.Chain.LastRoot)
		if err := errors.Join(err, t.checkParent()); err != nil {
			view.Err = err
			break
		}
		view.Chain.AppendSealedEpoch(t.seals[epoch], checkpoints)
	}
	if view.Chain.LastEpoch > startEpoch {
		t.notifyWatchers()
	}
}

// getMajorityCheckpoints returns the checkpoints that a majority of the nodes computes from parentRoot and the sealed
// inputs.
func (t *Tracker) getMajorityCheckpoints(epoch protocol.Uint64, parentRoot protocol.Hash) ([]protocol.Hash, error) {
	seal, isKnown := t.seals[epoch]
	if !isKnown {
		return nil, fmt.Errorf("the seal of epoch %d has not been read", epoch)
	}
	var answers []opstack.Vote[[]protocol.Hash]
	var errs []error
	for _, s := range t.sources {
		checkpoints, err := s.getCheckpoints(epoch, parentRoot, seal)
		if err == nil {
			vote := opstack.Vote[[]protocol.Hash]{NodeID: s.epochs[epoch].nodeID, Answer: checkpoints}
			answers = append(answers, vote)
		}
		errs = append(errs, err)
	}
	if checkpoints, exists := opstack.FindMajority(answers, len(t.sources), slices.Equal); exists {
		return checkpoints, nil
	}
	if len(answers) > 0 {
		errs = append(errs, opstack.CheckDistinctNodes(answers),
			fmt.Errorf("%w: %d of %d have epoch %d", opstack.ErrNoMajority, len(answers), len(t.sources), epoch))
	}
	return nil, errors.Join(errs...)
}

// isTrueForMajority reports whether condition holds for a majority of the configured nodes.
func (t *Tracker) isTrueForMajority(condition func(*source) bool) bool {
	var ids []opstack.NodeID
	for _, s := range t.sources {
		if condition(s) {
			ids = append(ids, s.nodeID)
		}
	}
	return opstack.IsMajority(opstack.CountDistinctNodes(ids), len(t.sources))
}

// findRootMismatch returns an ErrOtherChain if s contradicts the resolved root or the chain's claim of that epoch.
func (t *Tracker) findRootMismatch(s *source, epoch protocol.Uint64) error {
	if epoch == t.resolved.LastEpoch {
		return s.checkRoot(epoch, t.resolved.LastRoot)
	}
	claim := t.view.Chain.FindClaim(epoch)
	if _, hasAnswer := s.epochs[epoch]; claim == nil || !hasAnswer {
		return nil
	}
	checkpoints, err := s.getCheckpoints(epoch, claim.ParentRoot, claim.InputsRoot)
	if err == nil && !slices.Equal(checkpoints, claim.Checkpoints) {
		return fmt.Errorf("%w: %s has other checkpoints for epoch %d than claim %s",
			ErrOtherChain, s.node, epoch, claim.ID)
	}
	return err
}

// discardIfOutvoted discards the chain if a majority contradicts it in one of the epochs. A minority never does, so a
// node that keeps changing its answers can't interrupt a prover's jobs.
func (t *Tracker) discardIfOutvoted(firstEpoch, lastEpoch protocol.Uint64) {
	for epoch := firstEpoch; epoch <= lastEpoch && t.view.isVerified; epoch++ {
		if t.isTrueForMajority(func(s *source) bool { return t.findRootMismatch(s, epoch) != nil }) {
			t.discardConclusions()
		}
	}
}
