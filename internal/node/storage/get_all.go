package storage

import (
	"bytes"

	"arbiter/internal/platform/pebbledb"
)

// GetAll implements tournament.Store.
func (s *State) GetAll(keys [][]byte) [][]byte {
	values := make([][]byte, len(keys))
	if len(keys) < pebbledb.MinKeysPerIterator {
		for index, key := range keys {
			values[index] = s.Get(key)
		}
		return values
	}
	stateKeys := make([][]byte, len(keys))
	for index, key := range keys {
		stateKeys[index] = toStateKey(key)
	}
	Abort(pebbledb.GetAll(s.getReader(), stateKeys, func(index int, stored []byte) error {
		return Catch(func() { values[index] = s.resolveValue(bytes.Clone(stored)) })
	}))
	return values
}
