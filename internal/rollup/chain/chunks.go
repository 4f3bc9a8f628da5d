package chain

import (
	"crypto/sha256"
	"fmt"

	"github.com/ethereum/go-ethereum/rlp"

	"arbiter/protocol"
)

// Manifest lets a cache check a segment's data from any sender.
type Manifest struct {
	// Parent is the block before the segment. Its LedgerRoot identifies the ledger.
	Parent     Block
	LedgerSize uint64
	// Chunks describes the segment's first blocks.
	Chunks []ChunkInfo
}

// ChunkInfo identifies a chunk, which is the RLP of one block's Body with its Start.
type ChunkInfo struct {
	Hash protocol.Hash
	Size uint64
}

// DescribeChunk returns the SHA-256 and the size of a chunk.
func DescribeChunk(chunk []byte) ChunkInfo {
	return ChunkInfo{Hash: sha256.Sum256(chunk), Size: uint64(len(chunk))}
}

// DecodeManifest checks that a manifest has blockCount chunks, and the limits of its sizes.
func DecodeManifest(data []byte, blockCount int) (*Manifest, error) {
	manifest := new(Manifest)
	if err := rlp.DecodeBytes(data, manifest); err != nil {
		return nil, fmt.Errorf("malformed manifest: %w", err)
	}
	size := min(manifest.LedgerSize, MaxWitnessSize)
	for _, chunk := range manifest.Chunks {
		size += min(chunk.Size, MaxWitnessSize)
	}
	if len(manifest.Chunks) != blockCount || size >= MaxWitnessSize {
		return nil, fmt.Errorf("the manifest has %d chunks and %d bytes, expected %d and less than %d",
			len(manifest.Chunks), size, blockCount, MaxWitnessSize)
	}
	return manifest, nil
}

// ApplyChunk applies a block's transfers without decoding the rest of its chunk.
func (l Ledger) ApplyChunk(chunk []byte) error {
	content, _, err := rlp.SplitList(chunk)
	if err == nil {
		_, content, err = rlp.SplitList(content)
	}
	if err == nil {
		content, _, err = rlp.SplitString(content)
	}
	if err != nil {
		return fmt.Errorf("malformed chunk: %w", err)
	}
	l.Apply(content)
	return nil
}

// CheckRoot returns an ErrStateMismatch unless the ledger has the root that a Block names.
func (l Ledger) CheckRoot(expected protocol.Hash) error {
	if err := l.CheckSize(); err != nil {
		return fmt.Errorf("%w: %w", ErrStateMismatch, err)
	}
	if actual := newMerkleTree(l).computeRoot(); actual != expected {
		return fmt.Errorf("%w: the ledger has root %s, expected %s", ErrStateMismatch, actual, expected)
	}
	return nil
}
