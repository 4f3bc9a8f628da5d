package agent

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

func TestOneReplicaCannotCertifyARootForAnAgent(t *testing.T) {
	// Each server is a cluster of its own, with the same genesis and another signer.
	d := nodetest.NewDeployment(t)
	correct, wrong := d.ComputeChild(d.GetGenesisClaim()), d.GenerateFaultyChild(d.GetGenesisClaim())
	startServer := func(claim nodetest.Claim) *nodetest.Server {
		server, proposer := nodetest.Start(t, d.Domain), protocol.GenerateSigner()
		for _, submission := range []*protocol.Submission{
			d.SignSeal(1), d.SignBond(proposer.Address()), d.SignProposal(proposer, claim, 0),
			d.SignValidityProof(proposer, claim),
		} {
			_, err := server.Client.Submit(t.Context(), submission)
			require.NoError(t, err)
		}
		require.Eventually(t, func() bool {
			root, err := server.Client.GetRoot(t.Context(), 1)
			return err == nil && root != nil
		}, time.Minute, 10*time.Millisecond)
		return server
	}
	forger, first, second := startServer(wrong), startServer(correct), startServer(correct)
	unresolved := nodetest.Start(t, d.Domain)
	genesisPath := filepath.Join(t.TempDir(), "genesis.toml")
	require.NoError(t, config.SaveGenesis(genesisPath, d.Domain.Genesis))

	// findClaimID returns the zero hash if the agent accepts no root.
	findClaimID := func(signers []protocol.Address, urls ...string) protocol.Hash {
		settings := Config{Genesis: config.Path(genesisPath), RollupURL: first.URL, Signers: signers}
		settings.ArbiterURLs = urls
		a, err := New(settings, nil, service.NewRuntime(slog.New(slog.DiscardHandler)))
		require.NoError(t, err)
		defer a.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		// A single attempt can time out on a busy machine, so a missing root counts only after several.
		for range 20 {
			if root := a.findCertifiedRoot(ctx, 1); root != nil {
				return root.ClaimID
			}
		}
		return protocol.Hash{}
	}
	assert.Zero(t, findClaimID(nil, forger.URL, unresolved.URL))
	assert.Zero(t, findClaimID(nil, forger.URL, first.URL, unresolved.URL))
	assert.Equal(t, correct.ID, findClaimID(nil, forger.URL, first.URL, second.URL))
	assert.Zero(t, findClaimID(first.Replica.GetSigners(), forger.URL))
	assert.Equal(t, correct.ID, findClaimID(first.Replica.GetSigners(), forger.URL, unresolved.URL, first.URL))
}
