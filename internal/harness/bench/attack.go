package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/service"
)

// killLead is the time between the SIGKILL of the leader and the first deadline.
const killLead = 10 * time.Millisecond

// listIdentityCounts returns the attackers of each attacked epoch. Uneven counts follow Zipf's law, in a random order.
func (s *Scenario) listIdentityCounts() []int {
	counts := slices.Repeat([]int{s.Identities}, s.AttackedEpochs)
	if !s.IsUneven {
		return counts
	}
	var totalWeight float64
	for rank := range counts {
		totalWeight += 1 / float64(rank+1)
	}
	remainder := s.Identities * s.AttackedEpochs
	for rank := range counts {
		counts[rank] = int(float64(s.Identities*s.AttackedEpochs) / totalWeight / float64(rank+1))
		remainder -= counts[rank]
	}
	counts[0] += remainder
	adversary.NewSeed(s.Seed).Derive("epoch ranks").NewRandom().Shuffle(len(counts), func(i, j int) {
		counts[i], counts[j] = counts[j], counts[i]
	})
	return counts
}

// planFlood describes the wrong siblings of a correct claim, and their branches.
func (s *Scenario) planFlood(correct *agent.Claim, identityCount int) adversary.Plan {
	plan := adversary.Plan{
		Seed: adversary.NewSeed(s.Seed), Correct: correct, BranchLength: s.countBranchEpochs(),
		RootCounts: slices.Repeat([]int{s.RootsPerIdentity}, identityCount),
	}
	if s.RootsPerIdentity == 1 && !s.IsUneven {
		offset := plan.Seed.Derive("first segment", correct.Epoch).NewRandom().IntN(s.Segments)
		plan.ChooseSegment = func(index int) int {
			return (offset + index*s.Segments/min(identityCount, s.Segments)) % s.Segments
		}
	}
	return plan
}

// signDecoys spreads one wrong root per decoy over the later epochs and their segments, so that each needs its own
// proof.
func (r *round) signDecoys() []*adversary.Attacker {
	later := r.claims[1:]
	return adversary.GenerateInParallel(r.Decoys, func(index int) *adversary.Attacker {
		return adversary.Plan{
			Seed: r.seed.Derive("decoy", index), Correct: later[index%len(later)], RootCounts: []int{1},
			ChooseSegment: func(int) int { return index / len(later) % r.Segments },
		}.SignAttackers(r.cluster.Domain)[0]
	})
}

// prepareAttack signs, bonds and connects everything before the attack, so that none of it is timed.
func (r *round) prepareAttack(ctx context.Context) (err error) {
	for index, identityCount := range r.listIdentityCounts() {
		plan := r.planFlood(r.claims[r.UndisputedEpochs+index], identityCount)
		r.floodsByEpoch = append(r.floodsByEpoch, plan.SignAttackers(r.cluster.Domain))
	}
	r.flood = slices.Concat(r.floodsByEpoch...)
	r.decoys = r.signDecoys()
	if r.UnbondedProof {
		r.proofTargets = adversary.Plan{
			Seed: r.seed.Derive("victim"), Correct: r.claims[0], RootCounts: []int{1},
		}.SignAttackers(r.cluster.Domain)
	}
	identities := adversary.ListIdentities(slices.Concat(r.flood, r.decoys, r.proofTargets))
	identities = append(identities, r.signMoves()...)
	for _, identity := range identities {
		r.attackers[identity.Address()] = r.claims[0].Epoch
	}
	if r.Descendants > 0 {
		parent := r.flood[0].Proposals[0].ClaimID
		r.descendants = adversary.SignDescendants(r.cluster.Domain, r.seed, parent, r.Descendants)
		identities = append(identities, adversary.ListIdentities(r.descendants)...)
	}
	preparation, cancel := context.WithTimeout(ctx, preparationTimeout)
	defer cancel()
	if err := adversary.BondIdentities(preparation, r.custodian, r.cluster.Custodian, identities...); err != nil {
		return err
	}
	r.connections, err = r.cluster.ConnectIdentities(preparation, identities)
	if err != nil {
		return err
	}
	return errors.Join(r.updateJunk(ctx, r.describeJunkTarget()), r.startMix(ctx))
}

func (r *round) getRecordedConnections() []adversary.Arbiter {
	return r.recorder.wrapConnections(r.connections)
}

// launchAttack starts everything that follows the seal.
func (r *round) launchAttack(ctx context.Context, activities *cluster.Background) error {
	if !r.NoProbe {
		r.startActivity(activities, "the honest probe", r.probeWrites)
	}
	if r.hasFleetFaults() {
		r.startActivity(activities, "the faults of proving", r.injectFleetFaults)
	}
	if last := r.UndisputedEpochs + r.AttackedEpochs - 1; last > 0 { // A later epoch's wrong roots need their parent.
		if _, err := r.waitForClaim(ctx, r.claims[last].Parent); err != nil {
			return err
		}
	}
	if r.Entry == EntryEarly || r.hasRestart {
		r.sendFlood(ctx)
	}
	if r.hasLateProver() || r.hasRestart {
		r.startActivity(activities, "the prover's start", r.startProverLate)
	}
	if r.Entry == EntrySeal {
		activities.Go(r.sendFlood)
	}
	if r.hasRestart {
		r.startActivity(activities, "the restart", r.restartProposerAndBridge)
	}
	deadline, err := r.findDeadline(ctx)
	if err != nil {
		return err
	}
	r.deadline = deadline
	if r.AttacksPending {
		if err := r.deriveSealTimes(ctx); err != nil {
			return err
		}
	}
	r.Logger.Info("the correct claim is pending", "deadline", deadline)
	if r.AttackedEpochs > 1 && r.Entry == EntryLast && time.Until(deadline) < 0 {
		return errors.New("the first window has ended before all --attacked-epochs were pending; raise the window")
	}
	scheduleBeforeDeadline := func(lead time.Duration, activity func(context.Context)) {
		activities.Go(func(ctx context.Context) {
			if service.Sleep(ctx, time.Until(deadline)-lead) {
				activity(ctx)
			}
		})
	}
	if r.Entry == EntryLast && r.Identities > 0 && !r.hasRestart {
		r.report.FloodLeadMs = measure.ToMilliseconds(min(r.FloodLead, time.Until(deadline)))
		scheduleBeforeDeadline(r.FloodLead, r.sendFlood)
	}
	if r.Entry == EntrySerial {
		lead := 2 * r.getSubmitLatency()
		if r.BackClaims {
			lead += 2*r.getSubmitLatency() + uncalibratedCost*time.Duration(r.countFloodProposals())
		}
		scheduleBeforeDeadline(lead, r.enterSerially)
	}
	if r.Decoys > 0 {
		// The decoys occupy every slot just before the first attacker enters.
		scheduleBeforeDeadline(r.FloodLead+2*r.getSubmitLatency(), func(ctx context.Context) {
			adversary.SendFlood(ctx, r.getRecordedConnections(), r.decoys)
		})
	}
	if r.HostLossDelay > 0 {
		r.startActivity(activities, "--lose-host", func(ctx context.Context) error {
			return r.freezeHostAt(ctx, deadline.Add(r.HostLossDelay-r.FloodLead))
		})
	}
	r.startMoves(activities, deadline)
	if r.KillLeader {
		activities.Go(func(ctx context.Context) { r.killLeader(ctx, deadline.Add(-killLead)) })
	}
	if r.UnbondedProof {
		return r.sendUnbondedProof(ctx)
	}
	return nil
}

// findDeadline returns the local time of the first correct claim's deadline.
func (r *round) findDeadline(ctx context.Context) (time.Time, error) {
	claim, err := r.waitForClaim(ctx, r.claims[0].ID)
	if err != nil {
		return time.Time{}, err
	}
	r.deadlines[claim.Epoch] = claim.DeadlineMs
	// Arbiter time can stand still while nothing is pending, so the conversion needs a newer write than the seal.
	err = r.bondHonestly(ctx, r.seed.Derive("clock", claim.Epoch).NewIdentity())
	return r.recorder.estimateLocalTime(claim.DeadlineMs), err
}

func (r *round) sendFlood(ctx context.Context) {
	start := time.Now()
	r.floodTime = start
	adversary.SendFlood(ctx, r.getRecordedConnections(), r.flood)
	adversary.SendFlood(ctx, r.getRecordedConnections(), r.descendants)
	r.report.FloodMs = max(r.report.FloodMs, measure.ToMilliseconds(time.Since(start)))
}

func (r *round) enterSerially(ctx context.Context) {
	attack := adversary.SerialAttack{Attackers: r.flood, Connections: r.getRecordedConnections()}
	overlap := r.getSubmitLatency() / 2
	if r.SelfEliminate {
		attack.SelfElimination = r.newReceiptSigner(0)
		overlap = r.getSubmitLatency()
	}
	if r.BackClaims {
		attack.Admitted = adversary.SignAllClaims(r.flood)
		attack.AdmissionDelay = r.getSubmitLatency()
	}
	attack.Interval = max(r.ProofCost/2, r.ProofCost-overlap)
	attack.Run(ctx)
}

func (r *round) killLeader(ctx context.Context, killTime time.Time) {
	// The look-up comes first, so that its duration does not move the kill past the deadline.
	service.Sleep(ctx, time.Until(killTime)-r.FloodLead-100*time.Millisecond)
	leader, err := r.cluster.FindLeader(ctx)
	if err == nil {
		service.Sleep(ctx, time.Until(killTime))
		r.cluster.KillProcess(leader)
	}
	if err == nil && r.Replicas < 3 {
		err = r.cluster.StartServices(context.WithoutCancel(ctx), deployment.Node) // The others are no majority.
	}
	if err != nil {
		r.violations.Addf("the leader was not killed: %v", err)
	}
}
