package protocol

import (
	"errors"
	"slices"

	"arbiter/internal/wire/codec"
)

const receiptSize = 2*8 + 3*len(Hash{}) + len(Address{}) + len(Signature{})

// AppendBinary appends the compact encoding that the binary submit path and the replicated log share.
func (s *Submission) AppendBinary(buffer []byte) ([]byte, error) {
	tag := slices.Index(kinds[:], s.Kind())
	if tag < 0 {
		return nil, Errorf(ReasonMalformed, "a submission must have exactly one of %v", kinds)
	}
	encoder := codec.NewEncoder(append(buffer, byte(tag)))
	s.visitFields(&encoder, kinds[tag])
	return encoder.Encoded(), nil
}

// DecodeSubmission reverses AppendBinary. Checkpoints and targets share memory with data.
func DecodeSubmission(data []byte) (*Submission, error) {
	submission, err := new(Submission), errors.New("unknown kind tag")
	if len(data) > 0 && int(data[0]) < len(kinds) {
		decoder := codec.NewDecoder(data[1:])
		submission.visitFields(&decoder, kinds[data[0]])
		err = decoder.Finish()
	}
	if err != nil {
		return nil, Errorf(ReasonMalformed, "binary submission of %d bytes: %v", len(data), err)
	}
	return submission, nil
}

// IsEncodedProof reports whether data is the binary encoding of a fault proof or a validity proof.
func IsEncodedProof(data []byte) bool {
	return len(data) > 0 && int(data[0]) < len(kinds) && (kinds[data[0]] == KindProveFault || kinds[data[0]] == KindProveValidity)
}

func (s *Submission) visitFields(c *codec.Codec, kind Kind) {
	c.Fixed(s.Sender[:])
	c.Fixed(s.Signature[:])
	switch kind {
	case KindSeal:
		seal := ensureAllocated(&s.Seal)
		codec.Uint64(c, &seal.Epoch)
		c.Fixed(seal.InputsRoot[:])
	case KindDeposit:
		deposit := ensureAllocated(&s.Deposit)
		c.Fixed(deposit.DepositID[:])
		c.Fixed(deposit.Account[:])
		amount := deposit.Amount.Bytes()
		if c.Fixed(amount[:]); c.IsDecoding() {
			deposit.Amount = AmountFromBytes(amount)
		}
	case KindPropose:
		propose := ensureAllocated(&s.Propose)
		codec.Uint64(c, &propose.Nonce)
		c.Fixed(propose.Parent[:])
		visitHashes(c, &propose.Checkpoints)
	case KindProveFault:
		proof := ensureAllocated(&s.ProveFault)
		proof.Receipt.visitFields(c)
		visitHashes(c, &proof.Targets)
	case KindProveValidity:
		proof := ensureAllocated(&s.ProveValidity)
		c.Fixed(proof.ClaimID[:])
		codec.Length(c, &proof.Receipts, receiptSize)
		for index := range proof.Receipts {
			proof.Receipts[index].visitFields(c)
		}
	case KindWithdraw:
		codec.Uint64(c, &ensureAllocated(&s.Withdraw).Version)
	}
}

func (r *Receipt) visitFields(c *codec.Codec) {
	codec.Uint64(c, &r.Epoch)
	codec.Uint64(c, &r.Segment)
	c.Fixed(r.InputsRoot[:])
	c.Fixed(r.PreRoot[:])
	c.Fixed(r.PostRoot[:])
	c.Fixed(r.Beneficiary[:])
	c.Fixed(r.Signature[:])
}

func visitHashes(c *codec.Codec, hashes *[]Hash) {
	data := HashesToBytes(*hashes)
	if c.Elements(&data, len(Hash{})); c.IsDecoding() {
		*hashes = BytesToHashes(data)
	}
}

func ensureAllocated[T any](pointer **T) *T {
	if *pointer == nil {
		*pointer = new(T)
	}
	return *pointer
}
