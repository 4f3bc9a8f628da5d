package dashboard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

func TestRootsAndDeletedClaimsAreFound(t *testing.T) {
	chain := nodetest.StartChain(t)
	correct := proposeEpochs(t, chain, 3)
	attacker := protocol.GenerateSigner()
	cancelled := chain.GenerateFaultyChild(chain.Head)
	faulty := chain.GenerateFaultyChild(correct[0])
	chain.Submit(t, chain.SignBond(attacker.Address()))
	chain.Submit(t, chain.SignProposal(attacker, cancelled, 0), chain.SignProposal(attacker, faulty, 0))

	p := openPage(t, chain.Replica, dashboard.Config{})
	root := correct[2].GetRoot().Hex()
	p.submitSearch(root, `^Claim .* in epoch 3 Pending`)
	p.submitSearch(root[:8]+"…"+root[62:], `^Claim .* in epoch 3 Pending`)
	p.submitSearch("0xabcdef…0123", `^Not found`)
	p.openRoute("claim/"+cancelled.ID.Hex(), `Pending`)
	p.clickElement("#details-body button.copy")
	require.Equal(t, cancelled.ID.Hex(), evaluateScript[string](p, `String(getSelection())`))

	chain.Submit(t, chain.SignFaultProof(chain.Prover, correct[1], faulty.ID))
	chain.Submit(t, chain.SignValidityProof(chain.Prover, correct[0]))
	chain.Submit(t, chain.SignValidityProof(chain.Prover, correct[2]))
	p.WaitForText("#details-body", `^Claim .* in epoch 1 Cancelled All its backers .* claims. Backers .* No. 1$`)
	evaluateScript[bool](p, `document.querySelector('#details-body a[href="#epoch/1"]').focus(), true`)
	p.clickElement(`#details-body a[href="#epoch/1"]`)
	p.WaitForScript("document.activeElement.id", `^details-title$`)
	p.closeDialog()
	p.submitSearch(cancelled.ID.Hex(), `in epoch 1 Cancelled`)
	p.submitSearch(correct[0].GetRoot().Hex(), `^Root .* of epoch 1 Final`)
	p.submitSearch(root, `It is proven valid`)
}

func TestPayoutsOfAnAddressArePaged(t *testing.T) {
	chain := nodetest.StartChain(t)
	correct := proposeEpochs(t, chain, 1)[0]
	eliminateProposers(t, chain, correct, 30)
	p := openPage(t, chain.Replica, dashboard.Config{})
	p.openRoute("address/"+chain.Prover.Address().Hex(), `Bond payouts.* Older$`)
	require.Equal(t, 25, p.countElements("#details-body section:last-child tbody tr"))
	p.clickElement("#details-body section:last-child .note a")
	p.WaitForText("#details-body", `500 wei$`)
	require.Equal(t, 5, p.countElements("#details-body section:last-child tbody tr"))
}

func TestEveryStopOfWithdrawalsHasANotice(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 1)
	proposeEpochs(t, chain, 1)
	services := startFaultProxy(t, "")
	p := openPage(t, chain.Replica, dashboard.Config{BridgeURLs: []string{services.URL}})
	p.WaitForText("#notices", `^Bridge unreachable`)
	p.WaitForText("#connection", `^Degraded$`)
	services.overrideResult("bridge_getStatus", map[string]string{"haltCause": "a root was reversed"})
	p.WaitForText("#notices", `^Bridge halted .* a root was reversed$`)
	var status bridge.Status
	status.Control.Paused = true
	services.overrideResult("bridge_getStatus", status)
	p.submitSearch("epoch 2", `Bridge paused .* Final in`)
	services.overrideResult("bridge_getStatus", bridge.Status{})
	p.WaitForText("#connection", `^Live$`)

	p.proxy.overrideResult("arbiter_getRoot", protocol.Errorf(protocol.ReasonNoQuorum, "no certificate"))
	p.WaitForText("#notices", `^Root not certified`)
	p.submitSearch("epoch 1", `Waiting for a certificate`)

	summary, err := chain.Client.GetSummary(t.Context())
	require.NoError(t, err)
	summary.FrozenUntilMs = summary.NowMs + 3_600_000
	p.proxy.overrideResult("arbiter_getSummary", summary)
	p.WaitForText("#notices", `Resolution suspended`)

	p.proxy.overrideResult("arbiter_getStatus", protocol.Status{Name: "a", Leader: "a", Members: []protocol.Member{
		{Name: "a", Voter: true, Reachable: true, Ready: true}, {Name: "b", Voter: true}, {Name: "c", Voter: true},
	}})
	p.WaitForText(".stale #alert", `^No quorum`)
}
