package audit_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/agenttest"
	"arbiter/internal/audit"
	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

func TestEveryRootIsComparedWithTheRollup(t *testing.T) {
	e := agenttest.NewEnvironment(t, 20*time.Millisecond)
	proposer := e.BondIdentity()
	wrong := e.GenerateFaultyChild(e.Claims[0])
	correct := e.Claims[2]
	correct.Parent = wrong.ID
	e.RequireAccepted(e.SignSeal(1), e.SignSeal(2))
	e.RequireAccepted(e.SignProposal(proposer, wrong, 0), e.SignProposal(proposer, correct, 0))
	for _, err := range e.Client.StreamRoots(t.Context(), 2) {
		require.NoError(t, err)
		break
	}
	endOfEpoch1 := e.Domain.EpochEndBlock(1)
	for name, test := range map[string]struct {
		nodes    []rollupproxy.Faults
		isPruned bool
	}{
		"slow node":          {nodes: []rollupproxy.Faults{{HidesEpochs: true, OutputDelay: 50 * time.Millisecond}}},
		"broken node":        {nodes: []rollupproxy.Faults{{CloseInterval: 1}, {}, {}}},
		"other chain":        {nodes: []rollupproxy.Faults{{ForkBlock: endOfEpoch1 + 1, FinalizesFork: true}, {}, {}}},
		"pruned checkpoints": {nodes: []rollupproxy.Faults{{FirstRetainedBlock: endOfEpoch1}}},
		"one pruned node":    {nodes: []rollupproxy.Faults{{FirstRetainedBlock: endOfEpoch1 + 1}, {}, {}}},
		"pruned root":        {nodes: []rollupproxy.Faults{{FirstRetainedBlock: endOfEpoch1 + 1}}, isPruned: true},
	} {
		var urls []string
		for _, faults := range test.nodes {
			proxy, err := rollupproxy.Listen(e.Config.RollupURL, &e.Domain.Genesis)
			require.NoError(t, err)
			t.Cleanup(proxy.Close)
			proxy.SetFaults(faults)
			urls = append(urls, proxy.URL)
		}
		rollup, err := opstack.NewFailoverClient(urls, &e.Domain.Genesis)
		require.NoError(t, err)
		t.Cleanup(rollup.Close)
		check := audit.NewRollupCheck(e.Client, rollup)
		report, err := audit.Run(t.Context(), e.Client, e.Domain, e.Replica.GetSigners(), check)
		require.NoError(t, err, name)
		require.Equal(t, []string{"root 1"}, listSubjects(append(report.Violations, report.Unverified...)), name)
		require.Equal(t, test.isPruned, len(report.Violations) == 0, name)
	}
}

func TestNodeThatForkedInAnEarlierEpochMakesNoCorrectRootWrong(t *testing.T) {
	e := agenttest.NewEnvironment(t, 20*time.Millisecond)
	proposer := e.BondIdentity()
	e.RequireAccepted(e.SignSeal(1), e.SignSeal(2))
	e.RequireAccepted(e.SignProposal(proposer, e.Claims[1], 0), e.SignProposal(proposer, e.Claims[2], 0))
	e.WaitUntil(func() bool {
		summary, _ := e.Client.GetSummary(t.Context())
		return summary.ResolvedEpoch == 2
	})
	forked, err := rollupproxy.Listen(e.Config.RollupURL, &e.Domain.Genesis)
	require.NoError(t, err)
	t.Cleanup(forked.Close)
	forked.SetFaults(rollupproxy.Faults{ForkBlock: 1, FinalizesFork: true})
	urls := []string{forked.URL, e.Config.RollupURL + "/second", e.Config.RollupURL + "/third"}
	rollup, err := opstack.NewFailoverClient(urls, &e.Domain.Genesis)
	require.NoError(t, err)
	t.Cleanup(rollup.Close)
	comparison, err := audit.CompareRoots(t.Context(), e.Client, rollup, 1, 2)
	require.NoError(t, err)
	require.EqualValues(t, 2, comparison.Last.Epoch)
	require.Empty(t, comparison.Wrong)
}

func TestEvidenceIsVerifiedAgainstTheParametersOfItsTime(t *testing.T) {
	governor := protocol.GenerateSigner()
	f := &fixture{Deployment: nodetest.NewDeployment(t, func(genesis *protocol.Genesis) {
		genesis.RuleVersion = protocol.RuleVersion2
		genesis.NoticePeriodMs = 1
		genesis.Governors = []protocol.Address{governor.Address()}
		genesis.GovernorThreshold = 1
	})}
	f.server = nodetest.Start(t, f.Domain)
	f.submitAll(t, f.SignSeal(1))
	correct := f.ComputeChild(f.GetGenesisClaim())
	proposeWrongClaim := func() protocol.Hash {
		wrong := f.GenerateFaultyChild(f.GetGenesisClaim())
		f.submitAll(t, f.SignProposal(f.bondSigner(t), wrong, 0))
		return wrong.ID
	}
	applyAction := func(action protocol.Governance) {
		action.Signatures = []protocol.Signature{governor.SignDigest(f.Domain.HashGovernance(&action))}
		f.submitAll(t, f.Sign(governor, protocol.Submission{Governance: &action}))
		require.Eventually(t, func() bool {
			summary, err := f.server.Client.GetSummary(t.Context())
			return err == nil && summary.PendingChangeCount == 0
		}, time.Minute, 5*time.Millisecond)
	}
	oldProof := f.SignFaultProof(governor, correct, proposeWrongClaim())
	f.submitAll(t, oldProof)
	laterTarget := proposeWrongClaim()
	f.Executor = protocol.GenerateSigner()
	parameters := f.Domain.GetInitialParameters()
	parameters.Executors = []protocol.Address{f.Executor.Address()}
	parameters.Treasury = protocol.Address{9}
	parameters.Bond, _ = parameters.Bond.Add(parameters.Bond)
	applyAction(protocol.Governance{Number: 1, Change: &parameters})
	newProof := f.SignFaultProof(governor, correct, laterTarget)
	f.submitAll(t, newProof)
	revocation := protocol.Revocation{Keys: parameters.Executors, Compromised: true, Executors: []protocol.Address{{8}}}
	applyAction(protocol.Governance{Number: 2, Revoke: &revocation})

	report, err := f.runAudit(t, func(any) error { return nil })
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, []string{"elimination 2"}, listSubjects(report.Unverified))
	report, err = f.runAudit(t, changeResults(func(evidence **protocol.Evidence) {
		(*evidence).Receipt = &[]*protocol.Submission{newProof, oldProof}[(*evidence).Number-1].ProveFault.Receipt
	}))
	require.NoError(t, err)
	require.Equal(t, []string{"elimination 1", "elimination 2"}, listSubjects(report.Violations))
	report, err = f.runAudit(t, changeItem(1, func(record *protocol.GovernanceRecord) { record.Signatures = nil }))
	require.NoError(t, err)
	require.Equal(t, []string{"governance 2"}, listSubjects(report.Violations))
}

func TestRepeatedReleaseIsAViolation(t *testing.T) {
	bridge := protocol.GenerateSigner()
	f := &fixture{Deployment: nodetest.NewDeployment(t, func(genesis *protocol.Genesis) {
		genesis.RuleVersion = protocol.RuleVersion2
		genesis.Bridges = []protocol.Address{bridge.Address()}
	})}
	f.server = nodetest.Start(t, f.Domain)
	for _, hash := range []protocol.Hash{{1}, {2}} {
		f.submitAll(
			t, f.Sign(bridge, protocol.Submission{Release: &protocol.Release{WithdrawalHash: hash, Imported: true}}))
	}
	for firstByte, expected := range map[byte][]string{2: nil, 1: {"release 2", "release 2"}, 3: {"release 2"}} {
		report, err := f.runAudit(t, changeItem(1, func(r *protocol.ReleaseRecord) { r.WithdrawalHash[0] = firstByte }))
		require.NoError(t, err)
		require.Equal(t, expected, listSubjects(report.Violations))
	}
}

func TestLedgerSums(t *testing.T) {
	f := newFixture(t)
	var sums audit.LedgerSums
	for name, corrupt := range map[string]func(*protocol.Summary){
		"":     func(*protocol.Summary) {},
		"held": func(s *protocol.Summary) { s.Ledger.Held = protocol.Amount{} },
		"paid": func(s *protocol.Summary) {
			s.Ledger.Held, s.Ledger.Paid = s.Ledger.Deposited, protocol.Amount{}
		},
		"deposited": func(s *protocol.Summary) {
			s.Ledger.Held, s.Ledger.Deposited = protocol.Amount{}, s.Ledger.Paid
		},
		"payout count":  func(s *protocol.Summary) { s.PayoutCount++ },
		"deposit count": func(s *protocol.Summary) { s.DepositCount-- },
	} {
		f.bondSigner(t)
		summary, err := f.server.Client.GetSummary(t.Context())
		require.NoError(t, err)
		corrupt(&summary)
		imbalance, err := sums.FindImbalance(t.Context(), f.server.Client, summary)
		require.NoError(t, err)
		require.Equal(t, name == "", imbalance == "", "%s: %s", name, imbalance)
	}
}
