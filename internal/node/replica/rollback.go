package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// progressSaveInterval bounds how much a replica forgets about its peers in a crash, and the age of a copy of its
// data directory that it cannot recognize by itself.
const progressSaveInterval = 500 * time.Millisecond

var errRolledBack = errors.New("the data directory is older than this replica has been")

// greeting opens a stream of Raft messages.
type greeting struct {
	ClusterID protocol.Hash `json:"clusterId"`
	// Start is what the sender's disk held when its session began.
	Start storage.Progress `json:"start"`
	// IsControl marks the stream whose end means that the sender is gone.
	IsControl bool `json:"control"`
}

// verdict answers a greeting.
type verdict struct {
	// Rollback describes the progress that the sender has lost, or is "".
	Rollback string `json:"rollback"`
}

// progressRecords holds the furthest progress that each peer has shown to this replica.
type progressRecords struct {
	mutex  sync.Mutex
	byName map[string]storage.Progress
}

func newProgressRecords(saved map[string]storage.Progress) *progressRecords {
	records := &progressRecords{byName: map[string]storage.Progress{}}
	maps.Copy(records.byName, saved)
	return records
}

func isBehind(progress, recorded storage.Progress) bool {
	return progress.Term < recorded.Term || (progress.Term == recorded.Term && progress.Index < recorded.Index)
}

// findRollback compares a replica's state at its start with what it had shown before.
func findRollback(start, recorded storage.Progress) string {
	switch {
	case start.Boot == recorded.Boot, start.Boot.RecoveryIndex > recorded.Boot.RecoveryIndex:
		return ""
	case start.Boot.RecoveryIndex < recorded.Boot.RecoveryIndex:
		return fmt.Sprintf("recorded a recovery at entry %d", recorded.Boot.RecoveryIndex)
	case start.Boot.Count <= recorded.Boot.Count:
		return fmt.Sprintf("recorded boot %d before this boot %d", recorded.Boot.Count, start.Boot.Count)
	case isBehind(start, recorded):
		return fmt.Sprintf("recorded term %d and entry %d, but the log ends at term %d and entry %d",
			recorded.Term, recorded.Index, start.Term, start.Index)
	}
	return ""
}

// admit records a peer's boot unless the peer has lost progress.
func (r *progressRecords) admit(name string, start storage.Progress) verdict {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	recorded := r.byName[name]
	rollback := findRollback(start, recorded)
	if rollback == "" && start.Boot != recorded.Boot {
		// Unacknowledged entries can be replaced within a term, so start.Index is no lower bound.
		r.byName[name] = storage.Progress{Boot: start.Boot, Term: start.Term}
	}
	return verdict{rollback}
}

// observe records what a message proves to be on its sender's disk. It returns false if the sender has booted again.
func (r *progressRecords) observe(name string, boot storage.Boot, message *raftpb.Message) bool {
	shown := storage.Progress{Boot: boot}
	switch kind := message.GetType(); {
	case kind == raftpb.MsgAppResp && !message.GetReject():
		shown.Term, shown.Index = message.GetTerm(), message.GetIndex()
	case kind == raftpb.MsgVoteResp, kind == raftpb.MsgHeartbeat:
		shown.Term = message.GetTerm()
	}
	return r.raise(name, shown)
}

func (r *progressRecords) raise(name string, shown storage.Progress) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	recorded := r.byName[name]
	if recorded.Boot == shown.Boot && isBehind(recorded, shown) {
		r.byName[name] = shown
	}
	return recorded.Boot == shown.Boot
}

func (r *progressRecords) clear() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clear(r.byName)
}

func (r *progressRecords) clone() map[string]storage.Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.byName)
}

// greetPeers asks every reachable peer for its verdict, before this replica sends or accepts any Raft message.
func (s *session) greetPeers() error {
	ctx, cancel := context.WithTimeout(s.ctx, s.options.ElectionTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, known := range s.peers.list() {
		group.Go(func() {
			if connection, err := known.dial(); err == nil {
				defer connection.Close()
				// An unreachable peer gives its verdict when the first stream to it opens.
				_, _ = known.openStream(ctx, s, connection, false)
			}
		})
	}
	group.Wait()
	return context.Cause(s.ctx)
}

// saveProgress updates the manifest whenever this replica or a peer has advanced.
func (s *session) saveProgress() error {
	var saved storage.Progress
	for service.Sleep(s.ctx, progressSaveInterval) {
		lastIndex, _ := s.store.Log.LastIndex()
		own, peers := storage.Progress{Term: s.term.Load(), Index: lastIndex}, s.progress.clone()
		if own == saved && maps.Equal(peers, s.directory.Manifest().Peers) {
			continue
		}
		if err := s.directory.Update(func(manifest *storage.Manifest) { manifest.Peers = peers }); err != nil {
			return fmt.Errorf("update the manifest: %w", err)
		}
		saved = own
	}
	return nil
}
