package l1_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// requireOneFork lets the first replica certify each of two forks with one other replica, from epoch on.
func requireOneFork(chain *l1test.Chain, d *l1test.Deployment, epoch protocol.Uint64, parentRoot protocol.Hash) {
	faulty := d.Replicas[0]
	accepted := d.SignTransition(parentRoot, d.NewRoot(epoch), faulty, d.Replicas[1])
	otherFork := d.SignTransition(forgedRoot, d.NewRoot(epoch+1), faulty, d.Replicas[2])
	chain.RequireRevert(d.NewTransitionsCall(d.SignTransition(forgedRoot, d.NewRoot(epoch), d.Replicas...)),
		"UnexpectedParentRoot")
	chain.RequireRevert(d.NewTransitionsCall(accepted, otherFork), "UnexpectedParentRoot")
	chain.SendCall(d.NewTransitionsCall(accepted))
	chain.RequireRevert(d.NewTransitionsCall(otherFork), "UnexpectedParentRoot")
	chain.RequireRevert(d.NewTransitionsCall(d.SignTransition(parentRoot, d.NewRoot(epoch+1), d.Replicas...)),
		"UnexpectedParentRoot")
	otherFork.ParentRoot = accepted.Root
	chain.RequireRevert(d.NewTransitionsCall(otherFork), "InvalidCertificate")
	chain.RequireRevert(d.NewRootsCall(d.NewRoot(epoch+1, d.Replicas...)), "relayRoots")
}

func TestRelayAcceptsTheRootsOfOnlyOneFork(t *testing.T) {
	chain, d := startDeployment(t)
	requireOneFork(chain, d, 1, d.Domain.GenesisRoot)

	unused := deployRelease2(t, chain)
	unused.Options.ReplacesRelay = true
	requireOneFork(chain, chain.Deploy(unused), 1, unused.Domain.GenesisRoot)
}

func TestReplacementOfTheRelayOfArbiter2KeepsItsProofsAndItsVault(t *testing.T) {
	chain := l1test.StartChain(t)
	d := deployRelease2(t, chain)
	old := d.Contracts
	locator, err := l1.Location{L1URL: chain.URL}.NewLocator(d.Domain)
	require.NoError(t, err)
	found, err := locator.RefreshContracts(chain.Context)
	require.NoError(t, err)
	require.False(t, found.IsChained)
	vault := &vaultFixture{Deployment: d, chain: chain}
	chain.SendCall(vault.recordDeposit(1000))
	chain.SendCall(d.NewRelayCall(1, forgedRoot))
	withdrawal := opstack.NewWithdrawal(protocol.Address{0xaa}, protocol.NewAmount(1), opstack.SafeGasLimit)
	proveWithdrawal(t, chain, d, &withdrawal, 2)

	d.Options.ReplacesRelay = true
	chain.Deploy(d)
	found, err = locator.RefreshContracts(chain.Context)
	require.NoError(t, err)
	require.True(t, found.IsChained)
	require.Equal(t, d.Relay.Address, found.Relay.Address)
	chain.RequireRevert(old.NewRootsCall(d.NewRoot(3, d.Replicas...)), "UnauthorizedCreator")
	requireOneFork(chain, d, 3, buildProof(t, &withdrawal).OutputRootProof.Hash())
	chain.SendCall(waitForFinalizeCall(t, chain, d, &withdrawal))

	outgoing := d.Replicas
	d.Replicas = l1test.NewSigners(3)
	chain.SendCall(d.NewSignersCall(d.NewSignerChange(1, l1test.ListAddresses(d.Replicas...), outgoing...)))
	chain.RequireRevert(d.NewTransitionsCall(d.NewTransition(4, outgoing...)), "InvalidCertificate")
	t.Logf("gas per root: %d", chain.SendCall(d.NewTransitionsCall(d.NewTransition(4, d.Replicas[1:]...))).GasUsed)
	vault.recordPayout(withdrawal.Target, 10)
	chain.SendCall(d.NewPayoutsCall(vault.payouts, vault.certifyPayouts()))
	chain.SendCall(d.NewClaimCall(withdrawal.Target))
	require.Equal(t, protocol.NewAmount(11), chain.GetBalance(withdrawal.Target))

	// A deployment without a vault finds both relays from the portal.
	withoutVault := *d.Domain
	withoutVault.Vault = nil
	found, err = chain.Client.FindContracts(chain.Context, &withoutVault, d.Portal.Address)
	require.NoError(t, err)
	require.Equal(t, d.Relay.Address, found.Relay.Address)
	require.Equal(t, old.Relay.Address, found.SignerSet.Address)
	d.Options.ReportCall = func(call l1.Call) { t.Errorf("unexpected call %s", call.Description) }
	chain.Deploy(d)
}

func TestLocatorReturnsToTheEarlierRelayIfItsReplacementIsUndone(t *testing.T) {
	chain := l1test.StartChain(t)
	d := deployRelease2(t, chain)
	oldRelay := d.Relay.Address
	oldGame := readValue[protocol.Address](t, d.Factory, "gameImpls", l1.GetGameType(d.Domain))
	d.Options.ReplacesRelay = true
	chain.Deploy(d)
	locator, err := l1.Location{L1URL: chain.URL}.NewLocator(d.Domain)
	require.NoError(t, err)
	found, err := locator.RefreshContracts(chain.Context)
	require.NoError(t, err)
	require.True(t, found.IsChained)

	chain.SendCall(d.Factory.NewNamedCall("setImplementation", l1.GetGameType(d.Domain), oldGame))
	d.Contracts, err = locator.RefreshContracts(chain.Context)
	require.NoError(t, err)
	require.Equal(t, oldRelay, d.Relay.Address)
	chain.SendCall(d.NewRelayCall(1, d.NewRoot(1).Root))
}
