package finalizer_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// includeAsOutsider has a key that is no finalizer's send a call of the batcher.
func (f *fixture) includeAsOutsider(call l1.Call) {
	call.MinimumGas = params.MaxTxGas / 2
	f.includeCall(f.chain.Owner, call)
}

// proveAsOutsider proves withdrawals through the batcher, and lets the portal's delay pass.
func (f *fixture) proveAsOutsider(withdrawals ...opstack.Withdrawal) {
	f.advanceTime(2)
	var game l1.Game
	proven := make([]l1.ProvenWithdrawal, len(withdrawals))
	for index := range withdrawals {
		proven[index].Withdrawal = &withdrawals[index]
		game, proven[index].Proof = f.buildProof(withdrawals[index])
	}
	f.includeAsOutsider(f.BindBatcher().NewProveCall(game, proven))
	f.advanceTime(2)
}

func (f *fixture) readState(caller protocol.Address, withdrawal opstack.Withdrawal) l1.BatchedState {
	states, err := f.BindBatcher().ReadStates(f.ctx, nil, caller, []protocol.Hash{withdrawal.Hash()})
	require.NoError(f.t, err)
	return states[0]
}

// requireProofValidity requires one verdict on the batcher's proof from the batcher, from Go and from the portal.
func (f *fixture) requireProofValidity(withdrawal opstack.Withdrawal, expected bool) {
	f.t.Helper()
	batcher := f.BindBatcher().Address
	isProven, err := f.IsProven(f.ctx, &withdrawal, batcher)
	require.NoError(f.t, err)
	_, portalError := f.NewFinalizeCall(f.ctx, &withdrawal, batcher)
	require.Equal(f.t, []bool{expected, expected, expected},
		[]bool{f.readState(batcher, withdrawal).PaymentTime != 0, isProven, portalError == nil}, "%v", portalError)
}

func TestBatcherAndGoAgreeWithThePortalOnVoidProofs(t *testing.T) {
	type target struct {
		*fixture
		stack *l1test.Stack
		game  protocol.Address
	}
	for name, testCase := range map[string]struct {
		hasRegistry, isValid bool
		change               func(target)
	}{
		"blacklist": {change: func(d target) {
			d.callAsGuardian(d.Portal.NewCall(bindings.Portal.PackBlacklistDisputeGame(d.game)))
		}},
		"other game type": {change: func(d target) {
			d.callAsGuardian(d.Portal.NewCall(bindings.Portal.PackSetRespectedGameType(0)))
		}},
		"upgrade of the portal": {change: func(d target) { d.chain.UpgradeStack(d.Deployment) }},
		"other game type in the registry": {hasRegistry: true, isValid: true, change: func(d target) {
			d.callAsGuardian(l1.Call{To: d.stack.Registry.Address, Data: bindings.Registry.PackSetRespectedGameType(0)})
		}},
		"retirement in the registry": {hasRegistry: true, change: func(d target) {
			data := bindings.Registry.PackUpdateRetirementTimestamp()
			d.callAsGuardian(l1.Call{To: d.stack.Registry.Address, Data: data})
		}},
		"migration": {hasRegistry: true, change: func(d target) { d.stack.MigratePortal() }},
	} {
		t.Run(name, func(t *testing.T) {
			var stack *l1test.Stack
			f := startFixture(t, createBatcher, func(f *fixture) {
				if testCase.hasRegistry {
					stack = f.chain.UpgradeStack(f.Deployment)
					stack.ReplaceLockbox()
					f.chain.Deploy(f.Deployment)
				}
			})
			withdrawal := f.addPayments(1)[0]
			game := f.relayEpoch()
			f.proveAsOutsider(withdrawal)
			f.requireProofValidity(withdrawal, true)
			f.chain.SetSchedule(l1test.QuickBlocks)
			testCase.change(target{f, stack, game})
			f.chain.SetSchedule(geth.Schedule{})
			f.requireProofValidity(withdrawal, testCase.isValid)
		})
	}
}

func TestOutsiderNeitherBurnsNorDelaysAWithdrawalThroughTheBatcher(t *testing.T) {
	f := startFixture(t, createBatcher)
	rejected := f.addWithdrawal(opstack.NewWithdrawal(f.createTarget(revertCode), usualValue, opstack.SafeGasLimit))
	payable := f.addWithdrawal(opstack.NewWithdrawal(f.createTarget(twoSlotsCode), usualValue, 0))
	f.relayEpoch()
	f.proveAsOutsider(rejected, payable)
	batcher, caller := f.BindBatcher(), f.keys[0].Address()
	initial := f.readState(caller, payable)
	f.proveAsOutsider(rejected, payable)

	// The outsider's own balance falls in each of its transactions.
	for _, holder := range []protocol.Address{f.chain.Owner.Address(), batcher.Address, payable.Target, {}} {
		f.includeAsOutsider(batcher.NewFinalizeCall(holder, []*opstack.Withdrawal{&rejected, &payable}))
	}
	require.False(t, f.isFinalized(rejected))
	require.EqualValues(t, 4, f.readState(f.chain.Owner.Address(), payable).FailureCount)
	require.Equal(t, initial, f.readState(caller, payable))
	require.Equal(t, 1, f.runUntilPaid([]opstack.Withdrawal{payable}, f.newFinalizer(f.keys[0])))
}

// An earlier target of the batch can choose the gas that is left. A revert would lose the record of the failure, and
// the finalizer would pay for that batch in every block.
func TestBurningTargetRevertsNoBatchAtAnyGasLimit(t *testing.T) {
	f := startFixture(t, createBatcher)
	burning := opstack.NewWithdrawal(f.createTarget("fe"), usualValue, opstack.SafeGasLimit)
	burning.Data = make([]byte, 4096)
	burning = f.addWithdrawal(burning)
	f.relayEpoch()
	f.proveAsOutsider(burning)
	call := f.BindBatcher().NewFinalizeCall(f.Portal.Address, []*opstack.Withdrawal{&burning})
	results := map[int][]*big.Int{}
	for gas := uint64(l1.BatcherHeadroom); gas < l1.BatcherHeadroom+200_000; gas += 1000 {
		output, err := f.Client.CallContract(f.ctx, ethereum.CallMsg{To: &call.To, Data: call.Data, Gas: gas}, nil)
		require.NoError(t, err, "gas limit %d", gas)
		gasUsed, err := bindings.Batcher.UnpackFinalize(output)
		require.NoError(t, err)
		results[len(gasUsed)] = gasUsed
	}
	require.Len(t, results, 2, "the range includes the least gas at which the step runs")
	require.Zero(t, results[1][0].Sign())
}
