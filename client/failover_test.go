package client_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// runWithEachFailure gives the test a connected client, and a function that makes the endpoint in use fail.
func runWithEachFailure(
	t *testing.T, test func(t *testing.T, chain *nodetest.Chain, c *client.Client, injectFailure func()),
) {
	for name, inject := range map[string]func(*tcpproxy.Proxy, *nodetest.Endpoint){
		"closed":      func(proxy *tcpproxy.Proxy, _ *nodetest.Endpoint) { _ = proxy.Close() },
		"silent":      func(proxy *tcpproxy.Proxy, _ *nodetest.Endpoint) { proxy.SetBlocked(true) },
		"partitioned": func(_ *tcpproxy.Proxy, endpoint *nodetest.Endpoint) { endpoint.IsPartitioned.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			chain := nodetest.StartChain(t)
			endpoint := chain.AddEndpoint(t)
			proxy, err := tcpproxy.Listen("127.0.0.1:0", strings.TrimPrefix(endpoint.URL, "http://"))
			require.NoError(t, err)
			defer proxy.Close()
			c := nodetest.OpenClient(
				t,
				client.Options{Endpoints: []string{"http://" + proxy.Address(), chain.URL}, Identity: chain.Prover},
			)
			require.NoError(t, c.Connect(t.Context()))
			test(t, chain, c, func() { inject(proxy, endpoint) })
		})
	}
}

func TestCallsFailOver(t *testing.T) {
	runWithEachFailure(t, func(t *testing.T, chain *nodetest.Chain, c *client.Client, injectFailure func()) {
		injectFailure()
		outcomes := c.SubmitAll(
			t.Context(),
			[]*protocol.Submission{chain.SignSeal(1), chain.SignSeal(9), chain.SignSeal(2), {}},
		)
		reasons := []protocol.Reason{"", protocol.ReasonSealOutOfOrder, "", protocol.ReasonMalformed}
		for index, expected := range reasons {
			require.Equal(t, expected, client.GetRejection(outcomes[index].Err))
		}
		require.EqualValues(t, 2, requireValue(c.GetSummary(t.Context())).SealedEpoch)
	})
}

func TestRootStreamResumesWithoutGap(t *testing.T) {
	runWithEachFailure(t, func(t *testing.T, chain *nodetest.Chain, c *client.Client, injectFailure func()) {
		chain.ResolveEpochs(t, 2)
		var epochs []protocol.Uint64
		for root, err := range c.StreamRoots(t.Context(), 1) {
			require.NoError(t, err)
			epochs = append(epochs, root.Epoch)
			if root.Epoch == 2 {
				injectFailure()
				chain.ResolveEpochs(t, 2)
			} else if root.Epoch == 4 {
				break
			}
		}
		require.Equal(t, []protocol.Uint64{1, 2, 3, 4}, epochs)
	})
}

func TestEventStreamYieldsHeartbeatsUntilClose(t *testing.T) {
	chain := nodetest.StartChain(t)
	var itemCounts []int
	for update, err := range chain.Client.StreamEvents(t.Context(), 0) {
		if err != nil {
			require.ErrorIs(t, err, client.ErrClosed)
			break
		}
		itemCounts = append(itemCounts, len(update.Items))
		if len(itemCounts) == 2 {
			require.EqualValues(t, 1, update.Head)
			chain.Client.Close()
		}
	}
	require.Equal(t, []int{1, 0}, itemCounts)
}

// interceptingReplica commits each command, and lets the test replace its outcome.
type interceptingReplica struct {
	api.Replica
	replaceOutcome func() tournament.Outcome
}

func (r interceptingReplica) Submit(command tournament.Command, done func(tournament.Outcome)) {
	r.Replica.Submit(command, func(tournament.Outcome) { done(r.replaceOutcome()) })
}

func reportUnknownOutcome() tournament.Outcome {
	return tournament.Outcome{Err: protocol.Errorf(protocol.ReasonOutcomeUnknown, "acknowledgement lost")}
}

func TestLostAcknowledgementTakesEffectOnce(t *testing.T) {
	chain, account := nodetest.StartChain(t), protocol.Address{7}
	lossy := nodetest.ServeAPI(t, api.Options{Replica: interceptingReplica{chain.Replica, reportUnknownOutcome}})
	c := nodetest.OpenClient(t, client.Options{Endpoints: []string{lossy, chain.URL}})
	require.Equal(t, chain.Domain.Bond, requireValue(c.Submit(t.Context(), chain.SignBond(account))).Amount)
	require.Equal(t, chain.Domain.Bond, requireValue(c.GetAccount(t.Context(), account)).Balance)
}

func TestErrorTellsWhetherSubmissionMayBeSaved(t *testing.T) {
	chain := nodetest.StartChain(t)
	lossy := nodetest.ServeAPI(t, api.Options{Replica: interceptingReplica{chain.Replica, reportUnknownOutcome}})
	silent, err := tcpproxy.Listen("127.0.0.1:0", strings.TrimPrefix(chain.URL, "http://"))
	require.NoError(t, err)
	defer silent.Close()
	silent.SetBlocked(true)
	c := nodetest.OpenClient(
		t,
		client.Options{Endpoints: []string{lossy, "http://" + silent.Address()}, FailoverTimeout: time.Minute},
	)
	require.NoError(t, c.Connect(t.Context()))

	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err = c.Submit(ctx, chain.SignSeal(1))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Equal(t, protocol.ReasonOutcomeUnknown, protocol.GetReason(err))
	require.NotErrorIs(t, err, client.ErrUnreachable)

	_, err = c.SingleAttempt(0).Submit(ctx, chain.SignSeal(2))
	require.ErrorIs(t, err, client.ErrUnreachable)
	require.Empty(t, protocol.GetReason(err))
}

func TestRejectionIsInconclusiveWhileACopyCanStillAct(t *testing.T) {
	chain := nodetest.StartChain(t)
	ctx := newTestContext(t)
	proxy := requireValue(tcpproxy.Listen("127.0.0.1:0", strings.TrimPrefix(chain.URL, "http://")))
	defer proxy.Close()
	c := nodetest.OpenClient(t, client.Options{Endpoints: []string{"http://" + proxy.Address(), chain.URL}})
	require.NoError(t, c.SingleAttempt(0).Connect(ctx))
	proxy.SetBlocked(true)

	// The second call sends nothing to the proxy, and has another signature of the same submission.
	resigned := chain.SignSeal(2)
	resigned.Signature[len(resigned.Signature)-1] -= 27
	for _, seal := range []*protocol.Submission{chain.SignSeal(2), resigned} {
		outcomes := c.SubmitAll(ctx, []*protocol.Submission{seal, {}})
		require.Equal(t, protocol.ReasonOutcomeUnknown, protocol.GetReason(outcomes[0].Err))
		require.Equal(t, protocol.ReasonSealOutOfOrder, client.GetRejection(outcomes[0].Err))
		require.Equal(t, protocol.ReasonMalformed, protocol.GetReason(outcomes[1].Err))
	}

	direct := nodetest.OpenClient(t, client.Options{Endpoints: []string{chain.URL}, FailoverTimeout: time.Minute})
	_, err := direct.Submit(ctx, chain.SignSeal(3))
	require.Equal(t, protocol.ReasonSealOutOfOrder, protocol.GetReason(err))
}

// blockFirstEndpoint returns a client whose connection to its first endpoint has fallen silent.
func blockFirstEndpoint(
	t *testing.T, chain *nodetest.Chain, secondURL string, failoverTimeout time.Duration,
) (*client.Client, *tcpproxy.Proxy) {
	proxy := requireValue(tcpproxy.Listen("127.0.0.1:0", strings.TrimPrefix(chain.URL, "http://")))
	t.Cleanup(func() { _ = proxy.Close() })
	c := nodetest.OpenClient(t, client.Options{
		Endpoints: []string{"http://" + proxy.Address(), secondURL}, FailoverTimeout: failoverTimeout,
	})
	require.NoError(t, c.SingleAttempt(0).Connect(t.Context()))
	proxy.SetBlocked(true)
	return c, proxy
}

func TestCallToACloseReplicaIsHedgedBeforeASingleAttemptFails(t *testing.T) {
	t.Parallel()
	chain, ctx := nodetest.StartChain(t), newTestContext(t)
	c, proxy := blockFirstEndpoint(t, chain, chain.URL, 15*time.Second)
	singleErr := make(chan error)
	go func() {
		_, err := c.SingleAttempt(0).GetSummary(ctx)
		singleErr <- err
	}()
	requireValue(c.Submit(ctx, chain.SignSeal(1)))
	proxy.SetBlocked(false)
	require.NoError(t, <-singleErr)
}

func TestRejectionOfAHedgedCopyWaitsForTheFirstCopy(t *testing.T) {
	t.Parallel()
	chain, isHedged := nodetest.StartChain(t), make(chan struct{})
	reportHedge := sync.OnceFunc(func() { close(isHedged) })
	second := startGateway(t, chain.URL, func(context.Context) { reportHedge() })
	c, proxy := blockFirstEndpoint(t, chain, second, 15*time.Second)
	go func() {
		<-isHedged
		proxy.SetDelay(300 * time.Millisecond) // The second copy is rejected first.
		proxy.SetBlocked(false)
	}()
	_, err := c.Submit(newTestContext(t), chain.SignSeal(2))
	require.Equal(t, protocol.ReasonSealOutOfOrder, protocol.GetReason(err))
}
