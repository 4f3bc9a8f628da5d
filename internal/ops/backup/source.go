package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/archive"
	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/replica"
	"arbiter/internal/node/replica/certify"
	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	replayBatchSize = 16 << 20
	// maxUncommittedMs is how far a leader may advance arbiter time past the last committed entry.
	maxUncommittedMs = 1000
)

// source is a copy of the old cluster's state.
type source struct {
	domain        *protocol.Domain
	state         *scratchStore
	clusterID     protocol.Hash
	members       []replica.Member
	signerChanges []protocol.SignerChange
	// confirmedRoots were resolved by committed entries.
	confirmedRoots []protocol.Root
	// certificate is the last one that the source's replica knew, unverified, or the zero value.
	certificate protocol.Root
	// hasTail is set if the state includes entries that may be uncommitted.
	// lastLoggedEpoch is the last that they resolve.
	hasTail         bool
	lastLoggedEpoch protocol.Uint64
	// archiveReport is nil unless the source is an archive.
	archiveReport *archive.Report
}

func loadSource(ctx context.Context, options *RestoreOptions, state *scratchStore) (*source, error) {
	s := &source{domain: options.Domain, state: state}
	if archive.IsURL(options.SourcePath) {
		return s, s.loadArchive(ctx, options)
	}
	if options.UntilIndex != 0 || options.ClusterID != (protocol.Hash{}) {
		return nil, errors.New("--until-index and --cluster-id apply only to the URL of an archive")
	}
	info, err := os.Stat(options.SourcePath)
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		if _, err := os.Stat(filepath.Join(options.SourcePath, s.domain.GenesisHash.Hex())); err == nil {
			path, _ := filepath.Abs(options.SourcePath) // It only completes the message.
			return nil, fmt.Errorf("it is an archive: pass it as file://%s", path)
		}
		s.confirmedRoots = listConfirmedRoots(options)
		s.certificate = certify.ReadLastCertificate(options.SourcePath)
		return s, s.loadDirectory(options.SourcePath, options.CommittedOnly)
	}
	return s, s.loadFile(options.SourcePath)
}

func (s *source) checkState(genesisHash protocol.Hash) error {
	if genesisHash != s.domain.GenesisHash {
		return fmt.Errorf("its genesis is %s, expected %s", genesisHash, s.domain.GenesisHash)
	}
	return tournament.NewArchive(s.domain, s.state).CheckFormat()
}

func (s *source) loadFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	replayer, err := s.loadBackup(file)
	if err == nil {
		s.setMembership(replayer.GetMembers())
	}
	return err
}

func (s *source) loadBackup(input io.Reader) (*replica.Replayer, error) {
	snapshot, certificate, err := storage.ReadBackup(input, s.state.Set)
	if err != nil {
		return nil, err
	}
	s.certificate = certificate
	if err := s.checkState(snapshot.GenesisHash); err != nil {
		return nil, err
	}
	return replica.NewReplayer(s.domain, s.state, snapshot.Position, snapshot.Cluster)
}

func (s *source) loadDirectory(path string, committedOnly bool) error {
	directory, err := storage.OpenDirectory(vfs.Default, path)
	if err != nil {
		return err
	}
	defer directory.Close()
	directory.StopWaiting()
	manifest := directory.Manifest()
	if manifest.UntrustedReason != "" {
		return fmt.Errorf("its replica has rejected it: %s", manifest.UntrustedReason)
	}
	// A copy is as good a source as a backup of its age.
	if err := directory.Verify(); err != nil && !errors.Is(err, storage.ErrCopied) {
		return err
	}
	store, err := directory.OpenStore()
	if err != nil {
		return err
	}
	defer store.Close()
	return store.View(func(state *storage.State) {
		for key, value := range state.Scan(nil, nil) {
			s.state.Set(key, value)
		}
		storage.Abort(s.checkState(manifest.GenesisHash))
		s.replayLog(scanEntries(store.Log, state.Position().Index+1), state.Cluster(), committedOnly)
	})
}

// replayLog applies the entries after the flushed state. It must run under storage.Catch.
func (s *source) replayLog(entries iter.Seq[decodedEntry], clusterRecord []byte, committedOnly bool) {
	committedMs := findCommittedTime(entries)
	replayer, err := replica.NewReplayer(s.domain, s.state, storage.Position{}, clusterRecord)
	storage.Abort(err)
	var memberChanges []*raftpb.Entry
	var tail []decodedEntry
	for entry := range entries {
		if len(tail) == 0 && entry.nowMs < committedMs {
			storage.Abort(replayer.ApplyEntry(entry.Entry))
			continue
		}
		if committedOnly {
			break
		}
		if entry.GetType() == raftpb.EntryConfChange {
			memberChanges = append(memberChanges, entry.Entry)
		}
		for index := range entry.commands {
			storage.Abort(entry.commands[index].CheckSupported())
		}
		tail = append(tail, entry)
	}
	s.hasTail = len(tail) > 0
	s.replayTail(tail)
	// The removal of a member also revokes its certificate.
	replayer, err = replica.NewReplayer(s.domain, s.state, storage.Position{}, encodeMembers(replayer.GetMembers()))
	storage.Abort(err)
	for _, change := range memberChanges {
		storage.Abort(replayer.ApplyEntry(change))
	}
	s.setMembership(replayer.GetMembers())
}

func encodeMembers(members *membership.Record) []byte {
	encoded, err := members.Encode()
	storage.Abort(err)
	return encoded
}

func (s *source) setMembership(members *membership.Record) {
	s.clusterID, s.members, s.signerChanges = members.ClusterID, members.Members, members.GetSignerChanges()
}

// findCommittedTime returns an arbiter time before which every entry was committed. A replica doesn't save its
// commit index, but the time of the last entry bounds it.
func findCommittedTime(entries iter.Seq[decodedEntry]) uint64 {
	lastMs := uint64(maxUncommittedMs)
	for entry := range entries {
		lastMs = max(lastMs, entry.nowMs)
	}
	return lastMs - maxUncommittedMs
}

type decodedEntry struct {
	*raftpb.Entry
	nowMs    uint64
	commands []tournament.Command
}

func scanEntries(log *raftlog.Log, firstIndex uint64) iter.Seq[decodedEntry] {
	return func(yield func(decodedEntry) bool) {
		lastIndex, err := log.LastIndex()
		storage.Abort(err)
		for index := firstIndex; index <= lastIndex; {
			entries, err := log.Entries(index, lastIndex+1, replayBatchSize)
			storage.Abort(err)
			for _, entry := range entries {
				nowMs, commands, err := replica.DecodeCommands(entry)
				storage.Abort(err)
				if !yield(decodedEntry{entry, nowMs, commands}) {
					return
				}
			}
			index += uint64(len(entries))
		}
	}
}
