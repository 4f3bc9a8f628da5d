package executor

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"arbiter/client"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const rulesPollInterval = 250 * time.Millisecond

// ruleFollower holds the arbiter's rules in force. Until a replica answers, they are those of the genesis: proving must
// not depend on the executor's own link to the replicas.
type ruleFollower struct {
	keys   *keys.Ring
	logger *slog.Logger
	rules  atomic.Pointer[protocol.Rules]
}

func (f *ruleFollower) run(ctx context.Context, arbiter *client.Client) {
	for ctx.Err() == nil {
		if err := f.keys.Refresh(); err != nil {
			f.logger.Warn("a keystore beside key.keystore is unreadable", "error", err)
		}
		current, err := arbiter.GetConfig(ctx)
		if err == nil {
			f.rules.Store(&current.Rules)
		} else if ctx.Err() == nil {
			f.logger.Warn("reading the arbiter's parameters failed", "error", err)
		}
		service.Sleep(ctx, rulesPollInterval)
	}
}

// selectSigner returns the key for receipts. With an error it returns the configured key, which the arbiter rejects.
func (f *ruleFollower) selectSigner() (*protocol.Signer, error) {
	executors := f.rules.Load().Parameters.Executors
	if signer := f.keys.FindSigner(executors...); signer != nil {
		return signer, nil
	}
	return f.keys.Configured, fmt.Errorf("key has address %s, and neither it nor a keystore in its directory is among "+
		"the executors %v", f.keys.Configured, executors)
}
