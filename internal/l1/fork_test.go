package l1_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// registerRelease2 attaches the relay and the game of dae5c98 to a new portal, and creates no vault.
func registerRelease2(t *testing.T, chain *l1test.Chain) (_ *l1test.Deployment, relay, game protocol.Address) {
	stock := chain.Deploy(chain.NewDeployment(l1test.NewSigners(3)...))
	d := chain.NewDeployment(stock.Replicas...)
	d.Options.Portal = stock.Portal.Address
	createContract := func(name string, arguments []byte) protocol.Address {
		call, address := l1.NewCreationCall(protocol.Hash{}, l1test.LoadArtifact(t, "dae5c98/"+name), arguments)
		chain.SendCall(call)
		return address
	}
	domain := d.Options.Domain
	relay = createContract("RootRelay", l1test.LoadArtifact(t, "dae5c98/RootRelay").PackNamed("",
		uint64(domain.ChainID), domain.GenesisHash, uint64(0), d.Options.Signers.Signers, d.Options.Portal))
	game = createContract("ArbiterGame", bindings.Game.PackConstructor(relay, protocol.Address{}))
	callAsGuardian(t, chain, stock, bindings.Portal.PackSetRespectedGameType(l1.GetGameType(domain)))
	chain.SendCall(stock.Factory.NewCall(bindings.Factory.PackSetImplementation(l1.GetGameType(domain), game)))
	return d, relay, game
}

// deployRelease2 is registerRelease2 with a vault, whose code is unchanged since then.
func deployRelease2(t *testing.T, chain *l1test.Chain) *l1test.Deployment {
	d, relay, game := registerRelease2(t, chain)
	domain := d.Options.Domain
	bindVault(chain, domain, relay)
	require.Equal(t, relay, chain.Deploy(d).Relay.Address)
	require.Equal(t, game, readValue[protocol.Address](t, d.Factory, "gameImpls", l1.GetGameType(domain)))
	return d
}

func bindVault(chain *l1test.Chain, domain *protocol.Domain, relay protocol.Address) {
	call, vault := l1.NewCreationCall(l1.ComputeVaultSalt(domain.Genesis), l1.VaultArtifact,
		bindings.Vault.PackConstructor(chain.Owner.Address()))
	chain.SendCall(call)
	chain.SendCall(l1.Call{To: vault, Data: bindings.Vault.PackInitialize(relay)})
}

func TestVaultIsNotBoundToARelayThatTheFactoryOwnerHasRegistered(t *testing.T) {
	chain := l1test.StartChain(t)
	d, registered, _ := registerRelease2(t, chain)
	chain.Deploy(d)
	require.NotEqual(t, registered, d.Relay.Address)
	require.Equal(t, d.Relay.Address, readValue[protocol.Address](t, d.Vault, "relay"))
	chain.SendCall(d.NewRelayCall(1, protocol.Hash{1}))
}

// The genesis of a deployment fixes the vault's address, and so its code.
func TestVaultHasTheCodeOfArbiter2(t *testing.T) {
	hash := sha256.Sum256([]byte(l1.VaultArtifact.Bytecode))
	require.Equal(t, "0xe88a11a30795d6401fed9ca68e2ee436ec4b23b4497d2f429524c4d41415e252", hexutil.Encode(hash[:]))
}

func TestContractsOfArbiter2CrossTheAmsterdamFork(t *testing.T) {
	forkTime := uint64(time.Now().Add(24 * time.Hour).Unix())
	chain := l1test.StartChainWith(t, geth.Node{AmsterdamTime: forkTime}, l1test.QuickBlocks)
	d := deployRelease2(t, chain)
	vault := &vaultFixture{Deployment: d, chain: chain}
	chain.SendCall(vault.recordDeposit(1000))
	withdrawal := opstack.NewWithdrawal(protocol.Address{0xaa}, protocol.NewAmount(1), opstack.DefaultGasLimit)
	proveWithdrawal(t, chain, d, &withdrawal, 1)

	// The root's first transaction has the gas of the Osaka rules, and fails in the fork's block.
	sender := l1.NewSender(chain.NewWallet(chain.NewFundedSigner()), l1test.Ether)
	chain.SetSchedule(geth.Schedule{})
	for _, expectedNextEpoch := range []uint64{2, 3} {
		head, err := chain.Client.GetHead(chain.Context)
		require.NoError(t, err)
		batch := l1.NewSingleBatch(d.NewRootsCall(d.NewRoot(2, d.Replicas...)))
		require.NoError(t, sender.SendBatches(chain.Context, head, batch))
		chain.WaitForPool()
		_, err = chain.BuildBlockAt(chain.Context, forkTime)
		require.NoError(t, err)
		require.Equal(t, expectedNextEpoch, readValue[uint64](t, d.Relay, "nextEpoch"))
	}

	chain.SetSchedule(l1test.QuickBlocks)
	chain.SendCall(waitForFinalizeCall(t, chain, d, &withdrawal))
	vault.recordPayout(withdrawal.Target, 10)
	chain.SendCall(d.NewPayoutsCall(vault.payouts, vault.certifyPayouts()))
	chain.SendCall(d.NewClaimCall(withdrawal.Target))

	// After an upgrade of the portal, Deploy registers this version's game for the old relay.
	call, game := l1.NewCreationCall(protocol.Hash{}, l1.GameArtifact,
		bindings.Game.PackConstructor(d.Relay.Address, protocol.Address{}))
	chain.SendCall(call)
	chain.SendCall(d.Factory.NewCall(bindings.Factory.PackSetImplementation(l1.GetGameType(d.Domain), game)))
	withdrawal.Value = protocol.NewAmount(100)
	proveWithdrawal(t, chain, d, &withdrawal, 3)
	chain.SendCall(waitForFinalizeCall(t, chain, d, &withdrawal))
	require.Equal(t, protocol.NewAmount(111), chain.GetBalance(withdrawal.Target))
}
