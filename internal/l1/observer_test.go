package l1_test

import (
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

func TestObserverReportsATenthOfThePeakBalanceAndAnUnavailableNode(t *testing.T) {
	chain, d := startDeployment(t)
	var isDown atomic.Bool
	url := l1test.StartProxy(t, chain.URL, func(request []byte, forward l1test.Handler) []byte {
		if isDown.Load() {
			return nil
		}
		return forward(request)
	})
	locator, err := l1.Location{L1URL: url}.NewLocator(d.Domain)
	require.NoError(t, err)
	options := l1.ObserverOptions{
		Locator: locator, PeakBalancePath: filepath.Join(t.TempDir(), "peak.json"),
		GetResolvedEpoch: func() protocol.Uint64 { return 0 },
	}
	var observer *l1.Observer
	isUnderfundedAfterRestart := func() bool {
		observer = l1.NewObserver(options, service.NewRuntime(slog.New(slog.DiscardHandler)))
		require.NoError(t, observer.RunRound(chain.Context))
		return observer.GetStatus().HasProblem(protocol.L1PortalUnderfunded)
	}
	require.False(t, isUnderfundedAfterRestart())

	withdrawal := opstack.NewWithdrawal(protocol.Address{0xaa}, protocol.NewAmount(9e17), opstack.SafeGasLimit)
	proveWithdrawal(t, chain, d, &withdrawal, 1)
	chain.SendCall(waitForFinalizeCall(t, chain, d, &withdrawal))
	require.True(t, isUnderfundedAfterRestart())
	options.MinPortalBalance = protocol.NewAmount(1e16)
	require.False(t, isUnderfundedAfterRestart())

	isDown.Store(true)
	require.Error(t, observer.RunRound(chain.Context))
	require.True(t, observer.GetStatus().HasProblem(protocol.L1Unavailable))
}
