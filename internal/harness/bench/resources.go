package bench

import (
	"context"
	"time"

	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/service"
)

const diskSampleInterval = 250 * time.Millisecond

// measureResources reports what the replicas and the prover consume until ctx ends.
func (r *runner) measureResources(ctx context.Context) {
	report := &r.report
	initialReplicas := cluster.CombineUsage(r.cluster.Replicas)
	initialProver := r.cluster.Prover.GetUsage()
	report.InitialDiskBytes = r.cluster.ReadDiskBytes()
	for ctx.Err() == nil {
		service.Sleep(ctx, diskSampleInterval)
		report.FinalDiskBytes = r.cluster.ReadDiskBytes()
		report.PeakDiskBytes = max(report.PeakDiskBytes, report.FinalDiskBytes)
	}
	replicas := cluster.CombineUsage(r.cluster.Replicas)
	prover := r.cluster.Prover.GetUsage()
	report.RollupPeakRSSBytes = cluster.CombineUsage(r.cluster.GetProcesses(deployment.Rollup)).PeakRSSBytes
	report.BridgePeakRSSBytes = cluster.CombineUsage(r.cluster.GetProcesses(deployment.Bridge)).PeakRSSBytes
	report.ReplicaCPUSeconds = float64((replicas.CPUTime - initialReplicas.CPUTime).Milliseconds()) / 1000
	report.ProverCPUSeconds = float64((prover.CPUTime - initialProver.CPUTime).Milliseconds()) / 1000
	report.ReplicaPeakRSSBytes = replicas.PeakRSSBytes
	report.ProverPeakRSSBytes = prover.PeakRSSBytes
}
