package audit

import (
	"context"

	"arbiter/client"
	"arbiter/protocol"
)

// checkReleases checks that the list of releases matches the summary and has no withdrawal twice.
func (a *auditor) checkReleases(ctx context.Context) error {
	if a.Summary.ReleaseCount == 0 {
		return nil
	}
	var count protocol.Uint64
	var hash protocol.Hash
	numbers := map[protocol.Hash]protocol.Uint64{}
	getPage := client.SelectReleasePages(a.source, a.Summary.RuleVersion)
	for release, err := range client.IterateItems(ctx, getPage, 1) {
		if err != nil {
			return err
		}
		if previous, exists := numbers[release.WithdrawalHash]; exists {
			a.addViolationf(SubjectRelease, release.Number, "withdrawal %s was paid before, as release %d",
				release.WithdrawalHash, previous)
		}
		numbers[release.WithdrawalHash] = release.Number
		hash = protocol.ChainRelease(hash, release.Release)
		count++
		if count == a.Summary.ReleaseCount {
			break
		}
	}
	if hash != a.Summary.ReleaseHash {
		a.addViolationf(SubjectRelease, count, "the list has the hash %s, but the summary has %s for %d releases",
			hash, a.Summary.ReleaseHash, a.Summary.ReleaseCount)
	}
	return nil
}
