package e2e

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/bridge"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/keys/keystest"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const observationInterval = 2 * time.Millisecond

// epochTimes holds the time at which this process has seen each epoch in one phase.
type epochTimes map[protocol.Uint64]time.Time

// pollEpochs records when hasEpoch first reports each epoch.
func pollEpochs(ctx context.Context, count protocol.Uint64, hasEpoch func(protocol.Uint64) bool) (epochTimes, error) {
	times := epochTimes{}
	for epoch := protocol.Uint64(1); epoch <= count; epoch++ {
		for !hasEpoch(epoch) {
			if !service.Sleep(ctx, observationInterval) {
				return nil, fmt.Errorf("wait for epoch %d: %w", epoch, ctx.Err())
			}
		}
		times[epoch] = time.Now()
	}
	return times, nil
}

type settlementTimes struct{ executed, sealed, resolved, bridged epochTimes }

// measureSettlement runs epochCount epochs. A zero epochInterval seals all of them before the proposer starts.
func measureSettlement(
	b *testing.B, usesKMS bool, epochCount protocol.Uint64, epochInterval time.Duration,
) settlementTimes {
	options := newQuickOptions()
	options.Genesis.BlocksPerEpoch, options.Genesis.BlocksPerSegment = 4, 2
	options.Genesis.Window = config.Duration(time.Second)
	options.Rollup.EpochLimit = uint64(epochCount)
	options.Rollup.EpochInterval = config.Duration(epochInterval)
	if usesKMS {
		kms := keystest.StartKMS(b)
		options.ExternalKeys = deployment.ExternalKeys{}
		for _, name := range []string{"node-1", "node-2", "node-3", "sequencer", "proposer-1", "bridge-1"} {
			reference, err := keys.NewReference(b.Context(), kms.CreateKey())
			require.NoError(b, err)
			options.ExternalKeys[name] = reference
		}
		kms.Delay.Store(int64(signerLatency))
	}
	network := devnettest.OpenDevnet(b, options)
	ctx, cancel := context.WithTimeout(b.Context(), hangTimeout)
	defer cancel()
	require.NoError(b, network.Start(ctx, deployment.Node, deployment.Rollup, deployment.Bridge))
	if epochInterval == 0 {
		_, err := pollEpochs(ctx, 1, func(protocol.Uint64) bool {
			summary, _ := network.Client.GetSummary(ctx)
			return summary.SealedEpoch == epochCount
		})
		require.NoError(b, err)
	}
	return observeSettlement(ctx, b, network, epochCount)
}

func observeSettlement(
	ctx context.Context, b *testing.B, network *devnet.Devnet, count protocol.Uint64,
) settlementTimes {
	rollup, err := opstack.NewClient(network.GetNetwork().RollupURL, &network.Domain.Genesis)
	require.NoError(b, err)
	defer rollup.Close()
	bridgeClient, err := bridge.NewClient(network.GetNetwork().BridgeURL)
	require.NoError(b, err)
	times := settlementTimes{sealed: epochTimes{}, resolved: epochTimes{}}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		times.executed, err = pollEpochs(ctx, count, func(epoch protocol.Uint64) bool {
			_, err := rollup.GetEpochRoot(ctx, epoch)
			return err == nil
		})
		return err
	})
	group.Go(func() (err error) {
		var status bridge.Status
		times.bridged, err = pollEpochs(ctx, count, func(epoch protocol.Uint64) bool {
			if status.Epoch < epoch {
				status, _ = bridgeClient.GetStatus(ctx)
			}
			return status.Epoch >= epoch
		})
		return err
	})
	group.Go(func() error {
		byKind := map[protocol.EventKind]epochTimes{
			protocol.EventSealed: times.sealed, protocol.EventResolved: times.resolved,
		}
		for update, err := range network.Client.StreamEvents(ctx, 1) {
			for _, event := range update.Items {
				if phase := byKind[event.Kind]; phase != nil {
					phase[event.Epoch] = time.Now()
				}
			}
			if err != nil || len(times.resolved) == int(count) {
				return err
			}
		}
		return nil
	})
	group.Go(func() error { return network.Start(ctx, deployment.Proposer) })
	require.NoError(b, group.Wait())
	return times
}

// BenchmarkSignerLatency compares keystores with a KMS that takes 50 ms for a signature. Run it with -benchtime 1x.
func BenchmarkSignerLatency(b *testing.B) {
	const quietEpochCount, warmUpEpochCount, burstEpochCount = 14, 3, 200
	for _, usesKMS := range []bool{false, true} {
		b.Run(fmt.Sprintf("quiet/kms=%t", usesKMS), func(b *testing.B) {
			times := measureSettlement(b, usesKMS, quietEpochCount, 1500*time.Millisecond)
			for name, starts := range map[string]epochTimes{"execution": times.executed, "seal": times.sealed} {
				var delays []float64
				for epoch := protocol.Uint64(warmUpEpochCount + 1); epoch <= quietEpochCount; epoch++ {
					delays = append(delays, (times.bridged[epoch].Sub(starts[epoch])-time.Second).Seconds()*1000)
				}
				slices.Sort(delays)
				b.ReportMetric(delays[len(delays)/2], "median-ms-from-"+name)
				b.ReportMetric(slices.Max(delays), "max-ms-from-"+name)
			}
		})
		b.Run(fmt.Sprintf("burst/kms=%t", usesKMS), func(b *testing.B) {
			times := measureSettlement(b, usesKMS, burstEpochCount, 0)
			b.ReportMetric(times.resolved[burstEpochCount].Sub(times.resolved[1]).Seconds()*1000, "ms-to-resolve")
			b.ReportMetric(times.bridged[burstEpochCount].Sub(times.resolved[1]).Seconds()*1000, "ms-to-bridge")
		})
	}
}
