package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	proofPollInterval = time.Second
	// proofTimeout limits the requests for the proof of one release.
	proofTimeout = 30 * time.Second
)

// proofSource is the part of opstack.Client that proves withdrawals. It is untrusted.
type proofSource interface {
	fmt.Stringer
	GetWithdrawal(ctx context.Context, hash protocol.Hash) (*opstack.IncludedWithdrawal, error)
	BuildProof(ctx context.Context, withdrawalHash protocol.Hash, block protocol.Uint64) (opstack.Proof, error)
}

// proofFetcher credits the releases of rule version 2 that one rollup node proves against a certified root.
// Each node has its own fetcher, so that a faulty one delays neither the others nor any new release.
type proofFetcher struct {
	followerOptions
	source proofSource
}

func (p proofFetcher) run(ctx context.Context) error {
	return service.NewPoller(service.PollerOptions{
		Task: "proving releases of rule version 2", Interval: proofPollInterval,
		Logger: p.logger.With("rollup_url", p.source.String()),
	}, p.creditReleases).Run(ctx)
}

// creditReleases tries each uncredited release once, and returns the first failure.
func (p proofFetcher) creditReleases(ctx context.Context) (firstError error) {
	firstKey := tableUncredited.makeKey()
	for ctx.Err() == nil && p.store.getHeader().UncreditedCount > 0 {
		release, err := p.store.findUncredited(firstKey)
		if release == nil || err != nil {
			return cmp.Or(firstError, err)
		}
		if err := p.creditRelease(ctx, *release); err != nil && firstError == nil {
			firstError = fmt.Errorf("withdrawal %s in epoch %d: %w", release.WithdrawalHash, release.Epoch, err)
		}
		firstKey = append(makeUncreditedKey(release.WithdrawalHash), 0)
	}
	return firstError
}

func (p proofFetcher) creditRelease(ctx context.Context, release Release) error {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	included, err := p.source.GetWithdrawal(ctx, release.WithdrawalHash)
	if included == nil {
		return cmp.Or(err, errors.New("the rollup node has no such withdrawal"))
	}
	proof, err := p.source.BuildProof(ctx, release.WithdrawalHash, p.domain.EpochEndBlock(release.Epoch))
	if err != nil {
		return err
	}
	release.Proof = opstack.NewRelease(release.Epoch, included.Withdrawal, proof).Proof
	return p.store.updateState(func(t *transaction) error {
		if !t.isProven(release) {
			return errors.New("the rollup node's proof does not match the release and a recorded root")
		}
		t.creditOnce(release)
		return nil
	})
}

// findUncredited returns the first release in tableUncredited from firstKey, or nil if there is none.
func (s *store) findUncredited(firstKey []byte) (release *Release, err error) {
	err = s.viewState(func(reader pebble.Reader) error {
		hashes, err := scanTable[protocol.Hash](reader, firstKey, 1)
		if len(hashes) > 0 {
			release = new(Release)
			_, err = decodeValue(reader, makeReleaseKey(hashes[0]), release)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return release, nil
}
