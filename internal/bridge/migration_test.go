package bridge

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// The bridge of release dae5c98 wrote testdata/v2, from the same lists as here. Never regenerate it.
func TestVersion2DirectoryOpensWholeAndPaysNothingAgain(t *testing.T) {
	arbiter := newArbiter()
	arbiter.appendItems(2)
	arbiter.resolveEpoch(t)
	// The fixture has neither claim IDs nor deposit IDs.
	for index := range arbiter.roots {
		arbiter.roots[index].ClaimID = protocol.Hash{}
	}
	arbiter.roots[2].Signatures = nil
	for index, deposit := range arbiter.deposits {
		deposit.DepositID = protocol.Hash{}
		arbiter.deposits[index] = deposit.WithoutSignature()
	}
	arbiter.control.DeniedEpoch = 4
	for number := range uint64(2) {
		release := newClaim(t, 3, number+1).toRelease()
		release.Proof = nil
		arbiter.listRelease(release)
	}
	dataDir, genesisHash := t.TempDir(), protocol.Hash{1}
	require.NoError(t, os.CopyFS(dataDir, os.DirFS("testdata/v2")))

	record := readWholeRecord(t, dataDir, genesisHash)
	require.Equal(t, protocol.BridgeRecord{
		GenesisHash: genesisHash, Roots: arbiter.roots, Deposits: arbiter.deposits, Payouts: arbiter.payouts,
		RuleVersion: protocol.RuleVersion2, Releases: arbiter.releases, Bridge: arbiter.control,
		Checkpoints: map[protocol.Hash][]protocol.Hash{},
	}, record)
	arbiter.listPayout(2*10 - 2*3)
	require.NoError(t, withStore(dataDir, genesisHash, &pebble.Options{}, func(s *store) error {
		f := newTestFollower(arbiter, s)
		stop := runFollower(t, f)
		defer stop()
		requireOutcome(t, f, newClaim(t, 3, 2), 0, ReasonAlreadyReleased)
		requireOutcome(t, f, newClaim(t, 3, 3), 0, "")
		require.NoError(t, f.custodyPoller.RequestRound(t.Context()))
		requireBalance(t, s, 2*10+3*withdrawalWei)
		return nil
	}))
}
