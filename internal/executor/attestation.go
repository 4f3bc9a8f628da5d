package executor

import (
	"context"
	"log/slog"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/worker"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// The values of proof_system.
const (
	// Reexecution executes segments of the reference rollup.
	Reexecution = "reexecution"
	// Attestation answers from the rollup nodes of an OP Stack chain.
	Attestation = "attestation"
)

const (
	healthInterval = time.Second
	healthTimeout  = 30 * time.Second
)

// attestation is the backend of an OP Stack chain. Its receipt is no cryptographic proof. It attests only that a
// majority of the executor's rollup nodes has finalized both roots, so a defect that those nodes share passes.
//
// One node is not enough: after it had finalized a wrong block, its receipt would convict every honest backer.
// The seal is not an input, so a wrong one can neither select a root nor prevent a receipt.
type attestation struct {
	reader *traceReader
	health *service.Poller
}

func newAttestation(reader *traceReader, logger *slog.Logger) *attestation {
	return &attestation{reader: reader, health: service.NewPoller(service.PollerOptions{
		Task: "reading the rollup nodes", Logger: logger, Interval: healthInterval, Timeout: healthTimeout,
	}, reader.nodes.CheckAnchor)}
}

// readRoots returns the boundaries at block indexes of the assignment's segment, if the first has preRoot.
func (a *attestation) readRoots(
	ctx context.Context, assignment worker.Assignment, preRoot protocol.Hash, indexes ...int,
) (fleet.Trace, error) {
	assignment.ReportData(1)
	boundaries, err := a.reader.readBoundaries(ctx, assignment.Job, indexes)
	if err != nil {
		return nil, status.Error(codes.NotFound, err.Error())
	}
	return boundaries, checkRoot("the rollup nodes' finalized pre-root", boundaries[0].Root, preRoot)
}

func (a *attestation) replayBlocks(ctx context.Context, assignment worker.Assignment, _ func()) error {
	_, err := a.readRoots(ctx, assignment, assignment.Job.PreRoot, 0, assignment.End)
	return err
}

func (a *attestation) computePostRoot(
	ctx context.Context, assignment worker.Assignment, _ func(),
) (protocol.Hash, error) {
	boundaries, err := a.readRoots(ctx, assignment, assignment.Before.Root, assignment.Start, assignment.End)
	if err != nil {
		return protocol.Hash{}, err
	}
	return boundaries[1].Root, nil
}

func (a *attestation) computeTrace(ctx context.Context, assignment worker.Assignment, _ func()) (fleet.Trace, error) {
	job := assignment.Job
	trace, err := a.readRoots(ctx, assignment, job.PreRoot, a.reader.indexes...)
	if err != nil {
		return nil, err
	}
	// Each root can come from another majority, but a receipt needs the same one for both ends.
	ends, err := a.reader.nodes.GetTransition(ctx, job.Epoch, job.Segment)
	if err == nil && (ends.PreRoot != job.PreRoot || ends.PostRoot != trace[len(trace)-1].Root) {
		err = errContradicted
	}
	if err != nil {
		return nil, status.Error(codes.NotFound, err.Error())
	}
	return trace, nil
}

func (a *attestation) checkHealth() (canProve bool, err error) {
	err = a.health.CheckReadiness()
	return err == nil, err
}

func (a *attestation) run(ctx context.Context) {
	_ = a.health.Run(ctx) // The poller has no FatalError.
}
