package executor

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/fleetpb"
	"arbiter/internal/fleet/worker"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/tasklog"
	"arbiter/internal/platform/transport"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

const fleetSlotsMetric = "arbiter_executor_fleet_slots"

// splitCost is long enough that a planner splits a proof of four blocks into four leaves.
const splitCost = config.Duration(400 * time.Millisecond)

// addRollupNodes gives the executor three nodes, whose majority confirms its proofs.
func (f *fixture) addRollupNodes(t *testing.T) {
	for range 2 {
		node := f.node.Clone(t)
		node.Start(t)
		node.WaitForEpoch(t, f.seal.Epoch)
		f.config.RollupURLs = append(f.config.RollupURLs, node.URL)
	}
}

// newPeer returns a stopped executor of the same deployment that offers its slots to f.
func (f *fixture) newPeer(t *testing.T) *fixture {
	peer := &fixture{node: f.node, config: f.config, authority: f.authority, seal: f.seal, roots: f.roots}
	peer.config.Listen, peer.config.CacheDir = rolluptest.FindFreeAddress(t), config.Path(t.TempDir())
	peer.config.Peers = []string{f.config.Listen}
	return peer
}

func TestPeerComputesTheTasksOfAnExecutorWithoutData(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRollupNodes(t)
	f.config.ProofCost = splitCost
	peer := f.newPeer(t)
	peer.config.Slots = 3
	urls := append([]string{f.config.RollupURL}, f.config.RollupURLs...)
	for index, url := range urls {
		urls[index] = startProxyOf(t, url, "/v1/witnesses", corruptBody)
	}
	f.config.RollupURL, f.config.RollupURLs = urls[0], urls[1:]
	f.config.Peers = []string{f.config.Listen} // It must not count its own slots twice.
	f.startExecutor(t)
	peer.startExecutor(t)
	f.waitForGauge(t, fleetSlotsMetric, 4)
	for segment := range protocol.Uint64(3) {
		f.requireProof(t, segment)
	}
	peer.stop()
	f.waitForGauge(t, fleetSlotsMetric, 1)
}

// lyingSystem answers each task at once. It claims wrongRoot for the end of every leaf, join and wrap.
type lyingSystem struct {
	wrongRoot protocol.Hash
	lieCount  atomic.Int32
}

func (*lyingSystem) Execute(context.Context, worker.Assignment) error { return nil }

func (l *lyingSystem) ProveLeaf(_ context.Context, a worker.Assignment) (fleet.Part, error) {
	l.lieCount.Add(1)
	part := fleet.Part{Range: a.Range, PreRoot: a.Before.Root, PostRoot: l.wrongRoot}
	if len(a.Inputs) > 0 {
		part.PreRoot = a.Inputs[0].PreRoot
	}
	return part, nil
}

func (l *lyingSystem) Join(ctx context.Context, a worker.Assignment) (fleet.Part, error) {
	return l.ProveLeaf(ctx, a)
}

func (l *lyingSystem) Wrap(ctx context.Context, a worker.Assignment) (fleet.Part, error) {
	return l.ProveLeaf(ctx, a)
}

func (*lyingSystem) Confirm(context.Context, worker.Assignment) (fleet.Trace, error) { return nil, nil }

// startThief offers f many slots under a stolen certificate, and runs their tasks on system.
func (f *fixture) startThief(t *testing.T, system worker.ProofSystem) {
	identity, err := issueCertificate(t, f.authority, pki.RoleExecutor).Load(pki.RoleExecutor)
	require.NoError(t, err)
	connection, err := transport.Dial(f.config.Listen, identity.NewClientConfig(pki.RoleExecutor, ""))
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	attacker := worker.New(worker.Options{
		Genesis: &f.node.Domain.Genesis, System: system, SlotCount: 100, Records: tasklog.New(), Logger: logger,
	})
	go (&handler{domain: f.node.Domain}).workForPeer(t.Context(), attacker, connection, logger)
	t.Cleanup(func() {
		attacker.Close()
		require.NoError(t, connection.Close())
	})
}

func TestLyingExecutorGetsNoFalseReceiptFromAnHonestKey(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*fixture){
		"three rollup nodes": func(f *fixture) { f.addRollupNodes(t) },
		"one rollup node":    func(*fixture) {},
	} {
		f := newFixture(t)
		prepare(f)
		f.config.ProofCost = splitCost
		liar := &lyingSystem{wrongRoot: protocol.Hash{0xba, 0xd}}
		f.startExecutor(t).startThief(t, liar)
		f.waitForGauge(t, fleetSlotsMetric, 101)
		f.requireProof(t, 1)
		require.Positive(t, liar.lieCount.Load(), name)
	}
}

func TestOnlyExecutorsMayOfferSlots(t *testing.T) {
	t.Parallel()
	f := newFixture(t).startExecutor(t)
	identity, err := issueCertificate(t, f.authority, pki.RoleProver).Load(pki.RoleProver)
	require.NoError(t, err)
	connection, err := transport.Dial(f.config.Listen, identity.NewClientConfig(pki.RoleExecutor, ""))
	require.NoError(t, err)
	defer connection.Close()
	stream, err := fleetpb.NewFleetClient(connection).Work(t.Context())
	require.NoError(t, err)
	_, err = stream.Recv()
	require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(err))
}
