package dashboard_test

import (
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/internal/node/replica"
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
func proposeFaultyClaims(t *testing.T, chain *nodetest.Chain, parent nodetest.Claim, claimCount int) (claim nodetest.Claim) {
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
	chain := nodetest.StartChain(t, func(genesis *protocol.Genesis) { genesis.BlocksPerEpoch, genesis.BlocksPerSegment = 1000, 250 })
	chain.ResolveEpochs(t, 30)
	correct := proposeEpochs(t, chain, 3)
	chain.Submit(t, chain.SignSeal(34))
	faulty := proposeFaultyClaims(t, chain, correct[0], 2)
	proposeFaultyClaims(t, chain, faulty, 1)

	p := openPage(t, chain.Replica)
	p.waitForText("#tree", `Epoch 30 resolved Epoch 31 pending Epoch 32 disputed Epoch 33 disputed Epoch 34 sealed`)
	require.Equal(t, 6, p.countElements(".node.claim"))
	require.Equal(t, 6, p.countElements("path.claim"))
	p.waitForText("#roots", `30 30,000 `+chain.Head.GetRoot().Hex()[:8])
	p.checkBlock("30,000", `^Final .* epoch 30`)
	p.checkBlock("0x7d00", `^Disputed Block 32,000 .* 3 claims`)
	p.checkBlock("34000", `^Not proposed yet`)
	p.checkBlock("18446744073709551615", `^Not sealed yet`)
	p.checkBlock("18446744073709551616", `not a block number`)
	p.checkBlock("30001", `^In 59m .* epoch 31`)
	p.saveScreenshot("dispute")

	chain.Submit(t, chain.SignFaultProof(chain.Prover, correct[1], faulty.ID))
	p.waitForText("#tree", `Epoch 32 pending Epoch 33 pending`)
	p.waitForText("#ledger", `2 payouts`)
	p.waitForText("#ledger-state", `Balanced`)
	p.clickElement("#eliminations a")
	p.waitForText("#details-body", "Claimed root after "+faulty.GetRoot().Hex()+" Executed root after "+correct[1].GetRoot().Hex())
	p.saveScreenshot("evidence")
	p.clickElement("#details button")

	chain.Submit(t, chain.SignValidityProof(chain.Prover, correct[0]))
	p.waitForText("#finality", `^Final .* epoch 31`)
	p.clickElement("#finality a")
	p.waitForText("#details-body", correct[0].GetRoot().Hex()+`.* Signature 1 0x`)
	p.clickElement(`a[href="#roots"]`)
	p.waitForText("#details-body", `Certificate 31 .* Older`)
	p.clickElement("#details-body .note a")
	p.waitForText("#details-body", `Certificate 6 6,000 .* 1 signature$`)
}

// timingScript reports the median time of a refresh's queries, and of drawing the tree from nothing.
const timingScript = `(async () => {
	const [{ loadSnapshot }, { renderTree, renderBacklog }] = await Promise.all([import("/assets/snapshot.js"), import("/assets/tree.js")]);
	const measureMedian = async (action) => {
		const durations = [];
		while (durations.length < 9) {
			const start = performance.now();
			await action();
			durations.push(performance.now() - start);
		}
		return durations.sort((first, second) => first - second)[4].toFixed(1) + " ms";
	};
	let snapshot;
	const queries = await measureMedian(async () => (snapshot = await loadSnapshot({ firstEpoch: null, columnCount: 6 })));
	const drawing = await measureMedian(() => {
		for (const id of ["tree", "backlog"]) document.getElementById(id).replaceChildren();
		renderTree(snapshot.columns, { nowMs: 0, windowMs: 1 });
		renderBacklog(snapshot);
		return document.body.offsetHeight;
	});
	return "queries " + queries + ", drawing " + drawing + ", elements " + document.querySelectorAll("*").length;
})()`

func TestLargeTreeIsSummarizedAndNavigable(t *testing.T) {
	chain := nodetest.StartChain(t)
	correct := proposeEpochs(t, chain, 200)
	for range 5 {
		proposeFaultyClaims(t, chain, chain.Head, 4000)
	}
	proposeFaultyClaims(t, chain, correct[148], 1)

	p := openPage(t, chain.Replica)
	p.waitForText("#tree", `\+19,997 more of 20,001 claims`)
	require.Equal(t, 200, p.countElements("#backlog button"))
	require.Less(t, p.countElements("*"), 500)
	require.Less(t, evaluateScript[int](p, `Math.max(...performance.getEntriesByType("resource").map((entry) => entry.decodedBodySize))`), 100<<10)
	t.Log(evaluateScript[string](p, "%s", timingScript))
	p.checkBlock((2 * chain.Domain.BlocksPerEpoch).String(), `^After an earlier dispute`)
	p.setColorScheme("dark")
	p.saveScreenshot("flood")

	p.clickElement(".node.omitted")
	p.waitForText("#details-body", `Next page`)
	require.Equal(t, 25, p.countElements("#details-body tbody tr"))
	p.clickElement("#details-body tbody a")
	p.waitForText("#details-body", "pending Epoch 1 ID "+correct[0].ID.Hex())
	p.clickElement("#details button")

	p.clickElement("#backlog button:nth-child(150)")
	p.waitForText("#tree", `^Epoch 149 blocked Epoch 150 disputed`)
	p.clickElement("#later")
	p.waitForText("#tree", `^Epoch 154 `)
	p.clickElement("#follow")
	p.runActions(chromedp.EmulateViewport(360, 740))
	p.waitForText("#tree-caption", `Epochs 0 to 1 of 200`)
	require.LessOrEqual(t, evaluateScript[int](p, "document.documentElement.scrollWidth"), 360)
	p.saveScreenshot("narrow")
}

func TestLossAndReturnOfQuorum(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 2)
	endpoint := chain.AddEndpoint(t)
	p := openPage(t, endpoint)
	p.waitForText("#connection", `Live`)
	p.checkBlock("1", `^Final`)

	endpoint.IsPartitioned.Store(true)
	p.waitForText("#alert", `^No quorum`)
	chain.ResolveEpochs(t, 1)
	p.waitForText(".stale #totals", `Resolved epoch 2 `)
	p.waitForText("#finality", `^Final`)
	p.checkBlock("1000000", `^Unknown`)
	p.saveScreenshot("no-quorum")

	endpoint.IsPartitioned.Store(false)
	p.waitForText("#totals", `Resolved epoch 3 `)
	require.Zero(t, p.countElements(".stale, #alert *"))
}

const markup = `<img src="assets/icon.svg"><b>name</b>`

type renamedReplica struct{ *replica.Replica }

func (r renamedReplica) Status() protocol.Status { return r.GetStatus() }

func (r renamedReplica) GetStatus() protocol.Status {
	status := r.Replica.GetStatus()
	status.Members = []protocol.Member{{Name: markup}}
	return status
}

func TestMarkupIsDisplayedAsText(t *testing.T) {
	p := openPage(t, renamedReplica{nodetest.StartChain(t).Replica})
	p.waitForText("#replicas", regexp.QuoteMeta(markup))
	p.checkBlock("<b>1</b>", `"<b>1</b>" is not a block number`)
	evaluateScript[string](p, `location.hash = "root/<b>"`)
	p.waitForText("#details-body", `not a non-negative integer`)
	require.Zero(t, p.countElements("b, main img"))
}

func TestAmountsAndDurationsAreFormatted(t *testing.T) {
	p := openPage(t, nodetest.StartChain(t).Replica)
	for call, expected := range map[string]string{
		`formatAmount("0x0")`:                "0 ETH",
		`formatAmount("0x3e8")`:              "1,000 wei",
		`formatAmount(10n ** 21n + 1n)`:      "1,000.000000000000000001 ETH",
		`formatDuration(1240)`:               "1.2s",
		`formatDuration(59_999)`:             "1m",
		`formatDuration(7 * 24 * 3_600_000)`: "7d",
	} {
		require.Equal(t, expected, evaluateScript[string](p, `import("/assets/format.js").then((format) => format.%s)`, call))
	}
}
