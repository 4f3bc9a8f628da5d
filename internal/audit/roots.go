package audit

import (
	"context"
	"time"

	"arbiter/protocol"
)

// chainLink is a root and the claim ID of the epoch before it.
type chainLink struct {
	parentID protocol.Hash
	root     protocol.Root
}

func (a *auditor) checkRoots(ctx context.Context) error {
	roots, isWithheld, err := a.readCertifiedRoots(ctx)
	if err != nil {
		return err
	}
	expectedCount := a.Summary.ResolvedEpoch
	if isWithheld {
		expectedCount = protocol.Uint64(len(roots))
		a.FirstUncertifiedEpoch = expectedCount + 1
		a.addFinding(&a.Unverified, SubjectRoot, expectedCount+1, "the voters have not certified this resolved root")
	}
	checkNumbering(a, SubjectRoot, roots, expectedCount, func(r protocol.Root) protocol.Uint64 { return r.Epoch })
	var links []chainLink
	last := protocol.Root{ClaimID: a.domain.GenesisHash, Root: a.domain.GenesisRoot}
	for _, root := range takeFirst(roots, a.Summary.ResolvedEpoch) {
		links = append(links, chainLink{last.ClaimID, root})
		last = root
	}
	if !isWithheld && (last.ClaimID != a.Summary.ResolvedClaimID || last.Root != a.Summary.ResolvedRoot) {
		a.addViolationf(SubjectRoot, last.Epoch,
			"the summary has root %s of claim %s, but the list has root %s of claim %s",
			a.Summary.ResolvedRoot, a.Summary.ResolvedClaimID, last.Root, last.ClaimID)
	}
	return checkConcurrently(ctx, links, a.checkLink)
}

// readCertifiedRoots returns the roots from epoch 1. isWithheld is set if the next one stays without a certificate.
func (a *auditor) readCertifiedRoots(ctx context.Context) (roots []protocol.Root, isWithheld bool, err error) {
	for next := new(protocol.Uint64(1)); next != nil && *next <= a.Summary.ResolvedEpoch; {
		page, isWithheld, err := a.readRootPage(ctx, *next)
		if err != nil || isWithheld {
			return roots, isWithheld, err
		}
		roots = append(roots, page.Items...)
		next = page.Next
	}
	return roots, false, nil
}

// readRootPage returns the roots from epoch first. An outage times out like a withheld certificate, so isWithheld takes
// two timeouts, each followed by a summary, whose read lasts until an outage ends.
func (a *auditor) readRootPage(
	ctx context.Context, first protocol.Uint64,
) (page protocol.Page[protocol.Root], isWithheld bool, err error) {
	for _, timeout := range []time.Duration{certificateTimeout, certificateTimeout / 2} {
		pageCtx, cancel := context.WithTimeout(ctx, timeout)
		page, err = a.source.GetRoots(pageCtx, first, protocol.MaxPageSize)
		hasTimedOut := pageCtx.Err() != nil && ctx.Err() == nil
		cancel()
		if err == nil || !hasTimedOut {
			return page, false, err
		}
		if _, err := a.source.GetSummary(ctx); err != nil {
			return page, false, err
		}
	}
	return page, true, nil
}

func (a *auditor) checkCertificate(ctx context.Context, root protocol.Root) error {
	verificationError := a.domain.VerifyCertificate(root, a.signers)
	if verificationError == nil {
		return nil
	}
	reported, err := a.source.GetConfig(ctx)
	if err != nil {
		return err
	}
	if !a.domain.CanCompleteCertificate(root, a.signers, reported.Signers) {
		a.addViolationf(SubjectRoot, root.Epoch, "%v", verificationError)
		return nil
	}
	// The voters may be misreported, so the audit fails as it does for a withheld certificate.
	a.addFinding(&a.Unverified, SubjectRoot, root.Epoch,
		"the pinned signers differ from the voters, and no majority of them has signed this root yet")
	a.findingsMutex.Lock()
	defer a.findingsMutex.Unlock()
	if a.FirstUncertifiedEpoch == 0 || root.Epoch < a.FirstUncertifiedEpoch {
		a.FirstUncertifiedEpoch = root.Epoch
	}
	return nil
}

func (a *auditor) checkLink(ctx context.Context, link chainLink) error {
	root := link.root
	if err := a.checkCertificate(ctx, root); err != nil {
		return err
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
