package bridge

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/protocol"
)

// This file reads the records of stopped bridges for an import. It holds one page of their releases in memory.

// visitSpentReleases passes the recorded releases with their proofs to visit, except the unpaid ones. It passes the
// listed ones first, in pages that can be empty.
func visitSpentReleases(reader pebble.Reader, recorded header, visit func([]Release) error) error {
	visitSpent := func(page []Release) error {
		var spent []Release
		for _, release := range page {
			isUnpaid, err := recorded.UnpaidCount > 0, error(nil)
			if isUnpaid {
				isUnpaid, err = decodeValue(reader, makeUnpaidKey(release), new(Release))
			}
			if err != nil {
				return err
			} else if !isUnpaid {
				spent = append(spent, release)
			}
		}
		return visit(spent)
	}
	var page []Release
	var visitError error
	err := visitReplicated(reader, recorded.getReplicatedCount(), func(release Release) bool {
		if page = append(page, release); len(page) == protocol.MaxBatchReleaseCount {
			page, visitError = nil, visitSpent(page)
		}
		return visitError == nil
	})
	if err := cmp.Or(err, visitError); err != nil {
		return err
	} else if err := visitSpent(page); err != nil {
		return err
	}
	return visitReleaseTable(reader, tableUnreplicated, makeUnreplicatedKey, visitSpent)
}

// visitReleaseTable passes the releases of source to visit in pages. makeKey returns the key of one of them.
func visitReleaseTable(
	reader pebble.Reader, source table, makeKey func(Release) []byte, visit func([]Release) error,
) error {
	for firstKey := source.makeKey(); ; {
		page, err := scanTable[Release](reader, firstKey, protocol.MaxBatchReleaseCount)
		if err != nil || len(page) == 0 {
			return err
		}
		firstKey = append(makeKey(page[len(page)-1]), 0)
		if err := visit(page); err != nil {
			return err
		}
	}
}

// checkStoreIsComplete is checkRecordIsComplete for the record in s.
func checkStoreIsComplete(s *store, source, target *protocol.Domain) error {
	recorded := s.getHeader()
	var ownPayments []Release
	if !recorded.Control.Open { // Only then does the result depend on the releases.
		err := visitSpentReleases(s.db, recorded, func(page []Release) error {
			isOwn := func(release Release) bool { return isOwnPayment(release, source, target) }
			if index := slices.IndexFunc(page, isOwn); index >= 0 {
				ownPayments = page[index : index+1]
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return checkRecordIsComplete(recorded, ownPayments, source, target)
}

// stoppedRecords is the union of the records of an earlier deployment's stopped bridges.
type stoppedRecords struct {
	// union is a temporary store. Its tableReleases has the releases that one of them has credited or imported, and its
	// tableUncredited has the spent ones that one of them has not. Both map a withdrawal hash to a Release.
	union *store
	// headers has the header of each data directory.
	headers map[string]header
}

// withStoppedRecords calls action with the records in dataDirs, which it leaves as they are.
func withStoppedRecords(domain *protocol.Domain, dataDirs []string, action func(stoppedRecords) error) error {
	directory, err := os.MkdirTemp("", "arbiter-bridge-import-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	records := stoppedRecords{headers: map[string]header{}}
	if records.union, err = openStore(directory, &pebble.Options{}); err != nil {
		return err
	}
	for _, dataDir := range dataDirs {
		err = cmp.Or(err, checkStoreExists(dataDir))
		if err == nil {
			err = records.addRecord(domain, dataDir)
		}
	}
	if err == nil {
		err = action(records)
	}
	return errors.Join(err, records.union.Close())
}

func (r stoppedRecords) addRecord(domain *protocol.Domain, dataDir string) error {
	err := withStoreCopy(dataDir, domain.GenesisHash, func(s *store) error {
		recorded := s.getHeader()
		r.headers[dataDir] = recorded
		if err := checkStoreIsComplete(s, domain, domain); err != nil {
			return err
		}
		return visitSpentReleases(s.db, recorded, func(page []Release) error {
			return saveItems(r.union, removeProofs(page), func(t *transaction, release Release) {
				isCredited, err := isReleaseCredited(s.db, recorded, release)
				t.recordError(err)
				if isCredited {
					t.setValue(makeReleaseKey(release.WithdrawalHash), release)
				} else {
					t.setValue(makeUncreditedKey(release.WithdrawalHash), release)
				}
			})
		})
	})
	if err != nil {
		return fmt.Errorf("read the bridge record in %s: %w", dataDir, err)
	}
	return nil
}

// isReleaseCredited takes a spent release of the record, and is also true for an imported one.
func isReleaseCredited(reader pebble.Reader, recorded header, release Release) (bool, error) {
	if recorded.HeldCount+recorded.UncreditedCount == 0 {
		return true, nil
	}
	isHeld, heldError := decodeValue(reader, makeHeldTargetKey(release), new(protocol.Address))
	isUnproven, unprovenError := decodeValue(reader, makeUncreditedKey(release.WithdrawalHash), new(protocol.Hash))
	return !isHeld && !isUnproven, cmp.Or(heldError, unprovenError)
}

// removeListed deletes listed from the records, and splits it by whether one of them has credited the release.
func (r stoppedRecords) removeListed(listed []Release) (credited, others []Release, err error) {
	if len(r.headers) == 0 {
		return nil, listed, nil
	}
	err = saveItems(r.union, listed, func(t *transaction, release Release) {
		if key := makeReleaseKey(release.WithdrawalHash); t.getValue(key, new(Release)) {
			credited = append(credited, release)
			t.deleteValue(key)
		} else {
			others = append(others, release)
		}
		t.deleteValue(makeUncreditedKey(release.WithdrawalHash))
	})
	return credited, others, err
}

// visitRemaining passes the credited releases to visit, and then fails if the records have any other.
func (r stoppedRecords) visitRemaining(visit func([]Release) error) error {
	db := r.union.db
	makeKey := func(release Release) []byte { return makeReleaseKey(release.WithdrawalHash) }
	if err := visitReleaseTable(db, tableReleases, makeKey, visit); err != nil {
		return err
	}
	makeKey = func(release Release) []byte { return makeUncreditedKey(release.WithdrawalHash) }
	return visitReleaseTable(db, tableUncredited, makeKey, func(page []Release) error {
		var hashes []protocol.Hash
		for _, release := range page {
			isCredited, err := decodeValue(db, makeReleaseKey(release.WithdrawalHash), new(Release))
			if err != nil {
				return err
			} else if !isCredited {
				hashes = append(hashes, release.WithdrawalHash)
			}
		}
		if len(hashes) == 0 {
			return nil
		}
		return fmt.Errorf("a stopped bridge has not credited the withdrawals %v, which its arbiter lacks: add "+
			"--from-bridge for the bridge that has paid them, or list the paid ones among them for --from-file", hashes)
	})
}

// countDistinctBridges returns a lower bound of the number of bridges that have one of the records or of statuses.
// A record counts only if its key is in listedKeys, or if it is from a version that recorded none. Such a record can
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
