package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"arbiter/client"
	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// ContractAuditor compares a deployment's L1 contracts with its arbiter.
type ContractAuditor struct {
	Domain  *protocol.Domain
	Arbiter *client.Client
	// Rollup is optional.
	Rollup *opstack.Client
	// FindContracts may return l1.ErrNotDeployed, which is a failure only once the arbiter has a deposit.
	FindContracts func(context.Context) (*l1.Contracts, error)
}

// absentRollup leaves the roots on L1 to be compared with the arbiter's alone.
type absentRollup struct{}

func (absentRollup) GetEpochRoot(context.Context, protocol.Uint64) (protocol.Hash, error) {
	return protocol.Hash{}, opstack.ErrPruned
}

// CheckContracts is a Check.
func (a ContractAuditor) CheckContracts(ctx context.Context, report *Report) error {
	contracts, err := a.FindContracts(ctx)
	if errors.Is(err, l1.ErrNotDeployed) && report.Summary.DepositCount == 0 {
		return nil
	} else if err != nil {
		return err
	}
	if !contracts.IsChained {
		report.Unverified = append(report.Unverified, Finding{Subject: "relay", Detail: "the root relay " +
			"accepts roots of different forks: upgrade every replica and relayer, and run `arbiter l1 deploy` again"})
	}
	return errors.Join(
		a.checkGames(ctx, contracts, report),
		a.checkSigners(ctx, contracts, report),
		a.checkVault(ctx, contracts, report),
		a.checkDelivery(ctx, contracts, report),
	)
}

func (a ContractAuditor) checkGames(ctx context.Context, contracts *l1.Contracts, report *Report) error {
	sources := l1.RootSources{Rollup: absentRollup{}, Arbiter: a.Arbiter}
	if a.Rollup != nil {
		sources.Rollup = a.Rollup
	}
	failures, err := contracts.VerifyGames(ctx, sources)
	for _, failure := range failures {
		finding := Finding{Subject: "game", Detail: failure.Error()}
		if errors.Is(failure, l1.ErrWrongGame) {
			report.Violations = append(report.Violations, finding)
		} else {
			report.Unverified = append(report.Unverified, finding)
		}
	}
	return err
}

func (a ContractAuditor) checkSigners(ctx context.Context, contracts *l1.Contracts, report *Report) error {
	progress, progressError := contracts.GetProgress(ctx, nil)
	changes, changesError := a.Arbiter.GetSignerChanges(ctx)
	err := errors.Join(progressError, changesError)
	isOnL1 := func(set protocol.SignerChange) bool { return protocol.AreSignersEqual(set.Signers, progress.Signers) }
	if err == nil && !slices.ContainsFunc(changes, isOnL1) {
		detail := fmt.Sprintf("L1 has the signers %v, which the cluster has never had", progress.Signers)
		report.Violations = append(report.Violations, Finding{Subject: "relay", Detail: detail})
	}
	return err
}

func (a ContractAuditor) checkVault(ctx context.Context, contracts *l1.Contracts, report *Report) error {
	if a.Domain.Vault == nil {
		return nil
	}
	violations, err := contracts.AuditVault(ctx, a.Arbiter)
	for _, detail := range violations {
		report.Violations = append(report.Violations, Finding{Subject: "vault", Detail: detail})
	}
	return err
}

// checkDelivery reports what keeps roots from the portal. A pause is no violation, because an audit decides its end.
func (a ContractAuditor) checkDelivery(ctx context.Context, contracts *l1.Contracts, report *Report) error {
	problems, err := contracts.FindAttachmentProblems(ctx)
	// Only a replica that follows L1 knows for how long a root has waited.
	switch observed, _ := a.Arbiter.GetL1Status(ctx); {
	case observed != nil && observed.HasProblem(protocol.L1RootsDelayed):
		problems = append(problems, *observed.FindProblem(protocol.L1RootsDelayed))
	case (observed == nil || observed.HasProblem(protocol.L1Unavailable)) && err == nil && len(problems) == 0:
		problems, err = contracts.WaitForDelivery(ctx, report.Summary.ResolvedEpoch)
	}
	for _, problem := range problems {
		if problem.Kind != protocol.L1NotAttached {
			report.Violations = append(report.Violations, Finding{Subject: "portal", Detail: problem.Detail})
		}
	}
	return err
}
