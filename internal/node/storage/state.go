package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/node/storage/record"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// Position identifies the state after one log entry.
type Position struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	// StateHash chains the writes of all entries up to Index.
	StateHash protocol.Hash `json:"stateHash"`
}

// State implements tournament.Store. It can be written inside Store.Update, and read inside Update and Store.View.
type State struct {
	reader
	db       *database
	batch    *pebble.Batch
	position Position
	// writtenSize and deleteCount grow until maintenance flushes and compacts Pebble.
	writtenSize, deleteCount int
	// writeCount is the number of keys that have been set or deleted since the store was opened.
	writeCount uint64

	// entryData is the extent of the data of the entry that is being applied.
	entryData raftlog.Extent
	hasher    StateHasher
	// bodyKeys lists the keys that refer to entryData.
	bodyKeys codec.Codec
}

// getReader includes the writes of a running Update. Their batch is indexed only once it is read, which a flood of
// proposals never does.
func (s *State) getReader() pebble.Reader {
	db := s.db.waitForCommits()
	if s.batch == nil || s.batch.Empty() {
		return db
	}
	if !s.batch.Indexed() {
		s.replaceBatch(db.NewIndexedBatch())
	}
	return s.batch
}

// replaceBatch moves the writes of the running Update to an empty batch.
func (s *State) replaceBatch(empty *pebble.Batch) {
	previous := s.batch
	s.batch = empty
	Abort(errors.Join(empty.Apply(previous, nil), previous.Close()))
}

// Reserve implements tournament.Store. A batch that grows by doubling allocates two to four times its final size.
func (s *State) Reserve(byteCount int) {
	// slackSize covers the keys, and the later writes of the same Update.
	const slackSize = 2 << 20
	// Below the present size, one doubling suffices.
	if size := s.batch.Len(); byteCount > max(size, slackSize) {
		s.replaceBatch(s.db.pebble.NewIndexedBatchWithSize(size + byteCount + slackSize))
	}
}

// ApplyEntry calls apply, which makes the writes of one committed entry, and advances the position.
func (s *State) ApplyEntry(index uint64, data []byte, apply func()) Position {
	entryData, term, err := s.log.LocateData(index)
	Abort(err)
	s.entryData = entryData
	s.hasher.Start(s.position.StateHash)
	s.bodyKeys = codec.NewEncoder(s.bodyKeys.Encoded()[:0])
	apply()
	if keys := s.bodyKeys.Encoded(); len(keys) > 0 {
		Abort(s.batch.Set(newBodiesKey(entryData.Segment, index), keys, nil))
	}
	s.writtenSize += len(data) + s.hasher.hashedSize
	s.position = Position{Index: index, Term: term, StateHash: s.hasher.Sum()}
	return s.position
}

func newBodiesKey(segment, index uint64) []byte {
	return append([]byte{prefixBodies}, record.EncodeIntegers(segment, index)...)
}

// Set implements tournament.Store.
func (s *State) Set(key, value []byte) {
	s.hasher.AddSet(key, value)
	s.writeCount++
	setTagged(s.batch, key, tagInline, value)
}

// SetBodyAt implements tournament.Store. It saves a reference to the entry's data, unless offset is 0.
func (s *State) SetBodyAt(key, encoded []byte, offset int) {
	if offset == 0 {
		s.Set(key, encoded)
		return
	}
	start := s.entryData.Offset + uint64(offset)
	checksum := s.hasher.AddBody(key, encoded)
	s.writeCount++
	reference := record.EncodeIntegers(s.entryData.Segment, start, uint64(len(encoded)), checksum)
	setTagged(s.batch, key, tagReference, reference)
	s.bodyKeys.Elements(&key, 1)
}

// Delete implements tournament.Store.
func (s *State) Delete(key []byte) {
	s.hasher.AddDelete(key)
	s.deleteCount++
	s.writeCount++
	Abort(s.batch.Delete(toStateKey(key), nil))
}

// Cluster returns the replica's own replicated record.
func (s *State) Cluster() []byte { return s.getStored(clusterKey) }

// SetCluster replaces the replica's own replicated record.
func (s *State) SetCluster(record []byte) {
	s.hasher.AddCluster(record)
	Abort(s.batch.Set(clusterKey, record, nil))
}

// Position returns the last applied entry.
func (s *State) Position() Position { return s.position }

func setTagged(batch *pebble.Batch, key []byte, tag byte, value []byte) {
	operation := batch.SetDeferred(1+len(key), 1+len(value))
	operation.Key[0] = prefixState
	operation.Value[0] = tag
	copy(operation.Key[1:], key)
	copy(operation.Value[1:], value)
	Abort(operation.Finish())
}

func setPosition(batch *pebble.Batch, position Position) {
	Abort(batch.Set(positionKey, append(position.StateHash[:],
		record.EncodeIntegers(position.Index, position.Term)...), nil))
}
