package l1_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/protocol"
)

// relayFirstRoot returns the address of the new game.
func relayFirstRoot(chain *l1test.Chain, d *l1test.Deployment) protocol.Address {
	return chain.SendCall(d.NewTransitionsCall(d.NewTransition(1, d.Replicas...))).Logs[0].Address
}

// A game that precedes the guardian's call would be void, and the relay creates only one per epoch.
func TestGameIsNotRegisteredBeforeThePortalRespectsIt(t *testing.T) {
	chain, predecessor := startDeployment(t)
	factoryOwner := chain.NewWallet(chain.NewFundedSigner())
	chain.SendCall(predecessor.Factory.NewNamedCall("transferOwnership", factoryOwner.Address()))
	d := chain.NewDeployment(predecessor.Replicas...)
	d.Options.Domain.Vault = nil
	d.Options.Portal = predecessor.Portal.Address

	_, remainingCalls, err := l1.Deploy(chain.Context, factoryOwner, d.Options)
	require.NoError(t, err)
	require.Zero(t, readValue[protocol.Address](t, predecessor.Factory, "gameImpls", l1.GetGameType(d.Options.Domain)))
	require.Len(t, remainingCalls, 2)

	chain.SendCall(remainingCalls[0].Call)
	d.Contracts, remainingCalls, err = l1.Deploy(chain.Context, factoryOwner, d.Options)
	require.NoError(t, err)
	require.Empty(t, remainingCalls)
	relayFirstRoot(chain, d)
}

func TestSuccessorVoidsEarlierGamesAtAPortalWithARegistry(t *testing.T) {
	chain, stock := startDeployment(t)
	stack := chain.UpgradeStack(stock)
	stack.SetGuardian(chain.Owner.Address())
	portal := stack.Portal.Address
	registry := chain.Client.BindContract(l1test.LoadArtifact(t, "GameRegistry"), stack.Registry.Address)
	newDeployment := func() *l1test.Deployment {
		d := chain.NewDeployment(stock.Replicas...)
		d.Options.Portal = portal
		return d
	}
	wrongGame := relayFirstRoot(chain, chain.Deploy(newDeployment()))

	for _, isResumed := range []bool{false, true} {
		successor := newDeployment()
		if isResumed {
			chain.SendCall(registry.NewNamedCall("setRespectedGameType", l1.GetGameType(successor.Options.Domain)))
		}
		chain.SendCall(l1.Call{To: chain.Owner.Address()}) // A claim is valid only after its game's block.
		require.True(t, readValue[bool](t, registry, "isGameClaimValid", wrongGame))
		game := relayFirstRoot(chain, chain.Deploy(successor))
		require.False(t, readValue[bool](t, registry, "isGameClaimValid", wrongGame))

		// A later game of a type that the portal does not respect is no reason to void the successor's games.
		if !isResumed {
			relayFirstRoot(chain, stock)
		}
		successor.Options.ReportCall = func(call l1.Call) { t.Errorf("unexpected call %s", call.Description) }
		chain.Deploy(successor)
		wrongGame = game
	}
}
