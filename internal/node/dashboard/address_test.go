package dashboard_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/harness/withdrawalload"
	"arbiter/internal/l1"
	"arbiter/internal/node/api"
	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

var user = protocol.Address{0xaa}

// serveWithdrawals makes services list a withdrawal of user in each of blocks.
func serveWithdrawals(services *faultProxy, blocks ...protocol.Uint64) (page opstack.AddressPage) {
	for _, block := range blocks {
		page.Items = append(page.Items, opstack.IncludedWithdrawal{
			Withdrawal: opstack.Withdrawal{
				Nonce: opstack.EncodeNonce(uint64(block)), Target: user, Value: protocol.NewAmount(uint64(block)),
			},
			BlockNumber: block, TransactionHash: nodetest.GenerateHash(),
		})
	}
	services.overrideResult("rollup_getWithdrawals", page)
	return page
}

// The arbiter lists no release at all, which is how a payment before its newest 2,000 looked to a scan.
func TestAddressShowsPaidAndUnpaidWithdrawalsWithTheirTimes(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 1)
	chain.Submit(t, chain.SignSeal(2))
	epochSize := chain.Domain.BlocksPerEpoch
	services := startFaultProxy(t, "")
	serveWithdrawals(services, 2*epochSize+1, epochSize+1, 1)
	services.overrideResult("bridge_getPayments", []any{nil, nil, "0x1"})
	services.overrideResult("bridge_getStatus", bridge.Status{HoldMs: 3_600_000})
	services.overrideResult("bridge_getRoot", bridge.HeldRoot{})
	services.overrideResult("rollup_getSchedule", opstack.Schedule{
		FinalizedBlock: 3*epochSize - 10, BlockIntervalNs: protocol.Uint64(time.Minute),
	})
	urls := []string{services.URL}
	p := openPage(t, chain.Replica, dashboard.Config{BridgeURLs: urls, RollupURLs: urls})

	p.submitSearch(user.Hex(), `^Address \S+ 3 withdrawals .* Claimable in about 2h 10m\.$`)
	p.openRoute("address/"+user.Hex(), `Claimable in about 2h 10m .* Claimable in about 2h .* 1 wei \S+ Paid Bond`)
	p.SaveScreenshot("withdrawals")
	services.overrideResult("bridge_getStatus", map[string]any{"holdMs": "0x0", "paysAutomatically": true})
	p.WaitForText("#details-body", `Paid in about 1h 10m .* Paid in about 1h `)

	services.overrideResult("bridge_getPayments", protocol.Errorf(protocol.ReasonRecovering, "catching up"))
	p.WaitForText("#details-body", ` 1 wei \S+ Final and being paid Bond`)
	services.overrideResult("rollup_getWithdrawals", protocol.Errorf(protocol.ReasonRecovering, "starting"))
	p.WaitForText("#details-body", `^Address \S+ No answer yet .* no answer from a rollup node`)
}

func TestAddressShowsThePortalsPayments(t *testing.T) {
	chain := nodetest.StartChain(t)
	services := startFaultProxy(t, "")
	page := serveWithdrawals(services, chain.Domain.BlocksPerEpoch+1, 1)
	services.overrideResult("rollup_getSchedule", opstack.Schedule{})
	getL1Status := func() *protocol.L1Status {
		return &protocol.L1Status{RelayedEpoch: 1, WithdrawalDelayMs: 7_200_000, Problems: []protocol.L1Problem{}}
	}
	readPortal := func(_ context.Context, hash protocol.Hash) (l1.WithdrawalState, error) {
		isPaid := hash == page.Items[1].Withdrawal.Hash()
		return l1.WithdrawalState{IsFinalized: isPaid, IsPaid: &isPaid}, nil
	}
	handler := dashboard.New(dashboard.Config{RollupURLs: []string{services.URL}}, readPortal)
	p := openPageOf(t, api.Options{Replica: chain.Replica, GetL1Status: getL1Status, Dashboard: handler})

	p.submitSearch("epoch 2", `Final in about 1h Not sealed yet.* can pay them in about 3h\.$`)
	p.openRoute("address/"+user.Hex(), `Final in about 1h .* 1 wei \S+ Finalized`)
}

func TestWithdrawalsOfAnAddressArePaged(t *testing.T) {
	node := rolluptest.NewNode(t)
	node.Config.EpochLimit, node.Config.EpochInterval = 10_000, config.Duration(time.Second)
	node.Start(t)
	sent, err := withdrawalload.Run(t.Context(), withdrawalload.Options{
		URLs: []string{node.URL}, ChainID: node.Domain.ChainID, Funder: node.User, Seed: 1, Count: 1500,
	})
	require.NoError(t, err)
	counts := map[protocol.Address]int{}
	for _, withdrawal := range sent {
		counts[withdrawal.Sender]++
	}
	var sender protocol.Address
	for _, withdrawal := range sent {
		if count := counts[withdrawal.Sender]; count > 10 && count <= 20 {
			sender = withdrawal.Sender
		}
	}
	p := openPage(t, nodetest.StartChain(t).Replica, dashboard.Config{RollupURLs: []string{node.URL}})
	p.submitSearch(user.Hex(), `^Address \S+ No withdrawals`)
	p.openRoute("address/"+sender.Hex(), `10 withdrawals or more .* Older`)
	require.Equal(t, 10, p.countElements("#details-body tbody tr"))

	p.clickElement(`#details-body a[href^="#withdrawals/"]`)

	p.WaitForText("#details-body", `^Transaction Amount`)
	require.Equal(t, counts[sender]-10, p.countElements("#details-body tbody tr"))
}

func TestTreasuryShowsItsPayouts(t *testing.T) {
	chain := nodetest.StartChain(t)
	correct := proposeEpochs(t, chain, 1)[0]
	chain.Submit(t, chain.SignFaultProof(chain.Prover, correct, proposeFaultyClaims(t, chain, chain.Head, 1).ID))
	p := openPage(t, chain.Replica, dashboard.Config{})

	p.submitSearch(chain.Domain.Treasury.Hex(), `^Address \S+ 1 bond payout .* 500 wei from bonds`)
}
