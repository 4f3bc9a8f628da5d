package rollup

import (
	"bytes"
	"context"
	"encoding/binary"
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
	// probeTimeout is the time for which execution waits for the members that must confirm a snapshot.
	probeTimeout = 2 * time.Second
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
	members := listSnapshotSources(l.log.ListValueReaders())
	target, err := l.findTarget(ctx, members)
	switch {
	case err != nil:
		l.logger.Warn("no snapshot is available", "error", err)
	case target.block > l.log.GetView().CommittedBlock:
		return
	case l.isFarBehind(target.block):
		l.installFromAnyMember(ctx, members, target)
	}
	// Attempts that keep failing, as they do after a wrong root, take at most a fifth of the node's time.
	l.retryTime = time.Now().Add(max(minSnapshotRetryInterval, 4*time.Since(start)))
}

// listSnapshotSources gives each call a timeout, because a member's disk can stall while it answers pings.
func listSnapshotSources(readers map[string]group.ValueReader) (members []snapshotSource) {
	for name, readValues := range readers {
		members = append(members, snapshotSource{name, func(ctx context.Context, keys [][]byte) ([][]byte, error) {
			ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
			defer cancel()
			return readValues(ctx, keys)
		}})
	}
	return members
}

// probeMembers returns nil if a majority of members can read its store. Otherwise no snapshot can be confirmed, and
// seals can depend on this node's execution.
func probeMembers(ctx context.Context, members []snapshotSource) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := opstack.QueryMajorityOf(ctx, members, func(ctx context.Context, member snapshotSource) (bool, error) {
		_, err := member.readValues(ctx, [][]byte{{prefixConfig}})
		return true, err
	})
	return err
}

// findTarget returns the latest certified root, if members can confirm a snapshot.
func (l *snapshotLoader) findTarget(ctx context.Context, members []snapshotSource) (resolvedOutput, error) {
	if err := probeMembers(ctx, members); err != nil {
		return resolvedOutput{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	return l.getCertifiedOutput(ctx)
}

func (l *snapshotLoader) installFromAnyMember(ctx context.Context, members []snapshotSource, target resolvedOutput) {
	for _, source := range members {
		logger := l.logger.With("peer", source.name, "block", uint64(target.block))
		logger.Info("loading a snapshot")
		err := l.writer.installSnapshot(ctx, source.readValues, members, target)
		if err == nil || ctx.Err() != nil {
			return
		}
		logger.Warn("the snapshot was not installed", "error", err)
		if probeMembers(ctx, members) != nil {
			return
		}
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
		if number, isLegacy := bytes.CutPrefix(key, []byte{prefixMessages}); isLegacy && len(number) == 8 {
			values[index], err = s.encodeFirstInclusion(protocol.Uint64(binary.BigEndian.Uint64(number)))
		} else {
			values[index], err = s.readBytes(key)
		}
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}
