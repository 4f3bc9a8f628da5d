package chaos

import (
	"context"
	"slices"
	"time"

	"arbiter/client"
	"arbiter/internal/agent"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/history"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// attackInterval is the time between two attacked epochs. With the default timing, every epoch is attacked.
const attackInterval = time.Second

// trackCorrectChain computes the correct claim of each sealed epoch, and starts the attacks on it.
func (w *workload) trackCorrectChain(ctx context.Context) {
	chain := agent.NewChain(protocol.Summary{ResolvedClaimID: w.Domain.GenesisHash, ResolvedRoot: w.Domain.GenesisRoot})
	stride := protocol.Uint64(attackInterval / w.epochInterval)
	for service.Sleep(ctx, pollInterval) {
		sealedEpoch := w.getLastEvent(protocol.EventSealed).Epoch
		if sealedEpoch <= chain.LastEpoch {
			continue
		}
		epochs, _ := w.getCheckpoints(ctx, chain.LastEpoch+1, sealedEpoch) // A failed call returns no epoch.
		for _, checkpoints := range epochs {
			chain.AppendEpoch(checkpoints)
			w.recorder.Add(
				history.Record{Reference: &history.Reference{Epoch: chain.LastEpoch, Checkpoints: checkpoints}},
			)
			if correct := chain.FindClaim(chain.LastEpoch); correct.Epoch%stride == 0 {
				w.clients.Go(func() { w.attackEpoch(ctx, correct) })
			}
		}
		w.correctChain.Store(new(chain))
	}
}

// getLatestCorrect returns the correct claim of a recently sealed epoch, or nil before the first.
func (w *workload) getLatestCorrect() *agent.Claim {
	chain := w.correctChain.Load()
	return chain.FindClaim(chain.LastEpoch)
}

// attackEpoch posts wrong siblings of a correct claim at once. For some epochs, one more identity follows within
// 100 ms of the deadline, on either side.
func (w *workload) attackEpoch(ctx context.Context, correct *agent.Claim) {
	random := w.seed.Derive("attack", correct.Epoch).NewRandom()
	rootCounts := slices.Repeat([]int{1 + random.IntN(2)}, 2+random.IntN(3))
	hasLateAttacker := random.IntN(2) == 0
	if w.isLoneAttack.Load() {
		rootCounts = []int{1, 1}
		hasLateAttacker = false
	}
	attackers := adversary.Plan{Seed: w.seed, Correct: correct, RootCounts: rootCounts}.SignAttackers(w.Domain)
	lateEntry := time.Now().Add(w.window + time.Duration(random.IntN(200)-100)*time.Millisecond)
	if adversary.BondIdentities(ctx, w.Client, w.Custodian, adversary.ListIdentities(attackers)...) != nil {
		return
	}
	for _, attacker := range attackers[1:] {
		w.sendWrongProposals(ctx, attacker)
	}
	if hasLateAttacker && service.Sleep(ctx, time.Until(lateEntry)) && !w.isLoneAttack.Load() {
		w.sendWrongProposals(ctx, attackers[0])
	}
}

// sendWrongProposals retries for one window while nobody has proposed the correct parent.
func (w *workload) sendWrongProposals(ctx context.Context, attacker *adversary.Attacker) {
	retryContext, cancel := context.WithTimeout(ctx, w.window)
	defer cancel()
	for index := range attacker.Proposals {
		submission := attacker.BuildSubmission(&attacker.Proposals[index])
		for {
			_, err := w.Client.Submit(ctx, submission)
			if client.GetRejection(err) != protocol.ReasonInvalidParent || !service.Sleep(retryContext, retryInterval) {
				break
			}
		}
	}
}

// attackWithBranch makes one proof convict, cancel and orphan. A new identity backs the correct claim, a wrong sibling
// and, once the next epoch is sealed, a child of each, which a second new identity backs under the wrong parent.
func (o *operation) attackWithBranch(ctx context.Context) {
	latest := o.getLatestCorrect()
	identities := o.newSeed().NewIdentities(2)
	if latest == nil || adversary.BondIdentities(ctx, o.target.client, o.Custodian, identities...) != nil {
		return
	}
	if !service.Sleep(ctx, attackInterval) || o.isLoneAttack.Load() {
		return
	}
	correct := &protocol.Propose{Parent: latest.Parent, Checkpoints: latest.Checkpoints}
	wrong := o.newWrongSibling(latest)
	newChild := func(parent *protocol.Propose) *protocol.Propose {
		parentID := protocol.ComputeClaimID(parent.Parent, parent.Checkpoints)
		return &protocol.Propose{Parent: parentID, Checkpoints: wrong.Checkpoints}
	}
	proposals := [][]*protocol.Propose{{correct, wrong, newChild(wrong), newChild(correct)}, {newChild(wrong)}}
	var submissions []*protocol.Submission
	for index, identity := range identities {
		for _, proposal := range proposals[index] {
			submissions = append(submissions, o.signSubmission(identity, protocol.Submission{Propose: proposal}))
		}
	}
	o.target.client.SubmitAll(ctx, submissions)
	for range 2 {
		_ = withdrawBalance(ctx, o.chooseClient(), choose(o.random, identities))
		service.Sleep(ctx, proofTime)
	}
}

func (o *operation) newWrongSibling(correct *agent.Claim) *protocol.Propose {
	wrong := &protocol.Propose{Parent: correct.Parent, Checkpoints: slices.Clone(correct.Checkpoints)}
	wrong.Checkpoints[o.random.IntN(len(wrong.Checkpoints))] = protocol.Hash(o.newSeed())
	return wrong
}

// attackOverdueEpoch tries to enter the oldest tournament if a dispute holds it past its deadline.
func (o *operation) attackOverdueEpoch(ctx context.Context) {
	summary, err := o.target.client.GetSummary(ctx)
	correct := o.correctChain.Load().FindClaim(summary.ResolvedEpoch + 1)
	if err != nil || correct == nil || o.isLoneAttack.Load() {
		return
	}
	claim, err := o.target.client.GetClaim(ctx, correct.ID)
	if err != nil || claim == nil || claim.DeadlineMs > summary.NowMs {
		return
	}
	identity := o.newSeed().NewIdentity()
	if adversary.BondIdentities(ctx, o.target.client, o.Custodian, identity) == nil {
		_, _ = o.submit(ctx, identity, protocol.Submission{Propose: o.newWrongSibling(correct)})
	}
}
