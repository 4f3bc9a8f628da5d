package bridge

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

const watermarkName = "watermark.json"

// watermark holds the highest counters that a data directory has committed. It is stored outside the database, because
// Pebble opens an earlier state without an error after damage to its WAL, or among the files of an earlier copy.
type watermark struct {
	Epoch         protocol.Uint64 `json:"epoch"`
	DepositCount  protocol.Uint64 `json:"depositCount"`
	PayoutCount   protocol.Uint64 `json:"payoutCount"`
	ReleaseCount  protocol.Uint64 `json:"releaseCount"`
	ConfigVersion protocol.Uint64 `json:"configVersion"`
	// ControlVersion covers pauses. DeniedEpoch is the lowest denied epoch, or 0.
	ControlVersion protocol.Uint64 `json:"controlVersion"`
	DeniedEpoch    protocol.Uint64 `json:"deniedEpoch"`
	// ClearedEpoch shows which roots had passed the hold before a denial.
	ClearedEpoch protocol.Uint64 `json:"clearedEpoch,omitzero"`
	// The remaining fields are the latest values of those of Totals that the arbiter can't supply.
	UnreplicatedCount protocol.Uint64 `json:"unreplicatedCount,omitzero"`
	HaltCause         string          `json:"haltCause,omitzero"`
	PaidOnL1          bool            `json:"paidOnL1,omitzero"`
	SuccessorEpoch    protocol.Uint64 `json:"successorEpoch,omitzero"`
}

func (w watermark) mergeHeader(h header) watermark {
	return watermark{
		Epoch:          max(w.Epoch, h.Epoch),
		DepositCount:   max(w.DepositCount, h.DepositCount),
		PayoutCount:    max(w.PayoutCount, h.PayoutCount),
		ReleaseCount:   max(w.ReleaseCount, h.ReleaseCount-h.UnpaidCount),
		ConfigVersion:  max(w.ConfigVersion, h.ConfigVersion),
		ControlVersion: max(w.ControlVersion, h.Control.Version),
		DeniedEpoch:    h.getPermanentDenial().Merge(protocol.BridgeState{DeniedEpoch: w.DeniedEpoch}).DeniedEpoch,
		ClearedEpoch:   max(w.ClearedEpoch, h.ClearedEpoch),

		UnreplicatedCount: h.UnreplicatedCount, HaltCause: h.HaltCause,
		PaidOnL1: h.PaidOnL1, SuccessorEpoch: h.SuccessorEpoch,
	}
}

func (w watermark) String() string {
	return fmt.Sprintf("epoch %d, %d deposits, %d payouts, %d releases, configuration version %d, "+
		"bridge version %d and denied epoch %d",
		w.Epoch, w.DepositCount, w.PayoutCount, w.ReleaseCount, w.ConfigVersion, w.ControlVersion, w.DeniedEpoch)
}

// watermarkFile is written only after a commit, so it never exceeds an intact record. It is not synced: a file that is
// old or unreadable after a power loss only detects less.
type watermarkFile struct {
	file  statefile.File[watermarkContent]
	saved watermark
	// The file repeats the genesis hash of the directory's pin, so that a damaged pin can be replaced.
	genesisHash, savedGenesisHash protocol.Hash
}

type watermarkContent struct {
	watermark
	GenesisHash protocol.Hash `json:"genesisHash,omitzero"`
}

func loadWatermarkFile(fs vfs.FS, dataDir string) *watermarkFile {
	file := statefile.File[watermarkContent]{
		FS: fs, Path: filepath.Join(dataDir, watermarkName), OnDamage: statefile.Recompute,
	}
	content, _ := file.LoadValue()
	return &watermarkFile{file: file, saved: content.watermark, savedGenesisHash: content.GenesisHash}
}

// raiseTo does not fail, because the commit has taken effect. The next call repeats a failed write.
func (f *watermarkFile) raiseTo(previous, committed header) {
	raised := f.saved.mergeHeader(committed)
	if committed.Control.Version < previous.Control.Version {
		raised.ControlVersion = committed.Control.Version // See checkControlVersion.
	}
	if raised == f.saved && f.genesisHash == f.savedGenesisHash {
		return
	}
	if err := f.file.OverwriteValue(watermarkContent{watermark: raised, GenesisHash: f.genesisHash}); err != nil {
		slog.Warn("cannot save the watermark", "error", err)
		return
	}
	f.saved, f.savedGenesisHash = raised, f.genesisHash
}

// checkWatermark returns an error if the record lacks something that the data directory has committed.
func checkWatermark(fs vfs.FS, dataDir string, recorded header) error {
	file := loadWatermarkFile(fs, dataDir)
	actual := watermark{}.mergeHeader(recorded)
	actual.ClearedEpoch = max(actual.ClearedEpoch, file.saved.ClearedEpoch) // No reader of a record uses it.
	if expected := file.saved.mergeHeader(recorded); actual != expected {
		return fmt.Errorf("the record has %s, but the bridge had recorded %s. It is damaged, or was copied over an "+
			"earlier copy: copy it to an empty directory, or use another bridge's. To accept the loss, delete %s",
			actual, expected, filepath.Join(dataDir, watermarkName))
	}
	return nil
}
