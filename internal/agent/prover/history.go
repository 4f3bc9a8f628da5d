package prover

import (
	"context"
	"path/filepath"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/platform/atomicfile"
)

const historySaveInterval = time.Second

func (s *receiptStore) getHistoryFile() atomicfile.JSONFile[agent.HistoryRecord] {
	return atomicfile.JSONFile[agent.HistoryRecord](filepath.Join(s.directory, "history.json"))
}

func (p *prover) loadHistory() {
	record, err := p.store.getHistoryFile().LoadValue()
	if err != nil {
		p.Logger.Warn("all resolved roots will be compared again", "error", err)
		return
	}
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
		if err := p.store.getHistoryFile().SaveValue(record); err != nil {
			p.Logger.Warn("the record of compared roots was not saved", "error", err)
			continue
		}
		saved = record
	}
	return nil
}
