package storage

import (
	"bytes"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

const (
	// minKeysPerIterator is about the number of reads that pays for an iterator and a goroutine.
	minKeysPerIterator = 16
	maxIteratorCount   = 8
)

// GetAll implements tournament.Store. It divides the sorted keys between goroutines, which only read, and which have
// all ended when it returns.
func (s *State) GetAll(keys [][]byte) [][]byte {
	values := make([][]byte, len(keys))
	if len(keys) < minKeysPerIterator {
		for index, key := range keys {
			values[index] = s.Get(key)
		}
		return values
	}
	sortedIndexes := make([]int, len(keys))
	for index := range keys {
		sortedIndexes[index] = index
	}
	slices.SortFunc(sortedIndexes, func(a, b int) int { return bytes.Compare(keys[a], keys[b]) })
	iteratorCount := min(len(keys)/minKeysPerIterator, maxIteratorCount, runtime.GOMAXPROCS(0))
	// All iterators are created before any is used, because their creation can change the running batch.
	iterators := make([]*pebble.Iterator, iteratorCount)
	for number := range iterators {
		iterator, err := s.getReader().NewIter(nil)
		Abort(err)
		defer iterator.Close()
		iterators[number] = iterator
	}
	var readers errgroup.Group
	for number, iterator := range iterators {
		indexes := sortedIndexes[number*len(keys)/iteratorCount : (number+1)*len(keys)/iteratorCount]
		readValues := func() {
			for _, index := range indexes {
				values[index] = s.seekValue(iterator, keys[index])
			}
		}
		readers.Go(func() error { return Catch(readValues) })
	}
	Abort(readers.Wait())
	return values
}

// seekValue is Get through an iterator, which keeps its tables open between calls.
func (r *reader) seekValue(iterator *pebble.Iterator, key []byte) []byte {
	// With the default comparer, a key's prefix is the whole key.
	if !iterator.SeekPrefixGE(toStateKey(key)) {
		Abort(iterator.Error())
		return nil
	}
	stored, err := iterator.ValueAndErr()
	Abort(err)
	return r.resolveValue(bytes.Clone(stored))
}
