package dashboard_test

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"

	"arbiter/internal/l1"
	"arbiter/internal/node/api"
	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

func TestWithdrawalThroughThePortal(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 1)
	withdrawal := opstack.Withdrawal{Target: protocol.Address{0xaa}, Value: protocol.NewAmount(5e17)}
	rollup := startFaultProxy(t, "")
	receipt := map[string]any{"blockNumber": "0x7", "logs": []any{withdrawal.NewLog()}}
	rollup.overrideResult("eth_getTransactionReceipt", receipt)

	var status atomic.Pointer[protocol.L1Status]
	var state atomic.Pointer[l1.WithdrawalState]
	setPortal := func(relayedEpoch protocol.Uint64, balanceWei uint64, problems ...protocol.L1Problem) {
		status.Store(&protocol.L1Status{
			RelayedEpoch: relayedEpoch, PortalBalance: protocol.NewAmount(balanceWei), WithdrawalDelayMs: 3_600_000,
			Problems: append([]protocol.L1Problem{}, problems...),
		})
	}
	setPortal(0, 1e18)
	state.Store(new(l1.WithdrawalState))
	readPortal := func(_ context.Context, hash protocol.Hash) (l1.WithdrawalState, error) {
		assert.Equal(t, withdrawal.Hash(), hash)
		return *state.Load(), nil
	}
	handler := dashboard.New(dashboard.Config{RollupURLs: []string{rollup.URL}}, readPortal)
	p := openPageOf(t, api.Options{Replica: chain.Replica, GetL1Status: status.Load, Dashboard: handler})
	p.submitSearch(withdrawal.Hash().Hex(), `Final, on the way to L1`)

	setPortal(0, 1e18, protocol.L1Problem{Kind: protocol.L1RootsDelayed, Detail: "no relayer"})
	p.WaitForText("#notices", `^Roots not reaching L1 Cause: no relayer`)
	p.WaitForText("#results", `Roots not reaching L1`)
	setPortal(1, 1e18)
	p.WaitForText("#results", `Final and on L1 The portal pays a withdrawal 1h after its proof`)
	state.Store(&l1.WithdrawalState{TimeLeftMs: new(protocol.Uint64(1_800_000))})
	p.WaitForText("#results", `Ready to finalize in 30m`)
	setPortal(1, 1e17)
	p.WaitForText("#results", `Portal underfunded It has only 0.1 ETH`)
	setPortal(1, 1e18, protocol.L1Problem{Kind: protocol.L1PortalPaused, Detail: "the portal is paused"})
	p.WaitForText("#notices", `^Portal paused`)
	p.WaitForText("#results", `Portal paused`)
	state.Store(&l1.WithdrawalState{IsFinalized: true})
	p.WaitForText("#results", `Finalized The portal has finalized it.* whether it was paid`)
	state.Store(&l1.WithdrawalState{IsFinalized: true, IsPaid: new(true)})
	p.WaitForText("#results", `Finalized The portal has finalized and paid it`)
	state.Store(&l1.WithdrawalState{IsFinalized: true, IsPaid: new(false)})
	p.WaitForText("#results", `Payment failed`)
	state.Store(&l1.WithdrawalState{IsFinalized: true, IsPaid: new(false), IsReplayable: true})
	p.WaitForText("#results", `Message failed`)
	state.Store(&l1.WithdrawalState{IsFinalized: true, IsPaid: new(false), IsHeld: true})
	p.WaitForText("#results", `Held by the chain`)
}

func TestReceiptShowsEachWithdrawalOfTheMessagePasser(t *testing.T) {
	imitation := opstack.Withdrawal{Value: protocol.NewAmount(9e18)}.NewLog()
	imitation.Address = protocol.Address{0xbb}
	first := opstack.Withdrawal{Value: protocol.NewAmount(1e18)}.NewLog()
	second := opstack.Withdrawal{Value: protocol.NewAmount(2e18)}.NewLog()
	const tokenTransfer = "finalizeBridgeERC20(address,address,address,address,uint256,bytes)"
	const standardBridge = "4200000000000000000000000000000000000010"
	token := encodeCall(tokenTransfer, "a1", "a2", "a3", "a4", "3e8", "c0", "0")
	ether := encodeCall("finalizeBridgeETH(address,address,uint256,bytes)", "a3", "a5", "29a2241af62c0000", "80", "0")
	logs := []any{
		imitation, first, second, newMessengerLog(standardBridge, token), newMessengerLog(standardBridge, ether),
		newMessengerLog("bb", token),
	}
	rollup := startFaultProxy(t, "")
	receipt := map[string]any{"blockNumber": "0x7", "logs": logs}
	rollup.overrideResult("eth_getTransactionReceipt", receipt)
	p := openPage(t, nodetest.StartChain(t).Replica, dashboard.Config{RollupURLs: []string{rollup.URL}})
	p.submitSearch(nodetest.GenerateHash().Hex(), `^Withdrawal \S+ of 1 ETH .* block 7 .*Withdrawal \S+ of 2 ETH`+
		`.* of 1,000 base units of L1 token 0x0+a1 to \S+a4 .* of 3 ETH to \S+a5 .* of a message to `)
}

// encodeCall takes each word in hexadecimal.
func encodeCall(signature string, words ...string) []byte {
	callData := crypto.Keccak256([]byte(signature))[:4]
	for _, word := range words {
		callData = append(callData, common.HexToHash(word).Bytes()...)
	}
	return callData
}

// newMessengerLog returns the withdrawal with which L2CrossDomainMessenger sends a message of sender.
func newMessengerLog(sender string, message []byte) *types.Log {
	relay := encodeCall("relayMessage(uint256,address,address,uint256,uint256,bytes)",
		"0", sender, "0", "0", "0", "c0", strconv.FormatInt(int64(len(message)), 16))
	messenger := common.HexToAddress("4200000000000000000000000000000000000007")
	return opstack.Withdrawal{Sender: messenger, Data: slices.Concat(relay, message)}.NewLog()
}
