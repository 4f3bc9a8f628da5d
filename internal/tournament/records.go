package tournament

import (
	"fmt"
	"slices"

	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// layout visits the fields of a stored record. Any change to a layout needs a new rule version.
type layout[T any] func(record *T, c *codec.Codec)

func decodeRecord[T any](data []byte, visit layout[T], record *T) {
	decoder := codec.NewDecoder(data)
	visit(record, &decoder)
	if err := decoder.Finish(); err != nil {
		panic(fmt.Sprintf("decode stored %T of %d bytes: %v", *record, len(data), err))
	}
}

// readRecord returns the record at key, or nil if there is none.
func readRecord[T any](reader Reader, key []byte, visit layout[T]) *T {
	data := reader.Get(key)
	if data == nil {
		return nil
	}
	record := new(T)
	decodeRecord(data, visit, record)
	return record
}

func writeRecord[T any](m *Machine, key []byte, visit layout[T], record *T) {
	m.encoder = codec.NewEncoder(m.encoder.Encoded()[:0])
	visit(record, &m.encoder)
	m.store.Set(key, m.encoder.Encoded())
}

// visitEnum visits a value as its one-byte index in values.
func visitEnum[T comparable](c *codec.Codec, field *T, values ...T) {
	tag := [1]byte{byte(slices.Index(values, *field))}
	c.Fixed(tag[:])
	if c.IsDecoding() {
		*field = values[tag[0]]
	}
}

func visitHashes(c *codec.Codec, field *[]protocol.Hash) {
	codec.Length(c, field, hashSize)
	c.Fixed(protocol.HashesToBytes(*field))
}

func visitAmount(c *codec.Codec, field *protocol.Amount) {
	word := field.Bytes()
	c.Fixed(word[:])
	if c.IsDecoding() {
		*field = protocol.AmountFromBytes(word)
	}
}

func visitNumbers(c *codec.Codec, fields ...*protocol.Uint64) {
	for _, field := range fields {
		codec.Uint64(c, field)
	}
}

func visitBytes(c *codec.Codec, fields ...[]byte) {
	for _, field := range fields {
		c.Fixed(field)
	}
}

func visitRoot(r *protocol.Root, c *codec.Codec) {
	visitNumbers(c, &r.Epoch, &r.L2BlockNumber)
	visitBytes(c, r.Root[:], r.ClaimID[:])
}

func visitDeposit(d *protocol.DepositRecord, c *codec.Codec) {
	visitNumbers(c, &d.Number, &d.Sequence)
	visitBytes(c, d.DepositID[:], d.Account[:])
	visitAmount(c, &d.Amount)
}

func visitPayout(p *protocol.Payout, c *codec.Codec) {
	visitNumbers(c, &p.Number, &p.Sequence)
	visitEnum(c, &p.Kind, protocol.PayoutWithdrawal, protocol.PayoutRefund, protocol.PayoutReward,
		protocol.PayoutTreasury)
	visitBytes(c, p.Source[:], p.Recipient[:])
	visitAmount(c, &p.Amount)
}

func visitResult(r *protocol.Result, c *codec.Codec) {
	visitNumbers(c, &r.Sequence, &r.TimeMs, &r.Epoch)
	visitBytes(c, r.ID[:], r.Sender[:])
	visitEnum(c, &r.Kind, protocol.KindPropose, protocol.KindSeal, protocol.KindDeposit, protocol.KindProveFault,
		protocol.KindProveValidity, protocol.KindWithdraw,
		protocol.KindGovernance, protocol.KindRelease, protocol.KindBridgeControl, protocol.KindInternal,
		protocol.KindReleaseBatch)
	switch r.Kind {
	case protocol.KindSeal:
	case protocol.KindPropose:
		visitBytes(c, r.ClaimID[:])
		visitNumbers(c, &r.DeadlineMs)
	case protocol.KindProveFault, protocol.KindProveValidity:
		visitBytes(c, r.ClaimID[:])
		visitNumbers(c, &r.ConvictedCount, &r.EliminatedCount)
	case protocol.KindDeposit, protocol.KindWithdraw, protocol.KindInternal:
		visitAmount(c, &r.Amount)
	case protocol.KindRelease:
		visitAmount(c, &r.Amount)
		visitNumbers(c, &r.Number)
	case protocol.KindReleaseBatch:
		visitNumbers(c, &r.Number, &r.ReleasedCount)
	case protocol.KindGovernance, protocol.KindBridgeControl:
		visitNumbers(c, &r.Number, &r.EffectiveMs)
	}
}

// eventProposedV2 is the stored kind of a protocol.EventProposed that has the fields of rule version 2.
const eventProposedV2 protocol.EventKind = "proposedV2"

func visitEvent(e *protocol.Event, c *codec.Codec) {
	if e.Kind == protocol.EventProposed && e.FallbackDeadlineMs != 0 {
		e.Kind = eventProposedV2
	}
	visitNumbers(c, &e.Number, &e.TimeMs, &e.Epoch)
	visitEnum(c, &e.Kind, protocol.EventProposed, protocol.EventSealed, protocol.EventDeposited, protocol.EventProven,
		protocol.EventEliminated, protocol.EventRemoved, protocol.EventResolved, protocol.EventPaid,
		eventProposedV2, protocol.EventEndorsementChanged, protocol.EventConfigChanged, protocol.EventBridgeControlled,
		protocol.EventSealsVoided)
	if e.Kind == eventProposedV2 {
		e.Kind = protocol.EventProposed
		visitNumbers(c, &e.FallbackDeadlineMs)
		c.Bool(&e.Endorsed)
	}
	visitEventContent(e, c)
}

func visitEventContent(e *protocol.Event, c *codec.Codec) {
	switch e.Kind {
	case protocol.EventSealsVoided:
	case protocol.EventSealed:
		visitBytes(c, e.InputsRoot[:])
	case protocol.EventProposed:
		visitBytes(c, e.Account[:], e.ClaimID[:], e.Parent[:], e.Root[:])
		visitNumbers(c, &e.DeadlineMs)
	case protocol.EventProven, protocol.EventResolved:
		visitBytes(c, e.ClaimID[:], e.Root[:])
		visitNumbers(c, &e.DeadlineMs)
	case protocol.EventEliminated:
		visitBytes(c, e.Account[:], e.ClaimID[:])
		visitAmount(c, &e.Amount)
	case protocol.EventRemoved:
		visitEnum(c, &e.Status, claimStatuses[:]...)
		visitHashes(c, &e.ClaimIDs)
	case protocol.EventEndorsementChanged:
		c.Bool(&e.Endorsed)
		visitHashes(c, &e.ClaimIDs)
	case protocol.EventConfigChanged:
		visitNumbers(c, &e.ConfigVersion, &e.RuleVersion, &e.FromSequence)
	case protocol.EventBridgeControlled:
		visitBytes(c, e.Account[:])
	case protocol.EventDeposited, protocol.EventPaid:
		visitBytes(c, e.Account[:])
		visitAmount(c, &e.Amount)
		visitNumbers(c, &e.PayoutNumber)
	}
}
