package bridge

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

var runningSigner, stoppedSigner = protocol.Address{1}, protocol.Address{2}

// twoBridgeArbiter lists runningSigner and stoppedSigner as its bridges.
type twoBridgeArbiter struct{ *fakeArbiter }

func (twoBridgeArbiter) GetConfig(context.Context) (settings protocol.Config, _ error) {
	settings.Parameters.Bridges = []protocol.Address{runningSigner, stoppedSigner}
	return settings, nil
}

func newRestoredArbiter(t *testing.T, numbers ...uint64) twoBridgeArbiter {
	arbiter := newRetiredArbiter(t, numbers...)
	arbiter.control.Version = protocol.Uint64(time.Now().UnixMicro())
	return twoBridgeArbiter{arbiter}
}

func setRecordSigner(t *testing.T, s *store, signer protocol.Address) {
	require.NoError(t, s.updateState(func(change *transaction) error {
		change.header.Signer = signer
		change.header.RequiresSigner = signer != protocol.Address{}
		return nil
	}))
}

// createStoppedRecord returns a data directory. With a zero signer, it is that of an earlier version.
func createStoppedRecord(t *testing.T, signer protocol.Address, hold time.Duration, numbers ...uint64) string {
	dataDir := t.TempDir()
	err := withRepairedStore(t.Context(), vfs.Default, dataDir, protocol.Hash{},
		func(_ context.Context, s *store) error {
			recordReleases(t, s, hold, numbers...)
			setRecordSigner(t, s, signer)
			return nil
		})
	require.NoError(t, err)
	return dataDir
}

func TestImportTakesNoOtherRecordForThatOfASilentBridge(t *testing.T) {
	unavailable := httptest.NewServer(rpc.NewServer())
	t.Cleanup(unavailable.Close)
	for name, test := range map[string]struct {
		running    protocol.Address
		records    []protocol.Address
		isAccepted bool
	}{
		"its own":                     {runningSigner, []protocol.Address{stoppedSigner}, true},
		"the running bridge's":        {runningSigner, []protocol.Address{runningSigner}, false},
		"two copies":                  {runningSigner, []protocol.Address{runningSigner, runningSigner}, false},
		"a retired bridge's":          {runningSigner, []protocol.Address{{3}}, false},
		"one of an earlier version":   {protocol.Address{}, []protocol.Address{{}}, false},
		"each of an earlier version":  {protocol.Address{}, []protocol.Address{{}, {}}, true},
		"one from before the upgrade": {runningSigner, []protocol.Address{{}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			running := recordReleases(t, openTestStore(t, vfs.NewMem()), 0, 1)
			setRecordSigner(t, running.store, test.running)
			network := serveRecord(t, running)
			network.BridgeURLs = []string{unavailable.URL}
			var dataDirs []string
			for _, signer := range test.records {
				dataDirs = append(dataDirs, createStoppedRecord(t, signer, 0, 1))
			}
			_, err := listImportedHashes(t, NewDeploymentSource(newRestoredArbiter(t, 1), network, dataDirs...))
			if test.isAccepted {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, unavailable.URL)
			}
		})
	}
}

func TestImportTakesABridgeWithAnotherGenesisForASilentOne(t *testing.T) {
	successor := recordReleases(t, openTestStore(t, vfs.NewMem()), 0)
	successor.domain.Custodian = protocol.Address{9}
	network := serveRecord(t, successor)
	_, err := listImportedHashes(t, NewDeploymentSource(newRestoredArbiter(t), network))
	require.ErrorContains(t, err, network.BridgeURL)
}
