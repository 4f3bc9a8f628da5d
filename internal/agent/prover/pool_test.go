package prover

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/executor"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

// fakeExecutor returns one fixed receipt for every job, or never answers if it has none.
type fakeExecutor struct {
	info     atomic.Pointer[executor.Info]
	receipt  *protocol.Receipt
	jobCount atomic.Int32
}

func (e *fakeExecutor) GetInfo(context.Context) (executor.Info, error) {
	if info := e.info.Load(); info != nil {
		return *info, nil
	}
	return executor.Info{}, executor.ErrUnavailable
}

func (e *fakeExecutor) Prove(ctx context.Context, _ executor.Job) (protocol.Receipt, error) {
	e.jobCount.Add(1)
	if e.receipt != nil {
		return *e.receipt, nil
	}
	<-ctx.Done()
	return protocol.Receipt{}, ctx.Err()
}

func (e *fakeExecutor) Close() error { return nil }

type poolFixture struct {
	*pool
	info    executor.Info
	receipt protocol.Receipt
	job     *schedule.Job
	exited  chan error
}

func newPoolFixture(t *testing.T) *poolFixture {
	deployment, config := nodetest.NewDeployment(t), DefaultConfig()
	config.RewardAddress = beneficiary
	receipt := deployment.SignReceipts(deployment.ComputeChild(deployment.GetGenesisClaim()), beneficiary)[0]
	return &poolFixture{
		pool: newPool(&config, deployment.Domain, slog.New(slog.DiscardHandler)), receipt: receipt, exited: make(chan error, 1),
		info: executor.Info{Address: deployment.Executor.Address(), GenesisHash: deployment.Domain.GenesisHash, Slots: 2},
		job:  &schedule.Job{Epoch: 1, InputsRoot: receipt.InputsRoot, PreRoot: receipt.PreRoot, PostRoot: receipt.PostRoot},
	}
}

func (f *poolFixture) addExecutor(receipt *protocol.Receipt) *fakeExecutor {
	added := &fakeExecutor{receipt: receipt}
	added.info.Store(new(f.info))
	f.addMember("fake", added)
	return added
}

func (f *poolFixture) startPool(t *testing.T) {
	go func() { f.exited <- f.run(t.Context()) }()
	synctest.Wait()
}

func waitForHealthChecks() { time.Sleep(healthCheckInterval + time.Millisecond) }

func TestPoolFillsEachExecutorUpToItsSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPoolFixture(t)
		small := f.addExecutor(nil)
		f.info.Slots = 5
		large := f.addExecutor(nil)
		f.startPool(t)
		for range f.getCapacity().SlotCount {
			go func() { _, _ = f.computeReceipt(t.Context(), f.job) }()
		}
		synctest.Wait()
		require.Equal(t, []int32{2, 5}, []int32{small.jobCount.Load(), large.jobCount.Load()})

		large.info.Store(nil)
		waitForHealthChecks()
		require.Equal(t, 2, f.getCapacity().SlotCount)
		require.NoError(t, f.checkReadiness())
		small.info.Store(nil)
		waitForHealthChecks()
		require.ErrorIs(t, f.checkReadiness(), executor.ErrUnavailable)
	})
}

func TestPoolAvoidsAnExecutorThatPassesHealthChecksButFailsJobs(t *testing.T) {
	faults := map[string]func(protocol.Receipt) *protocol.Receipt{
		"no answer":         func(protocol.Receipt) *protocol.Receipt { return nil },
		"wrong post-root":   func(r protocol.Receipt) *protocol.Receipt { r.PostRoot[0]++; return &r },
		"wrong beneficiary": func(r protocol.Receipt) *protocol.Receipt { r.Beneficiary[0]++; return &r },
		"wrong signature":   func(r protocol.Receipt) *protocol.Receipt { r.Signature[9]++; return &r },
	}
	for name, corrupt := range faults {
		synctest.Test(t, func(t *testing.T) {
			f := newPoolFixture(t)
			f.addExecutor(corrupt(f.receipt))
			f.addExecutor(&f.receipt)
			f.startPool(t)
			_, err := f.computeReceipt(t.Context(), f.job)
			require.Error(t, err, name)

			waitForHealthChecks()
			require.Empty(t, f.getErrors(), name)
			receipt, err := f.computeReceipt(t.Context(), f.job)
			require.NoError(t, err, name)
			require.Equal(t, f.receipt, *receipt, name)
		})
	}
}

func TestUnknownExecutorIsFatalOnlyAtStart(t *testing.T) {
	for _, change := range []func(*executor.Info){
		func(info *executor.Info) { info.Address[0]++ }, func(info *executor.Info) { info.GenesisHash[0]++ },
	} {
		synctest.Test(t, func(t *testing.T) {
			starting := newPoolFixture(t)
			change(&starting.info)
			starting.addExecutor(nil)
			require.ErrorIs(t, starting.run(t.Context()), ErrUnknownExecutor)

			running := newPoolFixture(t)
			replaced := running.addExecutor(nil)
			running.startPool(t)
			change(&running.info)
			replaced.info.Store(&running.info)
			waitForHealthChecks()
			require.ErrorIs(t, running.checkReadiness(), ErrUnknownExecutor)
			require.Empty(t, running.exited)
		})
	}
}
