package api_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

// lateSignerReplica adds a second signature, which completes a certificate, once hasSecondSigner is set.
type lateSignerReplica struct {
	api.Replica
	hasSecondSigner atomic.Bool
}

func (r *lateSignerReplica) Certify(ctx context.Context, roots []protocol.Root) error {
	err := r.Replica.Certify(ctx, roots)
	for index := range roots {
		if err == nil && r.hasSecondSigner.Load() {
			roots[index].Signatures = append(roots[index].Signatures, roots[index].Signatures[0])
		}
	}
	return err
}

func (*lateSignerReplica) IsCertificateComplete(root protocol.Root) bool {
	return len(root.Signatures) == 2
}

func TestCachedCertificateGainsALateSignature(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 1)
	replica := &lateSignerReplica{Replica: chain.Replica}
	url := nodetest.ServeAPI(t, api.Options{Replica: replica})
	reader := nodetest.OpenClient(t, client.Options{Endpoints: []string{url}, SkipCertificateVerification: true})
	for _, expectedCount := range []int{1, 2} {
		require.Eventually(t, func() bool {
			root, err := reader.GetRoot(t.Context(), 1)
			return err == nil && root != nil && len(root.Signatures) == expectedCount
		}, 30*time.Second, 20*time.Millisecond)
		replica.hasSecondSigner.Store(true)
	}
}
