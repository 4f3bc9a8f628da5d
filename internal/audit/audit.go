// Package audit checks the root chain, the evidence for every elimination and every payout through the public API.
// It shares no code with the state machine, and the cluster may be under load meanwhile.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"arbiter/client"
	"arbiter/protocol"
)

// concurrency is the number of epochs or eliminations that are fetched and checked at once.
const concurrency = 16

// maxAttempts bounds the restarts that a replica can cause by reporting new governance actions.
const maxAttempts = 3

// Source is the part of client.Client that an audit reads. It should not verify certificates itself, so that an
// invalid one becomes a finding.
type Source interface {
	GetSummary(ctx context.Context) (protocol.Summary, error)
	GetConfig(ctx context.Context) (protocol.Config, error)
	GetAccounts(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[protocol.Account], error)
	GetRoots(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[protocol.Root], error)
	GetDeposits(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[protocol.DepositRecord], error)
	GetPayouts(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[protocol.Payout], error)
	GetEliminations(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[protocol.Elimination], error)
	client.ReleaseLister
	GetGovernance(context.Context, protocol.Uint64, int) (protocol.Page[protocol.GovernanceRecord], error)
	GetEvidence(ctx context.Context, number protocol.Uint64) (*protocol.Evidence, error)
	GetEpoch(ctx context.Context, epoch protocol.Uint64) (protocol.Epoch, error)
	GetClaim(ctx context.Context, id protocol.Hash) (*protocol.Claim, error)
	GetCheckpoints(ctx context.Context, claimID protocol.Hash) ([]protocol.Hash, error)
}

// Subject is the kind of record that a finding concerns.
type Subject string

// The subjects.
const (
	SubjectRoot        Subject = "root"
	SubjectDeposit     Subject = "deposit"
	SubjectPayout      Subject = "payout"
	SubjectElimination Subject = "elimination"
	SubjectAccount     Subject = "account"
	SubjectLedger      Subject = "ledger"
	SubjectGovernance  Subject = "governance"
	SubjectRelease     Subject = "release"
)

// Finding describes one record that failed a check or could not be checked.
type Finding struct {
	Subject Subject `json:"subject"`
	// Number is the epoch or the list number, or 0 for an account and for the ledger.
	Number uint64 `json:"number"`
	Detail string `json:"detail"`
}

// Report is the result of an audit.
type Report struct {
	// Summary is the state up to which the audit checked.
	Summary    protocol.Summary `json:"summary"`
	Violations []Finding        `json:"violations"`
	// Unverified lists the records for which the arbiter lacks data that a check needs.
	Unverified []Finding `json:"unverified"`
	// FirstWrongEpoch is the first epoch whose root differs from the rollup's, or 0. Its violation is the first.
	FirstWrongEpoch protocol.Uint64 `json:"firstWrongEpoch,omitzero"`
	// FirstUncertifiedEpoch is the first resolved epoch without a certificate of the pinned signers, or 0.
	FirstUncertifiedEpoch protocol.Uint64 `json:"firstUncertifiedEpoch,omitzero"`
}

// Check compares report.Summary with something outside the arbiter, such as the rollup or the vault, and appends its
// findings to the report. An error means that it is incomplete.
type Check func(ctx context.Context, report *Report) error

type auditor struct {
	source  Source
	domain  *protocol.Domain
	signers []protocol.Address
	// history is read first, and immutable afterward.
	history []protocol.GovernanceRecord
	// receiptSigners maps a receipt to its signer, since many eliminations can share one proof.
	receiptSigners sync.Map

	findingsMutex sync.Mutex
	Report
}

// Run audits the deployment of domain. signers are the addresses whose majority certifies a root.
// An error means that the audit is incomplete. The report then has the findings so far.
func Run(
	ctx context.Context, source Source, domain *protocol.Domain, signers []protocol.Address, checks ...Check,
) (Report, error) {
	summary, err := source.GetSummary(ctx)
	if err != nil {
		return Report{}, fmt.Errorf("read the summary: %w", err)
	}
	var a *auditor
	for range maxAttempts {
		a = &auditor{source: source, domain: domain, signers: signers}
		a.Report = Report{Summary: summary, Violations: []Finding{}, Unverified: []Finding{}}
		if err = a.checkArbiter(ctx); err != nil || !slices.ContainsFunc(a.Violations, isEliminationFinding) {
			break
		}
		// An action that a.history lacks can have voided the seal of a correct elimination.
		if summary, err = source.GetSummary(ctx); err != nil || summary.GovernanceCount <= a.Summary.GovernanceCount {
			break
		}
	}
	if err == nil {
		for _, check := range checks {
			err = errors.Join(err, check(ctx, &a.Report))
		}
	}
	slices.SortStableFunc(a.Violations, a.compareViolations)
	slices.SortStableFunc(a.Unverified, compareFindings)
	return a.Report, err
}

func isEliminationFinding(finding Finding) bool { return finding.Subject == SubjectElimination }

func (a *auditor) checkArbiter(ctx context.Context) error {
	if err := a.checkGovernance(ctx); err != nil {
		return fmt.Errorf("read the governance actions: %w", err)
	}
	lists, err := readLists(ctx, a.source)
	if err != nil {
		return fmt.Errorf("read the ledger: %w", err)
	}
	a.checkLedger(lists)
	eliminations := takeFirst(lists.eliminations, a.Summary.Ledger.EliminatedCount)
	if err := checkConcurrently(ctx, eliminations, a.checkElimination); err != nil {
		return fmt.Errorf("read the evidence: %w", err)
	}
	if err := a.checkRoots(ctx); err != nil {
		return fmt.Errorf("read the roots: %w", err)
	}
	if err := a.checkReleases(ctx); err != nil {
		return fmt.Errorf("read the releases: %w", err)
	}
	return nil
}

// compareViolations puts the first wrong root first, because the recovery takes its denial and anchor from that line.
func (a *auditor) compareViolations(left, right Finding) int {
	getRank := func(finding Finding) int {
		if a.FirstWrongEpoch > 0 && finding.Subject == SubjectRoot && finding.Number == uint64(a.FirstWrongEpoch) {
			return 0
		}
		return 1
	}
	return cmp.Or(cmp.Compare(getRank(left), getRank(right)), compareFindings(left, right))
}

func compareFindings(a, b Finding) int {
	return cmp.Or(cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.Number, b.Number))
}

func (a *auditor) addFinding(findings *[]Finding, subject Subject, number protocol.Uint64, detail string) {
	a.findingsMutex.Lock()
	defer a.findingsMutex.Unlock()
	*findings = append(*findings, Finding{subject, uint64(number), detail})
}

func (a *auditor) addViolationf(subject Subject, number protocol.Uint64, format string, args ...any) {
	a.addFinding(&a.Violations, subject, number, fmt.Sprintf(format, args...))
}

func takeFirst[T any](items []T, count protocol.Uint64) []T {
	return items[:min(count, protocol.Uint64(len(items)))]
}

// checkNumbering reports a list that is not numbered 1, 2, ... or has fewer than count items.
func checkNumbering[T any](
	a *auditor, subject Subject, items []T, count protocol.Uint64, getNumber func(T) protocol.Uint64,
) {
	if length := protocol.Uint64(len(items)); length < count {
		a.addViolationf(subject, length+1, "the list has %d items, but the summary counts %d", length, count)
	}
	for index, item := range items {
		if expected := protocol.Uint64(index + 1); getNumber(item) != expected {
			a.addViolationf(subject, expected, "the list has number %d at this index", getNumber(item))
			return
		}
	}
}

func checkConcurrently[T any](ctx context.Context, items []T, check func(context.Context, T) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, item := range items {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error { return check(groupContext, item) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
