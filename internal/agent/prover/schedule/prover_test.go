package schedule_test

import (
	"math"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent"
	"arbiter/internal/agent/prover/schedule"
	"arbiter/protocol"
)

// prover performs a schedule's actions in a simulation, as packages agent, proposer and prover do on a network.
type prover struct {
	sim      *simulation
	address  protocol.Address
	schedule *schedule.Schedule
	receipts []protocol.Receipt
	view     agent.View
	// finalizedEpoch is the last epoch that the prover's rollup node has.
	finalizedEpoch protocol.Uint64
	eventCount     protocol.Uint64
	// isUpdateInFlight limits the stream to one page per latency.
	isUpdateInFlight, isProposalInFlight bool
	// hasNoStream stops the events, and isCutOff the summaries too. isStopped stops everything.
	hasNoStream, isCutOff, isStopped bool
	// scheduleTime is the real time spent in the schedule.
	scheduleTime time.Duration
}

// startProver starts a prover with a new identity, which is a vanguard if parameters.role says so.
func (s *simulation) startProver() *prover {
	if s.role == vanguardProver {
		return s.restartProver(s.takeVanguard(), nil)
	}
	return s.restartProver(s.BondIdentity(), nil)
}

func (s *simulation) restartProver(address protocol.Address, receipts []protocol.Receipt) *prover {
	summary := s.Machine.Summary()
	p := &prover{
		sim: s, address: address, receipts: receipts, finalizedEpoch: math.MaxUint64, eventCount: summary.EventCount,
		view: agent.View{
			ResolvedEpoch: summary.ResolvedEpoch, BackedEpoch: summary.ResolvedEpoch,
			Chain: agent.NewChain(summary), Rules: new(s.Machine.GetRules()),
		},
	}
	p.schedule = schedule.New(schedule.Options{
		Genesis: &s.Domain.Genesis, Beneficiary: address, ProvesEveryEpoch: s.provesEveryEpoch, Receipts: receipts,
	}, p.view)
	capacity := schedule.Capacity{SlotCount: s.slotCount, ProofTime: jobMs * time.Millisecond}
	if s.hasFleet {
		capacity.QueueLength = 3 * s.slotCount
	}
	p.schedule.SetCapacity(capacity)
	s.provers = append(s.provers, p)
	p.pollSummary()
	return p
}

// followArbiter runs once per simulated millisecond.
func (p *prover) followArbiter() {
	if p.isCutOff || p.isStopped {
		return
	}
	if p.sim.NowMs%heartbeatMs == 0 {
		p.pollSummary()
	}
	if !p.hasNoStream && !p.isUpdateInFlight && p.eventCount < p.sim.Machine.Summary().EventCount {
		p.sendUpdate()
	}
}

func (p *prover) pollSummary() {
	summary := p.sim.Machine.Summary()
	p.sendInput(func() {
		p.trackProgress(summary)
		p.schedule.ObserveSummary(summary)
	})
}

func (p *prover) sendUpdate() {
	summary := p.sim.Machine.Summary()
	page, err := p.sim.Archive.GetEvents(p.eventCount+1, 0)
	if protocol.GetReason(err) == protocol.ReasonCursorExpired || p.sim.drawFailure() {
		p.eventCount = summary.EventCount
		return
	}
	require.NoError(p.sim.tb, err)
	p.eventCount += protocol.Uint64(len(page.Items))
	p.isUpdateInFlight = true
	p.sendInput(func() {
		p.isUpdateInFlight = false
		p.trackProgress(summary)
		p.schedule.ObserveEvents(page.Items)
	})
}

// sendInput delivers an input to the schedule after a latency, and performs the actions that follow.
func (p *prover) sendInput(input func()) {
	p.sim.sendMessage(func() {
		if p.isStopped {
			return
		}
		start := time.Now()
		input()
		p.schedule.SetView(p.view)
		actions := p.schedule.Plan()
		p.scheduleTime += time.Since(start)
		for _, scan := range actions.Scans {
			p.runScan(scan)
		}
		for _, query := range actions.Queries {
			p.runQuery(query)
		}
		for _, job := range actions.StartedJobs {
			p.runJob(job)
		}
		if p.sim.fleet != nil {
			p.sim.fleet.changeJobs(actions)
		}
		for _, proof := range actions.Proofs {
			p.submitProof(proof)
		}
	})
}

func (p *prover) trackProgress(summary protocol.Summary) {
	view := &p.view
	view.ResolvedEpoch = max(view.ResolvedEpoch, summary.ResolvedEpoch)
	view.BackedEpoch = max(view.BackedEpoch, view.ResolvedEpoch)
	for view.Chain.LastEpoch < max(view.ResolvedEpoch, min(summary.SealedEpoch, p.finalizedEpoch)) {
		claim := p.sim.chain.FindClaim(view.Chain.LastEpoch + 1)
		view.Chain.AppendSealedEpoch(*p.sim.Archive.GetSeal(claim.Epoch), claim.Checkpoints)
	}
	p.proposeClaims()
}

func (p *prover) proposeClaims() {
	claims := p.view.Chain.GetClaimsAfter(p.view.BackedEpoch)
	if len(claims) == 0 || p.isProposalInFlight {
		return
	}
	p.isProposalInFlight = true
	p.sim.sendMessage(func() {
		var backedEpoch protocol.Uint64
		var refusal error
		for _, claim := range claims {
			err := p.sim.Propose(p.address, claim.Parent, claim.Checkpoints).Err
			reason := protocol.GetReason(err)
			if err != nil && reason != protocol.ReasonAlreadyProposed && reason != protocol.ReasonEpochResolved {
				refusal = err
				break
			}
			backedEpoch = claim.Epoch
		}
		p.sendInput(func() {
			p.isProposalInFlight = false
			p.view.BackedEpoch = max(p.view.BackedEpoch, backedEpoch)
			p.view.Refusal = refusal
			if refusal == nil {
				p.proposeClaims()
			}
		})
	})
}

func (p *prover) runScan(scan *schedule.Scan) {
	p.sim.sendMessage(func() {
		result, err := scan.Run(p.sim.tb.Context(), reader{p.sim})
		require.NoError(p.sim.tb, err)
		if p.sim.drawFailure() {
			result = nil
		}
		p.sendInput(func() { p.schedule.FinishScan(scan, result) })
	})
}

func (p *prover) runQuery(query *schedule.Query) {
	p.sim.sendMessage(func() {
		divergences, err := query.Run(p.sim.tb.Context(), reader{p.sim})
		require.NoError(p.sim.tb, err)
		if p.sim.drawFailure() {
			divergences = nil
		}
		p.sendInput(func() { p.schedule.FinishQuery(query, divergences) })
	})
}

func (p *prover) runJob(job *schedule.Job) {
	p.sim.jobCounts[job.Kind]++
	p.sim.onJobStart(job)
	finish := func() {
		p.sendInput(func() {
			var receipt *protocol.Receipt
			if !p.sim.drawFailure() {
				receipt = new(p.sim.computeReceipt(int(job.Epoch), int(job.Segment), p.address))
				p.receipts = append(p.receipts, *receipt)
				require.True(p.sim.tb, job.IsProvenBy(receipt))
			}
			p.schedule.FinishJob(job, receipt)
		})
	}
	if p.sim.fleet != nil {
		p.sim.fleet.startJob(job, p.address, finish)
	} else {
		p.sim.runAfter(jobMs, finish)
	}
}

func (p *prover) submitProof(proof *schedule.Proof) {
	proof.Submission.Sender = p.address
	if proof.NeedsNewSender {
		proof.Submission.Sender = protocol.GenerateSigner().Address()
	}
	isSafe, err := proof.IsSafe(p.sim.tb.Context(), reader{p.sim})
	require.NoError(p.sim.tb, err)
	p.sim.sendMessage(func() {
		outcome := schedule.ProofFailed
		if !isSafe {
			outcome = schedule.ProofHeld
		} else if !p.sim.drawFailure() {
			outcome = schedule.ClassifyOutcome(p.sim.Submit(*proof.Submission).Err)
		}
		if p.sim.drawFailure() {
			outcome = schedule.ProofFailed
		}
		p.sendInput(func() { p.schedule.FinishProof(proof, outcome) })
	})
}

func (s *simulation) computeReceipt(epoch, segment int, beneficiary protocol.Address) protocol.Receipt {
	claim := s.chain.Claims[epoch-1]
	return protocol.Receipt{
		Epoch: claim.Epoch, Segment: protocol.Uint64(segment), InputsRoot: *s.Archive.GetSeal(claim.Epoch),
		PreRoot: claim.GetPreRoot(protocol.Uint64(segment)), PostRoot: claim.Checkpoints[segment],
		Beneficiary: beneficiary,
	}
}
