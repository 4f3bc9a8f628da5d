package schedule_test

import (
	"math"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent"
	"arbiter/internal/agent/prover/mirror"
	"arbiter/internal/agent/prover/schedule"
	"arbiter/protocol"
)

// prover performs a schedule's actions in a simulation, as package prover does on a network.
type prover struct {
	sim      *simulation
	address  protocol.Address
	schedule *schedule.Schedule
	receipts []protocol.Receipt
	chain    agent.Chain
	// safeEpoch is the last epoch that the prover's rollup node has.
	safeEpoch               protocol.Uint64
	backedEpoch, eventCount protocol.Uint64
	isStreaming, isStopped  bool
	// scheduleTime is the real time spent in the schedule.
	scheduleTime time.Duration
}

func (s *simulation) startProver() *prover { return s.restartProver(s.BondIdentity(), nil) }

func (s *simulation) restartProver(address protocol.Address, receipts []protocol.Receipt) *prover {
	tree, err := mirror.Load(s.tb.Context(), s.Arbiter)
	require.NoError(s.tb, err)
	p := &prover{
		sim: s, address: address, receipts: receipts, chain: agent.NewChain(s.Machine.Summary()),
		safeEpoch: math.MaxUint64, eventCount: tree.EventCount,
	}
	p.schedule = schedule.New(schedule.Options{
		Genesis: &s.Domain.Genesis, Prover: address, ProvesEveryEpoch: s.provesEveryEpoch, Receipts: receipts,
	}, tree)
	p.schedule.SetCapacity(schedule.Capacity{SlotCount: s.slotCount, ProofTime: jobMs * time.Millisecond})
	s.provers = append(s.provers, p)
	p.sendUpdate()
	return p
}

func (p *prover) streamEvents() {
	if !p.isStreaming && (p.eventCount < p.sim.Machine.Summary().EventCount || p.sim.NowMs%heartbeatMs == 0) {
		p.sendUpdate()
	}
}

func (p *prover) sendUpdate() {
	summary := p.sim.Machine.Summary()
	page, err := p.sim.Archive.GetEvents(p.eventCount+1, 0)
	if protocol.GetReason(err) == protocol.ReasonCursorExpired || p.sim.drawFailure() {
		p.reloadTree()
		return
	}
	require.NoError(p.sim.tb, err)
	p.eventCount += protocol.Uint64(len(page.Items))
	p.isStreaming = true
	p.sendInput(func() {
		p.isStreaming = false
		p.proposeClaims(min(summary.SealedEpoch, p.safeEpoch))
		p.schedule.ApplyUpdate(protocol.Update[protocol.Event]{Items: page.Items, Head: summary.EventCount, NowMs: summary.NowMs})
	})
}

func (p *prover) reloadTree() {
	tree, err := mirror.Load(p.sim.tb.Context(), p.sim.Arbiter)
	require.NoError(p.sim.tb, err)
	p.eventCount = tree.EventCount
	p.schedule.ReplaceTree(tree)
}

// sendInput delivers an input to the schedule after a latency, and performs the actions that follow.
func (p *prover) sendInput(input func()) {
	p.sim.sendMessage(func() {
		if p.isStopped {
			return
		}
		start := time.Now()
		input()
		actions := p.schedule.Plan()
		p.scheduleTime += time.Since(start)
		for _, query := range actions.Queries {
			p.runQuery(query)
		}
		for _, job := range actions.StartedJobs {
			p.runJob(job)
		}
		for _, proof := range actions.Proofs {
			p.submitProof(proof)
		}
	})
}

func (p *prover) proposeClaims(lastEpoch protocol.Uint64) {
	for p.chain.LastEpoch < lastEpoch {
		p.chain.AppendEpoch(p.sim.chain.FindClaim(p.chain.LastEpoch + 1).Checkpoints)
	}
	p.schedule.SetChain(p.chain)
	p.sim.sendMessage(func() {
		for _, claim := range p.chain.GetClaimsAfter(p.backedEpoch) {
			p.sim.Propose(p.address, claim.Parent, claim.Checkpoints)
			p.backedEpoch = claim.Epoch
		}
	})
}

func (p *prover) runQuery(query *schedule.Query) {
	p.sim.sendMessage(func() {
		var divergences []protocol.Divergence
		if !p.sim.drawFailure() {
			divergences = p.sim.Archive.GetDivergences(query.ReferenceID, query.ClaimIDs)
		}
		p.sendInput(func() { p.schedule.FinishQuery(query, divergences) })
	})
}

func (p *prover) runJob(job *schedule.Job) {
	p.sim.jobCounts[job.Kind]++
	p.sim.onJobStart(job)
	p.sim.runAfter(jobMs, func() {
		p.sendInput(func() {
			var receipt *protocol.Receipt
			if !p.sim.drawFailure() {
				receipt = new(p.sim.computeReceipt(int(job.Epoch), int(job.Segment), p.address))
				p.receipts = append(p.receipts, *receipt)
				require.True(p.sim.tb, job.IsProvenBy(receipt))
			}
			p.schedule.FinishJob(job, receipt)
		})
	})
}

func (p *prover) submitProof(proof *schedule.Proof) {
	proof.Submission.Sender = p.address
	isSent := proof.Guard.Permits(p.sim.Machine.Summary()) && !p.sim.drawFailure()
	p.sim.sendMessage(func() {
		isAccepted := isSent && p.sim.Submit(*proof.Submission).Err == nil && !p.sim.drawFailure()
		p.sendInput(func() { p.schedule.FinishProof(proof, isAccepted) })
	})
}

func (s *simulation) computeReceipt(epoch, segment int, beneficiary protocol.Address) protocol.Receipt {
	claim := s.chain.Claims[epoch-1]
	return protocol.Receipt{
		Epoch: claim.Epoch, Segment: protocol.Uint64(segment), InputsRoot: *s.Archive.GetSeal(claim.Epoch),
		PreRoot: claim.GetPreRoot(protocol.Uint64(segment)), PostRoot: claim.Checkpoints[segment], Beneficiary: beneficiary,
	}
}
