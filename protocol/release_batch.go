package protocol

import (
	"bytes"
	"errors"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"arbiter/internal/wire/codec"
)

// MaxBatchReleaseCount is the largest number of releases in a ReleaseBatch or a PackedReleases.
const MaxBatchReleaseCount = 1024

// ReleaseBatch appends those of its releases whose withdrawals have none yet, in order. Each of them must pass the
// rules for a single Release. It is smallest in the order of the withdrawals' trie keys.
type ReleaseBatch struct {
	Releases []Release `json:"releases"`
}

// PackedReleases is a page of the list of releases in the encoding of PackReleases.
type PackedReleases struct {
	// First is the number of the first release in Packed.
	First  Uint64        `json:"first"`
	Packed hexutil.Bytes `json:"packed"`
	// Next is the cursor of the next page, or nil after the last page.
	Next *Uint64 `json:"next"`
}

var releaseBatchType = hashText("ReleaseBatch(address sender,Release[] releases)" + releaseDefinition)

func (b *ReleaseBatch) checkShape(genesis *Genesis) error {
	if count := len(b.Releases); count == 0 || count > MaxBatchReleaseCount {
		return Errorf(ReasonMalformed, "releases has %d entries, expected 1 to %d", count, MaxBatchReleaseCount)
	}
	for index := range b.Releases {
		if err := b.Releases[index].checkShape(genesis); err != nil {
			return err
		}
	}
	return nil
}

func (b *ReleaseBatch) hashStruct(sender, claimID Hash) Hash {
	hashes := make([]Hash, len(b.Releases))
	for index := range hashes {
		hashes[index] = b.Releases[index].hashStruct(sender, claimID)
	}
	return hashWords(releaseBatchType, sender, hashWords(hashes...))
}

func (b *ReleaseBatch) visitFields(c *codec.Codec) {
	packed := PackReleases(b.Releases...)
	c.Elements(&packed, 1)
	if !c.IsDecoding() {
		return
	}
	releases, err := UnpackReleases(packed, MaxBatchReleaseCount)
	if err == nil && !bytes.Equal(packed, PackReleases(releases...)) {
		err = errors.New("the releases are not in their shortest encoding")
	}
	if err != nil {
		c.StopDecoding(err)
	}
	b.Releases = releases
}
