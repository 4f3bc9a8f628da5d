package api_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

// stalledCertifier has cached only epoch 2, and its voters never answer.
type stalledCertifier struct{ isWaiting atomic.Bool }

func (*stalledCertifier) ListCached(firstEpoch protocol.Uint64, _ int) []*protocol.Transition {
	if firstEpoch != 2 {
		return nil
	}
	return []*protocol.Transition{{Epoch: 2}}
}

func (s *stalledCertifier) Certify(ctx context.Context, _ protocol.Uint64, _ int) ([]*protocol.Transition, error) {
	s.isWaiting.Store(true)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestRequestsForOldTransitionsDoNotDelayANewOne(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 2)
	certifier := new(stalledCertifier)
	url := nodetest.ServeAPI(t, api.Options{Replica: chain.Replica, Transitions: certifier})
	options := client.Options{Endpoints: []string{url}}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range 32 {
		caller := nodetest.OpenClient(t, options)
		require.NoError(t, caller.Connect(ctx))
		group.Go(func() { _, _ = caller.GetTransitions(ctx, 1, protocol.MaxTransitionCount) })
	}
	require.Eventually(t, certifier.isWaiting.Load, time.Minute, time.Millisecond)

	relayer := nodetest.OpenClient(t, options)
	transitions, err := relayer.GetTransitions(ctx, 2, protocol.MaxTransitionCount)
	require.NoError(t, err)
	require.Equal(t, []protocol.Transition{{Epoch: 2}}, transitions)
	transitions, err = relayer.GetTransitions(ctx, 3, 1)
	require.NoError(t, err)
	require.Empty(t, transitions)
}
