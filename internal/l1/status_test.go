package l1_test

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/protocol"
)

// callAsGuardian calls the portal through its PortalGuardian.
func callAsGuardian(t *testing.T, chain *l1test.Chain, d *l1test.Deployment, calldata []byte) {
	chain.SendCall(bindGuardian(t, d).NewCall(bindings.Guardian.PackExecute(d.Portal.Address, calldata)))
}

func listProblemKinds(t *testing.T, d *l1test.Deployment, minBalance protocol.Amount) (kinds []protocol.L1ProblemKind) {
	t.Helper()
	status, err := d.GetStatus(t.Context(), minBalance)
	require.NoError(t, err)
	for _, problem := range status.Problems {
		kinds = append(kinds, problem.Kind)
	}
	return kinds
}

func TestStatusNamesEachProblemOfTheContracts(t *testing.T) {
	chain := l1test.StartChain(t)
	d := chain.NewDeployment(l1test.NewSigners(1)...)
	pauser := chain.NewFundedSigner()
	d.Options.Pausers = []protocol.Address{pauser.Address()}
	gameType := l1.GetGameType(chain.Deploy(d).Domain)
	var minBalance protocol.Amount
	requireProblems := func(d *l1test.Deployment, expected ...protocol.L1ProblemKind) {
		t.Helper()
		require.Equal(t, expected, listProblemKinds(t, d, minBalance))
	}
	pauseAndUnpause := func(expected protocol.L1ProblemKind) {
		unpause, err := d.NewUnpauseCall(chain.Context)
		require.NoError(t, err)
		_, err = chain.NewWallet(pauser).Send(chain.Context, newPauseCall(t, d, pauser))
		require.NoError(t, err)
		requireProblems(d, expected)
		chain.SendCall(unpause.Call)
		requireProblems(d)
	}

	pauseAndUnpause(protocol.L1PortalPaused)
	installExpiringPause(t, chain, d)
	pauseAndUnpause(protocol.L1PortalPaused)

	callAsGuardian(t, chain, d, bindings.Portal.PackBlacklistDisputeGame(relayFirstRoot(chain, d)))
	requireProblems(d, protocol.L1GameVoid)
	chain.SendCall(d.NewTransitionsCall(d.NewTransition(2, d.Replicas...)))

	trial := chain.NewDeployment(d.Replicas...)
	trial.Options.Portal = d.Portal.Address
	trial.Options.IsTrial = true
	requireProblems(chain.Deploy(trial), protocol.L1NotAttached)
	requireProblems(d)

	chain.SendCall(d.Factory.NewCall(bindings.Factory.PackSetInitBond(gameType, big.NewInt(1))))
	requireProblems(d, protocol.L1FactoryMisconfigured)
	chain.SendCall(d.Factory.NewCall(bindings.Factory.PackSetInitBond(gameType, new(big.Int))))
	chain.SendCall(d.Factory.NewCall(bindings.Factory.PackSetImplementation(gameType, protocol.Address{})))
	requireProblems(d, protocol.L1FactoryMisconfigured)

	callAsGuardian(t, chain, d, bindings.Portal.PackSetRespectedGameType(0))
	minBalance = l1test.Ether
	requireProblems(d, protocol.L1NotRespected, protocol.L1GameVoid, protocol.L1PortalUnderfunded)
}

func TestDeployOfAReplacedDeploymentChangesNothing(t *testing.T) {
	chain, old := startDeployment(t)
	successor := chain.NewDeployment(l1test.NewSigners(3)...)
	successor.Options.Portal = old.Portal.Address
	successor.Options.Pausers = []protocol.Address{{1}}
	chain.Deploy(successor)
	old.Options.ReportCall = func(call l1.Call) { t.Errorf("unexpected call %s", call.Description) }
	for _, old.Options.Reattaches = range []bool{false, true} {
		_, _, err := l1.Deploy(chain.Context, chain.Owner, old.Options)
		require.ErrorContains(t, err, "has replaced this deployment")
	}
}
