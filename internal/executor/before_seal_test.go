package executor

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"arbiter/internal/platform/metricstest"

	"github.com/stretchr/testify/require"
)

func (f *fixture) countProofs(t *testing.T) int { return f.countJobs(t, "OK") }

func (f *fixture) countJobs(t *testing.T, code string) int {
	return int(metricstest.ReadValues(t, f.runtime.Registry, "arbiter_executor_jobs_total")[code])
}

func TestResultFromBeforeTheSealIsSignedOnlyWithItsSeal(t *testing.T) {
	f := newFixture(t).startExecutor(t)
	job := f.newJob(1)
	unsigned, err := f.client.Prove(t.Context(), job.RemoveSeal())
	require.NoError(t, err)
	require.Equal(t, f.roots[2], unsigned.PostRoot)
	require.Zero(t, unsigned.Signature)

	for range 2 {
		otherSeal := job
		otherSeal.InputsRoot[0]++
		_, err = f.client.Prove(t.Context(), otherSeal)
		require.ErrorIs(t, err, ErrRefused)

		receipt, err := f.client.Prove(t.Context(), job)
		require.NoError(t, err)
		require.Equal(t, f.roots[2], receipt.PostRoot)
		signer, err := f.node.Domain.RecoverReceiptSigner(&receipt)
		require.NoError(t, err)
		require.Equal(t, f.node.Executor.Address(), signer)
	}
	require.Equal(t, 1, f.countProofs(t))
}

func TestResultForOtherInputsThanTheSealedOnesIsComputedAgain(t *testing.T) {
	f := newFixture(t)
	forged := f.node.GetWitness(t, f.seal.Epoch, 1)
	forged.Bodies[0] = forged.Bodies[1]
	body, err := forged.EncodePrefix()
	require.NoError(t, err)
	body = append(body, forged.Ledger...)
	var hasLied atomic.Bool
	f.config.RollupURL = f.startProxy(t, "/v1/witnesses", func(response *http.Response) io.Reader {
		if hasLied.Swap(true) {
			return response.Body
		}
		response.Header.Set("Content-Length", strconv.Itoa(len(body)))
		return bytes.NewReader(body)
	})
	unsigned := f.startExecutor(t).proveInSession(t, f.newJob(1).RemoveSeal())
	require.NoError(t, unsigned.Err)
	require.NotEqual(t, f.roots[2], unsigned.PostRoot)
	f.requireProof(t, 1)
	require.Equal(t, 2, f.countProofs(t))
}

func TestJobWithTheSealWaitsForTheWholeCostOfTheJobBeforeIt(t *testing.T) {
	f := newFixture(t)
	f.config.ProofCost = maxProofCost
	f.startExecutor(t)
	go func() { _, _ = f.client.Prove(t.Context(), f.newJob(0).RemoveSeal()) }()
	f.waitForGauge(t, "arbiter_executor_busy_slots", 1)
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(3*heartbeatInterval, cancel)
	_, err := f.client.Prove(ctx, f.newJob(0))
	require.ErrorIs(t, err, context.Canceled)
	require.Zero(t, f.countProofs(t))
}

func TestDefaultSlotsLeaveOneCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	f := newFixture(t)
	f.config.Slots = DefaultConfig().Slots
	info, err := f.startExecutor(t).client.GetInfo(t.Context())
	require.NoError(t, err)
	require.Equal(t, 3, info.Slots)
	f.requireProof(t, 0)
}
