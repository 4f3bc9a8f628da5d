package bridge

import (
	"context"
	"encoding/json"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func (*fakeArbiter) GetDomain(context.Context) (*protocol.Domain, error) { return newTestDomain(), nil }

func (a *fakeArbiter) GetRoot(_ context.Context, epoch protocol.Uint64) (*protocol.Root, error) {
	if int(epoch) > len(a.roots)-a.uncertifiedCount {
		return nil, context.DeadlineExceeded
	}
	return &a.roots[epoch-1], nil
}

func TestImportRefusesAReleaseUntilItsRootIsCertified(t *testing.T) {
	arbiter := newArbiter()
	arbiter.appendItems(2)
	arbiter.control.DeniedEpoch = 1
	arbiter.uncertifiedCount = 1
	arbiter.listRelease(newClaim(t, 2, 1).toRelease())
	var imported []Release
	visit := func(releases []Release) error {
		imported = append(imported, releases...)
		return nil
	}
	source := NewDeploymentSource(arbiter, config.Network{})
	require.ErrorContains(t, source(t.Context(), newTestDomain(), visit), "successor_epoch = 2")
	require.Empty(t, imported)
	arbiter.uncertifiedCount = 0
	require.ErrorContains(t, source(t.Context(), newTestDomain(), visit), "has passed the hold")
	require.Empty(t, imported)
	source = NewDeploymentSource(arbiter, serveBridgeStatus(t, `{"epoch": "0x2", "releaseCount": "0x1"}`))
	require.NoError(t, source(t.Context(), newTestDomain(), visit))
	require.Len(t, imported, 1)

	source = NewDeploymentSource(arbiter, config.Network{Portal: protocol.Address{1}})
	require.ErrorContains(t, source(t.Context(), newTestDomain(), visit), "pays through a portal")
}

func TestImportOmitsAReleaseOnlyIfNoEarlierBridgeCanPayIt(t *testing.T) {
	releases := []Release{{Release: newClaim(t, 1, 1).toRelease()}, {Release: newClaim(t, 2, 2).toRelease()}}
	retired := &Status{Totals: Totals{Epoch: 1, SuccessorEpoch: 2}}
	payers := previousPayers{certifiedEpoch: 1, uncertifiedEpoch: 2, bridges: []*Status{retired, retired}}
	spent, err := payers.selectSpent(releases)
	require.NoError(t, err)
	require.Equal(t, releases[:1], spent)
	for _, other := range []*Status{nil, {}} {
		payers.bridges[1] = other
		_, err = payers.selectSpent(releases)
		require.ErrorContains(t, err, "successor_epoch = 2")
	}
	payers.certifiedEpoch = 2
	_, err = payers.selectSpent(releases)
	require.ErrorContains(t, err, "1 of 2 bridges")
}

func TestImportNeedsABridgeThatHasCreditedTheReleasesWithoutProofs(t *testing.T) {
	releases := []Release{{Release: protocol.Release{Epoch: 1}}}
	status := &Status{Totals: Totals{Epoch: 1, ReleaseCount: 1, UncreditedCount: 1}}
	payers := previousPayers{releaseCount: 1, certifiedEpoch: 1, bridges: []*Status{nil, status}}
	_, err := payers.selectSpent(releases)
	require.ErrorContains(t, err, "has no proof")
	status.UncreditedCount = 0
	spent, err := payers.selectSpent(releases)
	require.NoError(t, err)
	require.Equal(t, releases, spent)
}

func TestImportNeedsABridgeThatHasCreditedARelease(t *testing.T) {
	releases := []Release{{Release: newClaim(t, 1, 1).toRelease()}}
	payers := previousPayers{releaseCount: 1, certifiedEpoch: 1}
	for _, status := range []*Status{nil, {Totals: Totals{Epoch: 1}}, {Totals: Totals{ReleaseCount: 1}}} {
		payers.bridges = []*Status{nil, status}
		_, err := payers.selectSpent(releases)
		require.ErrorContains(t, err, "has passed the hold")
	}
	payers.bridges[1].Epoch = 1
	spent, err := payers.selectSpent(releases)
	require.NoError(t, err)
	require.Equal(t, releases, spent)
}

// fixedBridge reports a fixed status, and has every requested release.
type fixedBridge struct{ status json.RawMessage }

func (b fixedBridge) GetStatus() (Status, error) {
	status := Status{Genesis: newTestDomain().Genesis}
	err := json.Unmarshal(b.status, &status)
	return status, err
}

func (fixedBridge) GetRelease(hash protocol.Hash) Release {
	return Release{Release: protocol.Release{WithdrawalHash: hash}}
}

func serveBridgeStatus(t *testing.T, status string) config.Network {
	handler := rpc.NewServer()
	require.NoError(t, handler.RegisterName("bridge", fixedBridge{json.RawMessage(status)}))
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return config.Network{BridgeURL: server.URL}
}

func TestImportRefusesAListThatLacksAReleaseOfABridge(t *testing.T) {
	arbiter := newArbiter()
	arbiter.appendItems(1)
	arbiter.control.DeniedEpoch = 1
	for _, status := range []string{
		`{"releaseCount": "0x1"}`, `{"epoch": "0x1", "releaseCount": "0x1", "unreplicatedCount": "0x1"}`,
	} {
		source := NewDeploymentSource(arbiter, serveBridgeStatus(t, status))
		err := source(t.Context(), newTestDomain(), func([]Release) error { return nil })
		require.ErrorContains(t, err, "releases that its arbiter lacks")
		arbiter.listRelease(newClaim(t, 1, 1).toRelease())
	}
}
