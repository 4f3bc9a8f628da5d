package tournament

import (
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

var (
	depositChain = list[chainLink]{tableDepositChain, (*chainLink).visitFields, (*chainLink).getNumber}
	payoutChain  = list[chainLink]{tablePayoutChain, (*chainLink).visitFields, (*chainLink).getNumber}
)

// chainLink is the hash of the first number items of a list.
type chainLink struct {
	number protocol.Uint64
	hash   protocol.Hash
}

func (l *chainLink) getNumber() *protocol.Uint64 { return &l.number }

func (l *chainLink) visitFields(c *codec.Codec) {
	visitNumbers(c, &l.number)
	visitBytes(c, l.hash[:])
}

func visitGovernance(r *protocol.GovernanceRecord, c *codec.Codec) {
	r.VisitFields(c)
	visitEnum(c, &r.Status, protocol.GovernancePending, protocol.GovernanceApplied, protocol.GovernanceCancelled)
	visitNumbers(c, &r.Sequence, &r.TimeMs, &r.EffectiveMs)
	codec.Optional(c, &r.Effect, visitGovernanceEffect)
	if r.IsCombined() {
		codec.Optional(c, &r.RevocationEffect, visitGovernanceEffect)
	}
}

func visitGovernanceEffect(effect *protocol.GovernanceEffect, c *codec.Codec) {
	effect.Parameters.VisitFields(c)
	visitNumbers(c, &effect.FromSequence, &effect.ConfigVersion)
}

// GetGovernance returns the accepted governance actions by number.
func (a Archive) GetGovernance(from protocol.Uint64, limit int) protocol.Page[protocol.GovernanceRecord] {
	return collectPage(func(yield func(protocol.Uint64, protocol.GovernanceRecord) bool) {
		for _, value := range a.reader.Scan(tableGovernance.makeKey(from), tableGovernance.makeUpperBound()) {
			var record protocol.GovernanceRecord
			decodeRecord(value, visitGovernance, &record)
			if !yield(record.Number, record) {
				return
			}
		}
	}, limit)
}

func (a Archive) readGovernanceHistory() (history []protocol.GovernanceRecord) {
	for next := new(protocol.Uint64); next != nil; {
		page := a.GetGovernance(*next, 0)
		history = append(history, page.Items...)
		next = page.Next
	}
	return history
}

// GetDepositHash returns the hash chain of the first count deposits. It returns nil if there are fewer, or if count is
// positive and the deployment has no vault.
func (a Archive) GetDepositHash(count protocol.Uint64) *protocol.Hash {
	return a.getChainHash(depositChain, count)
}

// GetPayoutHash is GetDepositHash for payouts.
func (a Archive) GetPayoutHash(count protocol.Uint64) *protocol.Hash {
	return a.getChainHash(payoutChain, count)
}

func (a Archive) getChainHash(chain list[chainLink], count protocol.Uint64) *protocol.Hash {
	if count == 0 {
		return &protocol.Hash{}
	}
	if link := chain.getItem(a.reader, count); link != nil {
		return &link.hash
	}
	return nil
}
