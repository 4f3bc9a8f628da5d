package tournament

import (
	"bytes"
	"iter"

	"github.com/RaduBerinde/btreemap"
)

// MemoryStore is a Store in memory. Reads may run concurrently with each other, but not with a write.
type MemoryStore struct {
	tree *btreemap.BTreeMap[[]byte, []byte]
}

// NewMemoryStore returns an empty store.
func NewMemoryStore() *MemoryStore {
	const degree = 16
	return &MemoryStore{tree: btreemap.New[[]byte, []byte](degree, bytes.Compare)}
}

// Clone returns an independent copy in constant time. It counts as a write.
func (s *MemoryStore) Clone() *MemoryStore { return &MemoryStore{tree: s.tree.Clone()} }

// Get implements Reader.
func (s *MemoryStore) Get(key []byte) []byte {
	_, value, _ := s.tree.Get(key)
	return value
}

// GetAll implements Store.
func (s *MemoryStore) GetAll(keys [][]byte) [][]byte {
	values := make([][]byte, len(keys))
	for index, key := range keys {
		values[index] = s.Get(key)
	}
	return values
}

// Scan implements Reader.
func (s *MemoryStore) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	if upper == nil {
		return s.tree.Ascend(btreemap.GE(lower), btreemap.Max[[]byte]())
	}
	return s.tree.Ascend(btreemap.GE(lower), btreemap.LT(upper))
}

// Set implements Store.
func (s *MemoryStore) Set(key, value []byte) {
	s.tree.ReplaceOrInsert(bytes.Clone(key), append([]byte{}, value...))
}

// SetBodyAt implements Store.
func (s *MemoryStore) SetBodyAt(key, encoded []byte, _ int) { s.Set(key, encoded) }

// Delete implements Store.
func (s *MemoryStore) Delete(key []byte) { s.tree.Delete(key) }

// Reserve implements Store.
func (*MemoryStore) Reserve(int) {}
