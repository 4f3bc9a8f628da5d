package monitor

import (
	"context"
	"reflect"
	"sync/atomic"

	"arbiter/internal/l1"
	"arbiter/internal/platform/statefile"
)

// gameRecordVersion is 1 for the record of arbiter 4, which l1.GameProgress also decodes.
const gameRecordVersion = 2

// gameRecord keeps a watcher's progress across restarts. findProblem and saveProgress each have a goroutine, so that
// the watcher never waits for the disk.
type gameRecord struct {
	watcher *l1.GameWatcher
	latest  atomic.Pointer[l1.GameProgress]

	file  statefile.File[l1.GameProgress]
	saved l1.GameProgress
}

func loadGameRecord(m *monitor, watcher *l1.GameWatcher) *gameRecord {
	r := &gameRecord{watcher: watcher, file: getStateFile[l1.GameProgress](m, "verified_games", statefile.Recompute)}
	r.file.Version = gameRecordVersion
	r.saved, _ = r.file.LoadValue() // The file logs any damage, and the watcher then verifies all games again.
	watcher.Resume(r.saved)
	return r
}

func (r *gameRecord) findProblem(ctx context.Context) (string, error) {
	problem, err := r.watcher.FindProblem(ctx)
	r.latest.Store(new(r.watcher.GetProgress()))
	return problem, err
}

func (r *gameRecord) saveProgress(context.Context) error {
	latest := r.latest.Load()
	if latest == nil || reflect.DeepEqual(*latest, r.saved) {
		return nil
	}
	if err := r.file.SaveValue(*latest); err != nil {
		return err
	}
	r.saved = *latest
	return nil
}
