package client

import (
	"cmp"
	"context"
	"slices"

	"arbiter/internal/wire/quorum"
	"arbiter/protocol"
)

// paymentReplica is the part of Client with which a paymentStream reads one replica. It returns only roots with a
// verified certificate.
type paymentReplica interface {
	SummaryReader
	ReleaseLister
	GetRoots(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.Root], error)
}

// paymentReplicas is a ReleaseLister whose minority may lie. A proof shows that a release may be paid, but only a
// majority shows that the list omits none.
type paymentReplicas []paymentReplica

// readListSummary returns a summary whose list of releases, rule version and resolved epoch a majority reports.
func (replicas paymentReplicas) readListSummary(ctx context.Context) (protocol.Summary, error) {
	summary, _, err := newSummaryReader(replicas).ReadMajority(ctx, func(a, b protocol.Summary) bool {
		return a.ReleaseCount == b.ReleaseCount && a.ReleaseHash == b.ReleaseHash && a.RuleVersion == b.RuleVersion &&
			a.ResolvedEpoch == b.ResolvedEpoch
	}, quorum.FailEarly)
	return summary, err
}

// readRoots returns the first page that is not empty, or nil: a root without a certificate must not delay the releases
// of earlier ones.
func (replicas paymentReplicas) readRoots(ctx context.Context, from protocol.Uint64) []protocol.Root {
	hasRoots := func(result quorum.Result[[]protocol.Root]) bool { return len(result.Answer) > 0 }
	results := quorum.Reader[paymentReplica, []protocol.Root]{
		Nodes: replicas, Timeout: rootTimeout,
		Query: func(ctx context.Context, replica paymentReplica) ([]protocol.Root, error) {
			page, err := replica.GetRoots(ctx, from, 0)
			return page.Items, err
		},
	}.Collect(ctx, func(results quorum.Results[[]protocol.Root]) bool { return slices.ContainsFunc(results, hasRoots) })
	if index := slices.IndexFunc(results, hasRoots); index >= 0 {
		return results[index].Answer
	}
	return nil
}

func (replicas paymentReplicas) GetReleases(
	ctx context.Context, from protocol.Uint64, limit int,
) (protocol.Page[protocol.ReleaseRecord], error) {
	return replicas.readPage(ctx, protocol.RuleVersion4, from, limit)
}

func (replicas paymentReplicas) GetPackedReleases(
	ctx context.Context, from protocol.Uint64, limit int,
) (protocol.Page[protocol.ReleaseRecord], error) {
	return replicas.readPage(ctx, protocol.RuleVersion5, from, limit)
}

// readPage returns the first releases on which a majority agrees. Without one, its error wraps quorum.ErrNoMajority.
func (replicas paymentReplicas) readPage(
	ctx context.Context, ruleVersion, from protocol.Uint64, limit int,
) (page protocol.Page[protocol.ReleaseRecord], _ error) {
	_, results, err := quorum.Reader[paymentReplica, []protocol.ReleaseRecord]{
		Nodes: replicas, Timeout: majorityTimeout,
		Query: func(ctx context.Context, replica paymentReplica) ([]protocol.ReleaseRecord, error) {
			page, err := SelectReleasePages(replica, ruleVersion)(ctx, from, limit)
			return page.Items, err
		},
	}.ReadMajority(ctx, quorum.CompareHeads(quorum.IsDeepEqual[protocol.ReleaseRecord]), quorum.FailEarly)
	page.Items = quorum.FindMajorityPrefix(results.ListVotes(), len(replicas), quorum.IsDeepEqual)
	if len(page.Items) == 0 { // A restore can have shortened the list since the summary.
		return page, cmp.Or(err, quorum.ErrNoMajority)
	}
	return page, nil
}
