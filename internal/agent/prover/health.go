package prover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"arbiter/internal/executor"
	"arbiter/internal/platform/mailbox"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	progressCheckInterval = 100 * time.Millisecond
	// startTimeout is the time for which a starting prover waits for all executors before it selects a planner.
	startTimeout = 300 * time.Millisecond
)

// ErrUnknownExecutor means that the arbiter would reject every receipt of an executor.
var ErrUnknownExecutor = errors.New("the executor is not one of the deployment's")

// run keeps a session with each executor and checks the jobs' progress, until ctx ends. It withdraws no job then, so
// the executors continue them for the prover's restart.
func (p *pool) run(ctx context.Context) error {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, m := range p.members {
		sessions.Go(func() { m.runSessions(ctx) })
	}
	startTime := time.Now()
	for ticks := time.Tick(progressCheckInterval); ; {
		select {
		case <-ticks:
			p.mutex.Lock()
			p.isStarting = p.isStarting && time.Since(startTime) < startTimeout
			p.reviewJobs()
			p.mutex.Unlock()
		case err := <-p.fatalErrors:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (m *member) runSessions(ctx context.Context) {
	for {
		err := m.client.RunSession(ctx, m.requests, m)
		if ctx.Err() != nil {
			return
		}
		m.endSession(err)
		service.Sleep(ctx, executor.InfoInterval)
	}
}

// endSession moves the session's jobs to the other executors.
func (m *member) endSession(err error) {
	p := m.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	m.requests = mailbox.New[executor.Request]()
	m.setError(err)
	if len(m.attempts) == 0 {
		return
	}
	for _, a := range m.attempts {
		p.failAttempt(a, err)
	}
	p.reviewJobs()
}

// ObserveInfo implements executor.Observer. It ends the pool with ErrUnknownExecutor only at the first check of the
// only executor. Otherwise it just avoids that executor, because a prover that exits stops blocking wrong claims.
func (m *member) ObserveInfo(info executor.Info, err error) {
	p := m.pool
	if err == nil {
		err = p.checkInfo(info)
	}
	isFatal := len(p.members) == 1 && p.isMisconfigured(info, err)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isFatal && errors.Is(m.err, errNotChecked) {
		p.fatalErrors <- fmt.Errorf("executor %s: %w", m.address, err)
	}
	if err == nil {
		if info.Fleet.Progress != m.info.Fleet.Progress {
			m.progressTime = time.Now()
		}
		if m.err != nil {
			m.usableTime = time.Now()
		}
		m.info = info
	}
	m.setError(err)
}

// isMisconfigured tells a wrong configuration from a key that governance has revoked or has yet to appoint.
func (p *pool) isMisconfigured(info executor.Info, err error) bool {
	return errors.Is(err, ErrUnknownExecutor) &&
		(info.GenesisHash != p.domain.GenesisHash || p.getRules().GovernanceCount == 0)
}

func (p *pool) checkInfo(info executor.Info) error {
	if err := p.checkKey(info.Address); err != nil {
		return err
	}
	if info.GenesisHash != p.domain.GenesisHash {
		return fmt.Errorf("%w: it signs for genesis %s, expected %s",
			ErrUnknownExecutor, info.GenesisHash, p.domain.GenesisHash)
	}
	if info.NotReadyReason != "" {
		return fmt.Errorf("the executor is not ready: %q", info.NotReadyReason)
	}
	return nil
}

func (p *pool) checkKey(address protocol.Address) error {
	executors := p.getRules().Parameters.Executors
	if slices.Contains(executors, address) {
		return nil
	}
	return fmt.Errorf("%w: its receipt key has address %s, expected one of %v", ErrUnknownExecutor, address, executors)
}

// setError requires the pool's mutex.
func (m *member) setError(err error) {
	p := m.pool
	if err == nil && m.err != nil {
		p.logger.Info("executor is usable", "executor", m.address, "slots", m.info.Slots)
	} else if err != nil && (m.err == nil || errors.Is(m.err, errNotChecked)) {
		p.logger.Warn("executor is unusable", "executor", m.address, "error", err)
	}
	m.err = err
	p.isStarting = p.isStarting &&
		slices.ContainsFunc(p.members, func(other *member) bool { return errors.Is(other.err, errNotChecked) })
	p.rankMembers()
}
