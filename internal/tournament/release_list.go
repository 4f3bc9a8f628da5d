package tournament

import (
	"bytes"

	"arbiter/internal/opstack"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// maxProofBytesPerPage is the size of the proofs after which a page of releases ends.
const maxProofBytesPerPage = 256 << 10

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
	m.releases.appendItem(protocol.ReleaseRecord{Release: release})
	m.header.releaseHash = protocol.ChainRelease(m.header.releaseHash, release)
	m.store.Set(tableReleaseHash.makeHashKey(release.WithdrawalHash), encodeNumber(m.releases.count))
	if release.Proof != nil {
		writeRecord(m, tableReleaseProof.makeKey(m.releases.count), (*protocol.ReleaseProof).VisitFields, release.Proof)
	}
}

// GetReleases returns releases by number. A page of large proofs can be shorter than limit.
func (a Archive) GetReleases(from protocol.Uint64, limit int) protocol.Page[protocol.ReleaseRecord] {
	page := collectPage(releaseList.scanItems(a.reader, from), limit)
	proofBytes := 0
	for index := range page.Items {
		release := &page.Items[index]
		if proofBytes >= maxProofBytesPerPage {
			return protocol.Page[protocol.ReleaseRecord]{Items: page.Items[:index], Next: new(release.Number)}
		}
		proofBytes += a.attachProof(release)
	}
	return page
}

// GetRelease returns the release of a withdrawal, or nil if there is none.
func (a Archive) GetRelease(withdrawalHash protocol.Hash) *protocol.ReleaseRecord {
	data := a.reader.Get(tableReleaseHash.makeHashKey(withdrawalHash))
	if data == nil {
		return nil
	}
	release := releaseList.getItem(a.reader, decodeNumber(data))
	a.attachProof(release)
	return release
}

// attachProof sets the release's proof if it has one, and returns its encoded size.
func (a Archive) attachProof(release *protocol.ReleaseRecord) int {
	data := a.reader.Get(tableReleaseProof.makeKey(release.Number))
	if data != nil {
		release.Proof = new(protocol.ReleaseProof)
		decodeRecord(bytes.Clone(data), (*protocol.ReleaseProof).VisitFields, release.Proof)
		opstack.NormalizeProof(&release.Release)
	}
	return len(data)
}
