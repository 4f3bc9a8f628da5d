package protocol

import (
	"bytes"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"arbiter/internal/wire/codec"
)

// The packed encoding stores each release as its difference from the previous one. In the order of their trie keys,
// the proofs of one root begin with the same nodes as their predecessors, so each node is stored once.
// Submissions, replicas and bridges share the encoding, so it can change only with the rule version.

// The flags in the first byte of a packed release.
const (
	packedImported = 1 << iota
	packedHasProof
	// packedSameOutput omits the epoch and the OutputRootProof, which are those of the previous release.
	packedSameOutput
	// packedSamePayment omits the withdrawal's target and value, which are those of the release.
	packedSamePayment
	// packedSameSender omits the withdrawal's sender, which is the release's target.
	packedSameSender
)

// maxSharedNodeCount bounds the memory that one byte of input can make the decoder allocate. A storage trie of 2^32
// withdrawals has about ten levels.
const maxSharedNodeCount = 15

// ReleasePacker encodes a list of releases. The zero value is an empty list.
type ReleasePacker struct {
	encoder  codec.Codec
	previous Release
}

// AppendRelease adds a release. Its proof must not change before the next call.
func (p *ReleasePacker) AppendRelease(release Release) {
	visitPacked(&p.encoder, &release, &p.previous)
	p.previous = release
}

// GetEncoded returns the input of UnpackReleases.
func (p *ReleasePacker) GetEncoded() []byte { return p.encoder.Encoded() }

// PackReleases returns the input of UnpackReleases.
func PackReleases(releases ...Release) []byte {
	var packer ReleasePacker
	for _, release := range releases {
		packer.AppendRelease(release)
	}
	return packer.GetEncoded()
}

// UnpackReleases decodes at most limit releases, and fails if data has more. It verifies no proof. The proofs share
// memory with data.
func UnpackReleases(data []byte, limit int) ([]Release, error) {
	decoder := codec.NewDecoder(data)
	releases := []Release{}
	var previous Release
	for decoder.HasRemaining() {
		if len(releases) == limit {
			return nil, fmt.Errorf("the list has over %d releases", limit)
		}
		var release Release
		visitPacked(&decoder, &release, &previous)
		releases = append(releases, release)
		previous = release
	}
	return releases, decoder.Finish()
}

// NumberReleases returns the records of consecutive releases.
func NumberReleases(firstNumber Uint64, releases []Release) []ReleaseRecord {
	records := make([]ReleaseRecord, len(releases))
	for index, release := range releases {
		records[index] = ReleaseRecord{Number: firstNumber + Uint64(index), Release: release}
	}
	return records
}

func computePackedFlags(release, previous *Release) (flags byte) {
	setFlag := func(flag byte, isSet bool) {
		if isSet {
			flags |= flag
		}
	}
	setFlag(packedImported, release.Imported)
	if proof := release.Proof; proof != nil {
		setFlag(packedHasProof, true)
		setFlag(packedSameOutput, previous.Proof != nil && release.Epoch == previous.Epoch &&
			proof.OutputRootProof == previous.Proof.OutputRootProof)
		setFlag(packedSamePayment, proof.Withdrawal.Target == release.Target && proof.Withdrawal.Value == release.Value)
		setFlag(packedSameSender, proof.Withdrawal.Sender == release.Target)
	}
	return flags
}

func visitPacked(c *codec.Codec, release, previous *Release) {
	header := [1]byte{computePackedFlags(release, previous)}
	c.Fixed(header[:])
	flags := header[0]
	c.Fixed(release.WithdrawalHash[:])
	c.Fixed(release.Target[:])
	visitLimbs(c, (*[4]uint64)(&release.Value.value))
	codec.Uvarint(c, &release.Nonce)
	if flags&packedSameOutput == 0 {
		codec.Uvarint(c, &release.Epoch)
	}
	if c.IsDecoding() {
		release.Imported = flags&packedImported != 0
	}
	if flags&packedHasProof == 0 {
		return
	}
	previousProof := previous.Proof
	if previousProof == nil {
		previousProof = new(ReleaseProof)
	}
	if c.IsDecoding() {
		// These are the values of the omitted fields.
		release.Proof = &ReleaseProof{
			Withdrawal:      Withdrawal{Sender: release.Target, Target: release.Target, Value: release.Value},
			OutputRootProof: previousProof.OutputRootProof,
		}
		if flags&packedSameOutput != 0 {
			release.Epoch = previous.Epoch
		}
	}
	visitPackedWithdrawal(c, &release.Proof.Withdrawal, flags)
	if flags&packedSameOutput == 0 {
		release.Proof.OutputRootProof.visitFields(c)
	}
	visitPackedNodes(c, &release.Proof.WithdrawalProof, previousProof.WithdrawalProof)
}

func visitPackedWithdrawal(c *codec.Codec, withdrawal *Withdrawal, flags byte) {
	visitLimbs(c, (*[4]uint64)(&withdrawal.Nonce))
	visitLimbs(c, (*[4]uint64)(&withdrawal.GasLimit))
	c.ShortBytes((*[]byte)(&withdrawal.Data))
	if flags&packedSameSender == 0 {
		c.Fixed(withdrawal.Sender[:])
	}
	if flags&packedSamePayment == 0 {
		c.Fixed(withdrawal.Target[:])
		visitLimbs(c, (*[4]uint64)(&withdrawal.Value.value))
	}
}

// visitPackedNodes drops the nodes after maxProofNodeCount, which can only be padding.
func visitPackedNodes(c *codec.Codec, nodes *[]hexutil.Bytes, previous []hexutil.Bytes) {
	sharedLimit := uint64(min(len(previous), maxSharedNodeCount))
	nodeCount, sharedCount := uint64(min(len(*nodes), maxProofNodeCount)), uint64(0)
	for sharedCount < min(nodeCount, sharedLimit) && bytes.Equal((*nodes)[sharedCount], previous[sharedCount]) {
		sharedCount++
	}
	codec.Uvarint(c, &nodeCount)
	codec.Uvarint(c, &sharedCount)
	if c.IsDecoding() {
		if sharedCount > min(nodeCount, sharedLimit) || nodeCount > maxProofNodeCount {
			c.StopDecoding(fmt.Errorf("a proof shares %d of %d nodes, limits %d and %d",
				sharedCount, nodeCount, sharedLimit, maxProofNodeCount))
			return
		}
		*nodes = append(make([]hexutil.Bytes, 0, nodeCount), previous[:sharedCount]...)[:nodeCount]
	}
	for index := sharedCount; index < nodeCount; index++ {
		c.ShortBytes((*[]byte)(&(*nodes)[index]))
	}
}

// visitLimbs visits a 256-bit word, whose upper limbs are usually small.
func visitLimbs(c *codec.Codec, limbs *[4]uint64) {
	for index := range limbs {
		codec.Uvarint(c, &limbs[index])
	}
}
