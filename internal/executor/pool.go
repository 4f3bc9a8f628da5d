package executor

import (
	"context"
	"log/slog"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// pool runs jobs in a fixed number of slots, in the order of their arrival. Its errors carry gRPC status codes.
type pool struct {
	info   Info
	domain *protocol.Domain
	signer *protocol.Signer
	source *witnessSource
	// slots holds one element for each running job.
	slots    chan struct{}
	logger   *slog.Logger
	jobCount *prometheus.CounterVec
}

func newPool(settings *Config, domain *protocol.Domain, signer *protocol.Signer, runtime *service.Runtime) *pool {
	slots, metrics := make(chan struct{}, settings.Slots), promauto.With(runtime.Registry)
	metrics.NewGauge(prometheus.GaugeOpts{Name: "arbiter_executor_slots", Help: "Configured slots."}).Set(float64(settings.Slots))
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "arbiter_executor_busy_slots", Help: "Slots that run a job."},
		func() float64 { return float64(len(slots)) })
	return &pool{
		info:   Info{Address: signer.Address(), GenesisHash: domain.GenesisHash, Slots: settings.Slots, ProofCost: time.Duration(settings.ProofCost)},
		domain: domain, signer: signer, source: newWitnessSource(settings.RollupURL, settings.Slots), slots: slots, logger: runtime.Logger,
		jobCount: metrics.NewCounterVec(prometheus.CounterOpts{Name: "arbiter_executor_jobs_total", Help: "Ended jobs, by gRPC status code."},
			[]string{"code"}),
	}
}

func (p *pool) runJob(ctx context.Context, job Job) (receipt *protocol.Receipt, err error) {
	select {
	case p.slots <- struct{}{}:
		receipt, err = p.computeReceipt(ctx, job)
		<-p.slots
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		receipt, err = nil, status.FromContextError(ctx.Err()).Err()
	} else if err != nil {
		p.logger.Warn("job failed", "epoch", uint64(job.Epoch), "segment", uint64(job.Segment), "error", err)
	}
	p.jobCount.WithLabelValues(status.Code(err).String()).Inc()
	return receipt, err
}

func (p *pool) computeReceipt(ctx context.Context, job Job) (*protocol.Receipt, error) {
	maxEpoch, segmentCount := math.MaxUint64/p.domain.BlocksPerEpoch, protocol.Uint64(p.domain.SegmentCount())
	if job.Epoch == 0 || job.Epoch > maxEpoch || job.Segment >= segmentCount {
		return nil, status.Errorf(codes.InvalidArgument, "job has epoch %d and segment %d, expected 1 to %d and 0 to %d",
			job.Epoch, job.Segment, maxEpoch, segmentCount-1)
	}
	receipt := &protocol.Receipt{Epoch: job.Epoch, Segment: job.Segment, InputsRoot: job.InputsRoot, PreRoot: job.PreRoot, Beneficiary: job.Beneficiary}
	executionTime, err := runWithCost(ctx, p.info.ProofCost, func() (err error) {
		receipt.PostRoot, err = p.executeSegment(ctx, job)
		return err
	})
	if err != nil {
		return nil, err
	}
	receipt.Signature = p.signer.SignDigest(p.domain.HashReceipt(receipt))
	p.logger.Info("signed a receipt", "epoch", uint64(job.Epoch), "segment", uint64(job.Segment), "execution_cpu", executionTime)
	return receipt, nil
}

func (p *pool) executeSegment(ctx context.Context, job Job) (protocol.Hash, error) {
	witness, err := p.source.fetchWitness(ctx, job.Epoch, job.Segment)
	if err != nil {
		return protocol.Hash{}, status.Error(codes.NotFound, err.Error())
	}
	seal := protocol.Seal{Epoch: job.Epoch, InputsRoot: job.InputsRoot}
	postRoot, err := witness.Execute(ctx, &p.domain.Genesis, seal, job.Segment, job.PreRoot)
	if err != nil {
		return protocol.Hash{}, status.Error(codes.InvalidArgument, err.Error())
	}
	return postRoot, nil
}
