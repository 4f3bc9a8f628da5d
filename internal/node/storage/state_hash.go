package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"arbiter/internal/node/storage/record"
	"arbiter/protocol"
)

// StateHasher computes Position.StateHash from the writes of one entry.
type StateHasher struct {
	hasher hash.Hash
	// input is the reused buffer for one write.
	input []byte
	// hashedSize grows with each write.
	hashedSize int
}

// Start begins the entry that follows the state with the hash previous.
func (h *StateHasher) Start(previous protocol.Hash) {
	h.hasher = sha256.New()
	h.hasher.Write(previous[:])
	h.hashedSize = 0
}

// Sum returns the state hash after the writes since Start.
func (h *StateHasher) Sum() protocol.Hash { return protocol.Hash(h.hasher.Sum(nil)) }

// AddSet adds a call of State.Set.
func (h *StateHasher) AddSet(key, value []byte) { h.addWrite('s', key, value) }

// AddBody adds a call of State.SetBodyAt with an offset, and returns the body's checksum. The body's location differs
// between replicas, so the hash omits it.
func (h *StateHasher) AddBody(key, encoded []byte) (checksum uint64) {
	checksum = uint64(record.ComputeChecksum(encoded))
	h.addWrite('b', key, record.EncodeIntegers(uint64(len(encoded)), checksum))
	return checksum
}

// AddDelete adds a call of State.Delete.
func (h *StateHasher) AddDelete(key []byte) { h.addWrite('d', key, nil) }

// AddCluster adds a call of State.SetCluster.
func (h *StateHasher) AddCluster(encoded []byte) { h.addWrite('c', nil, encoded) }

func (h *StateHasher) addWrite(operation byte, key, value []byte) {
	input := append(binary.AppendUvarint(append(h.input[:0], operation), uint64(len(key))), key...)
	h.input = append(binary.AppendUvarint(input, uint64(len(value))), value...)
	h.hasher.Write(h.input)
	h.hashedSize += len(h.input)
}
