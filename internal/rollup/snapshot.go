package rollup

import (
	"bytes"
	"context"
	"log/slog"
	"time"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

const (
	// minSkippedCost is the work, in transfers, that takes about two minutes to execute.
	minSkippedCost = 200_000_000
	// resolvedRootTimeout is the time after its start for which a node with a long backlog waits for the arbiter.
	resolvedRootTimeout      = 30 * time.Second
	minSnapshotRetryInterval = 5 * time.Second
)

// resolvedOutput is the arbiter's last resolved root, and its block.
type resolvedOutput struct {
	block protocol.Uint64
	root  protocol.Hash
	// certified is set only if the root's certificate has been verified.
	certified opstack.SnapshotRoot
}

// snapshotLoader decides when a node skips to the last certified epoch instead of executing its backlog.
type snapshotLoader struct {
	writer *writer
	log    *group.Log
	logger *slog.Logger
	// getCertifiedOutput returns the latest root that has a certificate.
	getCertifiedOutput func(context.Context) (resolvedOutput, error)
	// The goroutine of applyLog owns the times.
	startTime, retryTime time.Time
}

// isFarBehind reports whether the blocks up to block take long to execute, or would be pruned afterward.
func (l *snapshotLoader) isFarBehind(block protocol.Uint64) bool {
	store := l.writer.store
	backlog := block - min(block, store.head.Load().Number)
	return backlog > l.writer.retainedEpochs*store.genesis.BlocksPerEpoch ||
		backlog > protocol.Uint64(minSkippedCost/(store.config.TransfersPerBlock+blockCost))
}

// skipBacklog installs a snapshot if one is due. After a failure the node executes blocks until the next attempt.
func (l *snapshotLoader) skipBacklog(ctx context.Context, view group.View) {
	if !l.isFarBehind(view.CommittedBlock) || time.Now().Before(l.retryTime) {
		return
	}
	resolved := &l.writer.store.resolved
	for resolved.Load() == nil && time.Since(l.startTime) < resolvedRootTimeout && ctx.Err() == nil {
		service.Sleep(ctx, commitInterval)
	}
	if latest := resolved.Load(); latest == nil || !l.isFarBehind(latest.block) {
		return
	}
	start := time.Now()
	rootContext, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	target, err := l.getCertifiedOutput(rootContext)
	switch {
	case err != nil:
		l.logger.Warn("no certified root is available for a snapshot", "error", err)
	case target.block > l.log.GetView().CommittedBlock:
		return
	case l.isFarBehind(target.block):
		l.installFromAnyMember(ctx, target)
	}
	// Attempts that keep failing, as they do after a wrong root, take at most a fifth of the node's time.
	l.retryTime = time.Now().Add(max(minSnapshotRetryInterval, 4*time.Since(start)))
}

func (l *snapshotLoader) installFromAnyMember(ctx context.Context, target resolvedOutput) {
	var members []snapshotSource
	for name, readValues := range l.log.ListValueReaders() {
		members = append(members, snapshotSource{name, readValues})
	}
	for _, source := range members {
		logger := l.logger.With("peer", source.name, "block", uint64(target.block))
		logger.Info("loading a snapshot")
		err := l.writer.installSnapshot(ctx, source.readValues, members, target)
		if err == nil || ctx.Err() != nil {
			return
		}
		logger.Warn("the snapshot was not installed", "error", err)
	}
}

// ReadValues implements group.Chain. Pebble shows a batch while its fsync runs, but an inputs root is withheld until
// its epoch is served. A majority therefore serves each epoch before its seal, and no proposal waits for a disk.
func (s *store) ReadValues(_ context.Context, keys [][]byte) ([][]byte, error) {
	lastServedKey := makeKey(prefixInputsRoot, s.layout.EpochOfBlock(s.head.Load().Number+1)-1)
	values := make([][]byte, len(keys))
	for index, key := range keys {
		if bytes.HasPrefix(key, []byte{prefixInputsRoot}) && bytes.Compare(key, lastServedKey) > 0 {
			return nil, errNotProduced
		}
		var err error
		values[index], err = s.readBytes(key)
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}
