package e2e

import (
	"bytes"
	"math/big"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/geth"
)

// startQuotaProxy returns a provider whose quota ends with a command's scan of the games. Its next period starts later
// than a request without a quota wait gives up.
func startQuotaProxy(t *testing.T, targetURL string) string {
	const timeToNextPeriod = 2 * time.Second
	selector := hexutil.Encode(bindings.Factory.PackFindLatestGames(0, new(big.Int), new(big.Int))[:4])
	var nextPeriod atomic.Pointer[time.Time]
	t.Cleanup(func() { require.NotNil(t, nextPeriod.Load(), "the command has read no game") })
	return l1test.StartProxy(t, targetURL, func(request []byte, forward l1test.Handler) []byte {
		if start := nextPeriod.Load(); start != nil && time.Now().Before(*start) {
			return geth.NewErrorResponse(-32005, "too many requests")
		}
		if bytes.Contains(request, []byte(selector)) {
			nextPeriod.CompareAndSwap(nil, new(time.Now().Add(timeToNextPeriod)))
		}
		return forward(request)
	})
}

func TestL1AuditAndUnpauseWaitOutARequestQuota(t *testing.T) {
	h := startSingleReplicaL1Harness(t, deployment.Rollup, deployment.Proposer, deployment.Relayer)
	h.requireSettled(1)
	h.waitForL1()
	runClientCommand[any](h.harness, h.withAdminKey(deployment.GuardianKey, "l1", "pause")...)
	h.requireCommandLine(startQuotaProxy(t, h.L1.URL), "audit --network .")
	runClientCommand[any](h.harness,
		h.withAdminKey(deployment.L1OwnerKey, "l1", "unpause", "--l1-url", startQuotaProxy(t, h.L1.URL))...)
	require.False(t, runClientCommand[struct{ Paused bool }](h.harness, "l1", "status").Paused)
}
