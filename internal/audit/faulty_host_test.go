package audit_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/agent/agenttest"
	"arbiter/internal/audit"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// uncertifiedSource retries each read of roots until its context ends, as a client does while the voters don't sign.
type uncertifiedSource struct{ *client.Client }

func (uncertifiedSource) GetRoots(ctx context.Context, _ protocol.Uint64, _ int) (protocol.Page[protocol.Root], error) {
	<-ctx.Done()
	return protocol.Page[protocol.Root]{}, ctx.Err()
}

func TestWrongRootWithoutACertificateIsAViolation(t *testing.T) {
	t.Parallel()
	e := agenttest.NewEnvironment(t, 20*time.Millisecond)
	e.RequireAccepted(e.SignSeal(1), e.SignProposal(e.BondIdentity(), e.GenerateFaultyChild(e.Claims[0]), 0))
	e.WaitUntil(func() bool {
		summary, _ := e.Client.GetSummary(t.Context())
		return summary.ResolvedEpoch == 1
	})
	rollup, err := opstack.NewClient(e.Config.RollupURL, &e.Domain.Genesis)
	require.NoError(t, err)
	t.Cleanup(rollup.Close)
	source := uncertifiedSource{e.Client}
	check := audit.NewRollupCheck(source, rollup)
	report, err := audit.Run(t.Context(), source, e.Domain, e.Replica.GetSigners(), check)
	require.NoError(t, err)
	require.Equal(t, []string{"root 1"}, listSubjects(report.Violations))
	require.Equal(t, []string{"root 1"}, listSubjects(report.Unverified))
	require.EqualValues(t, 1, report.FirstUncertifiedEpoch)

	checkPortal := func(_ context.Context, report *audit.Report) error {
		report.Violations = append(report.Violations, audit.Finding{Subject: "portal"})
		return nil
	}
	check = audit.NewRollupCheck(e.Client, rollup)
	report, err = audit.Run(t.Context(), e.Client, e.Domain, e.Replica.GetSigners(), checkPortal, check)
	require.NoError(t, err)
	require.Equal(t, []string{"root 1", "portal 0"}, listSubjects(report.Violations))
}

func TestEliminationUnderAVoidedSealIsUnverified(t *testing.T) {
	governor := protocol.GenerateSigner()
	f := &fixture{Deployment: nodetest.NewDeployment(t, func(genesis *protocol.Genesis) {
		genesis.RuleVersion = protocol.RuleVersion3
		genesis.NoticePeriodMs = 1
		genesis.Governors = []protocol.Address{governor.Address()}
		genesis.GovernorThreshold = 1
	})}
	f.server = nodetest.Start(t, f.Domain)
	correct, wrong := f.ComputeChild(f.GetGenesisClaim()), f.GenerateFaultyChild(f.GetGenesisClaim())
	f.submitAll(t, f.SignSeal(1), f.SignProposal(f.bondSigner(t), wrong, 0))
	f.submitAll(t, f.SignFaultProof(governor, correct, wrong.ID))
	action := protocol.Governance{Number: 1, Revoke: &protocol.Revocation{
		Keys: []protocol.Address{f.Domain.Sequencer}, Compromised: true,
	}}
	action.Signatures = []protocol.Signature{governor.SignDigest(f.Domain.HashGovernance(&action))}
	revocation := f.Sign(governor, protocol.Submission{Governance: &action})
	revokeDuringAudit := changeEvidence(1, func(*protocol.Evidence) { f.submitAll(t, revocation) })

	// The second audit starts after the revocation.
	for _, intercept := range []func(any) error{revokeDuringAudit, func(any) error { return nil }} {
		report, err := f.runAudit(t, intercept)
		require.NoError(t, err)
		require.Empty(t, report.Violations)
		require.Equal(t, []string{"elimination 1"}, listSubjects(report.Unverified))
	}
}
