package l1_test

import (
	"math/big"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// expectUnpaidFinalization sends call from another account, with the least gas that the portal accepts.
func expectUnpaidFinalization(
	t *testing.T, chain *l1test.Chain, d *l1test.Deployment, withdrawal opstack.Withdrawal, call l1.Call,
) {
	call = l1.Call{To: call.To, Data: call.Data}
	outsider := chain.NewWallet(chain.NewFundedSigner())
	gas, err := outsider.EstimateGas(chain.Context, call)
	require.NoError(t, err)
	fees := l1.Fees{Tip: big.NewInt(params.GWei), Cap: big.NewInt(2 * params.GWei)}
	chain.WaitForReceipt(chain.Broadcast(outsider, call, 0, gas, fees))
	isFinalized := readValue[bool](t, d.Portal, "finalizedWithdrawals", withdrawal.Hash())
	knownissue.ExpectFailure(t, isFinalized && chain.GetBalance(withdrawal.Target) != withdrawal.Value,
		"the portal finalizes a withdrawal whose payment fails")
}

// Known issue KJ12.
func TestOutsiderCannotFinalizeAtAnUnderfundedPortal(t *testing.T) {
	chain, d := startDeployment(t)
	withdrawal := opstack.NewWithdrawal(protocol.Address{0xaa}, l1test.Ether, opstack.SafeGasLimit)
	proveWithdrawal(t, chain, d, &withdrawal, 1)
	call := waitForFinalizeCall(t, chain, d, &withdrawal)
	other := opstack.NewWithdrawal(protocol.Address{0xbb}, l1test.Ether, opstack.SafeGasLimit)
	proveWithdrawal(t, chain, d, &other, 2)
	chain.SendCall(waitForFinalizeCall(t, chain, d, &other))
	expectUnpaidFinalization(t, chain, d, withdrawal, call)
}

// Known issue KJ30.
func TestOutsiderCannotFinalizeAPlainTransferWithTooLittleGas(t *testing.T) {
	const plainTransferGasLimit = 100_000
	chain, d := startDeployment(t)
	withdrawal := opstack.NewWithdrawal(createTarget(chain, twoSlotsCode), l1test.Ether, plainTransferGasLimit)
	proveWithdrawal(t, chain, d, &withdrawal, 1)
	expectUnpaidFinalization(t, chain, d, withdrawal, waitForFinalizeCall(t, chain, d, &withdrawal))
}

// Known issue KJ33.
func TestClientRefusesAVaultThatItsOwnerHasBoundToAnotherRelay(t *testing.T) {
	chain := l1test.StartChain(t)
	portal := chain.Deploy(chain.NewDeployment(l1test.NewSigners(1)...)).Portal.Address
	domain := chain.NewDeployment(l1test.NewSigners(1)...).Options.Domain
	typeHash := crypto.Keccak256Hash([]byte("Signers(uint64 version,address[] signers)")).Hex()[2:]
	require.Contains(t, bindings.RootRelayMetaData.Bin, typeHash)
	otherCode := strings.ReplaceAll(bindings.RootRelayMetaData.Bin, typeHash, strings.Repeat("1", len(typeHash)))
	call, relay := l1.NewCreationCall(protocol.Hash{}, &l1.Artifact{Bytecode: otherCode},
		bindings.Relay.PackConstructor(uint64(domain.ChainID), domain.GenesisHash, domain.GenesisRoot, 0,
			[]protocol.Address{chain.Owner.Address()}, portal))
	chain.SendCall(call)
	bindVault(chain, domain, relay)
	_, err := chain.Client.FindContracts(chain.Context, domain, portal)
	knownissue.ExpectFailure(t, err == nil, "a client accepts a relay with other code")
}

// Known issue KJ42.
func TestFalseUnderpricedAnswersRaiseNoTip(t *testing.T) {
	f := startPauserFixture(t)
	var mutex sync.Mutex
	var tips []*big.Int
	pauser := f.newPauser(l1test.StartProxy(t, f.chain.URL, func(request []byte, forward l1test.Handler) []byte {
		var transaction types.Transaction
		if !geth.IsBroadcast(request) ||
			transaction.UnmarshalBinary(common.FromHex(gjson.GetBytes(request, "params.0").String())) != nil {
			return forward(request)
		}
		mutex.Lock()
		defer mutex.Unlock()
		tips = append(tips, transaction.GasTipCap())
		return geth.NewErrorResponse(-32000, "replacement transaction underpriced")
	}))
	require.ErrorContains(t, pauser.RunPauseRound(f.chain.Context), "underpriced")
	mutex.Lock()
	defer mutex.Unlock()
	knownissue.ExpectFailure(t, tips[len(tips)-1].Cmp(tips[0]) > 0, "an L1 node obtains a higher tip")
}

// Known issue KJ32.
func TestPortalPaysNothingAgainstAForkThatTheReplacedRelayAccepted(t *testing.T) {
	chain := l1test.StartChain(t)
	d := deployRelease2(t, chain)
	withdrawal := opstack.NewWithdrawal(protocol.Address{0xaa}, protocol.NewAmount(1), opstack.SafeGasLimit)
	proveWithdrawal(t, chain, d, &withdrawal, 1) // The rollup and the arbiter have another root.
	chain.SendCall(d.NewRelayCall(2, d.NewRoot(2).Root))
	d.Options.ReplacesRelay = true
	chain.Deploy(d)

	f := &gamesFixture{Deployment: d, t: t, chain: chain, resolvedEpoch: 2}
	for _, f.rollupError = range []error{nil, opstack.ErrPruned} {
		require.Contains(t, f.findProblem(f.newWatcher()), "epoch 1 has", "a monitor would pause the portal")
	}
	chain.SendCall(waitForFinalizeCall(t, chain, d, &withdrawal))
	knownissue.ExpectFailure(t, !chain.GetBalance(withdrawal.Target).IsZero(),
		"without a monitor, the portal pays against another fork's root of the replaced relay")
}

// Known issue KD28.
func TestVaultPaysABondAfterTheLossOfMostSignersKeys(t *testing.T) {
	f := startVault(t)
	f.chain.SendCall(f.recordDeposit(10))
	f.recordPayout(protocol.Address{0xaa}, 10)
	certificate := f.certifyPayouts()
	owner := f.chain.Owner
	_, err := owner.EstimateGas(f.chain.Context, f.NewPayoutsCall(f.payouts, certificate))
	require.NoError(t, err)
	certificate.Signatures = l1test.SignDigest(f.Domain.HashPayouts(certificate), f.Replicas[0])
	_, err = owner.EstimateGas(f.chain.Context, f.NewPayoutsCall(f.payouts, certificate))
	knownissue.ExpectFailure(t, err != nil && strings.Contains(err.Error(), "InvalidCertificate"),
		"the remaining signer and the L1 owner can't return a bond")
}

// Known issue old-withdrawal-result.
func TestPaymentLongAfterItsProofIsFoundWithoutOldState(t *testing.T) {
	state := readOldPayment(t, latePaymentBlockCount, false)
	require.True(t, state.IsFinalized)
	knownissue.ExpectFailure(t, state.IsPaid == nil, "the result of an old withdrawal is unknown")
}
