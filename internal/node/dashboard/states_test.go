package dashboard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

func TestNothingStaleLooksLive(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 2)
	endpoint := chain.AddEndpoint(t)
	p := openPage(t, endpoint, dashboard.Config{ReplicaURLs: []string{chain.URL}})
	p.WaitForText("#connection", `Live`)
	p.openRoute("claim/"+chain.Head.ID.Hex(), `^Claim .* Resolved`)

	endpoint.IsPartitioned.Store(true)
	p.WaitForText("#alert", `^No quorum`)
	p.WaitForText("#details-body", `^Not current`)
	chain.ResolveEpochs(t, 1)
	p.WaitForText(".stale #totals", `Resolved epoch 2 `)
	p.submitSearch("block 41", `epoch 2 Final`)
	p.submitSearch("1000000", `^No answer yet`)
	p.openRoute("claim/"+chain.Head.ID.Hex(), `^No answer yet`)

	endpoint.IsPartitioned.Store(false)
	p.WaitForText("#details-body", `^Claim .* epoch 3 Resolved`)
	p.WaitForText("body:not(.stale) #totals", `Resolved epoch 3 `)
	p.closeDialog()

	p.submitSearch("block 100", `Final`)
	p.proxy.isSilent.Store(true)
	p.submitSearch("block 9000", `^Loading`)
	p.WaitForText(".stale #alert", `^Unreachable .* Try another replica: 127.0.0.1`)
	require.Equal(t, chain.URL+"/?q=block+9000",
		evaluateScript[string](p, `document.querySelector("#alert a").href`))
	p.SaveScreenshot("unreachable")
	p.proxy.isSilent.Store(false)
	p.WaitForText("#results", `Not sealed yet`)

	p.proxy.Close()
	p.WaitForText("#results", `^Not current`)
	p.WaitForText("#connection", `Unreachable`)
	require.NotRegexp(t, `Error|fetch`, evaluateScript[string](p, `document.body.innerText`))
}

func TestRecoveringOverloadedImbalancedAndDegradedStates(t *testing.T) {
	chain := nodetest.StartChain(t)
	p := openPage(t, chain.Replica, dashboard.Config{})
	p.proxy.overrideResult("arbiter_getSummary", protocol.Errorf(protocol.ReasonRecovering, "downloading the state"))
	p.WaitForText(".stale #alert", `^Recovering This replica serves no data`)
	p.proxy.overrideResult("arbiter_getSummary", protocol.Errorf(protocol.ReasonOverloaded, "the queue is full"))
	p.WaitForText(".stale #alert", `^Overloaded This replica refuses`)

	summary, err := chain.Client.GetSummary(t.Context())
	require.NoError(t, err)
	summary.Ledger.Held = protocol.NewAmount(1)
	p.proxy.overrideResult("arbiter_getSummary", summary)
	p.proxy.overrideResult("arbiter_getStatus", protocol.Status{Members: []protocol.Member{
		{Name: "a", Reachable: true, Ready: true}, {Name: "b", Reachable: true, Ready: true}, {Name: "c"},
	}})
	p.WaitForText("#notices", `^Ledger imbalance`)
	p.WaitForText("#ledger-state", `Imbalance`)
	p.WaitForText("#alert", `^1 of 3 replicas out of service .* without c`)
	p.WaitForText("#connection", `^Degraded$`)
}

func TestWithdrawalFromEndorsementToPayment(t *testing.T) {
	operator := protocol.GenerateSigner()
	chain := nodetest.StartChain(t, func(genesis *protocol.Genesis) {
		role := []protocol.Address{operator.Address()}
		genesis.RuleVersion = protocol.RuleVersion2
		genesis.Vanguards = role
		genesis.Guardians = role
		genesis.Bridges = role
		genesis.Governors = role
		genesis.GovernorThreshold = 1
	})
	claim := proposeEpochs(t, chain, 1)[0]
	withdrawal := opstack.Withdrawal{Target: protocol.Address{0xaa}, Value: protocol.NewAmount(5e17)}
	transactionHash := nodetest.GenerateHash()
	services := startFaultProxy(t, "")
	services.overrideResult("rollup_getWithdrawal", nil)
	services.overrideResult("eth_getTransactionReceipt", nil)
	services.overrideResult("bridge_getStatus", bridge.Status{HoldMs: 3_600_000})
	services.overrideResult("bridge_getRoot", bridge.HeldRoot{HoldLeftMs: 1_800_000})
	urls := []string{startFaultProxy(t, "").URL, services.URL}
	p := openPage(t, chain.Replica, dashboard.Config{BridgeURLs: urls, RollupURLs: urls})
	p.submitSearch(transactionHash.Hex(), `Not found`)

	receipt := map[string]any{"blockNumber": "0x7", "logs": []any{}}
	services.overrideResult("eth_getTransactionReceipt", receipt)
	p.submitSearch(transactionHash.Hex(), `^Transaction .* in block 7 of epoch 1 Waiting for an endorsement`)
	p.WaitForText("#tree", `unendorsed`)
	p.WaitForText("#totals", `Epoch 1 waits for an endorsement`)
	receipt = map[string]any{"blockNumber": "0x7", "logs": []any{withdrawal.NewLog()}}
	services.overrideResult("eth_getTransactionReceipt", receipt)
	chain.Submit(t, chain.SignBond(operator.Address()))
	chain.Submit(t, chain.SignProposal(operator, claim, 0))
	p.WaitForText("#results", `^Withdrawal `+withdrawal.Hash().Hex()[:8]+`.* of 0.5 ETH .* Claimable in (1h 59m|2h)`)
	p.WaitForText("#tree", ` endorsed`)
	chain.Submit(t, chain.SignValidityProof(chain.Prover, claim))
	p.submitSearch(withdrawal.Hash().Hex(), `Claimable in 30m The root is final`)
	p.submitSearch("block 7", `Claimable in 30m The root is final`)

	change := protocol.Governance{Number: 1, Change: new(chain.Domain.GetInitialParameters())}
	change.Change.Bond = protocol.NewAmount(2000)
	change.Signatures = []protocol.Signature{operator.SignDigest(chain.Domain.HashGovernance(&change))}
	chain.Submit(t, chain.Sign(operator, protocol.Submission{Governance: &change}))
	controlBridge := func(control protocol.BridgeControl) {
		require.NoError(t, chain.Client.ControlBridge(t.Context(), operator, control))
		summary, err := chain.Client.GetSummary(t.Context())
		require.NoError(t, err)
		services.overrideResult("bridge_getStatus", bridge.Status{Totals: bridge.Totals{Control: summary.Bridge}})
	}
	controlBridge(protocol.BridgeControl{Action: protocol.BridgePause, Note: "maintenance"})
	p.WaitForText("#notices", `^Bridge paused .* Cause: maintenance Parameter change pending Change 1 \(bond\)`)
	p.submitSearch(withdrawal.Hash().Hex(), `Bridge paused`)
	p.SaveScreenshot("paused")
	p.openRoute("parameters", `^Change 1 .* Bond 2,000 wei In force, under rule version 2 .* Bond 1,000 wei`)
	p.closeDialog()

	services.overrideResult("bridge_getRoot", bridge.HeldRoot{})
	controlBridge(protocol.BridgeControl{Action: protocol.BridgeResume})
	p.WaitForText("#results", `Final and claimable`)
	release := protocol.Release{WithdrawalHash: withdrawal.Hash(), Epoch: 1, Value: withdrawal.Value}
	chain.Submit(t, chain.Sign(operator, protocol.Submission{Release: &release}))
	services.overrideResult("bridge_getRelease", protocol.Errorf(protocol.ReasonRecovering, "the release is held"))
	p.submitSearch(transactionHash.Hex(), `Released, payment not confirmed The arbiter lists it as release 1`)
	controlBridge(protocol.BridgeControl{Action: protocol.BridgeDeny, Epoch: 1})
	p.submitSearch(withdrawal.Hash().Hex(), `Denied, payment not confirmed The arbiter lists it as release 1`)
	services.overrideResult("bridge_getRelease", bridge.Release{Number: 1, Release: release})
	p.submitSearch(transactionHash.Hex(), `Paid The bridge paid it as release 1`)
	p.submitSearch("block 7", `Denied`)
	p.WaitForText("#notices", `^Roots denied`)
}
