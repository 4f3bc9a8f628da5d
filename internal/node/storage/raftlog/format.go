package raftlog

import (
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage/record"
)

// HardState is the Raft state that survives a restart.
type HardState struct{ Term, Vote, Commit uint64 }

// logRecord is the payload of one record in a segment: a kind, three integers and the entry's data.
type logRecord struct {
	kind   uint64
	fields [3]uint64
	data   []byte
}

const (
	// kindSegmentStart is the first record of a segment. Its field is the valid size of the previous segment.
	kindSegmentStart = iota + 1
	// kindHardState has the fields term, vote and commit index.
	kindHardState
	// kindEntry has the fields index, term and entry type. It replaces all earlier entries from its index on.
	kindEntry

	logHeaderSize = 4 * 8
	// entryDataOffset is the distance from the start of an entry's record to its data.
	entryDataOffset = record.HeaderSize + logHeaderSize
	// hardStateRecordSize is the size of the record that ends each write.
	hardStateRecordSize = record.HeaderSize + logHeaderSize
)

func newHardStateRecord(state HardState) logRecord {
	return logRecord{kind: kindHardState, fields: [3]uint64{state.Term, state.Vote, state.Commit}}
}

func newEntryRecord(entry *raftpb.Entry) logRecord {
	return logRecord{kindEntry, [3]uint64{entry.GetIndex(), entry.GetTerm(), uint64(entry.GetType())}, entry.GetData()}
}

func (r logRecord) toEntry() *raftpb.Entry {
	return &raftpb.Entry{
		Index: &r.fields[0], Term: &r.fields[1], Type: raftpb.EntryType(r.fields[2]).Enum(), Data: r.data,
	}
}

func (r logRecord) appendTo(buffer []byte) []byte {
	return record.Append(buffer, record.EncodeIntegers(r.kind, r.fields[0], r.fields[1], r.fields[2]), r.data)
}

func decodeLogRecord(payload []byte) (r logRecord, err error) {
	headerSize := min(len(payload), logHeaderSize)
	r.data = payload[headerSize:]
	err = record.DecodeIntegers(payload[:headerSize], &r.kind, &r.fields[0], &r.fields[1], &r.fields[2])
	return r, err
}

// logBounds tells missing data from data that was never synced. It is overwritten in place within one sector.
type logBounds struct {
	// firstSegment holds the entry after baseIndex. Earlier segments remain only for the bodies in them.
	firstSegment, baseIndex, baseTerm uint64
	// The log is known to have been synced up to syncedSize bytes of syncedSegment.
	syncedSegment, syncedSize uint64
}

func (b *logBounds) encode() []byte {
	return record.Append(nil, record.EncodeIntegers(b.firstSegment, b.baseIndex, b.baseTerm, b.syncedSegment,
		b.syncedSize))
}

func (b *logBounds) decode(payload []byte) error {
	return record.DecodeIntegers(payload, &b.firstSegment, &b.baseIndex, &b.baseTerm, &b.syncedSegment, &b.syncedSize)
}
