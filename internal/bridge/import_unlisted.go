package bridge

import (
	"context"
	"errors"
	"fmt"

	"arbiter/protocol"
)

// This file finds the releases that an earlier deployment's bridges have, and that a restore or a rollback has removed
// from its arbiter's list.

const unlistedAdvice = "stop it and add --from-bridge with its configuration file"

// checkNothingUnlisted returns an error unless list has every spent release of the running bridge at url. A halted
// or disconnected bridge marks no release as unreplicated, so the listed releases that it has are counted.
func checkNothingUnlisted(
	ctx context.Context, url string, status Status, list source[Release], listedCount protocol.Uint64,
) error {
	bridge, err := NewClient(url)
	if err != nil {
		return err
	}
	defer bridge.rpc.Close()
	for status.UnreplicatedCount == 0 && status.getSpentCount() <= listedCount {
		previousCount := status.getSpentCount()
		var matchCount protocol.Uint64
		list.getPageSize = func() protocol.Uint64 { return maxBatchSize }
		countMatches := func(releases []Release) error {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			count, err := bridge.countSpentReleases(ctx, releases)
			matchCount += count
			return err
		}
		// A disconnected bridge delays its answer for each release that it lacks, and usually has a prefix of the list.
		prefixCount := min(status.ReleaseCount, listedCount)
		err := list.visitPages(ctx, 1, prefixCount, countMatches)
		if err == nil && matchCount < previousCount {
			err = list.visitPages(ctx, prefixCount+1, listedCount, countMatches)
		}
		current := fetchStatuses(ctx, []string{url})[0]
		if err != nil || current == nil {
			return errors.Join(fmt.Errorf("the earlier deployment's bridge at %s can't be compared with its arbiter: "+
				"repeat the import, or %s", url, unlistedAdvice), err)
		}
		// The record can have grown during the requests, so only the later status bounds it.
		status = *current
		if status.UnreplicatedCount == 0 && matchCount >= status.getSpentCount() {
			return nil
		}
		if status.getSpentCount() == previousCount {
			break
		}
	}
	return fmt.Errorf("the earlier deployment's bridge at %s has releases that its arbiter lacks: %s",
		url, unlistedAdvice)
}

func (t Totals) getSpentCount() protocol.Uint64 { return t.ReleaseCount - t.UnpaidCount }
