package pebbledb

import (
	"bytes"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

const (
	// MinKeysPerIterator is about the number of reads that pays for an iterator and a goroutine.
	MinKeysPerIterator = 16
	maxIteratorCount   = 8
)

// GetAll passes the index and the value of each key that exists to visit, which must not retain the value. It divides
// the sorted keys between goroutines, which have all ended when it returns. The comparer must be the default one.
func GetAll(reader pebble.Reader, keys [][]byte, visit func(index int, value []byte) error) error {
	sortedIndexes := make([]int, len(keys))
	for index := range keys {
		sortedIndexes[index] = index
	}
	slices.SortFunc(sortedIndexes, func(a, b int) int { return bytes.Compare(keys[a], keys[b]) })
	iteratorCount := min(max(len(keys)/MinKeysPerIterator, 1), len(keys), maxIteratorCount, runtime.GOMAXPROCS(0))
	// All iterators are created before any is used, because their creation can change a batch.
	iterators := make([]*pebble.Iterator, iteratorCount)
	for number := range iterators {
		// Without the last level's filters, each missing key costs the read of a block.
		iterator, err := reader.NewIter(&pebble.IterOptions{UseL6Filters: len(keys) >= MinKeysPerIterator})
		if err != nil {
			return err
		}
		defer iterator.Close()
		iterators[number] = iterator
	}
	var readers errgroup.Group
	for number, iterator := range iterators {
		indexes := sortedIndexes[number*len(keys)/iteratorCount : (number+1)*len(keys)/iteratorCount]
		readers.Go(func() error { return visitKeys(iterator, keys, indexes, visit) })
	}
	return readers.Wait()
}

// visitKeys uses one iterator, which keeps its tables open between the keys.
func visitKeys(iterator *pebble.Iterator, keys [][]byte, indexes []int, visit func(int, []byte) error) error {
	for _, index := range indexes {
		// With the default comparer, a key's prefix is the whole key.
		if !iterator.SeekPrefixGE(keys[index]) {
			if err := iterator.Error(); err != nil {
				return err
			}
			continue
		}
		value, err := iterator.ValueAndErr()
		if err == nil {
			err = visit(index, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
