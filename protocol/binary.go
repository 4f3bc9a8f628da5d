package protocol

import (
	"errors"

	"arbiter/internal/wire/codec"
)

const receiptSize = 2*8 + 3*len(Hash{}) + len(Address{}) + len(Signature{})

var errUnknownTag = errors.New("unknown kind tag")

// AppendBinary appends the compact encoding that the binary submit path and the replicated log share.
func (s *Submission) AppendBinary(buffer []byte) ([]byte, error) {
	tag := s.findTag()
	if tag < 0 {
		return nil, newBodyCountError()
	}
	encoder := codec.NewEncoder(append(buffer, byte(tag)))
	s.visitFields(&encoder, tag)
	return encoder.Encoded(), nil
}

// DecodeSubmission reverses AppendBinary for the kinds that clients can submit.
// Checkpoints and targets share memory with data.
func DecodeSubmission(data []byte) (*Submission, error) {
	if GetEncodedKind(data) == KindInternal {
		return nil, newDecodingError(data, errUnknownTag)
	}
	return DecodeLogCommand(data)
}

// DecodeLogCommand is DecodeSubmission for the replicated log, which also has internal commands.
func DecodeLogCommand(data []byte) (*Submission, error) {
	if GetEncodedKind(data) == "" {
		return nil, newDecodingError(data, errUnknownTag)
	}
	submission := new(Submission)
	decoder := codec.NewDecoder(data[1:])
	submission.visitFields(&decoder, int(data[0]))
	if err := decoder.Finish(); err != nil {
		return nil, newDecodingError(data, err)
	}
	return submission, nil
}

func newDecodingError(data []byte, cause error) error {
	return Errorf(ReasonMalformed, "binary submission of %d bytes: %v", len(data), cause)
}

// GetEncodedKind returns the kind that the tag of a binary submission names, or "" if there is none.
func GetEncodedKind(data []byte) Kind {
	if len(data) == 0 || int(data[0]) >= len(kinds) {
		return ""
	}
	return kinds[data[0]].kind
}

// IsEncodedProof reports whether data is the binary encoding of a fault proof or a validity proof.
func IsEncodedProof(data []byte) bool {
	kind := GetEncodedKind(data)
	return kind == KindProveFault || kind == KindProveValidity
}

// CanResolveAtAnyTime reports whether a binary submission can resolve an epoch whatever the deadlines are.
func CanResolveAtAnyTime(data []byte) bool {
	return IsEncodedProof(data) || GetEncodedKind(data) == KindGovernance
}

func (s *Submission) visitFields(c *codec.Codec, tag int) {
	c.Fixed(s.Sender[:])
	c.Fixed(s.Signature[:])
	kinds[tag].ensureBody(s).visitFields(c)
}

func (s *Seal) visitFields(c *codec.Codec) {
	codec.Uint64(c, &s.Epoch)
	c.Fixed(s.InputsRoot[:])
}

func (d *Deposit) visitFields(c *codec.Codec) {
	c.Fixed(d.DepositID[:])
	c.Fixed(d.Account[:])
	visitAmount(c, &d.Amount)
}

func (p *Propose) visitFields(c *codec.Codec) {
	codec.Uint64(c, &p.Nonce)
	c.Fixed(p.Parent[:])
	visitHashes(c, &p.Checkpoints)
}

func (p *ProveFault) visitFields(c *codec.Codec) {
	p.Receipt.visitFields(c)
	visitHashes(c, &p.Targets)
}

func (p *ProveValidity) visitFields(c *codec.Codec) {
	c.Fixed(p.ClaimID[:])
	codec.Length(c, &p.Receipts, receiptSize)
	for index := range p.Receipts {
		p.Receipts[index].visitFields(c)
	}
}

func (w *Withdraw) visitFields(c *codec.Codec) { codec.Uint64(c, &w.Version) }

func (r *Receipt) visitFields(c *codec.Codec) {
	codec.Uint64(c, &r.Epoch)
	codec.Uint64(c, &r.Segment)
	c.Fixed(r.InputsRoot[:])
	c.Fixed(r.PreRoot[:])
	c.Fixed(r.PostRoot[:])
	c.Fixed(r.Beneficiary[:])
	c.Fixed(r.Signature[:])
}

func visitAmount(c *codec.Codec, amount *Amount) {
	word := amount.Bytes()
	c.Fixed(word[:])
	if c.IsDecoding() {
		*amount = AmountFromBytes(word)
	}
}

func visitHashes(c *codec.Codec, hashes *[]Hash) {
	data := HashesToBytes(*hashes)
	c.Elements(&data, len(Hash{}))
	if c.IsDecoding() {
		*hashes = BytesToHashes(data)
	}
}

func visitAddresses(c *codec.Codec, addresses *[]Address) {
	codec.Length(c, addresses, len(Address{}))
	for index := range *addresses {
		c.Fixed((*addresses)[index][:])
	}
}

func ensureAllocated[T any](pointer **T) *T {
	if *pointer == nil {
		*pointer = new(T)
	}
	return *pointer
}
