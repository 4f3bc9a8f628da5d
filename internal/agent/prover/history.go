package prover

import (
	"context"
	"path/filepath"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/platform/statefile"
)

const historySaveInterval = time.Second

func (p *prover) getHistoryFile() statefile.File[agent.HistoryRecord] {
	return statefile.File[agent.HistoryRecord]{
		FS: p.FS, Path: filepath.Join(p.store.directory, "history.json"),
		OnDamage: statefile.Recompute, Logger: p.Logger,
	}
}

func (p *prover) loadHistory() {
	record, _ := p.getHistoryFile().LoadValue()
	p.Tracker.SetHistoryRecord(record)
}

// saveHistory stores each change of the tracker's record, until ctx ends.
func (p *prover) saveHistory(ctx context.Context) error {
	var saved agent.HistoryRecord
	for ticks := time.Tick(historySaveInterval); agent.Receive(ctx, ticks); {
		record := p.Tracker.GetHistoryRecord()
		if record == saved {
			continue
		}
		if err := p.getHistoryFile().SaveValue(record); err != nil {
			p.Logger.Warn("the record of compared roots was not saved", "error", err)
			continue
		}
		saved = record
	}
	return nil
}
