package tournament_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/tournament"
)

const commandsPerEntry = 64

// replica applies entries to the production store.
type replica struct {
	*testing.B
	store   *storage.Store
	machine *tournament.Machine
	index   uint64
}

func newReplica(b *testing.B) *replica {
	directory, err := storage.OpenDirectory(vfs.Default, b.TempDir())
	require.NoError(b, err)
	empty := storage.Snapshot{
		Position: storage.Position{Index: 1, Term: 1},
		Pairs:    tournament.NewMemoryStore().Scan(nil, nil),
	}
	require.NoError(b, directory.Initialize("replica", empty))
	store, err := directory.OpenStore()
	require.NoError(b, err)
	b.Cleanup(func() {
		require.NoError(b, store.Close())
		require.NoError(b, directory.Close())
	})
	return &replica{B: b, store: store, index: 1}
}

func (r *replica) timeUpdate(update func(*storage.State)) time.Duration {
	start := time.Now()
	require.NoError(r, r.store.Update(update))
	return time.Since(start)
}

// applyEntry returns the time that the entry takes to apply, without its append to the log.
func (r *replica) applyEntry(nowMs uint64, commands ...tournament.Command) time.Duration {
	data := []byte{0}
	for index := range commands {
		commands[index].Offset = len(data)
		data = append(data, commands[index].Encoded...)
	}
	r.index++
	r.store.Log.Stage(
		raftlog.HardState{Term: 1, Commit: r.index},
		[]*raftpb.Entry{{Index: new(r.index), Term: new(uint64(1)), Data: data}},
	)
	require.NoError(r, r.store.Log.Sync())
	var outcomes []tournament.Outcome
	elapsed := r.timeUpdate(func(state *storage.State) {
		state.ApplyEntry(r.index, data, func() { outcomes = r.machine.Apply(nowMs, commands) })
	})
	for _, outcome := range outcomes {
		require.NoError(r, outcome.Err)
	}
	return elapsed
}

func (r *replica) reportTime(elapsed time.Duration, name string) {
	r.ReportMetric(1000*elapsed.Seconds(), name+"-ms")
}

func measureHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func (r *replica) runAttack(attack tournament.Attack, proof tournament.Command) {
	openMachine := func(state *storage.State) { r.machine = tournament.Open(attack.Domain, state) }
	r.timeUpdate(openMachine)
	r.applyEntry(0, attack.Setup...)
	var proposing, collecting time.Duration
	for commands := range slices.Chunk(attack.Proposals, commandsPerEntry) {
		proposing += r.applyEntry(0, commands...)
	}
	r.ReportMetric(float64(len(attack.Proposals))/proposing.Seconds(), "proposals/s")

	r.machine = nil
	heapSize := measureHeap()
	r.reportTime(r.timeUpdate(openMachine), "open")
	r.ReportMetric((measureHeap()-heapSize)/float64(len(attack.Proposals)), "heap-B/claim")

	deadlineMs := uint64(attack.Domain.WindowMs)
	r.reportTime(r.applyEntry(deadlineMs, proof), "proof")
	require.Zero(r, r.machine.Summary().PendingClaimCount)
	stepCount := 0
	for ; r.machine.HasGarbage(); stepCount++ {
		collecting += r.applyEntry(deadlineMs)
	}
	r.reportTime(collecting/time.Duration(stepCount), "collection-step")
	r.ReportMetric(float64(stepCount), "collection-steps")
}

// BenchmarkAttack times each phase of an attack with 60 checkpoints per claim.
func BenchmarkAttack(b *testing.B) {
	for _, shape := range []struct {
		name                             string
		identityCount, claimCount, depth int
		endsByValidity                   bool
	}{
		{"claims=200000", 50, 200_000, 1, false},
		{"claims=1000000", 250, 1_000_000, 1, false},
		{"identities=5000", 5000, 5000, 1, true},
		{"identities=50000", 50_000, 50_000, 1, true},
		{"depth=200", 50, 50, 200, false},
		{"depth=2000", 50, 50, 2000, false},
	} {
		b.Run(shape.name, func(b *testing.B) {
			attack := tournament.MakeAttack(b, shape.identityCount, shape.claimCount, shape.depth)
			proof := attack.FaultProof
			if shape.endsByValidity {
				proof = attack.ValidityProof
			}
			for b.Loop() {
				newReplica(b).runAttack(attack, proof)
			}
		})
	}
}
