package api_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

// laggingReplica is ready, but reports an empty summary until a read barrier has completed.
type laggingReplica struct {
	api.Replica
	isCurrent atomic.Bool
}

func (r *laggingReplica) Watch() (protocol.Summary, <-chan struct{}) {
	summary, changed := r.Replica.Watch()
	if !r.isCurrent.Load() {
		summary = protocol.Summary{}
	}
	return summary, changed
}

func (r *laggingReplica) WaitForReadIndex(ctx context.Context) error {
	r.isCurrent.Store(true)
	return r.Replica.WaitForReadIndex(ctx)
}

func (r *laggingReplica) WaitForRootIndex(ctx context.Context) error {
	r.isCurrent.Store(true)
	return r.Replica.WaitForRootIndex(ctx)
}

func TestSubscriptionWithoutCursorSkipsWhatALaggingReplicaLacks(t *testing.T) {
	for topic, numberField := range map[string]string{protocol.TopicRoots: "epoch", protocol.TopicEvents: "number"} {
		t.Run(topic, func(t *testing.T) {
			chain := nodetest.StartChain(t)
			chain.ResolveEpochs(t, 2)
			summary, err := chain.Client.GetSummary(t.Context())
			require.NoError(t, err)
			expected := summary.ResolvedEpoch + 1
			if topic == protocol.TopicEvents {
				expected = summary.EventCount + 1
			}
			replica := &laggingReplica{Replica: chain.Replica}
			socket := dialSocket(t, nodetest.ServeAPI(t, api.Options{Replica: replica}))
			require.NotEmpty(t, socket.exchangeText(formatRequest("eth_subscribe", topic)).Get("result").Str)

			replica.isCurrent.Store(true)
			chain.ResolveEpochs(t, 1)
			require.Equal(t, expected.String(), socket.readJSON().Get("params.result."+numberField).Str)
		})
	}
}
