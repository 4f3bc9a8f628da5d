package tournament

import (
	"fmt"

	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// formatVersion identifies the keys and record layouts. It is the first field of the header.
const formatVersion = 1

// header holds the counters. It is written once by each log entry that changes one.
type header struct {
	version     protocol.Uint64
	genesisHash protocol.Hash

	sealedEpoch, resolvedEpoch protocol.Uint64
	// maxRemovalEpoch is the highest epoch in which a claim was removed. No later epoch has a tombstone.
	maxRemovalEpoch protocol.Uint64

	deposited, held, paid protocol.Amount
	accountCount          protocol.Uint64
	// versionOffset is added to the version of every account. Only a restore changes it.
	versionOffset protocol.Uint64

	events, results, deposits, payouts, eliminations, garbage listBounds

	// The tombstones before (expiryEpoch, expirySequence) in tableExpiry are deleted.
	expiryEpoch, expirySequence protocol.Uint64
	retention                   resultRetention
}

func (h *header) visitFields(c *codec.Codec) {
	visitNumbers(c, &h.version)
	visitBytes(c, h.genesisHash[:])
	visitNumbers(c, &h.sealedEpoch, &h.resolvedEpoch, &h.maxRemovalEpoch, &h.accountCount, &h.versionOffset,
		&h.expiryEpoch, &h.expirySequence,
		&h.retention.expiredSequence, &h.retention.sequence, &h.retention.epoch, &h.retention.expiryMs)
	for _, amount := range []*protocol.Amount{&h.deposited, &h.held, &h.paid} {
		visitAmount(c, amount)
	}
	for _, bounds := range []*listBounds{&h.events, &h.results, &h.deposits, &h.payouts, &h.eliminations, &h.garbage} {
		visitNumbers(c, &bounds.trimmed, &bounds.count)
	}
}

func (a Archive) readHeader() header {
	if stored := readRecord(a.reader, tableHeader.makeKey(), (*header).visitFields); stored != nil {
		return *stored
	}
	return header{version: formatVersion, genesisHash: a.domain.GenesisHash, expiryEpoch: 1}
}

// CheckFormat returns an error unless the store is empty or was written in this release's format for this genesis.
func (a Archive) CheckFormat() error {
	if data := a.reader.Get(tableHeader.makeKey()); len(data) >= numberSize && decodeNumber(data) != formatVersion {
		return fmt.Errorf("state has format version %d, expected %d", decodeNumber(data), formatVersion)
	}
	if stored := a.readHeader().genesisHash; stored != a.domain.GenesisHash {
		return fmt.Errorf("state belongs to genesis %s, expected %s", stored, a.domain.GenesisHash)
	}
	return nil
}
