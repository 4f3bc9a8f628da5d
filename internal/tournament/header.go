package tournament

import (
	"fmt"

	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// header holds the counters. It is written once by each log entry that changes one.
type header struct {
	// version is the rule version, which also identifies the keys and record layouts.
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

	// The remaining fields exist from version 2.
	releases, depositChain, payoutChain  listBounds
	depositHash, payoutHash, releaseHash protocol.Hash
	compromise                           compromise
	frozenUntilMs                        protocol.Uint64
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
	if h.version >= protocol.RuleVersion2 {
		visitNumbers(c, &h.releases.count, &h.depositChain.count, &h.payoutChain.count,
			&h.compromise.sequence, &h.compromise.resolvedEpoch, &h.frozenUntilMs)
		visitBytes(c, h.depositHash[:], h.payoutHash[:], h.releaseHash[:])
	}
}

func (a Archive) readHeader() header {
	if stored := readRecord(a.reader, tableHeader.makeKey(), (*header).visitFields); stored != nil {
		return *stored
	}
	version := max(a.domain.RuleVersion, protocol.RuleVersion1)
	return header{version: version, genesisHash: a.domain.GenesisHash, expiryEpoch: 1}
}

// CheckFormat returns an error unless the store is empty, or has this genesis and a rule version of this version.
func (a Archive) CheckFormat() error {
	if data := a.reader.Get(tableHeader.makeKey()); len(data) >= numberSize {
		if err := checkVersionSupported(decodeNumber(data)); err != nil {
			return fmt.Errorf("state has format version %d: %w", decodeNumber(data), err)
		}
	}
	if stored := a.readHeader().genesisHash; stored != a.domain.GenesisHash {
		return fmt.Errorf("state belongs to genesis %s, expected %s", stored, a.domain.GenesisHash)
	}
	return nil
}
