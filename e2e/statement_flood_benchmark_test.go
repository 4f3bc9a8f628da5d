package e2e

import (
	"context"
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/keys/keystest"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// BenchmarkStatementFlood sends anonymous requests for statements to voters whose signers make 20 signatures a second.
// Run it with -benchtime 1x.
func BenchmarkStatementFlood(b *testing.B) {
	const connectionsPerReplica, sampleCount = 150, 8
	options := newQuickOptions()
	options.ExternalKeys = deployment.ExternalKeys{}
	var kms *keystest.KMS
	for _, name := range []string{"node-1", "node-2", "node-3"} {
		kms = keystest.StartKMS(b)
		reference, err := keys.NewReference(b.Context(), kms.CreateKey())
		require.NoError(b, err)
		options.ExternalKeys[name] = reference
		kms.Delay.Store(int64(signerLatency))
		kms.IsSerial.Store(true)
	}
	network := devnettest.OpenDevnet(b, options)
	var flood sync.WaitGroup
	defer flood.Wait()
	ctx, cancel := context.WithTimeout(b.Context(), 3*hangTimeout)
	defer cancel()
	require.NoError(b, network.Start(ctx, deployment.Node, deployment.Rollup, deployment.Proposer))
	signers, endpoints := network.GetNetwork().Signers, network.GetNetwork().ArbiterURLs
	connectAnonymously := func(endpoint string) *client.Client {
		connection, err := client.New(client.Options{
			Endpoints: []string{endpoint}, GenesisHash: network.Domain.GenesisHash, Signers: signers,
		})
		require.NoError(b, err)
		b.Cleanup(func() { connection.Close() })
		return connection.SingleAttempt(0)
	}
	payer := client.PayerReader[*client.Client]{Domain: network.Domain, Signers: signers}
	for _, endpoint := range endpoints {
		payer.Replicas = append(payer.Replicas, connectAnonymously(endpoint))
		for range connectionsPerReplica {
			connection, statement := connectAnonymously(endpoint), protocol.DescribeDeposits(1<<20, nil)
			flood.Go(func() {
				for ctx.Err() == nil {
					_, _ = rand.Read(statement.Nonce[:])
					_, _ = connection.CertifyStatement(ctx, statement, signers)
				}
			})
		}
	}
	service.Sleep(ctx, 3*time.Second)
	startTime, firstRequestCount := time.Now(), kms.RequestCount.Load()
	var rootDelay, controlDelay time.Duration
	var failureCount float64
	for range sampleCount {
		summary, err := network.Client.GetSummary(ctx)
		require.NoError(b, err)
		epoch := summary.ResolvedEpoch + 1
		for summary.ResolvedEpoch < epoch && service.Sleep(ctx, observationInterval) {
			summary, _ = network.Client.GetSummary(ctx)
		}
		requestTime := time.Now()
		_, err = network.Client.GetRoot(ctx, epoch)
		require.NoError(b, err)
		rootDelay, requestTime = max(rootDelay, time.Since(requestTime)), time.Now()
		if _, err := payer.GetControl(ctx); err != nil {
			failureCount++
		}
		controlDelay = max(controlDelay, time.Since(requestTime))
	}
	b.ReportMetric(float64(kms.RequestCount.Load()-firstRequestCount)/time.Since(startTime).Seconds(), "signatures/s")
	b.ReportMetric(float64(rootDelay.Milliseconds()), "max-root-ms")
	b.ReportMetric(float64(controlDelay.Milliseconds()), "max-statement-ms")
	b.ReportMetric(failureCount, "failed-statements")
}
