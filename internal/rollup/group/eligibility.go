package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group/grouppb"
)

// The host cannot tell a rolled-back volume from a crash unless it reaches a peer that saw the later state. The seals
// are a second record: a majority had stored each sealed block. So from the opening of its log until it has caught up
// with a majority, a node elects and follows only a log with the last sealed block. A majority that lacks it
// includes a rolled-back member, so it elects nobody, and waits for the member with the block.
//
// An intact majority always has an eligible member, because its most recent log has every committed block. Members
// that have caught up check nothing, so a false seal cannot prevent their election of a new sequencer.

// sealTimeout is the time for which a node that reaches a candidate waits for the arbiter's summary. It starts with
// that contact, because a partition that ends reconnects the replicas too.
const sealTimeout = 5 * time.Second

var errSealUnknown = errors.New("no replica has reported the last seal")

// Seals holds the last blocks of the arbiter's sealed and resolved epochs.
type Seals struct{ SealedBlock, ResolvedBlock uint64 }

func (s *Seals) checkLength(lastBlock uint64) error {
	if s == nil {
		return errSealUnknown
	}
	if lastBlock < s.SealedBlock {
		return fmt.Errorf("block %d is sealed and the log ends at block %d: "+
			"waiting for a rollup node that has it, or see arbiter rollup promote --help", s.SealedBlock, lastBlock)
	}
	return nil
}

// memberStatuses holds the last answer of each member by name. It is safe for concurrent use.
type memberStatuses struct {
	// byName maps a name to its memberAnswer. A failed request deletes it.
	byName sync.Map
}

type memberAnswer struct {
	status *grouppb.Status
	// firstAt is the time of the first answer after the last failure.
	firstAt time.Time
}

// setStatus must not be called concurrently for one name. status is nil after a failure.
func (m *memberStatuses) setStatus(name string, status *grouppb.Status) {
	if status == nil {
		m.byName.Delete(name)
		return
	}
	m.byName.Store(name, memberAnswer{status: status, firstAt: time.Now().Add(-m.getContactDuration(name))})
}

// getContactDuration returns the time for which the named member has answered every request.
func (m *memberStatuses) getContactDuration(name string) time.Duration {
	if answer, exists := m.byName.Load(name); exists {
		return time.Since(answer.(memberAnswer).firstAt)
	}
	return 0
}

func (m *memberStatuses) cloneStatuses() map[string]*grouppb.Status {
	statuses := map[string]*grouppb.Status{}
	for name, answer := range m.byName.Range {
		statuses[name.(string)] = answer.(memberAnswer).status
	}
	return statuses
}

// mayBeRolledBack reports whether the log may have been rolled back. The creator of a log had the best available copy.
func (l *Log) mayBeRolledBack() bool {
	_, err := l.host.GetServingIncarnation()
	return err != nil && !l.isCreator.Load() && l.name != loneName
}

// listCandidates returns this node and the host's peers, which include members that the log does not list yet.
func (l *Log) listCandidates() []string {
	names := []string{l.name}
	for _, peer := range l.host.GetPeers().List() {
		names = append(names, peer.Name)
	}
	return names
}

// watchMemberStatuses supplies checkCandidate until ctx ends. A silent member delays no request to another.
func (l *Log) watchMemberStatuses(ctx context.Context) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	var pendingNames sync.Map
	for service.Sleep(ctx, retryInterval) {
		if !l.mayBeRolledBack() {
			l.statuses.byName.Clear()
			continue
		}
		for _, name := range l.listCandidates() {
			if _, isPending := pendingNames.LoadOrStore(name, true); !isPending {
				requests.Go(func() {
					defer pendingNames.Delete(name)
					ctx, cancel := context.WithTimeout(ctx, statusTimeout)
					defer cancel()
					l.statuses.setStatus(name, l.requestStatus(ctx, name))
				})
			}
		}
	}
	return nil
}

// canCampaign is consensus.Options.CanCampaign.
func (l *Log) canCampaign() bool { return l.checkCandidate(l.name) == nil }

// canVoteFor is consensus.Options.CanVoteFor.
func (l *Log) canVoteFor(candidateID uint64) bool {
	var name string
	if candidate := l.host.GetPeers().Find(candidateID); candidate != nil {
		name = candidate.Name
	}
	return l.checkCandidate(name) == nil
}

// canFollow is consensus.Options.CanFollow. A suspended leader resumes without an election, so it needs the same check
// as a candidate, unless it has a majority without this node.
func (l *Log) canFollow(leaderID uint64) bool {
	members := l.host.GetState().Members
	if !members.IsVoter(l.host.GetID()) || l.canVoteFor(leaderID) {
		return true
	}
	readyCount := 0
	for name, status := range l.statuses.cloneStatuses() {
		if name != l.name && status.GetReady() && status.GetVoting() {
			readyCount++
		}
	}
	return readyCount >= members.GetMajority()
}

// checkCandidate returns nil if this node may help to elect the named one.
func (l *Log) checkCandidate(name string) error {
	if !l.mayBeRolledBack() {
		return nil
	}
	statuses := l.statuses.cloneStatuses()
	seals := l.options.GetSeals()
	isSealKnown := seals != nil
	if !isSealKnown {
		if l.statuses.getContactDuration(name) < sealTimeout {
			return errSealUnknown
		}
		seals = &Seals{SealedBlock: l.options.GetReportedBlock()}
		for member := range getMemberAddresses(l.host.GetState().Members) {
			seals.SealedBlock = max(seals.SealedBlock, statuses[member].GetSealedBlock())
		}
	}
	lastBlock := l.lastBlock.Load()
	if name != l.name {
		// An earlier version reports only its executed block.
		lastBlock = cmp.Or(statuses[name].GetLastBlock(), statuses[name].GetExecutedBlock())
	}
	if lastBlock >= seals.ResolvedBlock && l.isLongestChain(lastBlock, statuses) {
		return nil
	}
	if !isSealKnown && name == l.name {
		return fmt.Errorf("%w, and not all rollup nodes have answered", errSealUnknown)
	}
	return seals.checkLength(lastBlock)
}

// isLongestChain reports whether every member answers, and none has executed a block after lastBlock. No better copy
// exists then, so neither a false seal nor an outage of the arbiter keeps a complete group from starting.
func (l *Log) isLongestChain(lastBlock uint64, statuses map[string]*grouppb.Status) bool {
	for name := range getMemberAddresses(l.host.GetState().Members) {
		if statuses[name] == nil || statuses[name].GetExecutedBlock() > lastBlock {
			return false
		}
	}
	return true
}

// readLastBlock returns the last block in the node's log, which need not be committed, or 0 if the log is unreadable.
func (l *Log) readLastBlock() uint64 {
	current, err := l.host.GetIncarnation()
	if err != nil {
		return 0
	}
	store := current.GetStore()
	seed := new(grouppb.Seed)
	viewErr := store.View(func(state *storage.State) {
		// A leader can replace the entries during this read, which must not fail the store.
		err = storage.Catch(func() { readSeed(seed, state, store.Log, math.MaxInt64, 0) })
	})
	if errors.Join(viewErr, err) != nil {
		return 0
	}
	return seed.GetLastBlock()
}

// watchLastBlock updates lastBlock until ctx ends, so that no status waits for the log's disk.
func (l *Log) watchLastBlock(ctx context.Context) error {
	for ctx.Err() == nil {
		l.lastBlock.Store(l.readLastBlock())
		service.Sleep(ctx, retryInterval)
	}
	return nil
}

// explainIneligibility returns nil unless the seals keep a running log from campaigning.
func (l *Log) explainIneligibility() error {
	if _, err := l.host.GetIncarnation(); err != nil {
		return err
	}
	return l.checkCandidate(l.name)
}
