package dashboard_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/dashboard"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

// proposeEpochs seals the next epochCount epochs and returns their correct claims, which the prover has proposed.
func proposeEpochs(t *testing.T, chain *nodetest.Chain, epochCount int) (claims []nodetest.Claim) {
	var seals, proposals []*protocol.Submission
	for claim := chain.ComputeChild(chain.Head); len(claims) < epochCount; claim = chain.ComputeChild(claim) {
		claims = append(claims, claim)
		seals = append(seals, chain.SignSeal(claim.Epoch))
		proposals = append(proposals, chain.SignProposal(chain.Prover, claim, 0))
	}
	chain.Submit(t, seals...)
	chain.Submit(t, proposals...)
	return claims
}

// proposeFaultyClaims bonds a new identity that proposes claimCount wrong children of parent, and returns the last.
func proposeFaultyClaims(
	t *testing.T, chain *nodetest.Chain, parent nodetest.Claim, claimCount int,
) (claim nodetest.Claim) {
	attacker := protocol.GenerateSigner()
	chain.Submit(t, chain.SignBond(attacker.Address()))
	proposals := make([]*protocol.Submission, claimCount)
	for index := range proposals {
		claim = chain.GenerateFaultyChild(parent)
		proposals[index] = chain.SignProposal(attacker, claim, 0)
	}
	chain.Submit(t, proposals...)
	return claim
}

func TestDisputeFromProposalToResolution(t *testing.T) {
	chain := nodetest.StartChain(t, func(genesis *protocol.Genesis) {
		genesis.BlocksPerEpoch = 1000
		genesis.BlocksPerSegment = 250
	})
	chain.ResolveEpochs(t, 30)
	correct := proposeEpochs(t, chain, 3)
	chain.Submit(t, chain.SignSeal(34))
	faulty := proposeFaultyClaims(t, chain, correct[0], 2)
	proposeFaultyClaims(t, chain, faulty, 1)

	p := openPage(t, chain.Replica, dashboard.Config{})
	p.WaitForText("#tree", `Epoch 30 resolved Epoch 31 pending Epoch 32 disputed Epoch 33 disputed Epoch 34 sealed`)
	require.Equal(t, 6, p.countElements(".node.claim"))
	require.Equal(t, 6, p.countElements("path.claim"))
	p.WaitForText("#roots", `30 30,000 `+chain.Head.GetRoot().Hex()[:8])
	p.submitSearch("30,000", `^Block 30,000 in epoch 30 Final`)
	p.submitSearch("12 345", `^Block 12,345 in epoch 13 Final`)
	p.submitSearch("1,5", `"1,5" is not a block`)
	p.submitSearch("\u200b Block #1\u00a0500 ", `^Block 1,500 in epoch 2 Final`)
	p.submitSearch("0x7d00", `^Block 32,000 in epoch 32 Disputed .* 3 claims`)
	p.submitSearch("34000", `Not proposed yet`)
	p.submitSearch("18446744073709551615", `Not sealed yet`)
	p.submitSearch("18446744073709551616", `not a block`)
	p.submitSearch("32", `^Block 32 in epoch 1 Final .* Epoch 32 Disputed`)
	p.SaveScreenshot("dispute")
	p.submitSearch(faulty.ID.Hex(), `^Claim .* in epoch 32 Pending`)
	p.clickElement("#results a")
	p.WaitForText("#details-body", `Pending .* Backers`)

	chain.Submit(t, chain.SignFaultProof(chain.Prover, correct[1], faulty.ID))
	p.WaitForText("#details-body", `Faulty .* Eliminated for this claim .* No. 1$`)
	p.closeDialog()
	p.submitSearch("30001", `epoch 31 Final in 59m`)
	p.WaitForText("#tree", `Epoch 32 pending Epoch 33 pending`)
	p.WaitForText("#ledger", `2 payouts`)
	p.WaitForText("#ledger-state", `Balanced`)
	p.clickElement(`#eliminations a[href^="#evidence"]`)
	p.WaitForText("#details-body",
		"Claimed root after "+faulty.GetRoot().Hex()+" Executed root after "+correct[1].GetRoot().Hex())
	p.SaveScreenshot("evidence")
	p.openRoute("address/"+chain.Prover.Address().Hex(),
		`1,000 wei bonded It has 3 pending proposals.* Pending proposals .* 31 .* 32 .* 33 .* reward .* 500 wei$`)
	p.SaveScreenshot("address")
	p.closeDialog()

	chain.Submit(t, chain.SignValidityProof(chain.Prover, correct[0]))
	p.WaitForText("#results", `epoch 31 Final Withdrawals`)
	p.clickElement(`#results a[href="#epoch/31"]`)
	p.clickElement(`#details a[href="#root/31"]`)
	p.WaitForText("#details-body", correct[0].GetRoot().Hex()+`.* Signature 1 0x`)
	p.clickElement(`a[href="#roots"]`)
	p.WaitForText("#details-body", `Certificate 31 .* Older`)
	p.clickElement("#details-body .note a")
	p.WaitForText("#details-body", `Certificate 6 6,000 .* View Newer$`)
}

func TestLargeTreeIsSummarizedAndNavigable(t *testing.T) {
	chain := nodetest.StartChain(t)
	correct := proposeEpochs(t, chain, 200)
	for range 5 {
		proposeFaultyClaims(t, chain, chain.Head, 4000)
	}
	proposeFaultyClaims(t, chain, correct[148], 1)
	convicted := proposeFaultyClaims(t, chain, correct[148], 1)
	chain.Submit(t, chain.SignFaultProof(chain.Prover, correct[149], convicted.ID))

	p := openPage(t, chain.Replica, dashboard.Config{})
	p.WaitForText("#tree", `\+19,997 more of 20,001 claims`)
	require.Equal(t, 200, p.countElements("#backlog button"))
	require.Less(t, p.countElements("*"), 500)
	const largestResponse = `Math.max(...performance.getEntriesByType("resource")
		.map((entry) => entry.decodedBodySize))`
	require.Less(t, evaluateScript[int](p, largestResponse), 100<<10)
	p.submitSearch("epoch 2", `After an earlier dispute`)
	p.setColorScheme("dark")
	p.SaveScreenshot("flood")

	p.clickElement(".node.omitted")
	p.WaitForText("#details-body", `Next page`)
	require.Equal(t, 25, p.countElements("#details-body tbody tr"))
	p.clickElement("#details-body tbody a")
	p.WaitForText("#details-body", "epoch 1 Pending .* ID "+correct[0].ID.Hex())
	p.closeDialog()

	p.clickElement("#backlog button:nth-child(150)")
	p.WaitForText("#tree", `^Epoch 149 blocked Epoch 150 disputed`)
	p.clickElement("#later")
	p.WaitForText("#tree", `^Epoch 154 `)
	p.clickElement("#follow")
	for _, width := range []int64{320, 390} {
		p.RunActions(chromedp.EmulateViewport(width, 740))
		p.WaitForText("#tree-caption", `Epochs 0 to 1 of 200`)
		p.WaitForText("#backlog", `Disputed: Epoch 1 Epoch 150$`)
		p.SaveScreenshot(fmt.Sprint("narrow-", width))
		p.clickElement(`#backlog a[href="#epoch/150"]`)
		p.WaitForText("#details-body", `Disputed .* 2 pending claims .* Evidence .* No. 1$`)
		p.requireNoOverflow()
		p.SaveScreenshot(fmt.Sprint("narrow-epoch-", width))
		p.closeDialog()
	}
}

func TestLinksHistoryAndFocus(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 2)
	correct := proposeEpochs(t, chain, 1)[0]
	eliminateProposers(t, chain, correct, 1)
	p := openPage(t, chain.Replica, dashboard.Config{})
	evaluateScript[bool](p, `document.querySelector('a[href="#evidence/1"]').focus(), true`)
	eliminateProposers(t, chain, correct, 1)
	p.WaitForText("#eliminations", `No. 2 .* No. 1$`)
	eliminateProposers(t, chain, correct, 7)
	p.WaitForText("#eliminations", `No. 9 `)
	require.Equal(t, "#evidence/1", evaluateScript[string](p, `document.activeElement.hash ?? ""`))

	p.openRoute("roots/9999", `^There is no resolved epoch 9,999 yet. Epoch .* 2 80 `)
	p.openRoute("claim", `This link lacks a claim ID`)
	p.closeDialog()
	p.openRoute("claim/abc", `"abc" is not a claim ID, which is 0x and 64 hex digits`)
	p.closeDialog()
	p.openRoute("unknown", `"unknown" is not a page`)
	p.closeDialog()
	// Leaving the page can abort the call.
	_, _ = chromedp.Run(p.Context, chromedp.Evaluate[bool](`history.back(), true`))
	p.WaitForScript("location.href", `^about:blank$`)

	p.RunActions(chromedp.Navigate(p.proxy.URL + "/#evidence/1"))
	p.clickElement(`#details a[href^="#address"]`)
	p.WaitForText("#details-body", `Eliminated .* Elimination .* No. 1 `)
	p.closeDialog()
	p.WaitForText("#connection", `Live`)
}

func TestMarkupIsDisplayedAsText(t *testing.T) {
	const markup = `<img src="assets/icon.svg"><b>name</b>`
	p := openPage(t, nodetest.StartChain(t).Replica, dashboard.Config{})
	p.proxy.overrideResult("arbiter_getStatus", protocol.Status{Members: []protocol.Member{{Name: markup}}})
	p.WaitForText("#replicas", regexp.QuoteMeta(markup))
	p.submitSearch("<b>1</b>", `"<b>1</b>" is not a block`)
	p.openRoute("root/<b>", `not an epoch number`)
	require.Zero(t, p.countElements("b, main img"))
}

func TestAmountsAndDurationsAreFormatted(t *testing.T) {
	p := openPage(t, nodetest.StartChain(t).Replica, dashboard.Config{})
	for call, expected := range map[string]string{
		`formatAmount("0x0")`:                "0 ETH",
		`formatAmount("0x3e8")`:              "1,000 wei",
		`formatAmount(10n ** 21n + 1n)`:      "1,000.000000000000000001 ETH",
		`formatDuration(1240)`:               "1.2s",
		`formatDuration(59_999)`:             "1m",
		`formatDuration(7 * 24 * 3_600_000)`: "7d",
	} {
		require.Equal(
			t,
			expected,
			evaluateScript[string](p, `import("/assets/format.js").then((format) => format.%s)`, call),
		)
	}
}
