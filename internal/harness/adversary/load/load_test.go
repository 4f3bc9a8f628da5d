package load

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/node/api"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/protocol"
)

func TestMain(m *testing.M) { devnettest.RunTests(m) }

func TestRandomMixesAreValidAndReachEveryMethod(t *testing.T) {
	random := adversary.NewSeed(1).NewRandom()
	drawn := map[string]bool{}
	for range 1000 {
		for _, load := range MutateMix(random, DrawMix(random)) {
			require.NoError(t, load.Validate())
			drawn[load.Request] = true
		}
	}
	require.True(t, drawn["arbiter_submit"] && drawn["rollup_getEpochs"] && drawn["bridge_getStatus"])
	for _, method := range api.ListMethods() {
		assert.True(t, drawn[method.Name], method.Name)
	}
}

// A request that cannot be decoded costs a replica almost nothing, so it would make a mix harmless.
func TestEveryGeneratedQueryIsWellFormed(t *testing.T) {
	options := devnet.DefaultOptions()
	options.Counts[deployment.Node] = 1
	network := devnettest.OpenDevnet(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	require.NoError(t, network.Start(ctx, deployment.Node))
	domain := network.Domain
	withdrawal := adversary.MustSign(
		domain,
		protocol.GenerateSigner(),
		protocol.Submission{Withdraw: &protocol.Withdraw{}},
	)
	plan := Plan{
		Genesis: domain.Genesis, URLs: map[Service][]string{ServiceReplica: network.GetNetwork().ArbiterURLs},
		Hashes: []protocol.Hash{{1}}, Junk: []*protocol.Submission{withdrawal.Submission},
		CorrectClaims: []protocol.Propose{
			{Parent: domain.GenesisHash, Checkpoints: make([]protocol.Hash, domain.SegmentCount())},
		},
	}
	for _, kind := range listRequests(ServiceReplica) {
		load := Load{
			Service: ServiceReplica, Request: kind.name, Variant: kind.variant, Identity: IdentityUnbonded,
			IsWebSocket: true, Size: SizeMaximal, Pattern: PatternReconnect, ConnectionCount: 1,
		}
		if load.isRoute() {
			continue
		}
		var totals counters
		senders, err := plan.createSenders(load, &totals)
		require.NoError(t, err)
		require.NoError(t, senders[0].useConnection(ctx), load)
		answers := totals.answers.GetCounts()
		assert.NotEmpty(t, answers, load)
		assert.NotContains(t, answers, string(protocol.ReasonMalformed), load)
	}
}
