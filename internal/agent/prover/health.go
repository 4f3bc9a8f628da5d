package prover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/agent"
	"arbiter/internal/executor"
	"arbiter/protocol"
)

const healthCheckInterval = 250 * time.Millisecond

// ErrUnknownExecutor means that the arbiter would reject every receipt of an executor.
var ErrUnknownExecutor = errors.New("the executor is not one of the deployment's")

// run checks each executor until ctx ends.
func (p *pool) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, m := range p.members {
		group.Go(func() error { return p.watchMember(ctx, m) })
	}
	return group.Wait()
}

// watchMember fails with ErrUnknownExecutor only at the first check of the only executor. Otherwise it just avoids
// that executor, because a prover that exits stops blocking wrong claims.
func (p *pool) watchMember(ctx context.Context, m *member) error {
	for isFirstCheck := true; ; isFirstCheck = false {
		info, err := p.checkMember(ctx, m)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		p.recordHealth(m, info, err)
		if isFirstCheck && len(p.members) == 1 && p.isMisconfigured(info, err) {
			return fmt.Errorf("executor %s: %w", m.address, err)
		}
		agent.Receive(ctx, time.After(healthCheckInterval))
	}
}

// isMisconfigured tells a wrong configuration from a key that governance has revoked or has yet to appoint.
func (p *pool) isMisconfigured(info executor.Info, err error) bool {
	hasInitialKeys := p.getRules().GovernanceCount == 0
	return errors.Is(err, ErrUnknownExecutor) && (info.GenesisHash != p.domain.GenesisHash || hasInitialKeys)
}

func (p *pool) checkMember(ctx context.Context, m *member) (executor.Info, error) {
	info, err := m.client.GetInfo(ctx)
	if err != nil {
		return info, fmt.Errorf("health check: %w", err)
	}
	if err := p.checkKey(info.Address); err != nil {
		return info, err
	}
	if info.GenesisHash != p.domain.GenesisHash {
		return info, fmt.Errorf("%w: it signs for genesis %s, expected %s",
			ErrUnknownExecutor, info.GenesisHash, p.domain.GenesisHash)
	}
	if info.NotReadyReason != "" {
		return info, fmt.Errorf("the executor is not ready: %q", info.NotReadyReason)
	}
	return info, nil
}

func (p *pool) checkKey(address protocol.Address) error {
	executors := p.getRules().Parameters.Executors
	if slices.Contains(executors, address) {
		return nil
	}
	return fmt.Errorf("%w: its receipt key has address %s, expected one of %v", ErrUnknownExecutor, address, executors)
}

func (p *pool) recordHealth(m *member, info executor.Info, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		m.info = info
	}
	p.setError(m, err)
}

// setError requires the mutex.
func (p *pool) setError(m *member, err error) {
	if err == nil && m.err != nil {
		p.logger.Info("executor is usable", "executor", m.address, "slots", m.info.Slots)
	} else if err != nil && (m.err == nil || errors.Is(m.err, errNotChecked)) {
		p.logger.Warn("executor is unusable", "executor", m.address, "error", err)
	}
	m.err = err
	p.notifyCapacityChange()
}
