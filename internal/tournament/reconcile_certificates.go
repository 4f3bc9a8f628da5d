package tournament

import (
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

func visitSignatures(signatures *[]protocol.Signature, c *codec.Codec) {
	codec.Length(c, signatures, len(protocol.Signature{}))
	for index := range *signatures {
		c.Fixed((*signatures)[index][:])
	}
}

// saveRestoredCertificate is called in the order of the epochs. A replayed root may lack its checkpoints, and its
// certificate is then a voter's only evidence for it. The backup's last root needs one too, for all earlier roots.
func (m *Machine) saveRestoredCertificate(root protocol.Root) {
	writeRecord(m, tableCertificate.makeKey(root.Epoch), visitSignatures, &root.Signatures)
	m.store.Set(tableCertificate.makeKey(), encodeNumber(root.Epoch))
}

// GetRestoredCertificate returns the unverified signatures that a restore took from a bridge's record, or nil.
func (a Archive) GetRestoredCertificate(epoch protocol.Uint64) []protocol.Signature {
	if signatures := readRecord(a.reader, tableCertificate.makeKey(epoch), visitSignatures); signatures != nil {
		return *signatures
	}
	return nil
}

// GetLastRestoredEpoch returns the last epoch that has such a certificate, or 0.
func (a Archive) GetLastRestoredEpoch() protocol.Uint64 {
	if data := a.reader.Get(tableCertificate.makeKey()); data != nil {
		return decodeNumber(data)
	}
	return 0
}
