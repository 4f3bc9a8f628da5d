package reconcile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/client"
	"arbiter/internal/platform/config"
	"arbiter/internal/wire/quorum"
	"arbiter/protocol"
)

const (
	// historyPageTimeout limits the requests to one voter for one page of a list.
	historyPageTimeout = 30 * time.Second
	// historyPageSize is below the size for which a replica demotes a client without a role.
	historyPageSize       = 100
	maxCheckpointRequests = 16
)

// HistorySource is the part of client.Client that reads the history of one voter. It verifies certificates.
type HistorySource interface {
	GetSummary(ctx context.Context) (protocol.Summary, error)
	GetRoots(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.Root], error)
	GetClaim(ctx context.Context, id protocol.Hash) (*protocol.Claim, error)
	GetCheckpoints(ctx context.Context, claimID protocol.Hash) ([]protocol.Hash, error)
	GetDeposits(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.DepositRecord], error)
}

// rootKey is a root without its certificate.
type rootKey struct {
	epoch, block  protocol.Uint64
	root, claimID protocol.Hash
}

func toRootKey(root protocol.Root) rootKey {
	return rootKey{epoch: root.Epoch, block: root.L2BlockNumber, root: root.Root, claimID: root.ClaimID}
}

// ExtendTrustedHistory adds what an earlier version has left without evidence, as far as a majority of the voters
// reports it: the deposits without a signature, and each root without checkpoints with its parent. Until the rule
// version is 3 it also adds the last root, because the upgraded rollup nodes may confirm no earlier one.
func ExtendTrustedHistory(ctx context.Context, history *config.TrustedHistory, voters []HistorySource) error {
	return extendHistory(ctx, history, voters, false, historyPageTimeout)
}

func readSummary(ctx context.Context, voter HistorySource, timeout time.Duration) (protocol.Summary, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return voter.GetSummary(ctx)
}

// readReachedSummary sets only ResolvedEpoch, DepositCount and RuleVersion.
func readReachedSummary(ctx context.Context, voters []HistorySource, timeout time.Duration) (protocol.Summary, error) {
	query := func(ctx context.Context, voter HistorySource) (protocol.Summary, error) {
		return readSummary(ctx, voter, timeout)
	}
	summaries, err := queryVoters(ctx, voters, query)
	if err != nil {
		return protocol.Summary{}, err
	}
	// findReached returns the highest value that a majority has reached, so no minority can prolong a scan.
	findReached := func(getValue func(protocol.Summary) protocol.Uint64) protocol.Uint64 {
		var reached protocol.Uint64
		for _, vote := range summaries.ListVotes() {
			if summaries.IsMajority(func(s protocol.Summary) bool { return getValue(s) >= getValue(vote.Answer) }) {
				reached = max(reached, getValue(vote.Answer))
			}
		}
		return reached
	}
	return protocol.Summary{
		ResolvedEpoch: findReached(func(s protocol.Summary) protocol.Uint64 { return s.ResolvedEpoch }),
		DepositCount:  findReached(func(s protocol.Summary) protocol.Uint64 { return s.DepositCount }),
		RuleVersion:   findReached(func(s protocol.Summary) protocol.Uint64 { return s.RuleVersion }),
	}, nil
}

func extendHistory(
	ctx context.Context, history *config.TrustedHistory, voters []HistorySource, includesLast bool,
	summaryTimeout time.Duration,
) error {
	reached, err := readReachedSummary(ctx, voters, summaryTimeout)
	if err != nil {
		return err
	}
	includesLast = includesLast || reached.RuleVersion < protocol.RuleVersion3
	readRoots := func(ctx context.Context, voter HistorySource) (map[rootKey]bool, error) {
		return findUnlinkedRoots(ctx, voter, reached.ResolvedEpoch, includesLast)
	}
	readDeposits := func(ctx context.Context, voter HistorySource) (map[protocol.Deposit]bool, error) {
		return findUnsignedDeposits(ctx, voter, reached.DepositCount)
	}
	roots, rootsError := queryVoters(ctx, voters, readRoots)
	deposits, depositsError := queryVoters(ctx, voters, readDeposits)
	if err := errors.Join(rootsError, depositsError); err != nil {
		return err
	}
	for _, key := range selectReported(roots) {
		root := protocol.Root{Epoch: key.epoch, L2BlockNumber: key.block, Root: key.root, ClaimID: key.claimID}
		history.Roots = append(history.Roots, root)
	}
	// The sorts are stable, so an earlier entry wins over a new one with the same epoch or deposit ID.
	slices.SortStableFunc(history.Roots, func(a, b protocol.Root) int { return cmp.Compare(a.Epoch, b.Epoch) })
	history.Roots = slices.CompactFunc(history.Roots, func(a, b protocol.Root) bool { return a.Epoch == b.Epoch })
	merged := slices.Concat(history.Deposits, selectReported(deposits))
	slices.SortStableFunc(merged, func(a, b protocol.Deposit) int { return a.DepositID.Cmp(b.DepositID) })
	hasSameID := func(a, b protocol.Deposit) bool { return a.DepositID == b.DepositID }
	history.Deposits = slices.CompactFunc(merged, hasSameID)
	return nil
}

// queryVoters fails unless a majority answers. It waits for every voter, because a faulty one among the first majority
// could otherwise omit an item.
func queryVoters[T any](
	ctx context.Context, voters []HistorySource, query func(context.Context, HistorySource) (T, error),
) (quorum.Results[T], error) {
	results := quorum.Reader[HistorySource, T]{Nodes: voters, Query: query}.Collect(ctx, nil)
	if !results.IsMajority(func(T) bool { return true }) {
		faults := errors.Join(results.ListFaults(func(_, _ T) bool { return true })...)
		return nil, fmt.Errorf("%d of %d voters have answered: %w", len(results.ListVotes()), len(voters), faults)
	}
	return results, ctx.Err()
}

// selectReported returns the items that a majority of the voters reports.
func selectReported[T comparable](reports quorum.Results[map[T]bool]) []T {
	selected := map[T]bool{}
	for _, vote := range reports.ListVotes() {
		for item := range vote.Answer {
			if reports.IsMajority(func(report map[T]bool) bool { return report[item] }) {
				selected[item] = true
			}
		}
	}
	return slices.Collect(maps.Keys(selected))
}

// visitPages passes the first count items of a list to visit.
func visitPages[T any](
	ctx context.Context, getPage client.PageFunc[T], count protocol.Uint64, visit func(context.Context, []T) error,
) error {
	for next := protocol.Uint64(1); next <= count; {
		pageContext, cancel := context.WithTimeout(ctx, historyPageTimeout)
		page, err := getPage(pageContext, next, int(min(count-next+1, historyPageSize)))
		if err == nil && len(page.Items) == 0 {
			err = fmt.Errorf("%w: the page at item %d is empty", client.ErrInvalidResponse, next)
		}
		if err == nil {
			err = visit(pageContext, page.Items)
		}
		cancel()
		if err != nil {
			return err
		}
		next += protocol.Uint64(len(page.Items))
	}
	return nil
}

func findUnsignedDeposits(
	ctx context.Context, voter HistorySource, count protocol.Uint64,
) (map[protocol.Deposit]bool, error) {
	found := map[protocol.Deposit]bool{}
	err := visitPages(ctx, voter.GetDeposits, count, func(_ context.Context, deposits []protocol.DepositRecord) error {
		for _, deposit := range deposits {
			if deposit.Signature == (protocol.Signature{}) {
				found[deposit.Deposit] = true
			}
		}
		return nil
	})
	return found, err
}

func findUnlinkedRoots(
	ctx context.Context, voter HistorySource, lastEpoch protocol.Uint64, includesLast bool,
) (map[rootKey]bool, error) {
	found := map[rootKey]bool{}
	var parent protocol.Root
	err := visitPages(ctx, voter.GetRoots, lastEpoch, func(ctx context.Context, roots []protocol.Root) error {
		checkpoints := make([][]protocol.Hash, len(roots))
		var requests errgroup.Group
		requests.SetLimit(maxCheckpointRequests)
		for index, root := range roots {
			requests.Go(func() (err error) {
				checkpoints[index], err = voter.GetCheckpoints(ctx, root.ClaimID)
				return err
			})
		}
		if err := requests.Wait(); err != nil {
			return err
		}
		for index, root := range roots {
			if checkpoints[index] == nil {
				found[toRootKey(parent)] = true
				found[toRootKey(root)] = true
			}
			parent = root
		}
		return nil
	})
	if includesLast {
		found[toRootKey(parent)] = true
	}
	delete(found, rootKey{}) // The genesis needs no entry.
	return found, err
}
