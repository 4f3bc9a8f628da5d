package consensus

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage"
	"arbiter/protocol"
)

// progressSaveInterval bounds how much a replica forgets about its peers in a crash.
const progressSaveInterval = 500 * time.Millisecond

// progressRecords holds the furthest progress that each peer has shown to this replica. It is safe for concurrent use.
type progressRecords struct {
	mutex    sync.Mutex
	byName   map[string]storage.Progress
	evidence map[string]storage.Evidence
}

func newProgressRecords(saved storage.Manifest) *progressRecords {
	records := &progressRecords{byName: map[string]storage.Progress{}, evidence: map[string]storage.Evidence{}}
	maps.Copy(records.byName, saved.Peers)
	maps.Copy(records.evidence, saved.Evidence)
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

// admitBoot records a peer's boot, or describes the progress that the peer has lost.
func (r *progressRecords) admitBoot(name string, start storage.Progress) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	recorded := r.byName[name]
	rollback := findRollback(start, recorded)
	if rollback == "" && start.Boot != recorded.Boot {
		// Unacknowledged entries can be replaced within a term, so start.Index is no lower bound.
		r.byName[name] = storage.Progress{Boot: start.Boot, Term: start.Term}
	}
	return rollback
}

// setDurableIndex adds the leader's last durable entry of its term to an append or a heartbeat, in the field Vote,
// which Raft does not use there. Whoever learns of a commit thus also learns whether that counted the leader's disk.
func setDurableIndex(message *raftpb.Message, leader *raftNode) {
	if lastIndex, _ := leader.log.LastIndex(); leader.hasDurableEntry(lastIndex, message.GetTerm()) {
		message.Vote = &lastIndex
	}
}

// observeMessage records what a message proves to be on its sender's disk.
// It returns false if the sender has booted again.
func (r *progressRecords) observeMessage(name string, boot storage.Boot, message *raftpb.Message) bool {
	shown := storage.Progress{Boot: boot}
	var mac protocol.Hash
	switch kind := message.GetType(); {
	case kind == raftpb.MsgAppResp && !message.GetReject():
		shown.Term, shown.Index = message.GetTerm(), message.GetIndex()
	case (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) && message.GetVote() != 0:
		shown.Term, shown.Index = message.GetTerm(), message.GetVote()
		mac = readAttachedMAC(message)
	case kind == raftpb.MsgVoteResp, kind == raftpb.MsgHeartbeat:
		shown.Term = message.GetTerm()
	}
	isCurrentBoot := r.advanceProgress(name, shown)
	if isCurrentBoot && mac != (protocol.Hash{}) {
		r.setEvidence(name, storage.Evidence{Progress: shown, MAC: mac})
	}
	return isCurrentBoot
}

func (r *progressRecords) advanceProgress(name string, shown storage.Progress) bool {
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
	clear(r.evidence)
}

func (r *progressRecords) clone() map[string]storage.Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.byName)
}

// setEvidence keeps the furthest evidence of a boot, because pings and the two streams are not ordered.
func (r *progressRecords) setEvidence(name string, evidence storage.Evidence) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if recorded := r.evidence[name]; recorded.Boot != evidence.Boot || !isBehind(evidence.Progress, recorded.Progress) {
		r.evidence[name] = evidence
	}
}

func (r *progressRecords) cloneEvidence() map[string]storage.Evidence {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.evidence)
}
