package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage"
	"arbiter/internal/tournament"
)

// session is one boot: the time from opening a trusted store until a failure or the end of the process.
// Its goroutines are the Raft loop, the log writer, the applier and two that maintain the data directory.
type session struct {
	*Replica
	id       uint64
	greeting greeting
	store    *storage.Store
	// machine is guarded by the store's Update and View.
	machine *tournament.Machine

	ctx context.Context //nolint:containedctx // Handlers of peers' streams outlive the session and must observe its end.
	end context.CancelCauseFunc

	// inbox holds work for the Raft loop, appends for the log writer and commits for the applier.
	inbox             *queue[func(*loop)]
	appends, commits  *queue[*raftpb.Message]
	writing, applying stopwatch

	proposals proposals
	barriers  barriers
	hashes    hashHistory

	applied        atomic.Pointer[appliedState]
	term, leaderID atomic.Uint64
}

// errMisconfigured ends the process, because no retry can succeed.
var errMisconfigured = errors.New("invalid configuration")

// runSession returns why the session ended.
func (r *Replica) runSession(ctx context.Context, store *storage.Store) error {
	s := &session{
		Replica: r, id: getMemberID(r.options.Name), store: store,
		inbox: newQueue[func(*loop)](), appends: newQueue[*raftpb.Message](), commits: newQueue[*raftpb.Message](),
	}
	s.ctx, s.end = context.WithCancelCause(ctx)
	defer s.end(nil)
	if err := store.View(s.loadState); err != nil {
		return err
	}
	if err := s.recordBoot(); err != nil {
		return err
	}
	if err := s.greetPeers(); err != nil {
		return err
	}
	raftLoop, err := newLoop(s)
	if err != nil {
		return err
	}
	r.session.Store(s)
	r.outage.Store(new("the replica is closing its data directory"))
	var group sync.WaitGroup
	for _, run := range []func() error{
		func() error { return storage.Catch(raftLoop.run) },
		func() error { return s.appends.consume(s.ctx, s.writeLog) },
		func() error { return s.commits.consume(s.ctx, s.applyMessages) },
		func() error { return store.Maintain(s.ctx, r.options.Retention) },
		s.saveProgress,
	} {
		group.Go(func() { s.end(run()) })
	}
	<-s.ctx.Done()
	r.session.Store(nil)
	s.proposals.close()
	s.barriers.close()
	group.Wait()
	return context.Cause(s.ctx)
}

func (s *session) loadState(state *storage.State) {
	members, err := decodeCluster(state.Cluster())
	storage.Abort(err)
	if self := members.find(s.id); self != nil && self.Signer != s.options.Signer.Address() {
		storage.Abort(fmt.Errorf("%w: key has address %s, but member %q has signer %s", errMisconfigured, s.options.Signer, self.Name, self.Signer))
	}
	if err := tournament.NewArchive(s.Domain(), state).CheckFormat(); err != nil {
		storage.Abort(fmt.Errorf("%w: %w", errMisconfigured, err))
	}
	s.machine = tournament.Open(s.Domain(), state)
	s.hashes.add(state.Position())
	s.peers.setMembers(members.Members)
	s.setApplied(s.describeState(state.Position(), members))
}

// recordBoot durably counts this start before any peer can learn of it.
func (s *session) recordBoot() error {
	clusterID := s.applied.Load().cluster.ID
	err := s.directory.Update(func(manifest *storage.Manifest) {
		if manifest.ClusterID != clusterID {
			// The members of a restored cluster keep their names, but count boots and terms from the start.
			manifest.ClusterID, manifest.Peers = clusterID, nil
			s.progress.clear()
		}
		manifest.Boot.Count, manifest.Boot.Nonce = manifest.Boot.Count+1, rand.Uint64()|1
	})
	boot := s.directory.Manifest().Boot
	lastIndex, _ := s.store.Log.LastIndex()
	s.greeting = greeting{
		ClusterID: clusterID,
		Start:     storage.Progress{Boot: boot, Term: s.store.Log.HardState().Term, Index: lastIndex},
	}
	s.proposals.wakeLoop, s.proposals.lastID.Origin = s.inbox.wake, boot.Nonce
	s.barriers.wakeLoop, s.barriers.lastID.Origin = s.inbox.wake, boot.Nonce
	s.barriers.quorumTimeout = s.options.ElectionTimeout*3/2 + probeInterval
	return err
}

// writeLog saves a batch of appends with one fsync, and only then releases the votes and acknowledgements in it.
func (s *session) writeLog(messages []*raftpb.Message) error {
	log := s.store.Log
	for _, message := range messages {
		if snapshot := message.GetSnapshot(); snapshot != nil {
			return &laggingError{leaderID: s.leaderID.Load(), snapshotIndex: snapshot.GetMetadata().GetIndex(), hardState: log.HardState()}
		}
		state := log.HardState()
		if message.GetTerm() != 0 {
			state = storage.HardState{Term: message.GetTerm(), Vote: message.GetVote(), Commit: message.GetCommit()}
		}
		log.Stage(state, message.GetEntries())
	}
	if err := s.writing.measure(log.Sync); err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	for _, message := range messages {
		s.sendAll(message.GetResponses())
	}
	return nil
}

func (s *session) sendAll(messages []*raftpb.Message) {
	for _, message := range messages {
		if message.GetTo() == s.id {
			s.receive(message)
		} else {
			s.peers.send(s, message)
		}
	}
}

func (s *session) receive(message *raftpb.Message) { s.inbox.push(func(l *loop) { l.step(message) }) }

// receiveAfterSync is receive once the writes that Raft has requested so far are durable.
func (s *session) receiveAfterSync(message *raftpb.Message) {
	s.inbox.push(func(*loop) { s.appends.push(&raftpb.Message{Responses: []*raftpb.Message{message}}) })
}
