package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/audit"
	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// l1Audit is the part of `arbiter audit` that compares the L1 contracts, if there are any, with the arbiter.
type l1Audit struct {
	command *cli.Command
	network config.Network
	domain  *protocol.Domain
	arbiter *client.Client
	// rollup is nil with --no-rollup.
	rollup *opstack.Client
}

// absentRollup leaves the roots on L1 to be compared with the arbiter's alone.
type absentRollup struct{}

func (absentRollup) GetEpochRoot(context.Context, protocol.Uint64) (protocol.Hash, error) {
	return protocol.Hash{}, opstack.ErrPruned
}

func (a l1Audit) checkContracts(ctx context.Context, report *audit.Report) error {
	if a.domain.Vault == nil && a.network.Portal == (protocol.Address{}) {
		return nil
	}
	contracts, err := findVault(ctx, a.command, a.network, a.domain)
	if errors.Is(err, l1.ErrNotDeployed) && report.Summary.DepositCount == 0 {
		return nil
	} else if err != nil {
		return err
	}
	if !contracts.IsChained {
		report.Unverified = append(report.Unverified, audit.Finding{Subject: "relay", Detail: "the root relay " +
			"accepts roots of different forks: upgrade every replica and relayer, and run `arbiter l1 deploy` again"})
	}
	return errors.Join(
		a.checkGames(ctx, contracts, report),
		a.checkSigners(ctx, contracts, report),
		a.checkVault(ctx, contracts, report),
		a.checkDelivery(ctx, contracts, report),
	)
}

func (a l1Audit) checkGames(ctx context.Context, contracts *l1.Contracts, report *audit.Report) error {
	sources := l1.RootSources{Rollup: absentRollup{}, Arbiter: a.arbiter}
	if a.rollup != nil {
		sources.Rollup = a.rollup
	}
	failures, err := contracts.VerifyGames(ctx, sources)
	for _, failure := range failures {
		finding := audit.Finding{Subject: "game", Detail: failure.Error()}
		if errors.Is(failure, l1.ErrWrongGame) {
			report.Violations = append(report.Violations, finding)
		} else {
			report.Unverified = append(report.Unverified, finding)
		}
	}
	return err
}

func (a l1Audit) checkSigners(ctx context.Context, contracts *l1.Contracts, report *audit.Report) error {
	progress, progressError := contracts.GetProgress(ctx, nil)
	changes, changesError := a.arbiter.GetSignerChanges(ctx)
	err := errors.Join(progressError, changesError)
	isOnL1 := func(set protocol.SignerChange) bool { return protocol.AreSignersEqual(set.Signers, progress.Signers) }
	if err == nil && !slices.ContainsFunc(changes, isOnL1) {
		detail := fmt.Sprintf("L1 has the signers %v, which the cluster has never had", progress.Signers)
		report.Violations = append(report.Violations, audit.Finding{Subject: "relay", Detail: detail})
	}
	return err
}

func (a l1Audit) checkVault(ctx context.Context, contracts *l1.Contracts, report *audit.Report) error {
	if a.domain.Vault == nil {
		return nil
	}
	violations, err := contracts.AuditVault(ctx, a.arbiter)
	for _, detail := range violations {
		report.Violations = append(report.Violations, audit.Finding{Subject: "vault", Detail: detail})
	}
	return err
}

// checkDelivery reports what keeps roots from the portal. A pause is no violation, because an audit decides its end.
func (a l1Audit) checkDelivery(ctx context.Context, contracts *l1.Contracts, report *audit.Report) error {
	problems, err := contracts.FindAttachmentProblems(ctx)
	// Only a replica that follows L1 knows for how long a root has waited.
	switch observed, _ := a.arbiter.GetL1Status(ctx); {
	case observed != nil && observed.HasProblem(protocol.L1RootsDelayed):
		problems = append(problems, *observed.FindProblem(protocol.L1RootsDelayed))
	case (observed == nil || observed.HasProblem(protocol.L1Unavailable)) && err == nil && len(problems) == 0:
		problems, err = contracts.WaitForDelivery(ctx, report.Summary.ResolvedEpoch)
	}
	for _, problem := range problems {
		if problem.Kind != protocol.L1NotAttached {
			report.Violations = append(report.Violations, audit.Finding{Subject: "portal", Detail: problem.Detail})
		}
	}
	return err
}
