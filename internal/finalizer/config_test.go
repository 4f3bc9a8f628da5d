package finalizer_test

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/finalizer"
	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func TestSelectionLeavesOutDustAndWhatCannotBeGuarded(t *testing.T) {
	l1Token, l2Token, forgedToken := protocol.Address{1}, protocol.Address{2}, protocol.Address{3}
	newTokenWithdrawal := func(token protocol.Address, amount int64) opstack.Withdrawal {
		message := common.FromHex("0166a07a") // finalizeBridgeERC20
		for _, word := range [][]byte{l1Token[:], token[:], {}, {}, big.NewInt(amount).Bytes(), {0xc0}, {}} {
			message = slices.Concat(message, common.LeftPadBytes(word, 32))
		}
		bridge := common.HexToAddress("0x4200000000000000000000000000000000000010")
		return newMessage(t, protocol.Address{}, bridge, protocol.Address{}, protocol.Amount{}, message)
	}
	ten := protocol.NewAmount(10)
	tokens := []finalizer.Token{{L2Address: l2Token, MinAmount: config.Amount(ten)}}
	selected, unlimited := finalizer.Selection{MinValue: config.Amount(ten), Tokens: tokens}, finalizer.Selection{}
	for name, testCase := range map[string]struct {
		withdrawal opstack.Withdrawal
		// expectedWithoutMinimum applies if min_value is 0, and no token is listed.
		expected, expectedWithoutMinimum bool
	}{
		"minimum":         {opstack.Withdrawal{Value: ten}, true, true},
		"dust":            {opstack.Withdrawal{Value: protocol.NewAmount(9)}, false, true},
		"no value":        {opstack.Withdrawal{}, false, false},
		"token":           {newTokenWithdrawal(l2Token, 10), true, true},
		"token dust":      {newTokenWithdrawal(l2Token, 9), false, true},
		"forged token":    {newTokenWithdrawal(forgedToken, 10), false, true},
		"large data":      {opstack.Withdrawal{Value: ten, Data: make([]byte, finalizer.MaxDataSize+1)}, false, false},
		"high gas limit":  {opstack.NewWithdrawal(l1Token, ten, l1.MaxBatchedGasLimit+1), false, false},
		"gas limit 2**64": {opstack.Withdrawal{Value: ten, GasLimit: hexutil.U256{0, 1}}, false, false},
	} {
		assert.Equal(t, testCase.expected, selected.IncludesWithdrawal(&testCase.withdrawal), name)
		assert.Equal(t, testCase.expectedWithoutMinimum, unlimited.IncludesWithdrawal(&testCase.withdrawal), name)
	}
}

func TestDeploymentWithACustodianHasNoFinalizer(t *testing.T) {
	c := finalizer.DefaultConfig()
	c.FirstL2Block = 7
	_, err := c.GetSelection(new(protocol.Domain))
	require.ErrorIs(t, err, l1.ErrBridgesPay)
	selected, err := c.GetSelection(&protocol.Domain{Genesis: protocol.Genesis{Vault: new(protocol.Vault)}})
	require.NoError(t, err)
	require.EqualValues(t, 7, selected.FirstBlock)
}

func TestLowerMinimumValuePaysWhatWasSkipped(t *testing.T) {
	f := startFixture(t, createBatcher)
	early := f.addPayments(1)
	f.relayEpoch()
	dust := f.addWithdrawal(opstack.NewWithdrawal(protocol.Address{0xaa}, protocol.NewAmount(1), 0))
	withdrawals := f.addPayments(1)
	f.relayEpoch()
	first := f.newFinalizer(f.keys[0], func(c *finalizer.Config) {
		c.FirstL2Block = uint64(f.Domain.EpochEndBlock(1) + 1)
	})
	f.runUntilPaid(withdrawals, first)
	require.Zero(t, f.countProofs(dust))
	require.NoError(t, first.SaveProgress())

	f.runUntilPaid([]opstack.Withdrawal{dust}, f.newFinalizer(f.keys[0], func(c *finalizer.Config) {
		*c = first.GetConfig()
		c.MinValue = config.Amount{}
	}))
	require.Zero(t, f.countProofs(early[0]))
}

func TestEarlyFirstBlockPaysOnlyWhatThePortalHasNotPaid(t *testing.T) {
	f := startFixture(t, createBatcher)
	paid := f.addPayments(2)
	f.relayEpoch()
	f.runUntilPaid(paid, f.newFinalizer(f.keys[0]))
	instance := f.newFinalizer(f.keys[1], func(c *finalizer.Config) { c.FirstL2Block = 1 })
	f.runBlocks(3, instance)
	require.Zero(t, f.getNonce(f.keys[1]))

	unpaid := f.addPayments(1)
	f.relayEpoch()
	f.runUntilPaid(slices.Concat(unpaid, paid), instance)
}
