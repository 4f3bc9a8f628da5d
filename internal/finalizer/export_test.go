package finalizer

import (
	"context"
	"time"

	"arbiter/internal/opstack"
	"arbiter/internal/timeline"
	"arbiter/protocol"
)

type (
	Finalizer = finalizer
	Selection = selection
)

const (
	BacklogEpochCount  = backlogEpochCount
	ReplayedBlockCount = replayedBlockCount
	MaxDataSize        = maxDataSize
)

var (
	NewFinalizer = newFinalizer
	BuildProof   = buildProof
)

func (f *finalizer) RunRound(ctx context.Context) error { return f.runRound(ctx) }

func (f *finalizer) ListPages(ctx context.Context) error { return f.lister.listPages(ctx) }

func (f *finalizer) GetStatus() timeline.FinalizerStatus { return f.getStatus(nil) }

func (f *finalizer) SaveProgress() error { return f.saveProgress() }

func (f *finalizer) GetProgressPath() string { return f.file.Path }

func (f *finalizer) GetConfig() Config { return f.config }

func (f *finalizer) CountEntries() int { return len(f.queue.entries) }

func (f *finalizer) SetQueueCapacity(capacity int) { f.queue.capacity = capacity }

func (f *finalizer) ExpireProgressTime() { f.queue.progressTime = time.Time{} }

func (c *Config) GetSelection(domain *protocol.Domain) (Selection, error) {
	return c.getSelection(domain)
}

func (s selection) IncludesWithdrawal(withdrawal *opstack.Withdrawal) bool {
	return s.includesWithdrawal(withdrawal)
}
