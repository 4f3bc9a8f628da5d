package l1_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// pauserFixture is a deployment whose only pauser has 0.1 ETH, on a chain whose blocks the test builds.
type pauserFixture struct {
	*l1test.Deployment
	t     *testing.T
	chain *l1test.Chain
	key   *protocol.Signer
}

func startPauserFixture(t *testing.T) *pauserFixture {
	f := &pauserFixture{t: t, chain: l1test.StartChain(t), key: protocol.GenerateSigner()}
	f.Deployment = f.chain.NewDeployment(l1test.NewSigners(1)...)
	f.Options.Pausers = []protocol.Address{f.key.Address()}
	f.chain.Deploy(f.Deployment)
	require.ErrorIs(t, f.newPauser(f.chain.URL).RunIdleRound(f.chain.Context), l1.ErrInsufficientFunds)
	f.chain.SendCall(l1.Call{To: f.key.Address(), Value: protocol.NewAmount(params.Ether / 10)})
	f.chain.SetSchedule(geth.Schedule{})
	return f
}

func (f *pauserFixture) newPauser(url string) *l1.Pauser {
	pauser, err := l1.NewPauser(l1.Location{L1URL: url}, f.Domain, f.key, slog.New(slog.DiscardHandler))
	require.NoError(f.t, err)
	return pauser
}

func newPauseCall(t *testing.T, d *l1test.Deployment, key *protocol.Signer) l1.Call {
	route, err := d.FindPauseRoute(t.Context(), d.Client.NewWallet(key))
	require.NoError(t, err)
	call, err := route.NewCall(t.Context(), "wrong root")
	require.NoError(t, err)
	return call
}

func TestDroppedAndRefusedPausesRaiseNoFee(t *testing.T) {
	f := startPauserFixture(t)
	var sendResponse atomic.Pointer[[]byte]
	pauser := f.newPauser(l1test.StartProxy(t, f.chain.URL, func(request []byte, forward l1test.Handler) []byte {
		if response := sendResponse.Load(); response != nil && geth.IsBroadcast(request) {
			return *response
		}
		return forward(request)
	}))
	pauser.DisableRetryDelay()
	for _, response := range [][]byte{
		[]byte(`{"jsonrpc": "2.0", "id": 1, "result": null}`), geth.NewErrorResponse(-32005, "limit exceeded"), nil,
	} {
		sendResponse.Store(&response)
		for range 40 {
			_ = pauser.RunPauseRound(f.chain.Context)
			f.chain.IncludePending()
		}
	}
	sendResponse.Store(nil)
	suggestedTip, err := f.Client.SuggestGasTipCap(f.chain.Context)
	require.NoError(t, err)
	require.NoError(t, pauser.RunPauseRound(f.chain.Context))
	f.chain.IncludePending()
	require.True(t, readValue[bool](t, f.Portal, "paused"))
	block, err := f.Client.BlockByNumber(f.chain.Context, nil)
	require.NoError(t, err)
	require.Equal(t, suggestedTip, block.Transactions()[0].GasTipCap())
}

func TestPauserIsReadyOnlyIfItCouldPauseNow(t *testing.T) {
	f := startPauserFixture(t)
	pauser := f.newPauser(f.chain.URL)
	require.NoError(t, pauser.RunIdleRound(f.chain.Context))

	laggingURL := l1test.StartProxy(t, f.chain.URL, func(request []byte, forward l1test.Handler) []byte {
		return l1test.ReplaceQuantity(forward(request), "timestamp", uint64(time.Now().Add(-2*time.Minute).Unix()))
	})
	require.ErrorContains(t, f.newPauser(laggingURL).RunIdleRound(f.chain.Context), "the L1 node lags")

	// An upgrade of the portal has removed the method that the guardian calls.
	f.chain.SetSchedule(l1test.QuickBlocks)
	guardian := bindGuardian(t, f.Deployment)
	target := readValue[protocol.Address](t, guardian, "pauseTarget")
	f.chain.SendCall(guardian.NewCall(bindings.Guardian.PackSetPauseCall(target, []byte{1, 2, 3, 4})))
	require.ErrorContains(t, pauser.RunIdleRound(f.chain.Context), "reverted")
}

func TestPauseCommandFollowsTheBaseFeeAndReplacesAnEarlierRun(t *testing.T) {
	f := startPauserFixture(t)
	call := newPauseCall(t, f.Deployment, f.key)
	waitForViableTransaction := func() {
		head, err := f.Client.GetHead(f.chain.Context)
		require.NoError(t, err)
		require.NoError(t, service.WaitUntil(f.chain.Context, l1test.QuickBlocks.Interval, func() error {
			var pool struct{ Pending map[int]*types.Transaction }
			err := f.Client.Client.Client().Call(&pool, "txpool_contentFrom", f.key.Address())
			if len(pool.Pending) != 1 || pool.Pending[0].GasFeeCap().Cmp(head.BaseFee) < 0 {
				return errors.Join(err, errors.New("expected one pending transaction that can pay the base fee"))
			}
			return nil
		}))
	}
	results := make(chan error)
	runCommand := func(ctx context.Context) {
		_, err := f.chain.NewWallet(f.key).Send(ctx, call)
		results <- err
	}

	ctx, interrupt := context.WithCancel(f.chain.Context)
	go runCommand(ctx)
	waitForViableTransaction()
	f.chain.FillBlocks(40, 1)
	waitForViableTransaction()
	interrupt()
	require.ErrorContains(t, <-results, "can still be included")

	f.chain.FillBlocks(20, 1)
	go runCommand(f.chain.Context)
	waitForViableTransaction()
	f.chain.SetSchedule(l1test.QuickBlocks)
	require.NoError(t, <-results)
	require.True(t, readValue[bool](t, f.Portal, "paused"))
}

func TestPauseCommandFollowsATransactionThatItCannotReplace(t *testing.T) {
	f := startPauserFixture(t)
	fees := l1.Fees{Tip: big.NewInt(100 * params.GWei), Cap: big.NewInt(100 * params.GWei)}
	f.chain.Broadcast(f.chain.NewWallet(f.key), l1.Call{To: f.key.Address()}, 0, params.TxGas, fees)
	startBlocks := sync.OnceFunc(func() { t.Cleanup(f.chain.StartBlocks(l1test.QuickBlocks)) })
	client, err := l1.NewClient(l1test.StartProxy(t, f.chain.URL, func(request []byte, forward l1test.Handler) []byte {
		response := forward(request)
		if bytes.Contains(response, []byte("underpriced")) {
			startBlocks()
		}
		return response
	}))
	require.NoError(t, err)
	call := newPauseCall(t, f.Deployment, f.key)
	_, err = client.NewWallet(f.key).Send(f.chain.Context, call)
	require.NoError(t, err)
	require.True(t, readValue[bool](t, f.Portal, "paused"))
}

// A round makes more requests in sequence than the provider's burst allows.
func TestPauseIsSentThroughARateLimit(t *testing.T) {
	for message, statusCode := range map[string]int{
		"no body": http.StatusTooManyRequests, "rate limit exceeded": http.StatusOK, "limit exceeded": http.StatusOK,
	} {
		t.Run(message, func(t *testing.T) {
			f := startPauserFixture(t)
			target, err := url.Parse(f.chain.URL)
			require.NoError(t, err)
			node := httputil.NewSingleHostReverseProxy(target)
			limiter := rate.NewLimiter(10, 3)
			provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if limiter.Allow() {
					node.ServeHTTP(writer, request)
					return
				}
				writer.WriteHeader(statusCode)
				if statusCode == http.StatusOK {
					_, _ = writer.Write(geth.NewErrorResponse(-32005, message))
				}
			}))
			t.Cleanup(provider.Close)
			pauser := f.newPauser(provider.URL)
			for range 10 {
				err = pauser.RunPauseRound(f.chain.Context)
				if err == nil {
					break
				}
				time.Sleep(500 * time.Millisecond)
			}
			require.NoError(t, err)
			f.chain.IncludePending()
			require.True(t, readValue[bool](t, f.Portal, "paused"))
		})
	}
}
