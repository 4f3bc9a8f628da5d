package prover

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/datadir"
	"arbiter/protocol"
)

var beneficiary = protocol.Address{7}

// newReceiptFilter returns the filter of a prover under the rules of the genesis.
func newReceiptFilter(domain *protocol.Domain) receiptFilter {
	getRules := func() *protocol.Rules { return new(domain.GetInitialRules()) }
	return newPool(&Config{RewardAddress: beneficiary}, domain, getRules, nil).isReceiptUsable
}

func TestStoreReturnsOnlyIntactReceiptsOfUnresolvedEpochs(t *testing.T) {
	deployment, directory := nodetest.NewDeployment(t), t.TempDir()
	first := deployment.ComputeChild(deployment.GetGenesisClaim())
	second := deployment.ComputeChild(first)
	receipts := deployment.SignReceipts(second, beneficiary)
	store, loaded, err := openReceiptStore(directory, deployment.Domain, newReceiptFilter(deployment.Domain))
	require.NoError(t, err)
	require.Empty(t, loaded)

	resolved := deployment.SignReceipts(first, beneficiary)[0]
	otherBeneficiary := deployment.SignReceipts(second, protocol.Address{8})[0]
	corrupt, torn := receipts[1], receipts[2]
	corrupt.PostRoot[0] ^= 1
	for _, receipt := range []protocol.Receipt{resolved, otherBeneficiary, corrupt, receipts[0], torn} {
		require.NoError(t, store.saveReceipts(&receipt))
	}
	info, err := os.Stat(store.getPath(2))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(store.getPath(2), info.Size()-20))
	require.NoError(t, store.saveReceipts(&receipts[3]))
	require.NoError(t, store.deleteReceipts(1))
	require.NoError(t, store.Close())

	store, loaded, err = openReceiptStore(directory, deployment.Domain, newReceiptFilter(deployment.Domain))
	require.NoError(t, err)
	defer store.Close()
	require.Equal(t, []protocol.Receipt{receipts[0], receipts[3]}, loaded)
	require.NoError(t, store.deleteReceipts(2))
	require.NoFileExists(t, store.getPath(2))
}

func TestStoreIsLockedAndPinnedToItsGenesis(t *testing.T) {
	domain, directory := nodetest.NewDeployment(t).Domain, t.TempDir()
	store, _, err := openReceiptStore(directory, domain, newReceiptFilter(domain))
	require.NoError(t, err)
	_, _, err = openReceiptStore(directory, domain, newReceiptFilter(domain))
	require.ErrorIs(t, err, datadir.ErrLocked)
	require.NoError(t, store.Close())
	_, _, err = openReceiptStore(directory, nodetest.NewDeployment(t).Domain, newReceiptFilter(domain))
	require.ErrorIs(t, err, datadir.ErrMismatch)
}

func FuzzDecodeReceipts(f *testing.F) {
	deployment := nodetest.NewDeployment(f)
	signed := deployment.SignReceipts(deployment.ComputeChild(deployment.GetGenesisClaim()), beneficiary)[0]
	line, err := json.Marshal(signed)
	require.NoError(f, err)
	f.Add(line)
	f.Add(line[:50])
	f.Fuzz(func(t *testing.T, prefix []byte) {
		receipts := decodeReceipts([]byte(string(prefix)+"\n"+string(line)), newReceiptFilter(deployment.Domain))
		require.NotEmpty(t, receipts)
		for _, receipt := range receipts {
			require.Equal(t, deployment.Domain.HashReceipt(&signed), deployment.Domain.HashReceipt(&receipt))
		}
	})
}
