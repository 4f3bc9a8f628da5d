package replica

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

const pingInterval = 100 * time.Millisecond

// pingMethod exchanges two replicas' health and state hashes.
var pingMethod = transport.Method[report, report]{Name: "/arbiter.Peer/Ping", Role: pki.RoleReplica}

// report describes its sender. It is zero while the sender has no session.
type report struct {
	storage.Position
	ClusterID protocol.Hash `json:"clusterId"`
	Boot      storage.Boot  `json:"boot"`
	Address   string        `json:"address"`
	IsReady   bool          `json:"ready"`
	// Compared is set in an answer: the sender's state at the lower of the two replicas' indexes, if it knows that.
	Compared storage.Position `json:"compared"`
}

func (r *Replica) newReport() (report, *session) {
	s, err := r.getSession()
	if err != nil {
		return report{}, nil
	}
	applied := s.applied.Load()
	own := report{Position: applied.Position, ClusterID: applied.cluster.ID, Boot: s.greeting.Start.Boot, IsReady: r.CheckReady() == nil}
	if self := applied.cluster.find(s.id); self != nil {
		own.Address = self.Address
	}
	return own, s
}

func (r *Replica) answerPing(ctx context.Context, caller report) (report, error) {
	own, s := r.newReport()
	if caller.Index > own.Index && caller.Address != "" && (s == nil || caller.ClusterID == own.ClusterID) {
		// The caller can be a member whose addition this replica has yet to learn from it.
		r.peers.add(getCallerName(ctx), caller.Address)
	}
	if s != nil {
		own.Compared = s.hashes.find(min(own.Index, caller.Index))
	}
	return own, nil
}

func (p *peer) pingUntilTimeout(ctx context.Context, connection *grpc.ClientConn) {
	timeout := 3 * p.replica.options.ElectionTimeout
	for isRunning := true; isRunning; isRunning = service.Sleep(ctx, pingInterval) {
		own, s := p.replica.newReport()
		start := time.Now()
		callContext, cancel := context.WithTimeout(ctx, timeout)
		answer, err := pingMethod.Call(callContext, connection, own)
		cancel()
		elapsed := time.Since(start)
		if err == nil && s != nil && answer.Index != 0 {
			err = p.checkAnswer(s, &answer)
		}
		if err == nil {
			p.recordAnswer(&answer, elapsed)
			continue
		}
		if p.report.Store(nil); !p.isFailureLogged && ctx.Err() == nil {
			p.isFailureLogged = true
			p.replica.options.Logger.Warn("peer is unreachable", "peer", p.name, "address", p.address, "error", err)
		}
		if elapsed >= timeout {
			return
		}
	}
}

func (p *peer) checkAnswer(s *session, answer *report) error {
	if err := s.checkClusterID(answer.ClusterID); err != nil {
		return err
	}
	// A replica applies only entries that are on its own disk. This is how followers learn a leader's progress.
	s.progress.raise(p.name, storage.Progress{Boot: answer.Boot, Term: answer.Term, Index: answer.Index})
	if err := s.hashes.compare(p.id, answer.Compared, s.id, s.applied.Load().cluster.voterIDs); err != nil {
		s.end(err)
	}
	return nil
}

func (p *peer) recordAnswer(answer *report, elapsed time.Duration) {
	if p.isFailureLogged = false; p.report.Swap(answer) == nil {
		p.replica.options.Logger.Info("peer is reachable", "peer", p.name)
	}
	// The estimate falls at once and rises slowly, so that it follows the distance and not the load.
	if previous := time.Duration(p.roundTrip.Load()); previous != 0 {
		elapsed = min(elapsed, previous+previous/16)
	}
	p.roundTrip.Store(int64(elapsed))
}

func (s *session) checkClusterID(id protocol.Hash) error {
	if id != s.greeting.ClusterID {
		return protocol.Errorf(protocol.ReasonUnauthorized, "the peer belongs to cluster %s, expected %s", id, s.greeting.ClusterID)
	}
	return nil
}
