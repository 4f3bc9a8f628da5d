package protocol

import (
	"github.com/ethereum/go-ethereum/common/hexutil"

	"arbiter/internal/wire/codec"
)

const (
	// MaxWithdrawalDataSize is twice the size of the largest transaction that L1 nodes relay.
	MaxWithdrawalDataSize = 256 << 10
	// A storage trie's path has a node for each of 64 nibbles and a leaf. Its largest node is a branch of 16 hashes.
	maxProofNodeCount = 65
	maxProofNodeSize  = 532
)

// Withdrawal is the OP Stack's message from L2 to L1. Its JSON field names are viem's.
type Withdrawal struct {
	Nonce    hexutil.U256  `json:"nonce"`
	Sender   Address       `json:"sender"`
	Target   Address       `json:"target"`
	Value    Amount        `json:"value"`
	GasLimit hexutil.U256  `json:"gasLimit"`
	Data     hexutil.Bytes `json:"data"`
	// DeclaredHash is the optional field that viem adds. It is neither signed nor stored.
	DeclaredHash Hash `json:"withdrawalHash,omitzero"`
}

// OutputRootProof is the preimage of an output root. The only defined Version is zero.
type OutputRootProof struct {
	Version                  Hash `json:"version"`
	StateRoot                Hash `json:"stateRoot"`
	MessagePasserStorageRoot Hash `json:"messagePasserStorageRoot"`
	LatestBlockhash          Hash `json:"latestBlockhash"`
}

// Hash returns the output root.
func (p OutputRootProof) Hash() Hash {
	return hashWords(p.Version, p.StateRoot, p.MessagePasserStorageRoot, p.LatestBlockhash)
}

func (p *OutputRootProof) visitFields(c *codec.Codec) {
	c.Fixed(p.Version[:])
	c.Fixed(p.StateRoot[:])
	c.Fixed(p.MessagePasserStorageRoot[:])
	c.Fixed(p.LatestBlockhash[:])
}

// ReleaseProof shows that an output root contains a withdrawal. Its JSON has the fields that viem's
// buildProveWithdrawal returns.
type ReleaseProof struct {
	Withdrawal      Withdrawal      `json:"withdrawal"`
	OutputRootProof OutputRootProof `json:"outputRootProof"`
	// WithdrawalProof holds the nodes of the message passer's storage trie, from the root to the withdrawal's slot.
	WithdrawalProof []hexutil.Bytes `json:"withdrawalProof"`
}

func (p *ReleaseProof) checkShape() error {
	if size := len(p.Withdrawal.Data); size > MaxWithdrawalDataSize {
		return Errorf(ReasonMalformed, "the withdrawal's data has %d bytes, limit %d", size, MaxWithdrawalDataSize)
	}
	if count := len(p.WithdrawalProof); count > maxProofNodeCount {
		return Errorf(ReasonMalformed, "withdrawalProof has %d nodes, limit %d", count, maxProofNodeCount)
	}
	for index, node := range p.WithdrawalProof {
		if size := len(node); size > maxProofNodeSize {
			return Errorf(ReasonMalformed, "withdrawalProof[%d] has %d bytes, limit %d", index, size, maxProofNodeSize)
		}
	}
	return nil
}

// VisitFields defines the binary encoding, which submissions and the stored state share. A decoded proof shares memory
// with the input.
func (p *ReleaseProof) VisitFields(c *codec.Codec) {
	const lengthSize = 4
	withdrawal := &p.Withdrawal
	visitU256(c, &withdrawal.Nonce)
	c.Fixed(withdrawal.Sender[:])
	c.Fixed(withdrawal.Target[:])
	visitAmount(c, &withdrawal.Value)
	visitU256(c, &withdrawal.GasLimit)
	visitData(c, &withdrawal.Data)
	p.OutputRootProof.visitFields(c)
	codec.Length(c, &p.WithdrawalProof, lengthSize)
	for index := range p.WithdrawalProof {
		visitData(c, &p.WithdrawalProof[index])
	}
}

// visitU256 visits a big-endian word. The limbs of value are in little-endian order.
func visitU256(c *codec.Codec, value *hexutil.U256) {
	for index := len(value) - 1; index >= 0; index-- {
		codec.Uint64(c, &value[index])
	}
}

func visitData(c *codec.Codec, data *hexutil.Bytes) { c.Elements((*[]byte)(data), 1) }
