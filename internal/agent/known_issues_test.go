package agent

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Known issue provers-1.
func TestProverWithoutExecutorsDoesNotExtendAWrongPrunedRoot(t *testing.T) {
	extendsWrongRoot := func(hasNoExecutors bool) (isExtended bool) {
		clocktest.RunTest(t, func(t *testing.T) {
			f := &fixture{
				nodes: []nodeState{{finalizedEpoch: 99, firstRetainedEpoch: 51}}, wrongEpoch: 50,
				pendingClaims: []protocol.Claim{{Epoch: 51}}, hasNoExecutors: hasNoExecutors,
			}
			summary := newSummary(1, 50, 52)
			summary.ResolvedRoot = computeRoot(50, 2)
			f.startTracker(t, summary)
			isExtended = len(f.waitForView().Chain.Claims) > 0
		})
		return isExtended
	}
	require.False(t, extendsWrongRoot(false))
	knownissue.ExpectFailure(t, extendsWrongRoot(true), "a prover backs a child of a wrong root that it can't check")
}

// Known issue restore-3. The model nodes, like OP Stack nodes, keep nothing of a pruned epoch.
func TestAgentHasAClaimForAPrunedEpochThatARestoreReopens(t *testing.T) {
	hasClaimAfter := func(restoredEpoch protocol.Uint64) (hasClaim bool) {
		clocktest.RunTest(t, func(t *testing.T) {
			pruned := nodeState{finalizedEpoch: 99, firstRetainedEpoch: 51}
			f := &fixture{nodes: []nodeState{pruned, pruned, {finalizedEpoch: 99}}}
			f.startTracker(t, newSummary(1, restoredEpoch, 52))
			time.Sleep(time.Minute)
			hasClaim = len(f.waitForView().Chain.Claims) > 0
		})
		return hasClaim
	}
	require.True(t, hasClaimAfter(50))
	knownissue.ExpectFailure(t, !hasClaimAfter(49), "no agent proposes a lost epoch that a majority has pruned")
}

// signerHistory implements only arbiter_getSignerChanges.
type signerHistory struct {
	api.L1Certifier
	changes []protocol.SignerChange
}

func (h signerHistory) GetSignerChanges() []protocol.SignerChange { return h.changes }

// Known issue join-signers. TestPrunedParentWithoutACertificateIsNotExtended shows that the agent then waits.
func TestAgentAcceptsACertificateOfThePinnedVotersSuccessor(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 1)
	predecessor := protocol.GenerateSigner()
	former, current := []protocol.Address{predecessor.Address()}, chain.Replica.GetSigners()
	approval := predecessor.SignDigest(chain.Domain.HashSigners(1, current))
	url := nodetest.ServeAPI(t, api.Options{Replica: chain.Replica, L1: signerHistory{changes: []protocol.SignerChange{
		{Signers: former}, {Version: 1, Signers: current, Signatures: []protocol.Signature{approval}},
	}}})
	genesisPath := filepath.Join(t.TempDir(), "genesis.toml")
	require.NoError(t, config.SaveGenesis(genesisPath, chain.Domain.Genesis))
	settings := Config{Genesis: config.Path(genesisPath), RollupURL: url, Signers: current}
	settings.ArbiterURLs = []string{url}
	a, err := New(settings, nil, service.NewRuntime(slog.New(slog.DiscardHandler)))
	require.NoError(t, err)
	defer a.Close()
	isCertified := func() bool { return a.findCertifiedRoot(t.Context(), 1) != nil }
	require.Eventually(t, isCertified, time.Minute, 10*time.Millisecond)

	a.signers = former
	knownissue.ExpectFailure(t, !isCertified(), "an agent ignores a change of signers that its pinned voter approved")
}
