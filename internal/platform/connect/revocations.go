package connect

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/client"
	"arbiter/internal/platform/service"
	"arbiter/internal/wire/quorum"
	"arbiter/protocol"
)

const (
	// confirmationTimeout is the longest time by which silent replicas delay a revocation.
	confirmationTimeout = time.Second
	revocationInterval  = 100 * time.Millisecond
)

// RevokedSerials holds the serial numbers of revoked TLS certificates. Both lists are in force.
type RevokedSerials struct {
	// Confirmed has those that a majority of the replicas has reported. They are permanent, because a restored arbiter
	// may have forgotten some.
	Confirmed []protocol.Hash `json:"confirmed"`
	// Unconfirmed has those that one replica has reported, until a majority confirms or contradicts them.
	Unconfirmed []protocol.Hash `json:"unconfirmed"`
}

// Revocations follows the replicas' list of revoked TLS certificates. One replica suffices to revoke a certificate,
// unless a majority contradicts it. It is safe for concurrent use.
type Revocations struct {
	save func(RevokedSerials) error
	// updateMutex guards serials and isSaveDue.
	updateMutex sync.Mutex
	serials     RevokedSerials
	isSaveDue   bool
	inForce     atomic.Pointer[[]protocol.Hash]
}

// NewRevocations starts from the last argument of save, which is called after each change.
func NewRevocations(saved RevokedSerials, save func(RevokedSerials) error) *Revocations {
	r := &Revocations{save: save, serials: saved}
	r.inForce.Store(new(mergeSerials(saved.Confirmed, saved.Unconfirmed)))
	return r
}

// GetSerials returns the serial numbers of the certificates to refuse. The result is read-only.
func (r *Revocations) GetSerials() []protocol.Hash { return *r.inForce.Load() }

// FollowReports calls AddReport with the result of getReported until ctx ends.
func (r *Revocations) FollowReports(
	ctx context.Context, replicas []*client.Client, getReported func() []protocol.Hash, logger *slog.Logger,
) {
	var lastErr error
	for service.Sleep(ctx, revocationInterval) {
		err := r.AddReport(ctx, replicas, getReported())
		if err != nil && lastErr == nil {
			logger.Warn("the revoked certificates were not saved", "error", err)
		}
		lastErr = err
	}
}

// AddReport checks one replica's list, and the unconfirmed serial numbers, against the single-attempt clients of all
// replicas. It returns the error of save, in which case the change is in force too.
func (r *Revocations) AddReport(ctx context.Context, replicas []*client.Client, reported []protocol.Hash) error {
	r.updateMutex.Lock()
	defer r.updateMutex.Unlock()
	candidates := slices.DeleteFunc(mergeSerials(reported, r.serials.Unconfirmed), func(serial protocol.Hash) bool {
		return slices.Contains(r.serials.Confirmed, serial)
	})
	next := ConfirmSerials(ctx, replicas, candidates)
	next.Confirmed = mergeSerials(r.serials.Confirmed, next.Confirmed)
	r.inForce.Store(new(mergeSerials(next.Confirmed, next.Unconfirmed)))
	isEqual := slices.Equal(next.Confirmed, r.serials.Confirmed) &&
		slices.Equal(next.Unconfirmed, r.serials.Unconfirmed)
	if isEqual && !r.isSaveDue {
		return nil
	}
	r.serials = next
	err := r.save(next)
	r.isSaveDue = err != nil
	return err
}

// ConfirmSerials omits the candidates that a majority of the replicas lacks.
func ConfirmSerials[R RulesReader](ctx context.Context, replicas []R, candidates []protocol.Hash) RevokedSerials {
	if len(candidates) == 0 {
		return RevokedSerials{Unconfirmed: candidates}
	}
	classify := func(results quorum.Results[[]protocol.Hash]) (serials RevokedSerials) {
		for _, serial := range candidates {
			hasSerial := func(sorted []protocol.Hash) bool {
				_, exists := slices.BinarySearchFunc(sorted, serial, protocol.Hash.Cmp)
				return exists
			}
			if results.IsMajority(hasSerial) {
				serials.Confirmed = append(serials.Confirmed, serial)
			} else if !results.IsMajority(func(sorted []protocol.Hash) bool { return !hasSerial(sorted) }) {
				serials.Unconfirmed = append(serials.Unconfirmed, serial)
			}
		}
		return serials
	}
	return classify(quorum.Reader[R, []protocol.Hash]{
		Nodes: replicas, Timeout: confirmationTimeout,
		Query: func(ctx context.Context, replica R) ([]protocol.Hash, error) {
			rules, err := ReadCurrentRules(ctx, replica)
			if err != nil {
				return nil, err
			}
			return mergeSerials(rules.RevokedCertificates), nil
		},
	}.Collect(ctx, func(results quorum.Results[[]protocol.Hash]) bool { return classify(results).Unconfirmed == nil }))
}

func mergeSerials(lists ...[]protocol.Hash) []protocol.Hash {
	merged := slices.Concat(lists...)
	slices.SortFunc(merged, protocol.Hash.Cmp)
	return slices.Compact(merged)
}
