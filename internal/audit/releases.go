package audit

import (
	"context"
	"hash/maphash"
	"slices"

	"arbiter/client"
	"arbiter/protocol"
)

// checkReleases checks that the list of releases matches the summary and has no withdrawal twice. It keeps a
// fingerprint of 8 bytes for each release, and reads the list again only if two are equal.
func (a *auditor) checkReleases(ctx context.Context) error {
	var hash protocol.Hash
	var fingerprints []uint64
	seed := maphash.MakeSeed()
	err := a.visitReleases(ctx, func(release protocol.ReleaseRecord) {
		hash = protocol.ChainRelease(hash, release.Release)
		fingerprints = append(fingerprints, maphash.Comparable(seed, release.WithdrawalHash))
	})
	if err != nil {
		return err
	}
	if a.Summary.ReleaseCount > 0 && hash != a.Summary.ReleaseHash {
		a.addViolationf(SubjectRelease, protocol.Uint64(len(fingerprints)),
			"the list has the hash %s, but the summary has %s for %d releases",
			hash, a.Summary.ReleaseHash, a.Summary.ReleaseCount)
	}
	slices.Sort(fingerprints)
	isRepeated := map[uint64]bool{}
	for index := 1; index < len(fingerprints); index++ {
		if fingerprints[index] == fingerprints[index-1] {
			isRepeated[fingerprints[index]] = true
		}
	}
	if len(isRepeated) == 0 {
		return nil
	}
	// A replica that now serves another list could hide the repetition, so the hash is compared too.
	var secondHash protocol.Hash
	numbers := map[protocol.Hash]protocol.Uint64{}
	err = a.visitReleases(ctx, func(release protocol.ReleaseRecord) {
		secondHash = protocol.ChainRelease(secondHash, release.Release)
		if previous, exists := numbers[release.WithdrawalHash]; exists {
			a.addViolationf(SubjectRelease, release.Number, "withdrawal %s was paid before, as release %d",
				release.WithdrawalHash, previous)
		}
		if isRepeated[maphash.Comparable(seed, release.WithdrawalHash)] {
			numbers[release.WithdrawalHash] = release.Number
		}
	})
	if err == nil && secondHash != hash {
		a.addViolationf(SubjectRelease, 0, "the list has the hash %s, but had %s in the same audit", secondHash, hash)
	}
	return err
}

// visitReleases passes at most the summary's number of releases to visit.
func (a *auditor) visitReleases(ctx context.Context, visit func(protocol.ReleaseRecord)) error {
	remainingCount := a.Summary.ReleaseCount
	if remainingCount == 0 {
		return nil
	}
	for release, err := range client.IterateItems(ctx, client.SelectReleasePages(a.source, a.Summary.RuleVersion), 1) {
		if err != nil {
			return err
		}
		visit(release)
		if remainingCount--; remainingCount == 0 {
			break
		}
	}
	return nil
}
