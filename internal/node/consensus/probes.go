package consensus

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/peerapi"
)

// maxProbeInterval bounds the delay between two probes from each voter to each voter. That delay is random, so that
// probes meet a periodic stall in every phase.
const maxProbeInterval = 100 * time.Millisecond

// prober measures how long each voter, this one included, takes to get work done. A probe takes the path of an entry:
// the connection for entries, the Raft loop, the log writer's queue, the applier's queue, and the same kind of
// connection back. So whatever delays entries delays it equally. The Raft loop owns the prober.
type prober struct {
	node *raftNode
	// sentAt and dueAt are the times of the last and the next round of probes.
	sentAt, dueAt time.Duration
	targets       map[uint64]*probeTarget
}

type probeTarget struct {
	// lastLatency is that of the last answered probe.
	lastLatency time.Duration
	// unansweredSince is when the oldest unanswered probe was sent, or 0. An answer also holds for lost earlier probes.
	unansweredSince time.Duration
}

func (p *prober) sendProbesIfDue(voterIDs []uint64) {
	node := p.node
	if node.now < p.dueAt {
		return
	}
	p.sentAt, p.dueAt = node.now, node.now+rand.N(maxProbeInterval)
	targets := make(map[uint64]*probeTarget, len(voterIDs))
	for _, id := range voterIDs {
		target := p.targets[id]
		if target == nil {
			target = new(probeTarget)
		}
		if target.unansweredSince == 0 {
			target.unansweredSince = node.now
		}
		targets[id] = target
		node.router.sendMessages(&raftpb.Message{
			Type: peerapi.MsgProbe.Enum(), From: &node.id, To: &id, Index: new(uint64(node.now)),
			Reject: new(node.status.Lead != raft.None),
		})
	}
	p.targets = targets
}

// answerProbe passes the answer through the log writer and the applier. It causes no work in either.
func (p *prober) answerProbe(probe *raftpb.Message) {
	answer := &raftpb.Message{Type: peerapi.MsgProbeResp.Enum(), From: &p.node.id, To: probe.From, Index: probe.Index}
	afterSync := &raftpb.Message{Type: raftpb.MsgStorageApply.Enum(), Responses: []*raftpb.Message{answer}}
	p.node.router.appends.push(&raftpb.Message{Responses: []*raftpb.Message{afterSync}})
}

// recordAnswer ignores an answer to a probe of an earlier incarnation.
func (p *prober) recordAnswer(answer *raftpb.Message) {
	target, sentAt := p.targets[answer.GetFrom()], time.Duration(answer.GetIndex())
	if target == nil || sentAt > p.sentAt {
		return
	}
	target.lastLatency, target.unansweredSince = p.node.now-sentAt, 0
	if sentAt < p.sentAt {
		target.unansweredSince = min(sentAt+maxProbeInterval, p.sentAt)
	}
}

// getLatency returns the latency of a voter's last answer, or the age of its oldest unanswered probe if that is higher.
func (p *prober) getLatency(id uint64) time.Duration {
	switch target := p.targets[id]; {
	case target == nil:
		return 0
	case target.unansweredSince == 0:
		return target.lastLatency
	default:
		return max(target.lastLatency, p.node.now-target.unansweredSince)
	}
}

// getMajorityLatency returns the latency of the fastest majority that has this voter and not the one with excludedID.
func (p *prober) getMajorityLatency(majority int, excludedID uint64) (latency time.Duration, exists bool) {
	var latencies []time.Duration
	for id := range p.targets {
		if id != excludedID {
			latencies = append(latencies, p.getLatency(id))
		}
	}
	if len(latencies) < majority {
		return 0, false
	}
	slices.Sort(latencies)
	return max(latencies[majority-1], p.getLatency(p.node.id)), true
}
