package executor

import (
	"context"
	"log/slog"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/opstack"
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

// attestation is the ProofSystem of an OP Stack chain. Its receipt is no cryptographic proof. It attests only that a
// majority of the executor's rollup nodes has finalized both roots, so a defect that those nodes share passes.
//
// One node is not enough: after it had finalized a wrong block, its receipt would convict every honest backer.
// The seal is not an input, so a wrong one can neither select a root nor prevent a receipt.
type attestation struct {
	nodes  *opstack.Client
	cost   time.Duration
	health *service.Poller
}

func newAttestation(settings *Config, genesis *protocol.Genesis, logger *slog.Logger) (*attestation, error) {
	nodes, err := opstack.NewFailoverClient(settings.getRollupURLs(), genesis)
	a := &attestation{nodes: nodes, cost: time.Duration(settings.ProofCost)}
	a.health = service.NewPoller(service.PollerOptions{
		Task: "reading the rollup nodes", Logger: logger, Interval: healthInterval, Timeout: healthTimeout,
	}, nodes.CheckAnchor)
	return a, err
}

// Prove implements ProofSystem.
func (a *attestation) Prove(ctx context.Context, assignment Assignment) (Transition, error) {
	assignment.ReportWork(StageFetching, 1)
	roots, err := a.nodes.GetSegmentRoots(ctx, assignment.Epoch, assignment.Segment)
	if err != nil {
		return Transition{}, status.Error(codes.NotFound, err.Error())
	}
	if roots.PreRoot != assignment.PreRoot {
		return Transition{}, status.Errorf(codes.InvalidArgument,
			"pre_root is %s, but the rollup nodes have finalized %s", assignment.PreRoot, roots.PreRoot)
	}
	reportStep := func() { assignment.ReportWork(StageProving, 1) }
	return Transition{PostRoot: roots.PostRoot}, runWithCost(ctx, a.cost, reportStep, func() error { return nil })
}

// CheckSeal implements ProofSystem.
func (*attestation) CheckSeal(context.Context, Job, Transition) error { return nil }

// CheckHealth implements ProofSystem.
func (a *attestation) CheckHealth() (canProve bool, err error) {
	err = a.health.CheckReadiness()
	return err == nil, err
}

// Run implements ProofSystem.
func (a *attestation) Run(ctx context.Context) {
	defer a.nodes.Close()
	_ = a.health.Run(ctx) // The poller has no FatalError.
}
