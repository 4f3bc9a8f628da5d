package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"
	"google.golang.org/protobuf/proto"

	"arbiter/internal/node/storage/record"
	"arbiter/protocol"
)

const (
	formatVersion = 1
	// encodingBufferSize fits a processor's cache.
	encodingBufferSize = 256 << 10

	headKey           = "head"
	logDirectory      = "log"
	snapshotDirectory = "snapshots"
	replacesDirectory = "replaces"

	segmentKeyFormat  = "%020d-%020d-%d"
	snapshotKeyFormat = "%020d-%d"
)

// entryID identifies a log entry. Checksum covers its data, and is 0 if the writer had only a snapshot of it.
type entryID struct {
	Index    uint64 `json:"index"`
	Term     uint64 `json:"term"`
	Checksum uint32 `json:"checksum"`
}

func identifyEntry(entry *raftpb.Entry) entryID {
	return entryID{entry.GetIndex(), entry.GetTerm(), record.ComputeChecksum(entry.GetData())}
}

// conflictsWith reports whether two entries with one index belong to different histories.
func (id entryID) conflictsWith(other entryID) bool {
	return id.Term != other.Term || (id.Checksum != other.Checksum && id.Checksum != 0 && other.Checksum != 0)
}

// head is the one record of the object headKey, and the first record of a segment. One record per entry follows there.
type head struct {
	Version   int           `json:"version"`
	ClusterID protocol.Hash `json:"clusterId"`
	Last      entryID       `json:"last"`
	// WrittenAt is the writer's wall-clock time. Reports show it, and a writer recognizes a head by it.
	WrittenAt time.Time `json:"writtenAt"`
	// LogSize is the total size of all segments so far, including pruned ones.
	LogSize int64 `json:"logSize"`
	// HasBacklog means that the writer had more than minSegmentSize to write, and goes on at once.
	HasBacklog bool `json:"hasBacklog,omitzero"`

	// Only a segment has the other fields. Previous precedes its first entry. StateHash is that after Last, or zero if
	// the writer's state was further ahead, in which case Certificate is zero too.
	Previous    entryID       `json:"previous,omitzero"`
	StateHash   protocol.Hash `json:"stateHash,omitzero"`
	Certificate protocol.Root `json:"certificate,omitzero"`
}

func encodeSegment(output io.Writer, header head, entries []*raftpb.Entry) error {
	header.Version = formatVersion
	encoded, err := json.Marshal(header)
	if err != nil {
		return err
	}
	encoded = record.Append(nil, encoded)
	for _, entry := range entries {
		if len(encoded) >= encodingBufferSize {
			if _, err := output.Write(encoded); err != nil {
				return err
			}
			encoded = encoded[:0]
		}
		encoded = record.AppendWith(encoded, func(buffer []byte) []byte {
			buffer, _ = proto.MarshalOptions{}.MarshalAppend(buffer, entry) // An entry has no required field.
			return buffer
		})
	}
	_, err = output.Write(encoded)
	return err
}

func decodeHead(input io.Reader, clusterID protocol.Hash) (header head, err error) {
	encoded, err := record.Read(input)
	if err != nil {
		return header, err
	}
	if err := json.Unmarshal(encoded, &header); err != nil {
		return header, fmt.Errorf("%w: %w", record.ErrDamaged, err)
	}
	if header.Version != formatVersion {
		return header, fmt.Errorf("the archive has format %d, expected %d", header.Version, formatVersion)
	}
	if header.ClusterID != clusterID {
		return header, fmt.Errorf("%w: it belongs to cluster %s", record.ErrDamaged, header.ClusterID)
	}
	return header, nil
}

// clusterStore is the objects of one cluster.
type clusterStore struct {
	store
	clusterID protocol.Hash
}

func (s store) selectCluster(genesisHash, clusterID protocol.Hash) clusterStore {
	return clusterStore{s.selectDirectory(genesisHash.Hex()).selectDirectory(clusterID.Hex()), clusterID}
}

// readHead returns the zero value if there is none.
func (s clusterStore) readHead(ctx context.Context) (head, error) {
	content, err := s.openObject(ctx, headKey)
	if gcerrors.Code(err) == gcerrors.NotFound {
		return head{}, nil
	} else if err != nil {
		return head{}, fmt.Errorf("read %s: %w", headKey, err)
	}
	defer content.Close()
	decoded, err := decodeHead(content, s.clusterID)
	if err != nil {
		return head{}, fmt.Errorf("read %s: %w", headKey, err)
	}
	return decoded, nil
}

// putSegment writes a head if entries is empty.
func (s clusterStore) putSegment(ctx context.Context, key string, header head, entries []*raftpb.Entry) error {
	header.ClusterID, header.WrittenAt = s.clusterID, cmp.Or(header.WrittenAt, time.Now()).UTC()
	encode := func(output io.Writer) error { return encodeSegment(output, header, entries) }
	return s.writeObject(ctx, key, maxSegmentPartCount, encode)
}

// object is a segment or a snapshot, as its key describes it. A snapshot's firstIndex is 0.
type object struct {
	key                         string
	firstIndex, lastIndex, term uint64
	size                        int64
	modifiedAt                  time.Time
}

func formatSegmentKey(firstIndex uint64, last entryID) string {
	return logDirectory + "/" + fmt.Sprintf(segmentKeyFormat, firstIndex, last.Index, last.Term)
}

func formatSnapshotKey(index, term uint64) string {
	return snapshotDirectory + "/" + fmt.Sprintf(snapshotKeyFormat, index, term)
}

// parseObject reports whether listed is a segment or a snapshot. A directory also holds unfinished uploads.
func parseObject(directory string, listed *blob.ListObject) (parsed object, isValid bool) {
	o := object{key: directory + "/" + listed.Key, size: listed.Size, modifiedAt: listed.ModTime}
	// After an error, the formatted key differs.
	if directory == snapshotDirectory {
		_, _ = fmt.Sscanf(listed.Key, "%d-%d", &o.lastIndex, &o.term)
		return o, o.key == formatSnapshotKey(o.lastIndex, o.term)
	}
	_, _ = fmt.Sscanf(listed.Key, "%d-%d-%d", &o.firstIndex, &o.lastIndex, &o.term)
	return o, o.key == formatSegmentKey(o.firstIndex, entryID{Index: o.lastIndex, Term: o.term})
}

// listDirectory returns the segments or the snapshots in the order of their indexes, and all other objects.
func (s clusterStore) listDirectory(ctx context.Context, directory string) (valid, others []object, err error) {
	listed, err := s.selectDirectory(directory).listObjects(ctx)
	for _, item := range listed {
		if parsed, isValid := parseObject(directory, item); isValid {
			valid = append(valid, parsed)
		} else {
			others = append(others, parsed)
		}
	}
	slices.SortFunc(valid, func(a, b object) int { return cmp.Compare(a.key, b.key) })
	return valid, others, err
}
