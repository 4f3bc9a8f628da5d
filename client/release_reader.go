package client

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// readAheadPageCount lets a ReleaseReader fetch and verify pages while its caller saves an earlier one.
const readAheadPageCount = 4

var errEmptyPage = fmt.Errorf("%w: the page is empty", ErrInvalidResponse)

// ReleaseLister is the part of Client that lists releases.
type ReleaseLister interface {
	GetReleases(ctx context.Context, cursor protocol.Uint64, limit int) (protocol.Page[protocol.ReleaseRecord], error)
	GetPackedReleases(
		ctx context.Context, cursor protocol.Uint64, limit int,
	) (protocol.Page[protocol.ReleaseRecord], error)
}

// SelectReleasePages returns the cheapest method of lister that a cluster with ruleVersion serves.
func SelectReleasePages(lister ReleaseLister, ruleVersion protocol.Uint64) PageFunc[protocol.ReleaseRecord] {
	if ruleVersion >= protocol.RuleVersion5 {
		return lister.GetPackedReleases
	}
	return lister.GetReleases
}

// CheckedRelease is a listed release, and the result of VerifyRelease for it.
type CheckedRelease struct {
	protocol.ReleaseRecord
	// IsProven is false if VerifyRelease has failed, or if the payer had not accepted the root.
	IsProven bool
}

// ReleaseReader reads and verifies the list of releases. It applies no hold, pause or denial: see StreamPayments.
type ReleaseReader struct {
	// GetPage is PayerReader.GetReleases, or a result of SelectReleasePages beside GetConfirmedPage.
	GetPage PageFunc[protocol.ReleaseRecord]
	// GetConfirmedPage, unless it is nil, reads a page again if it has a release that is not proven. The hash chain of
	// the list covers neither a proof nor the flag Imported, so one replica could otherwise prevent a payment for good.
	GetConfirmedPage PageFunc[protocol.ReleaseRecord]
	// GetAcceptedRoot returns the root that the payer has accepted for an epoch, or nil if it has none yet.
	// It is called from another goroutine.
	GetAcceptedRoot func(ctx context.Context, epoch protocol.Uint64) (*protocol.Root, error)
}

// ReadPages yields the releases from number first to last, in pages that are not empty. It ends after
// it yields an error.
func (r ReleaseReader) ReadPages(
	ctx context.Context, first, last protocol.Uint64,
) iter.Seq2[[]CheckedRelease, error] {
	return func(yield func([]CheckedRelease, error) bool) {
		var reader sync.WaitGroup
		defer reader.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages := make(chan []CheckedRelease, readAheadPageCount)
		var readError error
		reader.Go(func() {
			defer close(pages)
			readError = r.sendPages(ctx, first, last, pages)
		})
		for page := range pages {
			if !yield(page, nil) {
				return
			}
		}
		if readError != nil {
			yield(nil, readError)
		}
	}
}

func (r ReleaseReader) sendPages(
	ctx context.Context, first, last protocol.Uint64, pages chan<- []CheckedRelease,
) error {
	for first <= last {
		limit := int(min(last-first+1, protocol.MaxBatchReleaseCount))
		checked, err := r.readPage(ctx, r.GetPage, first, limit)
		if r.GetConfirmedPage != nil && slices.ContainsFunc(checked, isUnproven) {
			checked, err = r.readPage(ctx, r.GetConfirmedPage, first, limit)
		}
		if err != nil {
			return err
		}
		select {
		case pages <- checked:
			first += protocol.Uint64(len(checked))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func isUnproven(release CheckedRelease) bool { return !release.IsProven }

func (r ReleaseReader) readPage(
	ctx context.Context, getPage PageFunc[protocol.ReleaseRecord], first protocol.Uint64, limit int,
) ([]CheckedRelease, error) {
	page, err := getPage(ctx, first, limit)
	if err != nil {
		return nil, fmt.Errorf("read release %d: %w", first, err)
	}
	if len(page.Items) == 0 {
		return nil, fmt.Errorf("%w at release %d", errEmptyPage, first)
	} else if len(page.Items) > limit {
		return nil, fmt.Errorf("%w: the page at release %d has %d items, limit %d",
			ErrInvalidResponse, first, len(page.Items), limit)
	}
	return r.checkReleases(ctx, first, page.Items)
}

func (r ReleaseReader) checkReleases(
	ctx context.Context, first protocol.Uint64, releases []protocol.ReleaseRecord,
) (checked []CheckedRelease, err error) {
	var verifier opstack.ReleaseVerifier
	var root *protocol.Root
	missingEpoch := protocol.Uint64(math.MaxUint64) // A payer accepts roots in order.
	checked = make([]CheckedRelease, len(releases))
	for index, release := range releases {
		if expected := first + protocol.Uint64(index); release.Number != expected {
			return nil, fmt.Errorf("%w: a release has number %d, expected %d",
				ErrInvalidResponse, release.Number, expected)
		}
		checked[index].ReleaseRecord = release
		if release.Proof == nil || release.Epoch == 0 || release.Epoch >= missingEpoch {
			continue
		}
		if root == nil || root.Epoch != release.Epoch {
			if root, err = r.GetAcceptedRoot(ctx, release.Epoch); err != nil {
				return nil, err
			}
		}
		if root == nil {
			missingEpoch = release.Epoch
		} else {
			checked[index].IsProven = verifyRelease(&verifier, *root, &releases[index].Release) == nil
		}
	}
	return checked, nil
}
