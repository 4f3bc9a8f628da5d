package bridge

import "arbiter/protocol"

// This file handles the releases of rule version 2, which have no proof. A forged log can list any such release and
// report any rule version, so only local evidence gets one credited: a claim that this bridge has verified, a proof
// that a proofFetcher has verified, or the configured trusted_release_hash.

func makeVerifiedKey(withdrawalHash protocol.Hash) []byte {
	return tableVerified.makeKey(withdrawalHash[:]...)
}

func makeUncreditedKey(withdrawalHash protocol.Hash) []byte {
	return tableUncredited.makeKey(withdrawalHash[:]...)
}

// saveVerified records that a certified root contains release. It must precede the submission without the proof.
func (s *store) saveVerified(release protocol.Release) error {
	return s.updateState(func(t *transaction) error {
		t.setValue(makeVerifiedKey(release.WithdrawalHash), release)
		return nil
	})
}

// payUnproven credits release if this bridge has verified its claim, and otherwise keeps it in tableUncredited.
func (t *transaction) payUnproven(release Release) {
	var verified protocol.Release
	key := makeVerifiedKey(release.WithdrawalHash)
	if t.getValue(key, &verified) && verified.Target == release.Target && verified.Value == release.Value {
		t.deleteValue(key)
		t.creditBalance(release.Target, release.Value)
		return
	}
	t.header.UncreditedCount++
	t.setValue(makeUncreditedKey(release.WithdrawalHash), release.WithdrawalHash)
}

// creditOnce credits release if it is in tableUncredited.
func (t *transaction) creditOnce(release Release) {
	key := makeUncreditedKey(release.WithdrawalHash)
	if t.getValue(key, new(protocol.Hash)) {
		t.header.UncreditedCount--
		t.deleteValue(key)
		t.creditBalance(release.Target, release.Value)
	}
}

// creditTrustedReleases credits the uncredited releases that trustedReleaseHash covers, and logs the remainder.
// It reads the whole record, so it runs only once after a start.
func (f *follower) creditTrustedReleases() error {
	if f.hasCreditedTrusted || f.store.getHeader().UncreditedCount == 0 {
		return nil
	}
	trustedCount, err := f.store.findPrefixLength(f.trustedReleaseHash)
	if err != nil {
		return err
	}
	err = f.store.visitReplicated(trustedCount, func(releases []replicatedRelease) error {
		return saveItems(f.store, releases, func(t *transaction, item replicatedRelease) { t.creditOnce(item.Release) })
	})
	f.hasCreditedTrusted = err == nil
	if count := f.store.getHeader().UncreditedCount; err == nil && count > 0 && len(f.proofSources) == 0 {
		f.logger.Warn("releases without a proof are spent but not credited, because rollup_urls is empty and "+
			"trusted_release_hash does not cover them",
			"uncredited_count", uint64(count), "covered_count", uint64(trustedCount))
	}
	return err
}

// findPrefixLength returns the length of the replicated prefix whose hash chain ends in hash, or 0 if there is none.
func (s *store) findPrefixLength(hash protocol.Hash) (length protocol.Uint64, err error) {
	if hash == (protocol.Hash{}) {
		return 0, nil
	}
	err = s.visitReplicated(s.getHeader().getReplicatedCount(), func(releases []replicatedRelease) error {
		for _, release := range releases {
			if protocol.ChainRelease(release.PreviousHash, release.Release.Release) == hash {
				length = release.Number
			}
		}
		return nil
	})
	return length, err
}

// visitReplicated passes the first count replicated releases to visit, in pages.
func (s *store) visitReplicated(count protocol.Uint64, visit func([]replicatedRelease) error) error {
	for first := protocol.Uint64(1); first <= count; first += protocol.MaxPageSize {
		last := min(count, first+protocol.MaxPageSize-1)
		releases, err := readRange[replicatedRelease](s, tableReplicated, first, last)
		if err != nil {
			return err
		}
		if err := visit(releases); err != nil {
			return err
		}
	}
	return nil
}
