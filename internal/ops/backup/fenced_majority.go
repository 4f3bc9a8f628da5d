package backup

import (
	"fmt"
	"slices"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/protocol"
)

// listLaterSignerSets returns the approved sets to which the voters may have changed after the source, oldest first.
func (s *source) listLaterSignerSets(report *RestoreReport) []protocol.SignerSet {
	sourceCount := report.Source.GovernanceCount
	sets := slices.Clone(protocol.ListApprovedSigners(report.Actions[:sourceCount]))
	if count := len(s.signerChanges); count > 0 {
		version := s.signerChanges[count-1].Version
		sets = slices.DeleteFunc(sets, func(set protocol.SignerSet) bool { return set.Version <= version })
	}
	for _, action := range report.Actions[sourceCount:] {
		sets = append(sets, action.SignerSets...)
	}
	return sets
}

// checkOldMajoritiesAreFenced returns an error if fences on a majority of NewVoters, which is all that the first start
// requires, can leave a majority of the lost cluster without one. That cluster's voters may differ from the source's.
func (p *RestorePlan) checkOldMajoritiesAreFenced(
	d *deployment.Deployment, laterSets []protocol.SignerSet, isArchive bool,
) error {
	voterCount := max(len(p.OldVoters), countVoters(d))
	for _, set := range laterSets {
		voterCount = max(voterCount, len(set.Signers))
	}
	fenceCount := protocol.Majority(len(p.NewVoters))
	if err := checkFenceCount(fenceCount, voterCount); err != nil || len(laterSets) == 0 {
		return err
	}
	err := p.checkSignersAreFenced(laterSets[len(laterSets)-1].Signers)
	if err == nil && isArchive {
		// An approved change that an archive lacks has most likely never been applied.
		err = p.checkSignersAreFenced(listSigners(p.OldVoters))
	}
	return err
}

// checkSignersAreFenced takes signers for those of the lost cluster. The host of any other old key has a fence too,
// which stops none of them.
func (p *RestorePlan) checkSignersAreFenced(signers []protocol.Address) error {
	others := governance.Subtract(listSigners(p.NewVoters), signers)
	if len(others) == len(p.NewVoters) {
		return nil // The keys in signers can't sign for the restored cluster.
	}
	otherHostCount := len(others) - len(governance.Subtract(others, p.listOldSigners()))
	return checkFenceCount(max(protocol.Majority(len(p.NewVoters))-otherHostCount, 0), len(signers))
}

func checkFenceCount(fenceCount, voterCount int) error {
	if voterCount-fenceCount < protocol.Majority(voterCount) {
		return nil
	}
	return fmt.Errorf("the lost cluster may have had %d voters, and these members can start on the hosts of only %d, "+
		"which leaves a majority without a fence: follow `arbiter init --replace-signers`, or, if a majority of "+
		"those hosts remains, name each current voter with --member", voterCount, fenceCount)
}

func countVoters(d *deployment.Deployment) (voterCount int) {
	if d == nil {
		return 0
	}
	for _, node := range d.GetInstances(deployment.Node) {
		if !node.IsNonVoting {
			voterCount++
		}
	}
	return voterCount
}
