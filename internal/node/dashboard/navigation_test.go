package dashboard_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// eliminateProposers convicts count new identities in the epoch of correct, whose parent has resolved.
func eliminateProposers(t *testing.T, chain *nodetest.Chain, correct nodetest.Claim, count int) {
	for range count {
		chain.Submit(t, chain.SignFaultProof(chain.Prover, correct, proposeFaultyClaims(t, chain, chain.Head, 1).ID))
	}
}

func abbreviateHash(hash string) string { return hash[:8] + "…" + hash[len(hash)-4:] }

func TestViewSurvivesAReloadAndAChangeOfReplica(t *testing.T) {
	t.Parallel()
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 20)
	other := nodetest.ServeAPI(t, newServerOptions(chain.Replica, dashboard.Config{}))
	p := openPage(t, chain.Replica, dashboard.Config{ReplicaURLs: []string{other}})
	p.clickElement("#earlier")
	p.submitSearch("block #41", `^Block 41 in epoch 2`)
	p.openRoute("root/3", `^Epoch 3 `)
	requireView := func() {
		p.WaitForText("#details-body", `^Epoch 3 `)
		p.WaitForText("#results", `^Block 41 in epoch 2`)
		p.WaitForScript(`document.querySelector("#query").value`, `^block #41$`)
		p.WaitForText("#tree-caption", `^Epochs 10 to 15 `)
	}

	p.RunActions(chromedp.Navigate("about:blank"), chromedp.Navigate(evaluateScript[string](p, `location.href`)))
	requireView()

	p.proxy.Close()
	p.WaitForText("#alert", `Try another replica`)
	p.RunActions(chromedp.Navigate(evaluateScript[string](p, `document.querySelector("#alert a").href`)))
	requireView()
	p.closeDialog()
	p.WaitForScript("location.search", `q=block`)
}

func TestEscapeReturnsTheFocusToTheLinkThatOpenedTheDialog(t *testing.T) {
	t.Parallel()
	chain := nodetest.StartChain(t)
	correct := proposeEpochs(t, chain, 1)[0]
	eliminateProposers(t, chain, correct, 1)
	p := openPage(t, chain.Replica, dashboard.Config{})
	openLink := func(selector, pattern string) {
		evaluateScript[bool](p, `document.querySelector(%q).focus(), true`, selector)
		p.RunActions(chromedp.KeyEvent(kb.Enter))
		p.WaitForText("#details-body", pattern)
	}
	openLink(`a[href="#evidence/1"]`, `^Proposer`)
	eliminateProposers(t, chain, correct, 7)
	p.WaitForText("#eliminations", `No. 8 `)

	p.RunActions(chromedp.KeyEvent(kb.Escape))
	p.WaitForScript(`location.hash + document.activeElement.hash`, `^#evidence/1$`)

	openLink(`.node.claim`, `Pending`)
	chain.Submit(t, chain.SignValidityProof(chain.Prover, correct))
	p.WaitForText("#tree", `Epoch 1 resolved`)
	p.RunActions(chromedp.KeyEvent(kb.Escape))
	p.WaitForScript(`document.activeElement.innerText`, `^Claim tree$`)
}

func TestNewDisputeAppearsInTheTreeOfAPhone(t *testing.T) {
	t.Parallel()
	chain := nodetest.StartChain(t)
	correct := proposeEpochs(t, chain, 4)
	p := openPage(t, chain.Replica, dashboard.Config{})
	p.RunActions(chromedp.EmulateViewport(390, 740))
	p.WaitForText("#tree-caption", `^Epochs 0 to 1 `)

	faulty := proposeFaultyClaims(t, chain, correct[2], 1)
	p.WaitForText("#tree", `^Epoch 3 pending Epoch 4 disputed`)

	chain.Submit(t, chain.SignFaultProof(chain.Prover, correct[3], faulty.ID))
	p.WaitForText("#tree-caption", `^Epochs 0 to 1 `)
}

func TestListsFromNumberZeroShowTheFirstItems(t *testing.T) {
	t.Parallel()
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 30)
	eliminateProposers(t, chain, proposeEpochs(t, chain, 1)[0], 2)
	p := openPage(t, chain.Replica, dashboard.Config{})

	p.openRoute("roots/0", `Certificate 25 1,000 .* 1 40 \S+ View Newer$`)
	p.openRoute("eliminations/0", `No. 2 .* No. 1$`)
}

func TestCancelledClaimShowsItsBackersAndTheirEvidence(t *testing.T) {
	t.Parallel()
	chain := nodetest.StartChain(t)
	correct := proposeEpochs(t, chain, 2)
	eliminateProposers(t, chain, correct[0], 1)
	attacker := protocol.GenerateSigner()
	cancelled, faulty := chain.GenerateFaultyChild(chain.Head), chain.GenerateFaultyChild(correct[0])
	chain.Submit(t, chain.SignBond(attacker.Address()))
	chain.Submit(t, chain.SignProposal(attacker, cancelled, 0), chain.SignProposal(attacker, faulty, 0))
	chain.Submit(t, chain.SignFaultProof(chain.Prover, correct[1], faulty.ID))
	p := openPage(t, chain.Replica, dashboard.Config{})
	expected := `(?i)Cancelled .*Backers ` + attacker.Address().Hex() + ` .* Evidence \S+ 2 1,000 wei No. 2$`

	p.openRoute("claim/"+cancelled.ID.Hex(), expected)

	p.closeDialog()
	chain.Submit(t, chain.SignValidityProof(chain.Prover, correct[0]))
	p.proxy.overrideResult("arbiter_getClaim", nil) // A replica deletes the claim some time after the resolution.
	p.openRoute("claim/"+cancelled.ID.Hex(), expected)
}

func TestRewardAddressAndTreasuryShowTheSourcesOfTheirPayouts(t *testing.T) {
	t.Parallel()
	chain := nodetest.StartChain(t)
	correct := proposeEpochs(t, chain, 1)[0]
	p := openPage(t, chain.Replica, dashboard.Config{})
	p.submitSearch(chain.Domain.Treasury.Hex(), `^Address \S+ Treasury `)
	eliminateProposers(t, chain, correct, 1)
	evidence, err := chain.Client.GetEvidence(t.Context(), 1)
	require.NoError(t, err)
	source := abbreviateHash(evidence.Account.Hex())
	p.RunActions(chromedp.EmulateViewport(390, 740))

	p.openRoute("address/"+chain.Domain.Treasury.Hex(), `(?i)treasury from `+source+` 500 wei$`)
	p.openRoute("address/"+evidence.Beneficiary.Hex(), `(?i)reward from `+source+` 500 wei$`)
	p.openRoute("address/"+evidence.Account.Hex(), `(?i)treasury to `+abbreviateHash(chain.Domain.Treasury.Hex()))
}

func TestEveryAbbreviationOnThePageIsFound(t *testing.T) {
	t.Parallel()
	p, deployment := openPortalPage(t)
	chain := deployment.chain
	eliminateProposers(t, chain, proposeEpochs(t, chain, 1)[0], 1)
	p.WaitForText("#eliminations", `No. 1$`)
	proposer := evaluateScript[string](p, `document.querySelector("#eliminations code").innerText`)
	p.submitSearch(proposer, `^Address `+proposer+` Eliminated`)

	withdrawal := opstack.Withdrawal{Target: user, Value: protocol.NewAmount(5e17)}
	transactionHash := nodetest.GenerateHash().Hex()
	deployment.rollup.overrideResult("eth_getTransactionReceipt", nil)
	p.proxy.overrideResult("/lookup/receipt/"+transactionHash,
		map[string]any{"blockNumber": "0x7", "logs": []any{withdrawal.NewLog()}})
	withdrawalHash := abbreviateHash(withdrawal.Hash().Hex())
	p.submitSearch(transactionHash, `^Withdrawal `+withdrawalHash)
	p.submitSearch(abbreviateHash(user.Hex()), `^Address 0xaa0000…0000 `)
	p.submitSearch(withdrawalHash, `^Withdrawal `+withdrawalHash)
	p.WaitForScript("location.search", `^\?q=`+transactionHash+`$`)

	// An attacker can generate an address with the abbreviation of another.
	twin := user
	twin[10] = 1
	p.submitSearch(twin.Hex(), `^Address 0xaa0000…0000 `)
	p.submitSearch(abbreviateHash(user.Hex()), `^2 values have this abbreviation.* Address .* Address `)
}
