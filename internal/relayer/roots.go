package relayer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/l1"
	"arbiter/protocol"
)

// rootReadTimeout ends a request that waits in a replica's queue. The next round finds a new root's certificate cached.
const rootReadTimeout = 5 * time.Second

// newRootBatch keeps only a majority's signatures, because each further one would cost gas.
func (r *relayer) newRootBatch(contracts *l1.Contracts, summary protocol.Summary) l1.Batch {
	first := protocol.Uint64(r.progress.NextEpoch)
	batch := l1.Batch{
		ID:      fmt.Sprintf("roots from %d for %s", first, contracts.Relay.Address),
		Count:   int(min(summary.ResolvedEpoch+1-first, maxRootCount)),
		NewCall: newPrefixEncoder(first, r.readTransitions, contracts.NewTransitionsCall),
	}
	if !contracts.IsChained {
		batch.NewCall = newPrefixEncoder(first, r.readRoots, contracts.NewRootsCall)
	}
	return batch
}

func (r *relayer) readTransitions(
	ctx context.Context, first protocol.Uint64, limit int,
) ([]protocol.Transition, error) {
	transitions, err := r.arbiter.GetTransitions(ctx, first, limit)
	for index, transition := range transitions {
		digest := r.contracts.Domain.HashTransition(transition)
		transitions[index].Signatures = protocol.SelectMajority(digest, transition.Signatures, r.progress.Signers)
	}
	return transitions, err
}

// readRoots reads a single root instead of a page, because replicas serve those first under load.
func (r *relayer) readRoots(ctx context.Context, first protocol.Uint64, _ int) ([]protocol.Root, error) {
	root, err := r.arbiter.GetRoot(ctx, first)
	if err != nil || root == nil {
		return nil, err
	}
	root.Signatures = protocol.SelectMajority(r.contracts.Domain.HashRoot(*root), root.Signatures, r.progress.Signers)
	return []protocol.Root{*root}, nil
}

// newPrefixEncoder returns an l1.Batch.NewCall for the epochs from first. It keeps what it has read, and reads no more
// after a failure, so that the sender's search for a smaller batch waits for no second timeout.
func newPrefixEncoder[Certificate any](
	first protocol.Uint64, readCertificates func(context.Context, protocol.Uint64, int) ([]Certificate, error),
	newCall func(...Certificate) l1.Call,
) func(context.Context, int) (l1.Call, error) {
	var certificates []Certificate
	var failure error
	return func(ctx context.Context, count int) (l1.Call, error) {
		for len(certificates) < count && failure == nil {
			epoch := first + protocol.Uint64(len(certificates))
			readContext, cancel := context.WithTimeout(ctx, rootReadTimeout)
			page, err := readCertificates(readContext, epoch, count-len(certificates))
			cancel()
			if err == nil && len(page) == 0 {
				err = errors.New("the arbiter serves none")
			}
			if err != nil {
				failure = fmt.Errorf("read the certificate of the resolved epoch %d: %w", epoch, err)
			}
			certificates = append(certificates, page...)
		}
		if len(certificates) < count {
			return l1.Call{}, failure
		}
		return newCall(certificates[:count]...), nil
	}
}
