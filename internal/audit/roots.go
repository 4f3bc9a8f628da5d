package audit

import (
	"context"

	"arbiter/client"
	"arbiter/protocol"
)

// chainLink is a root and the claim ID of the epoch before it.
type chainLink struct {
	parentID protocol.Hash
	root     protocol.Root
}

func (a *auditor) checkRoots(ctx context.Context) error {
	roots, err := client.CollectItems(ctx, a.source.GetRoots, 1)
	if err != nil {
		return err
	}
	checkNumbering(a, SubjectRoot, roots, a.Summary.ResolvedEpoch,
		func(r protocol.Root) protocol.Uint64 { return r.Epoch })
	var links []chainLink
	last := protocol.Root{ClaimID: a.domain.GenesisHash, Root: a.domain.GenesisRoot}
	for _, root := range takeFirst(roots, a.Summary.ResolvedEpoch) {
		links = append(links, chainLink{last.ClaimID, root})
		last = root
	}
	if last.ClaimID != a.Summary.ResolvedClaimID || last.Root != a.Summary.ResolvedRoot {
		a.addViolationf(SubjectRoot, last.Epoch,
			"the summary has root %s of claim %s, but the list has root %s of claim %s",
			a.Summary.ResolvedRoot, a.Summary.ResolvedClaimID, last.Root, last.ClaimID)
	}
	return checkConcurrently(ctx, links, a.checkLink)
}

func (a *auditor) checkLink(ctx context.Context, link chainLink) error {
	root := link.root
	if err := a.domain.VerifyCertificate(root, a.signers); err != nil {
		a.addViolationf(SubjectRoot, root.Epoch, "%v", err)
	}
	if expected := a.domain.EpochEndBlock(root.Epoch); root.L2BlockNumber != expected {
		a.addViolationf(SubjectRoot, root.Epoch, "l2BlockNumber is %d, expected %d", root.L2BlockNumber, expected)
	}
	checkpoints, err := a.source.GetCheckpoints(ctx, root.ClaimID)
	switch {
	case err != nil:
		return err
	case checkpoints == nil:
		a.addFinding(&a.Unverified, SubjectRoot, root.Epoch,
			"no checkpoints link it to its parent, as when a restore took it from the bridge")
	case len(checkpoints) != a.domain.SegmentCount() || checkpoints[len(checkpoints)-1] != root.Root:
		a.addViolationf(SubjectRoot, root.Epoch, "root %s is not checkpoint %d of claim %s",
			root.Root, a.domain.SegmentCount(), root.ClaimID)
	case protocol.ComputeClaimID(link.parentID, checkpoints) != root.ClaimID:
		a.addViolationf(SubjectRoot, root.Epoch,
			"claim ID %s is not the hash of its checkpoints and the previous claim %s", root.ClaimID, link.parentID)
	}
	return nil
}
