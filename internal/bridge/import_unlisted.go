package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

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

// stoppedRecords is the union of the records of an earlier deployment's stopped bridges.
type stoppedRecords struct {
	// credited has the releases that one of them has credited or imported, and uncredited the other spent ones.
	credited, uncredited map[protocol.Hash]Release
	// headers has the header of each data directory.
	headers map[string]header
}

func readStoppedRecords(domain *protocol.Domain, dataDirs []string) (stoppedRecords, error) {
	records := stoppedRecords{
		credited: map[protocol.Hash]Release{}, uncredited: map[protocol.Hash]Release{},
		headers: map[string]header{},
	}
	for _, dataDir := range dataDirs {
		if err := checkStoreExists(dataDir); err != nil {
			return records, err
		}
		err := withStoreCopy(dataDir, domain.GenesisHash, func(s *store) error {
			records.headers[dataDir] = s.getHeader()
			return s.viewState(func(reader pebble.Reader) error {
				releases, err := listSpentReleases(reader, s.getHeader())
				return cmp.Or(err, checkRecordIsComplete(s.getHeader(), releases, domain, domain),
					records.addReleases(reader, removeProofs(releases)))
			})
		})
		if err != nil {
			return records, fmt.Errorf("read the bridge record in %s: %w", dataDir, err)
		}
	}
	for hash := range records.credited {
		delete(records.uncredited, hash)
	}
	return records, nil
}

func (r stoppedRecords) addReleases(reader pebble.Reader, releases []Release) error {
	for _, release := range releases {
		hash := release.WithdrawalHash
		isHeld, heldError := decodeValue(reader, makeHeldTargetKey(release), new(protocol.Address))
		isUnproven, unprovenError := decodeValue(reader, makeUncreditedKey(hash), new(protocol.Hash))
		if err := cmp.Or(heldError, unprovenError); err != nil {
			return err
		}
		if isHeld || isUnproven {
			r.uncredited[hash] = release
		} else {
			r.credited[hash] = release
		}
	}
	return nil
}

// countDistinctBridges returns a lower bound of the number of bridges that have one of the records or of statuses.
// A record counts only if its key is in listedKeys, or if it is from a release that recorded none. Such a record can
// belong to any bridge that answers, so it counts only together with other records.
func (r stoppedRecords) countDistinctBridges(statuses []*Status, listedKeys []protocol.Address) int {
	var addresses []protocol.Address
	anonymousCount := 0
	for _, recorded := range r.headers {
		if slices.Contains(listedKeys, recorded.Signer) {
			addresses = protocol.AppendMissing(addresses, recorded.Signer)
		} else if recorded.Signer == (protocol.Address{}) && !recorded.RequiresSigner {
			anonymousCount++
		}
	}
	recordCount := len(addresses) + anonymousCount
	for _, status := range statuses {
		if status.Address != (protocol.Address{}) {
			addresses = protocol.AppendMissing(addresses, status.Address)
		}
	}
	return max(recordCount, len(addresses))
}

// removeListed deletes listed from the records, and splits it by whether one of them has credited the release.
func (r stoppedRecords) removeListed(listed []Release) (credited, others []Release) {
	for _, release := range listed {
		if _, isCredited := r.credited[release.WithdrawalHash]; isCredited {
			credited = append(credited, release)
		} else {
			others = append(others, release)
		}
		delete(r.credited, release.WithdrawalHash)
		delete(r.uncredited, release.WithdrawalHash)
	}
	return credited, others
}
