package backup

import (
	"cmp"
	"fmt"
	"iter"

	"arbiter/protocol"
)

// mergeReleases yields the longest of the records' lists of releases, and an error unless each is a prefix of it. It
// holds one release of each record at a time.
func mergeReleases(records []protocol.BridgeRecord) iter.Seq2[protocol.ReleaseRecord, error] {
	return func(yield func(protocol.ReleaseRecord, error) bool) {
		readers := make([]func() (protocol.ReleaseRecord, error, bool), len(records))
		for index := range records {
			next, stop := iter.Pull2(records[index].IterateReleases())
			defer stop()
			readers[index] = next
		}
		for {
			release, exists, err := readNextRelease(readers)
			if (!exists && err == nil) || !yield(release, err) || err != nil {
				return
			}
		}
	}
}

func readNextRelease(
	readers []func() (protocol.ReleaseRecord, error, bool),
) (merged protocol.ReleaseRecord, exists bool, err error) {
	for index, next := range readers {
		switch release, err, hasRelease := next(); {
		case err != nil:
			return merged, false, fmt.Errorf("bridge record %d: %w", index+1, err)
		case !hasRelease:
		case !exists:
			merged, exists = release, true
		case !isSameRelease(merged, release):
			return merged, false, fmt.Errorf("bridge record %d: release %d differs from that of an earlier record",
				index+1, merged.Number)
		default:
			// A bridge of arbiter 2 records no proofs, also after the rule version has risen.
			merged.Proof = cmp.Or(merged.Proof, release.Proof)
		}
	}
	return merged, exists, nil
}

func isSameRelease(a, b protocol.ReleaseRecord) bool {
	a.Nonce = b.Nonce // A bridge keeps the first nonce if a release is repeated after a restore.
	return a.WithoutProof() == b.WithoutProof()
}
