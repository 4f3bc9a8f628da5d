package audit_test

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/audit"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

// fixture is a replica with 2 resolved epochs, a withdrawal, a refund, and these eliminations: 1 and 2 share a claim
// and a fault proof, and 3 lost to a validity proof.
type fixture struct {
	*nodetest.Deployment
	server *nodetest.Server
	honest *protocol.Signer
	tip    nodetest.Claim
}

func (f *fixture) submitAll(t *testing.T, submissions ...*protocol.Submission) {
	for _, submission := range submissions {
		_, err := f.server.Client.Submit(t.Context(), submission)
		require.NoError(t, err)
	}
}

func (f *fixture) bondSigner(t *testing.T) *protocol.Signer {
	signer := protocol.GenerateSigner()
	f.submitAll(t, f.SignBond(signer.Address()))
	return signer
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Deployment: nodetest.NewDeployment(t)}
	f.server = nodetest.Start(t, f.Domain)
	first, wrong := f.ComputeChild(f.GetGenesisClaim()), f.GenerateFaultyChild(f.GetGenesisClaim())
	f.honest, f.tip = f.bondSigner(t), f.ComputeChild(first)
	attacker := f.bondSigner(t)
	f.submitAll(t, f.SignSeal(1), f.SignSeal(2), f.SignProposal(f.honest, first, 0), f.SignProposal(f.honest, f.tip, 0),
		f.SignProposal(attacker, wrong, 1), f.SignProposal(f.bondSigner(t), wrong, 2),
		f.SignProposal(f.bondSigner(t), f.GenerateFaultyChild(first), 3),
		f.SignFaultProof(f.honest, first, wrong.ID),
		f.SignValidityProof(f.honest, f.tip),
		f.SignValidityProof(f.honest, first),
		f.SignBond(attacker.Address()),
		f.Sign(f.bondSigner(t), protocol.Submission{Withdraw: &protocol.Withdraw{Version: 1}}))
	return f
}

func (f *fixture) runAudit(t *testing.T, intercept func(result any) error) (audit.Report, error) {
	return audit.Run(
		t.Context(), interceptedSource{f.server.Client, intercept}, f.Domain, f.server.Replica.GetSigners())
}

// interceptedSource passes a pointer to each result to intercept.
type interceptedSource struct {
	*client.Client
	intercept func(result any) error
}

func interceptCall[T, A any](
	ctx context.Context, s interceptedSource, call func(context.Context, A) (T, error), argument A,
) (T, error) {
	result, err := call(ctx, argument)
	if err == nil {
		err = s.intercept(&result)
	}
	return result, err
}

func interceptPage[T any](
	ctx context.Context, s interceptedSource, getPage client.PageFunc[T], cursor protocol.Uint64,
) (protocol.Page[T], error) {
	page, err := getPage(ctx, cursor, 0)
	if err == nil {
		err = s.intercept(&page.Items)
	}
	return page, err
}

func (s interceptedSource) GetAccounts(
	ctx context.Context, cursor protocol.Uint64, _ int,
) (protocol.Page[protocol.Account], error) {
	return interceptPage(ctx, s, s.Client.GetAccounts, cursor)
}

func (s interceptedSource) GetRoots(
	ctx context.Context, cursor protocol.Uint64, _ int,
) (protocol.Page[protocol.Root], error) {
	return interceptPage(ctx, s, s.Client.GetRoots, cursor)
}

func (s interceptedSource) GetDeposits(
	ctx context.Context, cursor protocol.Uint64, _ int,
) (protocol.Page[protocol.DepositRecord], error) {
	return interceptPage(ctx, s, s.Client.GetDeposits, cursor)
}

func (s interceptedSource) GetPayouts(
	ctx context.Context, cursor protocol.Uint64, _ int,
) (protocol.Page[protocol.Payout], error) {
	return interceptPage(ctx, s, s.Client.GetPayouts, cursor)
}

func (s interceptedSource) GetReleases(
	ctx context.Context, cursor protocol.Uint64, _ int,
) (protocol.Page[protocol.ReleaseRecord], error) {
	return interceptPage(ctx, s, s.Client.GetReleases, cursor)
}

func (s interceptedSource) GetPackedReleases(
	ctx context.Context, cursor protocol.Uint64, _ int,
) (protocol.Page[protocol.ReleaseRecord], error) {
	return interceptPage(ctx, s, s.Client.GetPackedReleases, cursor)
}

func (s interceptedSource) GetGovernance(
	ctx context.Context, cursor protocol.Uint64, _ int,
) (protocol.Page[protocol.GovernanceRecord], error) {
	return interceptPage(ctx, s, s.Client.GetGovernance, cursor)
}

func (s interceptedSource) GetEvidence(ctx context.Context, number protocol.Uint64) (*protocol.Evidence, error) {
	return interceptCall(ctx, s, s.Client.GetEvidence, number)
}

func (s interceptedSource) GetEpoch(ctx context.Context, epoch protocol.Uint64) (protocol.Epoch, error) {
	return interceptCall(ctx, s, s.Client.GetEpoch, epoch)
}

func (s interceptedSource) GetClaim(ctx context.Context, id protocol.Hash) (*protocol.Claim, error) {
	return interceptCall(ctx, s, s.Client.GetClaim, id)
}

func (s interceptedSource) GetCheckpoints(ctx context.Context, id protocol.Hash) ([]protocol.Hash, error) {
	return interceptCall(ctx, s, s.Client.GetCheckpoints, id)
}

// changeResults returns an interceptor that changes each result of type T.
func changeResults[T any](change func(*T)) func(any) error {
	return func(result any) error {
		if typed, ok := result.(*T); ok {
			change(typed)
		}
		return nil
	}
}

func changeItem[T any](index int, change func(*T)) func(any) error {
	return changeResults(func(items *[]T) { change(&(*items)[index]) })
}

func dropItem[T any](index int) func(any) error {
	return changeResults(func(items *[]T) { *items = append((*items)[:index], (*items)[index+1:]...) })
}

func changeEvidence(number protocol.Uint64, change func(*protocol.Evidence)) func(any) error {
	return changeResults(func(evidence **protocol.Evidence) {
		if (*evidence).Number == number {
			change(*evidence)
		}
	})
}

func listSubjects(findings []audit.Finding) (subjects []string) {
	for _, finding := range findings {
		subjects = append(subjects, fmt.Sprint(finding.Subject, " ", finding.Number))
	}
	return subjects
}

func TestCorrectHistoryPassesWhileItGrows(t *testing.T) {
	f := newFixture(t)
	attacker, correct, wrong := f.bondSigner(t), f.ComputeChild(f.tip), f.GenerateFaultyChild(f.tip)
	report, err := f.runAudit(t, changeResults(func(accounts *[]protocol.Account) {
		f.submitAll(t, f.SignSeal(3), f.SignBond(f.honest.Address()), f.SignProposal(attacker, wrong, 0),
			f.SignProposal(f.bondSigner(t), correct, 0), f.SignValidityProof(f.honest, correct))
		page, err := f.server.Client.GetAccounts(t.Context(), 0, 0)
		require.NoError(t, err)
		*accounts = page.Items
	}))
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Empty(t, report.Unverified)
	require.EqualValues(t, 8, report.Summary.PayoutCount)
}

func TestEachFalsifiedRecordIsAViolation(t *testing.T) {
	f := newFixture(t)
	first, oneWei := f.ComputeChild(f.GetGenesisClaim()), protocol.NewAmount(1)
	for _, test := range []struct {
		name, expected string
		intercept      func(any) error
	}{
		{"missing root", "root 1", dropItem[protocol.Root](0)},
		{"missing last root", "root 2", dropItem[protocol.Root](1)},
		{"no certificate", "root 1", changeItem(0, func(r *protocol.Root) { r.Signatures = nil })},
		{"block number", "root 2", changeItem(1, func(r *protocol.Root) { r.L2BlockNumber++ })},
		{"inner checkpoint", "root 2", changeItem(0, func(h *protocol.Hash) { h[0]++ })},
		{"last checkpoint", "root 2", dropItem[protocol.Hash](3)},
		{"no evidence", "elimination 1", changeResults(func(e **protocol.Evidence) { *e = nil })},
		{"evidence of another", "elimination 1", changeEvidence(1, func(e *protocol.Evidence) { e.Account[0]++ })},
		{"unsigned proposal", "elimination 2", changeEvidence(2, func(e *protocol.Evidence) {
			e.Proposal.Propose.Nonce++
		})},
		{"empty proposal", "elimination 2", changeEvidence(2, func(e *protocol.Evidence) { e.Proposal.Propose = nil })},
		{
			"other proposal",
			"elimination 2",
			changeEvidence(2, func(e *protocol.Evidence) { e.Proposal = *f.SignProposal(f.honest, first, 0) }),
		},
		{"no receipt", "elimination 1", changeEvidence(1, func(e *protocol.Evidence) { e.Receipt = nil })},
		{"forged receipt", "elimination 2", changeEvidence(2, func(e *protocol.Evidence) { e.Receipt.PostRoot[0]++ })},
		{
			"agreeing receipt",
			"elimination 1",
			changeEvidence(1, func(e *protocol.Evidence) { e.Receipt = &f.SignReceipts(first, e.Beneficiary)[0] }),
		},
		{
			"other epoch",
			"elimination 1",
			changeEvidence(1, func(e *protocol.Evidence) { e.Receipt = &f.SignReceipts(f.tip, e.Beneficiary)[3] }),
		},
		{
			"other beneficiary",
			"elimination 1",
			changeEvidence(1, func(e *protocol.Evidence) { e.Receipt = &f.SignReceipts(first, e.Account)[3] }),
		},
		{"other seal", "elimination 3", changeResults(func(e *protocol.Epoch) { e.InputsRoot[0]++ })},
		{"other parent root", "elimination 3", changeResults(func(c **protocol.Claim) { (*c).Root[0]++ })},
		{"other parent epoch", "elimination 1", changeResults(func(c **protocol.Claim) { (*c).Epoch++ })},
		{
			"validity of itself",
			"elimination 3",
			changeEvidence(3, func(e *protocol.Evidence) { e.Validity.ClaimID = e.ClaimID }),
		},
		{"missing deposit", "deposit 2", dropItem[protocol.DepositRecord](1)},
		{
			"repeated deposit ID",
			"deposit 2",
			changeResults(func(d *[]protocol.DepositRecord) { (*d)[1].DepositID = (*d)[0].DepositID }),
		},
		{"deposit amount", "ledger 0", changeItem(0, func(d *protocol.DepositRecord) { d.Amount = oneWei })},
		{"forfeit without funds", "elimination 1", changeItem(1, func(d *protocol.DepositRecord) {
			d.Amount = oneWei
		})},
		{"reward recipient", "payout 1", changeItem(0, func(p *protocol.Payout) { p.Recipient[0]++ })},
		{"treasury amount", "payout 2", changeItem(1, func(p *protocol.Payout) { p.Amount = oneWei })},
		{"missing refund", "payout 7", dropItem[protocol.Payout](6)},
		{"withdrawal recipient", "payout 8", changeItem(7, func(p *protocol.Payout) { p.Recipient[0]++ })},
		{
			"reward without elimination",
			"payout 8",
			changeItem(7, func(p *protocol.Payout) { p.Kind = protocol.PayoutReward }),
		},
		{"balance", "account 0", changeItem(0, func(a *protocol.Account) { a.Balance = oneWei })},
		{"missing account", "account 0", dropItem[protocol.Account](0)},
	} {
		report, err := f.runAudit(t, test.intercept)
		require.NoError(t, err, test.name)
		require.Contains(t, listSubjects(report.Violations), test.expected, test.name)
	}
}

func TestMissingContextIsUnverifiedAndNoViolation(t *testing.T) {
	f := newFixture(t)
	for expected, intercept := range map[string]func(any) error{
		"elimination 3": changeResults(func(c **protocol.Claim) { *c = nil }),
		"root 2":        changeResults(func(checkpoints *[]protocol.Hash) { *checkpoints = nil }),
	} {
		report, err := f.runAudit(t, intercept)
		require.NoError(t, err)
		require.Empty(t, report.Violations)
		require.Contains(t, listSubjects(report.Unverified), expected)
	}
}

func TestFailedReadFailsTheAudit(t *testing.T) {
	f := newFixture(t)
	for _, failing := range []any{
		new([]protocol.Account),
		new([]protocol.DepositRecord),
		new([]protocol.Payout),
		new([]protocol.Root),
		new([]protocol.Hash),
		new(*protocol.Evidence), new(*protocol.Claim), new(protocol.Epoch),
	} {
		_, err := f.runAudit(t, func(result any) error {
			if fmt.Sprintf("%T", result) == fmt.Sprintf("%T", failing) {
				return io.ErrClosedPipe
			}
			return nil
		})
		require.ErrorIs(t, err, io.ErrClosedPipe, "%T", failing)
	}
}
