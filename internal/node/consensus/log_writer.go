package consensus

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/raftlog"
)

// logWriter is the only goroutine that appends to the log.
type logWriter struct {
	disk        *diskMonitor
	syncSeconds prometheus.Observer
	log         *raftlog.Log
	marker      *storage.SyncMarker
	router      *router
	view        *leaderView
}

func (w *logWriter) run(ctx context.Context) error {
	return w.router.appends.consume(ctx, w.writeBatch)
}

// writeBatch saves a batch of appends with one fsync, and only then releases the votes and acknowledgements in it.
func (w *logWriter) writeBatch(messages []*raftpb.Message) error {
	for _, message := range messages {
		state := w.log.HardState()
		if snapshot := message.GetSnapshot(); snapshot != nil {
			index := snapshot.GetMetadata().GetIndex()
			return &laggingError{sourceID: w.view.leaderID.Load(), compactedIndex: index}
		}
		if message.GetTerm() != 0 {
			state = raftlog.HardState{Term: message.GetTerm(), Vote: message.GetVote(), Commit: message.GetCommit()}
		}
		w.log.Stage(state, message.GetEntries())
	}
	if w.log.HasStaged() {
		if err := w.disk.syncs.measure(w.disk.getUptime, w.syncLog); err != nil {
			return fmt.Errorf("write the log: %w", err)
		}
		w.syncSeconds.Observe(w.disk.syncs.getLast().Seconds())
	}
	for _, message := range messages {
		w.router.sendMessages(message.GetResponses()...)
	}
	return nil
}

func (w *logWriter) syncLog() error {
	if err := w.log.Sync(); err != nil {
		return err
	}
	return w.marker.RecordSync()
}
