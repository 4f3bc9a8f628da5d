package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

// withRepairedStore is withStore for a writable record that is replaced by an empty one if it is damaged. If action
// finds the damage, its context ends, and withRepairedStore returns the cause after the replacement.
func withRepairedStore(
	ctx context.Context, fs vfs.FS, dataDir string, genesisHash protocol.Hash,
	action func(context.Context, *store) error,
) error {
	hasStarted := false
	runAction := func() error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		options := &pebble.Options{FS: fs, EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				cancel(fmt.Errorf("%w: %s: %w", pebble.ErrCorruption, info.Path, info.Details))
			},
		}}
		err := withStore(dataDir, genesisHash, options, func(s *store) error {
			hasStarted = true
			return action(ctx, s)
		})
		if cause := context.Cause(ctx); errors.Is(cause, pebble.ErrCorruption) {
			return fmt.Errorf("%w: %w", errDamaged, cause)
		}
		return err
	}
	damage := runAction()
	if !errors.Is(damage, errDamaged) {
		return damage
	}
	if err := archiveRecord(fs, dataDir, genesisHash, damage); err != nil || hasStarted {
		return errors.Join(damage, err)
	}
	return runAction()
}

// archiveRecord renames the record, unless the watermark shows or leaves open that the arbiter can't replace it.
func archiveRecord(fs vfs.FS, dataDir string, genesisHash protocol.Hash, cause error) error {
	lock, err := lockDirectory(dataDir, genesisHash, false)
	if err != nil {
		return err
	}
	defer lock.Close()
	const advice = "once the arbiter lists every withdrawal that this bridge has paid, start with an empty data_dir"
	switch saved := loadWatermarkFile(fs, dataDir).saved; {
	case saved == watermark{}:
		return fmt.Errorf("no %s shows what the record holds: %s", watermarkName, advice)
	case saved.UnreplicatedCount > 0:
		return fmt.Errorf("the record has %d releases that the arbiter lacked: %s", saved.UnreplicatedCount, advice)
	}
	archiveName := fmt.Sprintf("%s.damaged-%d", storeDirectoryName, time.Now().UnixNano())
	archivePath, err := statefile.Quarantine(fs, filepath.Join(dataDir, storeDirectoryName), archiveName)
	slog.Error("reading the damaged record from the arbiter again", "kept_in", archivePath, "error", cause)
	return err
}

// inheritWatermark gives the record what the data directory has enforced. The record lacks that if it has replaced a
// damaged one, or if Pebble has opened an earlier state.
func (t *transaction) inheritWatermark(w watermark) {
	h := &t.header
	if *h == (header{FormatVersion: formatVersion}) {
		h.Control.Version = w.ControlVersion
	}
	h.Replaced = w
	denial := protocol.BridgeState{DeniedEpoch: w.DeniedEpoch}
	if h.IsDenialUnconfirmed {
		h.ConfirmedDeniedEpoch = h.getPermanentDenial().Merge(denial).DeniedEpoch
	}
	h.Control = h.Control.Merge(denial)
	h.HaltCause = cmp.Or(h.HaltCause, w.HaltCause)
	h.PaidOnL1 = h.PaidOnL1 || w.PaidOnL1
	h.SuccessorEpoch = min(cmp.Or(h.SuccessorEpoch, w.SuccessorEpoch), cmp.Or(w.SuccessorEpoch, h.SuccessorEpoch))
}

// checkLostItems returns ErrContradiction if both the record and the arbiter lack an item of the inherited watermark.
func (h header) checkLostItems(summary protocol.Summary) error {
	w := h.Replaced
	if max(h.Epoch, summary.ResolvedEpoch) < w.Epoch || max(h.DepositCount, summary.DepositCount) < w.DepositCount ||
		max(h.PayoutCount, summary.PayoutCount) < w.PayoutCount ||
		max(h.ReleaseCount, summary.ReleaseCount) < w.ReleaseCount {
		return fmt.Errorf("%w: it lacks items of a damaged record, which had %s", ErrContradiction, w)
	}
	return nil
}
