package backup

import (
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/platform/config"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// ErrUnlinkedRoot means that a recorded root may belong to another fork than the roots before it.
var ErrUnlinkedRoot = errors.New("no checkpoints link a recorded root to the previous one")

// selectTrustedRoots returns the roots from which the restored voters can verify all earlier ones: the last that L1
// confirms, the last recorded one, each one without checkpoints, and the parent of such a root.
//
// The source may be forged, and with it the members, so only options.Signers can vouch for a certificate here.
// Each voter checks any other against its own configuration.
func selectTrustedRoots(
	options *RestoreOptions, archive tournament.Archive, roots []protocol.Root, ruleVersion protocol.Uint64,
) (trusted []protocol.Root, err error) {
	isLinked := func(index int) bool {
		if index == len(roots) {
			return false
		}
		parent := archive.GetRoot(roots[index].Epoch - 1)
		return parent != nil && roots[index].Extends(parent.ClaimID, archive.GetCheckpoints(roots[index].ClaimID))
	}
	var history config.TrustedHistory
	if options.Deployment != nil {
		history, err = config.LoadTrustedHistory(options.Deployment.Directory, options.Domain.GenesisHash)
		if err != nil {
			return nil, err
		}
	}
	// Bridges of the earlier versions record no checkpoints.
	requiresLinks := ruleVersion >= protocol.RuleVersion3
	for index, root := range roots {
		if requiresLinks && !options.TrustsUnlinkedRoots && !isLinked(index) && !isLinkTrusted(history, archive, root) {
			return nil, fmt.Errorf("epoch %d: %w: omit a record that an attacker may have written, "+
				"or pass --trust-unlinked-roots", root.Epoch, ErrUnlinkedRoot)
		}
		if len(root.Signatures) == 0 || (isLinked(index) && isLinked(index+1)) {
			continue
		}
		trusted = append(trusted, removeVerifiedSignatures(options, root))
	}
	if root := findLastRootOnL1(options, archive); root.Epoch > 0 {
		trusted = append(trusted, root)
	}
	return trusted, nil
}

// isLinkTrusted reports whether history has root and the archive's previous one, as a bridge requires of such a pair.
func isLinkTrusted(history config.TrustedHistory, archive tournament.Archive, root protocol.Root) bool {
	isTrusted := func(expected *protocol.Root) bool {
		return expected != nil && slices.ContainsFunc(history.Roots, func(trusted protocol.Root) bool {
			return trusted.Epoch == expected.Epoch && trusted.Root == expected.Root &&
				trusted.ClaimID == expected.ClaimID && len(trusted.Signatures) == 0
		})
	}
	return isTrusted(&root) && (root.Epoch == 1 || isTrusted(archive.GetRoot(root.Epoch-1)))
}

// removeVerifiedSignatures leaves a certificate for each voter to verify, unless it is that of options.Signers.
func removeVerifiedSignatures(options *RestoreOptions, root protocol.Root) protocol.Root {
	if options.Domain.VerifyCertificate(root, options.Signers) == nil {
		root.Signatures = nil
	}
	return root
}

// findLastRootOnL1 returns the last root of the archive whose claim ID commits only to roots that L1 has accepted.
func findLastRootOnL1(options *RestoreOptions, archive tournament.Archive) protocol.Root {
	last := *archive.GetRoot(0)
	for {
		next := archive.GetRoot(last.Epoch + 1)
		if next == nil || next.Epoch != last.Epoch+1 {
			return last
		}
		accepted, exists := options.L1Roots[options.Domain.EpochEndBlock(next.Epoch)]
		if !exists || accepted != next.Root || !next.Extends(last.ClaimID, archive.GetCheckpoints(next.ClaimID)) {
			return last
		}
		last = *next
	}
}
