package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"arbiter/internal/node/archive"
	"arbiter/internal/node/replica"
	"arbiter/internal/ops/governance"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// ErrForgedGovernance means that the governors have not signed the rules in an archive.
var ErrForgedGovernance = errors.New("the archive's governance history is forged")

// loadArchive must run under storage.Catch. An archive has only committed entries.
func (s *source) loadArchive(ctx context.Context, options *RestoreOptions) error {
	readOptions := archive.ReadOptions{
		URL: options.SourcePath, GenesisHash: s.domain.GenesisHash,
		ClusterID: options.ClusterID, UntilIndex: options.UntilIndex,
	}
	var replayer *replica.Replayer
	report, err := archive.Read(ctx, readOptions, func(backup io.Reader) (machine archive.Machine, err error) {
		s.state.deleteAll() // It can hold a part of a newer snapshot that was damaged.
		replayer, err = s.loadBackup(backup)
		return replayer, err
	})
	if err != nil {
		return err
	}
	s.archiveReport = &report
	s.setMembership(replayer.GetMembers())
	if err := s.verifyGovernance(); err != nil {
		return err
	}
	// A snapshot's certificate can be that of a later state, if its voter was catching up.
	certificates := []protocol.Root{s.certificate, report.Certificate}
	s.certificate = protocol.Root{}
	for _, certificate := range certificates {
		resolved := tournament.NewArchive(s.domain, s.state).GetRoot(certificate.Epoch)
		if resolved == nil || certificate.Epoch <= s.certificate.Epoch {
			continue
		}
		if err := s.verifyCertificate(certificate, *resolved, options.Signers); err != nil {
			return err
		}
		s.certificate = certificate
	}
	return nil
}

// verifyCertificate checks that a majority of some set of the cluster's signers has signed the state's root. Its claim
// ID commits to all earlier roots.
func (s *source) verifyCertificate(certificate, resolved protocol.Root, signers []protocol.Address) error {
	if s.domain.HashRoot(certificate) != s.domain.HashRoot(resolved) {
		return fmt.Errorf("%w: epoch %d has claim %s in the certificate, but claim %s in the state",
			protocol.ErrInvalidCertificate, certificate.Epoch, certificate.ClaimID, resolved.ClaimID)
	}
	hasSigned := func(set protocol.SignerChange) bool {
		return s.domain.VerifyCertificate(certificate, set.Signers) == nil
	}
	if !slices.ContainsFunc(s.signerChanges, hasSigned) && !hasSigned(protocol.SignerChange{Signers: signers}) {
		return fmt.Errorf("%w: epoch %d is signed by no majority of the cluster's signers or the given signers",
			protocol.ErrInvalidCertificate, certificate.Epoch)
	}
	return nil
}

// verifyGovernance checks that the governors in force have signed each action, and that the actions yield the state's
// rules.
func (s *source) verifyGovernance() error {
	history := appendRemainingItems(nil, tournament.NewArchive(s.domain, s.state).GetGovernance)
	machine := tournament.Open(s.domain, s.state)
	rules, err := tournament.ReplayGovernance(s.domain, history, machine.Summary().NowMs)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrForgedGovernance, err)
	}
	if field := s.findRuleDifference(rules, machine.GetRules()); field != "" {
		return fmt.Errorf("%w: its %s do not follow from its %d actions", ErrForgedGovernance, field, len(history))
	}
	return nil
}

// findRuleDifference returns "" if stored has all that the replayed actions yield. An operator can revoke further
// certificates without an action.
func (s *source) findRuleDifference(replayed, stored protocol.Rules) string {
	isSameAction := func(a, b protocol.GovernanceRecord) bool {
		return s.domain.HashGovernance(&a.Governance) == s.domain.HashGovernance(&b.Governance)
	}
	switch {
	case replayed.GovernanceCount != stored.GovernanceCount, replayed.Parameters.Hash() != stored.Parameters.Hash():
		return "parameters"
	case !slices.EqualFunc(replayed.PendingChanges, stored.PendingChanges, isSameAction):
		return "pending changes"
	case !slices.Equal(replayed.RevokedKeys, stored.RevokedKeys):
		return "revoked keys"
	case len(governance.Subtract(replayed.RevokedCertificates, stored.RevokedCertificates)) > 0:
		return "revoked certificates"
	}
	return ""
}
