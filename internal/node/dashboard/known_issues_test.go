package dashboard_test

// Each test here is an expected failure: it skips once the page shows a known issue's wrong text, and fails if that
// text never appears. After a fix, make it a regression test, and remove the issue from the README.

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/l1"
	"arbiter/internal/node/api"
	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// portalDeployment has epoch 1 resolved and on L1. Like op-geth, its rollup node has no rollup_getWithdrawal.
type portalDeployment struct {
	chain  *nodetest.Chain
	rollup *faultProxy
}

// openPortalPage returns once the page has cached the status of a portal that pays.
func openPortalPage(t *testing.T) (*page, *portalDeployment) {
	d := &portalDeployment{chain: nodetest.StartChain(t), rollup: startFaultProxy(t, "")}
	d.chain.ResolveEpochs(t, 1)
	require.Eventually(t, func() bool {
		root, err := d.chain.Client.GetRoot(t.Context(), 1)
		return err == nil && root != nil
	}, waitTimeout, 25*time.Millisecond, "epoch 1 has no certificate")
	getL1Status := func() *protocol.L1Status {
		return &protocol.L1Status{
			RelayedEpoch: 1, PortalBalance: protocol.NewAmount(1e18), Problems: []protocol.L1Problem{},
		}
	}
	readPortal := func(context.Context, protocol.Hash) (l1.WithdrawalState, error) { return l1.WithdrawalState{}, nil }
	handler := dashboard.New(dashboard.Config{RollupURLs: []string{d.rollup.URL}}, readPortal)
	p := openPageOf(t, api.Options{Replica: d.chain.Replica, GetL1Status: getL1Status, Dashboard: handler})
	evaluateScript[bool](p, `import("./assets/state.js").then(({ state }) => (window.pageState = state, true))`)
	p.waitForScript("pageState.l1?.relayedEpoch", `^0x1$`)
	return p, d
}

// setReceipt makes the rollup node return a receipt in block 7 for every hash.
func (d *portalDeployment) setReceipt(status string, logs ...any) {
	receipt := map[string]any{"blockNumber": "0x7", "status": status, "logs": append([]any{}, logs...)}
	d.rollup.overrideResult("eth_getTransactionReceipt", receipt)
}

// Known issue dashboard-1.
func TestCachedPortalStateIsMarkedAsNotCurrent(t *testing.T) {
	p, _ := openPortalPage(t)
	p.openRoute("block/7", `^Block 7 in epoch 1 Final and on L1`)
	p.proxy.Close()
	p.waitForText("#connection", `Unreachable`)

	// After expiryMs, everything that the replica sent is older than maxAgeMs.
	expiryMs := evaluateScript[int64](p, `import("./assets/live.js").then(({ maxAgeMs }) => Date.now() + maxAgeMs)`)
	p.waitForScript(fmt.Sprintf("Date.now() > %d", expiryMs+1000), `true`)
	p.waitForText("#details-body:not(:has(.outdated))", `^Block 7 in epoch 1 Final and on L1`)
	t.Skip("known issue: the page shows the cached state of the portal as current while its replica is down")
}

// Known issue dashboard-2.
func TestRevertedTransactionIsShownAsFailed(t *testing.T) {
	p, deployment := openPortalPage(t)
	deployment.setReceipt("0x0")
	p.submitSearch(nodetest.GenerateHash().Hex(), `^Transaction \S+ in block 7 of epoch 1`)

	p.waitForText("#results", `Final and on L1 .* "arbiter l1 finalize HASH"`)
	t.Skip("known issue: the page advises finalizing a transaction that has reverted")
}

// Known issue dashboard-3.
func TestBridgePauseDoesNotHideThatThePortalPays(t *testing.T) {
	p, deployment := openPortalPage(t)
	p.submitSearch("block 7", `Final and on L1`)
	chain, pause := deployment.chain, protocol.BridgeControl{Action: protocol.BridgePause}
	require.NoError(t, chain.Client.ControlBridge(t.Context(), chain.Guardian, pause))

	p.waitForText("#results", `Nothing can be claimed`)
	t.Skip("known issue: after a bridge pause the page says that nothing can be claimed, although the portal pays")
}

// Known issue dashboard-4.
func TestWithdrawalHashIsNotReportedAsUnknownOnOpGeth(t *testing.T) {
	p, deployment := openPortalPage(t)
	withdrawal := opstack.Withdrawal{Target: protocol.Address{0xaa}, Value: protocol.NewAmount(5e17)}
	deployment.setReceipt("0x1", withdrawal.NewLog())
	p.submitSearch(nodetest.GenerateHash().Hex(), `^Withdrawal `+withdrawal.Hash().Hex()[:8])
	deployment.rollup.overrideResult("eth_getTransactionReceipt", nil) // No transaction has the withdrawal's hash.

	p.submitSearch(withdrawal.Hash().Hex(), `^Not found No transaction, withdrawal, .* has this hash\.$`)
	t.Skip("known issue: with op-geth, the page says that no withdrawal has an existing withdrawal's hash")
}

// Known issue dashboard-5.
func TestMessengerTransferShowsItsRecipient(t *testing.T) {
	p, deployment := openPortalPage(t)
	const l1Messenger, recipient, oneEther = "aaaa", "bbbb", "de0b6b3a7640000"
	withdrawal := opstack.Withdrawal{
		Sender: common.HexToAddress("4200000000000000000000000000000000000007"),
		Target: common.HexToAddress(l1Messenger),
		Value:  protocol.NewAmount(1e18),
		Data: encodeCall("relayMessage(uint256,address,address,uint256,uint256,bytes)",
			"0", "cccc", recipient, oneEther, "0", "c0", "0"),
	}
	deployment.setReceipt("0x1", withdrawal.NewLog())
	p.submitSearch(nodetest.GenerateHash().Hex(), `^Withdrawal `+withdrawal.Hash().Hex()[:8])

	p.waitForText("#results", ` of 1 ETH to 0x000000…`+l1Messenger)
	t.Skip("known issue: the page shows the L1 messenger as the recipient of ETH that sendMessage has sent")
}

// Known issue dashboard-6.
func TestCountdownStaysCurrentWhileTheBridgeIsFrozen(t *testing.T) {
	chain := nodetest.StartChain(t)
	proposeEpochs(t, chain, 1)
	services := startFaultProxy(t, "")
	services.overrideResult("bridge_getStatus", bridge.Status{})
	p := openPage(t, chain.Replica, dashboard.Config{BridgeURLs: []string{services.URL}})
	p.submitSearch("block 7", `^Block 7 in epoch 1 Claimable in`)
	services.isSilent.Store(true)

	// Both countdowns end when epoch 1 resolves. A marked result starts with "Not current", and does not match.
	p.waitForScript(`(() => {
		const readSeconds = (id, pattern) => {
			const text = document.getElementById(id).innerText.replace(/\s+/g, " ");
			const [, minutes, seconds] = pattern.exec(text) ?? [];
			return 60 * Number(minutes) + Number(seconds);
		};
		return readSeconds("results", /^Block 7 in epoch 1 Final in (\d+)m (\d+)s/) -
			readSeconds("totals", /Next resolution (\d+)m (\d+)s/) >= 4;
	})()`, `true`)
	t.Skip("known issue: while the bridge is frozen, a result's countdown is at least 4 s behind, and is not marked")
}

// Known issue dashboard-7.
func TestAbbreviatedClaimIDIsFoundAfterResolution(t *testing.T) {
	chain := nodetest.StartChain(t)
	claim := proposeEpochs(t, chain, 1)[0]
	p := openPage(t, chain.Replica, dashboard.Config{})
	id := claim.ID.Hex()
	p.submitSearch(id[:8]+"…"+id[62:], `^Claim \S+ in epoch 1 Pending`)
	chain.Submit(t, chain.SignValidityProof(chain.Prover, claim))
	p.submitSearch(id, `^Claim \S+ in epoch 1 Resolved`)

	p.submitSearch(id[:8]+"…"+id[62:], `^Not found`)
	t.Skip("known issue: the search does not find a resolved claim by its abbreviated ID")
}

// Known issue dashboard-8.
func TestRootSearchPrefersTheEndorsedClaim(t *testing.T) {
	vanguard, attacker := protocol.GenerateSigner(), protocol.GenerateSigner()
	chain := nodetest.StartChain(t, func(genesis *protocol.Genesis) {
		genesis.Vanguards = []protocol.Address{vanguard.Address()}
	})
	correct, faulty := chain.ComputeChild(chain.Head), chain.ComputeChild(chain.Head)
	faulty.Checkpoints[0] = nodetest.GenerateHash()
	faulty.ID = protocol.ComputeClaimID(faulty.Parent, faulty.Checkpoints)
	chain.Submit(t, chain.SignSeal(1), chain.SignBond(vanguard.Address()), chain.SignBond(attacker.Address()))
	chain.Submit(t, chain.SignProposal(attacker, faulty, 0))
	chain.Submit(t, chain.SignProposal(vanguard, correct, 0))
	p := openPage(t, chain.Replica, dashboard.Config{})
	p.submitSearch(correct.ID.Hex(), `A vanguard has endorsed it`)

	p.submitSearch(correct.GetRoot().Hex(), `^Claim `+faulty.ID.Hex()[:8]+`.* No vanguard has endorsed it`)
	t.Skip("known issue: the search for a correct root shows an attacker's earlier claim, not the endorsed one")
}

// Known issue dashboard-9.
func TestBlockZeroHasNoHoldCountdownBeforeEpochOneResolves(t *testing.T) {
	services := startFaultProxy(t, "")
	services.overrideResult("bridge_getStatus", bridge.Status{HoldMs: 20_000})
	services.overrideResult("bridge_getRoot", nil)
	p := openPage(t, nodetest.StartChain(t).Replica, dashboard.Config{BridgeURLs: []string{services.URL}})
	p.submitSearch("epoch 1", `Not sealed yet`)

	p.submitSearch("block 0", `^Block 0 in epoch 0 Claimable in 20s`)
	t.Skip("known issue: block 0 shows the countdown of a hold that starts only when epoch 1 resolves")
}

// Known issue dashboard-10.
func TestReplicaOutageIsNotAttributedToTheRollupNode(t *testing.T) {
	p, deployment := openPortalPage(t)
	deployment.setReceipt("0x1", opstack.Withdrawal{Value: protocol.NewAmount(5e17)}.NewLog())
	p.openRoute("withdrawal/"+nodetest.GenerateHash().Hex(), `^Withdrawal .* Final and on L1`)
	p.proxy.Close()
	p.waitForText("#connection", `Unreachable`)

	p.waitForText("#details-body", `^No answer yet This replica has no answer from a rollup node`)
	t.Skip("known issue: while its replica is down, the page says that the rollup node does not answer")
}
