package proposer

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/agenttest"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

func writeConfig(t *testing.T, e *agenttest.Environment, signer *protocol.Signer) Config {
	path := config.Path(filepath.Join(t.TempDir(), "key"))
	key := keys.File{Keystore: path + ".json", PasswordFile: path + ".password"}
	require.NoError(t, key.Create(signer))
	return Config{Config: e.Config, Key: key}
}

func startProposer(t *testing.T, e *agenttest.Environment, signer *protocol.Signer) *service.Runtime {
	settings := writeConfig(t, e, signer)
	return e.StartService(func(ctx context.Context, runtime *service.Runtime) error {
		return Run(ctx, settings, runtime)
	})
}

func countProposals(t *testing.T, e *agenttest.Environment, signer *protocol.Signer) int {
	account, err := e.Client.GetAccount(t.Context(), signer.Address())
	require.NoError(t, err)
	return int(account.PendingProposals)
}

func TestProposerBacksEverySealedEpochItself(t *testing.T) {
	e := agenttest.NewEnvironment(t, time.Hour)
	const epochCount = maxClaimsPerBatch + 10
	for epoch := range protocol.Uint64(epochCount) {
		e.RequireAccepted(e.SignSeal(epoch + 1))
	}
	signer := e.BondIdentity()
	// One proposal of an earlier run, and another identity's copy of a correct claim.
	e.RequireAccepted(e.SignProposal(signer, e.Claims[1], 0), e.SignProposal(e.BondIdentity(), e.Claims[2], 0))
	runtime := startProposer(t, e, signer)
	e.WaitUntil(func() bool { return runtime.CheckReadiness() == nil })
	require.Equal(t, epochCount, countProposals(t, e, signer))
	last, err := e.Client.GetClaim(t.Context(), e.Claims[epochCount].ID)
	require.NoError(t, err)
	require.Equal(t, []protocol.Address{signer.Address()}, last.Backers)
}

func TestProposerIsNotReadyWhileTheRollupLags(t *testing.T) {
	e := agenttest.NewEnvironment(t, time.Hour)
	e.SafeEpoch.Store(1)
	e.RequireAccepted(e.SignSeal(1), e.SignSeal(2))
	signer := e.BondIdentity()
	runtime := startProposer(t, e, signer)
	e.WaitUntil(func() bool {
		return errors.Is(runtime.CheckReadiness(), opstack.ErrLagging) && countProposals(t, e, signer) == 1
	})

	e.SafeEpoch.Store(2)
	e.WaitUntil(func() bool { return runtime.CheckReadiness() == nil })
	require.Equal(t, 2, countProposals(t, e, signer))
}

func TestAuditRestoresLostProposals(t *testing.T) {
	e := agenttest.NewEnvironment(t, time.Hour)
	signer := e.BondIdentity()
	e.RequireAccepted(e.SignSeal(1), e.SignSeal(2), e.SignProposal(signer, e.Claims[1], 0))
	settings := writeConfig(t, e, signer)
	e.StartService(func(ctx context.Context, runtime *service.Runtime) error {
		p, err := Connect(ctx, settings, runtime)
		if err != nil {
			return err
		}
		defer p.Close()
		view, _ := p.Tracker.Watch()
		p.Tracker.RecordBacking(view.Generation, 2, nil)
		return p.Run(ctx, p.CheckReadiness, p.ProposeClaims, p.AuditAccount)
	})
	e.WaitUntil(func() bool { return countProposals(t, e, signer) == 2 })
}

func TestProposerRefusesToStartWithoutABond(t *testing.T) {
	settings := writeConfig(t, agenttest.NewEnvironment(t, time.Hour), protocol.GenerateSigner())
	err := Run(t.Context(), settings, service.NewRuntime(slog.New(slog.DiscardHandler)))
	require.Equal(t, protocol.ReasonInsufficientBond, protocol.GetReason(err))
}

func TestEliminatedProposerKeepsRunningAndIsNotReady(t *testing.T) {
	e := agenttest.NewEnvironment(t, time.Hour)
	eliminated, wrong := e.BondIdentity(), e.GenerateFaultyChild(e.Claims[0])
	e.RequireAccepted(
		e.SignSeal(1), e.SignProposal(eliminated, wrong, 0), e.SignFaultProof(eliminated, e.Claims[1], wrong.ID),
	)
	settings := writeConfig(t, e, eliminated)
	runtime := e.StartService(func(ctx context.Context, runtime *service.Runtime) error {
		err := Run(ctx, settings, runtime)
		assert.Error(t, ctx.Err(), "the proposer has exited")
		return err
	})
	e.WaitUntil(func() bool { return protocol.GetReason(runtime.CheckReadiness()) == protocol.ReasonEliminated })
}

func TestAgentStartsWithAnyBondThatWasOnceInForce(t *testing.T) {
	e := agenttest.NewEnvironment(t, 100*time.Millisecond)
	const lowestBondWei = 10
	require.Negative(t, protocol.NewAmount(lowestBondWei).Cmp(e.Domain.Bond))
	for index, bondWei := range []uint64{lowestBondWei, 2 * lowestBondWei} {
		parameters := e.Domain.GetInitialParameters()
		parameters.Bond = protocol.NewAmount(bondWei)
		action := protocol.Governance{Number: protocol.Uint64(index + 1), Change: &parameters}
		e.RequireAccepted(e.SignGovernance(action))
		e.WaitUntil(func() bool {
			current, err := e.Client.GetConfig(t.Context())
			return err == nil && current.Parameters.Bond == parameters.Bond
		})
	}
	connectWithBalance := func(balanceWei uint64) error {
		signer := protocol.GenerateSigner()
		e.RequireAccepted(e.Sign(e.Custodian, protocol.Submission{Deposit: &protocol.Deposit{
			DepositID: nodetest.GenerateHash(), Account: signer.Address(), Amount: protocol.NewAmount(balanceWei),
		}}))
		p, err := Connect(t.Context(), writeConfig(t, e, signer), service.NewRuntime(slog.New(slog.DiscardHandler)))
		if err == nil {
			p.Close()
		}
		return err
	}
	require.NoError(t, connectWithBalance(lowestBondWei))
	require.Equal(t, protocol.ReasonInsufficientBond, protocol.GetReason(connectWithBalance(lowestBondWei-1)))
}
