package tournament

import (
	"bytes"
	"fmt"
	"iter"
	"math"

	"arbiter/internal/opstack"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// The list of releases has two parts. Those from before rule version 5 are in releaseList and tableReleaseProof. All
// later ones are in tablePackedRelease, where the proofs of a chunk share their trie nodes.

const (
	// maxProofBytesPerPage is the size of the proofs after which a page of releases ends.
	maxProofBytesPerPage = 256 << 10
	// packedChunkSize bounds what the look-up of one release decodes. Each chunk repeats about 2 KB of upper nodes.
	packedChunkSize = 32 << 10
)

// releaseList omits the proofs, which are in tableReleaseProof.
var releaseList = list[protocol.ReleaseRecord]{
	tableRelease, visitRelease, func(r *protocol.ReleaseRecord) *protocol.Uint64 { return &r.Number },
}

func visitRelease(r *protocol.ReleaseRecord, c *codec.Codec) {
	visitNumbers(c, &r.Number, &r.Epoch, &r.Nonce)
	visitBytes(c, r.WithdrawalHash[:], r.Target[:])
	visitAmount(c, &r.Value)
	c.Bool(&r.Imported)
}

func (m *Machine) appendRelease(release protocol.Release) {
	if m.hasVersion5() {
		m.releases.count++
		m.packedReleases.AppendRelease(release)
		if len(m.packedReleases.GetEncoded()) >= packedChunkSize {
			m.flushPackedReleases()
		}
	} else {
		m.releases.appendItem(protocol.ReleaseRecord{Release: release})
	}
	m.header.releaseHash = protocol.ChainRelease(m.header.releaseHash, release)
	m.store.Set(tableReleaseHash.makeHashKey(release.WithdrawalHash), encodeNumber(m.releases.count))
	if release.Proof != nil && !m.hasVersion5() {
		writeRecord(m, tableReleaseProof.makeKey(m.releases.count), (*protocol.ReleaseProof).VisitFields, release.Proof)
	}
}

func (m *Machine) flushPackedReleases() {
	if encoded := m.packedReleases.GetEncoded(); len(encoded) > 0 {
		m.store.Set(tablePackedRelease.makeKey(m.releases.count), encoded)
		m.packedReleases = protocol.ReleasePacker{}
	}
}

// scanReleases yields each release whose number is at least from, with its proof as it was submitted.
func (a Archive) scanReleases(from protocol.Uint64) iter.Seq[protocol.ReleaseRecord] {
	return func(yield func(protocol.ReleaseRecord) bool) {
		for _, release := range releaseList.scanItems(a.reader, from) {
			if data := a.reader.Get(tableReleaseProof.makeKey(release.Number)); data != nil {
				release.Proof = new(protocol.ReleaseProof)
				decodeRecord(bytes.Clone(data), (*protocol.ReleaseProof).VisitFields, release.Proof)
			}
			if !yield(release) {
				return
			}
		}
		for key, chunk := range a.reader.Scan(tablePackedRelease.makeKey(from), tablePackedRelease.makeUpperBound()) {
			releases, err := protocol.UnpackReleases(bytes.Clone(chunk), math.MaxInt)
			if err != nil {
				panic(fmt.Sprintf("decode the releases up to number %d: %v", decodeKeyNumber(key), err))
			}
			number := decodeKeyNumber(key) - protocol.Uint64(len(releases))
			for _, release := range releases {
				if number++; number >= from && !yield(protocol.ReleaseRecord{Number: number, Release: release}) {
					return
				}
			}
		}
	}
}

// GetReleases returns releases by number. A page of large proofs can be shorter than limit.
func (a Archive) GetReleases(from protocol.Uint64, limit int) protocol.Page[protocol.ReleaseRecord] {
	page := protocol.Page[protocol.ReleaseRecord]{Items: []protocol.ReleaseRecord{}}
	proofBytes := 0
	for release := range a.scanReleases(from) {
		if len(page.Items) == clampPageLimit(limit) || proofBytes >= maxProofBytesPerPage {
			page.Next = new(release.Number)
			break
		}
		if release.Proof != nil {
			var encoder codec.Codec
			release.Proof.VisitFields(&encoder)
			proofBytes += len(encoder.Encoded())
			opstack.NormalizeProof(&release.Release)
		}
		page.Items = append(page.Items, release)
	}
	return page
}

// GetPackedReleases returns releases by number, in about a tenth of the space and the time of GetReleases.
func (a Archive) GetPackedReleases(from protocol.Uint64, limit int) protocol.PackedReleases {
	if limit <= 0 || limit > protocol.MaxBatchReleaseCount {
		limit = protocol.MaxBatchReleaseCount
	}
	page := protocol.PackedReleases{First: max(1, from)}
	var packer protocol.ReleasePacker
	for release := range a.scanReleases(from) {
		if release.Number-page.First == protocol.Uint64(limit) || len(packer.GetEncoded()) >= maxProofBytesPerPage {
			page.Next = new(release.Number)
			break
		}
		packer.AppendRelease(release.Release)
	}
	page.Packed = packer.GetEncoded()
	return page
}

// GetRelease returns the release of a withdrawal, or nil if there is none.
func (a Archive) GetRelease(withdrawalHash protocol.Hash) *protocol.ReleaseRecord {
	data := a.reader.Get(tableReleaseHash.makeHashKey(withdrawalHash))
	if data == nil {
		return nil
	}
	return &a.GetReleases(decodeNumber(data), 1).Items[0]
}
