package dashboard_test

import (
	"context"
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
	"arbiter/internal/platform/browsertest"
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
	}, browsertest.WaitTimeout, 25*time.Millisecond, "epoch 1 has no certificate")
	getL1Status := func() *protocol.L1Status {
		return &protocol.L1Status{
			RelayedEpoch: 1, PortalBalance: protocol.NewAmount(1e18), Problems: []protocol.L1Problem{},
		}
	}
	readPortal := func(context.Context, protocol.Hash) (l1.WithdrawalState, error) { return l1.WithdrawalState{}, nil }
	handler := dashboard.New(dashboard.Config{RollupURLs: []string{d.rollup.URL}}, readPortal)
	p := openPageOf(t, api.Options{Replica: d.chain.Replica, GetL1Status: getL1Status, Dashboard: handler})
	evaluateScript[bool](p, `import("./assets/state.js").then(({ state }) => (window.pageState = state, true))`)
	p.WaitForScript("pageState.l1?.relayedEpoch", `^0x1$`)
	return p, d
}

// setReceipt makes the rollup node return a receipt in block 7 for every hash.
func (d *portalDeployment) setReceipt(status string, logs ...any) {
	receipt := map[string]any{"blockNumber": "0x7", "status": status, "logs": append([]any{}, logs...)}
	d.rollup.overrideResult("eth_getTransactionReceipt", receipt)
}

func TestCachedPortalStateIsMarkedAsNotCurrent(t *testing.T) {
	p, _ := openPortalPage(t)
	p.openRoute("block/7", `^Block 7 in epoch 1 Final and on L1`)
	p.proxy.Close()
	p.WaitForText("#connection", `Unreachable`)
	p.requireSteadyText("#details-body", `^Not current`)
}

// requireSteadyText waits for a text, and requires it again after the region's next two loads.
func (p *page) requireSteadyText(selector, pattern string) {
	p.T.Helper()
	p.WaitForText(selector, pattern)
	require.Regexp(p.T, pattern, evaluateScript[string](p, `(async () => {
		const { details } = await import("./assets/details.js");
		const { searchResults } = await import("./assets/search.js");
		for (const region of [details, searchResults, details, searchResults]) await region.reloadContent();
		return document.querySelector(%q).innerText.replace(/\s+/g, " ");
	})()`, selector))
}

func TestResolvedBlockIsNotCurrentWithoutQuorum(t *testing.T) {
	p, _ := openPortalPage(t)
	p.openRoute("block/7", `^Block 7 in epoch 1 Final and on L1`)
	p.proxy.overrideResult("arbiter_getSummary", protocol.Errorf(protocol.ReasonNoQuorum, "partitioned"))
	p.requireSteadyText("#details-body", `^Not current.* Final and on L1`)
	p.proxy.results.Clear()
	p.WaitForText("#details-body", `^Block 7`)
	p.proxy.isSilent.Store(true)
	p.WaitForText("#details-body", `^Not current`)
}

func TestRevertedTransactionIsShownAsFailed(t *testing.T) {
	p, deployment := openPortalPage(t)
	deployment.setReceipt("0x0")
	p.submitSearch(nodetest.GenerateHash().Hex(), `^Transaction \S+ in block 7 of epoch 1`)

	p.WaitForText("#results", `epoch 1 Failed It reverted`)
}

func TestBridgePauseDoesNotHideThatThePortalPays(t *testing.T) {
	p, deployment := openPortalPage(t)
	p.submitSearch("block 7", `Final and on L1`)
	chain, pause := deployment.chain, protocol.BridgeControl{Action: protocol.BridgePause}
	require.NoError(t, chain.Client.ControlBridge(t.Context(), chain.Guardian, pause))

	p.WaitForText("#notices", `^Bridge paused .* portal`)
	p.submitSearch("block 8", `^Block 8 in epoch 1 Final and on L1`)
	denial := protocol.BridgeControl{Action: protocol.BridgeDeny, Epoch: 1}
	require.NoError(t, chain.Client.ControlBridge(t.Context(), chain.Guardian, denial))
	p.WaitForText("#notices", `^Roots denied .* portal.* Bridge paused`)
	p.submitSearch("block 9", `^Block 9 in epoch 1 Final and on L1`)
}

func TestWithdrawalHashIsNotReportedAsUnknownOnOpGeth(t *testing.T) {
	p, deployment := openPortalPage(t)
	withdrawal := opstack.Withdrawal{Target: protocol.Address{0xaa}, Value: protocol.NewAmount(5e17)}
	deployment.setReceipt("0x1", withdrawal.NewLog())
	p.submitSearch(nodetest.GenerateHash().Hex(), `^Withdrawal `+withdrawal.Hash().Hex()[:8])
	deployment.rollup.overrideResult("eth_getTransactionReceipt", nil) // No transaction has the withdrawal's hash.

	p.submitSearch(withdrawal.Hash().Hex(), `^Not found No transaction, recent .* its L2 transaction`)
}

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

	p.WaitForText("#results", ` of 1 ETH to 0x000000…`+recipient)
}

func TestCountdownStaysCurrentWhileTheBridgeIsFrozen(t *testing.T) {
	chain := nodetest.StartChain(t)
	proposeEpochs(t, chain, 1)
	services := startFaultProxy(t, "")
	services.overrideResult("bridge_getStatus", bridge.Status{})
	p := openPage(t, chain.Replica, dashboard.Config{BridgeURLs: []string{services.URL}})
	p.submitSearch("block 7", `^Block 7 in epoch 1 Claimable in`)
	services.isSilent.Store(true)

	p.WaitForText("#notices", `^Bridge unreachable`)

	// Both countdowns end when epoch 1 resolves. A marked result starts with "Not current", and does not match.
	p.WaitForScript(`(() => {
		const readSeconds = (id, pattern) => {
			const text = document.getElementById(id).innerText.replace(/\s+/g, " ");
			const [, minutes, seconds] = pattern.exec(text) ?? [];
			return 60 * Number(minutes) + Number(seconds);
		};
		return readSeconds("results", /^Block 7 in epoch 1 Final in (\d+)m (\d+)s/) -
			readSeconds("totals", /Next resolution (\d+)m (\d+)s/) <= 1;
	})()`, `true`)
}

func TestAbbreviatedClaimIDIsFoundAfterResolution(t *testing.T) {
	chain := nodetest.StartChain(t)
	claim := proposeEpochs(t, chain, 1)[0]
	p := openPage(t, chain.Replica, dashboard.Config{})
	id := claim.ID.Hex()
	p.submitSearch(id[:8]+"…"+id[62:], `^Claim \S+ in epoch 1 Pending`)
	chain.Submit(t, chain.SignValidityProof(chain.Prover, claim))
	p.submitSearch(id, `^Claim \S+ in epoch 1 Resolved`)

	p.submitSearch(id[:8]+"…"+id[62:], `^Claim \S+ in epoch 1 Resolved`)
}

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

	p.submitSearch(correct.GetRoot().Hex(), `^Claim `+correct.ID.Hex()[:8]+`.* A vanguard has endorsed it`)
}

func TestBlockZeroHasNoHoldCountdownBeforeEpochOneResolves(t *testing.T) {
	services := startFaultProxy(t, "")
	services.overrideResult("bridge_getStatus", bridge.Status{HoldMs: 20_000})
	services.overrideResult("bridge_getRoot", nil)
	p := openPage(t, nodetest.StartChain(t).Replica, dashboard.Config{BridgeURLs: []string{services.URL}})
	p.submitSearch("epoch 1", `Not sealed yet`)

	p.submitSearch("block 0", `^Block 0 in epoch 0 Final, not claimable yet .* Not sealed yet`)
}

func TestReplicaOutageIsNotAttributedToTheRollupNode(t *testing.T) {
	p, deployment := openPortalPage(t)
	deployment.setReceipt("0x1", opstack.Withdrawal{Value: protocol.NewAmount(5e17)}.NewLog())
	p.openRoute("withdrawal/"+nodetest.GenerateHash().Hex(), `^Withdrawal .* Final and on L1`)
	p.proxy.Close()
	p.WaitForText("#connection", `Unreachable`)

	p.requireSteadyText("#details-body", `^Not current.* Withdrawal`)
	p.submitSearch("block 7", `^No answer yet This replica does not answer`)
}

func TestRestartedReplicaDoesNotReportAMajorityAsFailed(t *testing.T) {
	p := openPage(t, nodetest.StartChain(t).Replica, dashboard.Config{})
	p.proxy.overrideResult("arbiter_getStatus", protocol.Status{Name: "a", Leader: "b", Members: []protocol.Member{
		{Name: "a", Voter: true, Reachable: true, Ready: true}, {Name: "b", Voter: true}, {Name: "c", Voter: true},
	}})
	p.WaitForText("#alert", `^Replica states unknown .* b, c`)
}
