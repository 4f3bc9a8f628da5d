package bench

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/adversary/load"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/ops/deployment"
)

const (
	// historyRootCount wrong roots of one identity leave events of the largest size when they are removed.
	historyRootCount = 4000
	// historyConnectionCount is the number of former provers that deliver their proofs at once.
	historyConnectionCount = 16
	// bondSenderCount is the number of batches of deposits in flight.
	bondSenderCount = 4
)

// prepareHistory disputes epoch 1 before any agent runs. That gives a mix its bonded identities and its former provers,
// and gives its queries thousands of accounts and events to read.
func (r *runner) prepareHistory(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, preparationTimeout)
	defer cancel()
	first := &round{runner: r, claims: r.chain.Claims[:1]}
	bonded := load.ListIdentities(r.Seed, load.IdentityBonded)
	for _, identity := range bonded {
		r.recorder.senders[identity.Address()] = true
	}
	provers := load.ListIdentities(r.Seed, load.IdentityFormerProver)
	plan := adversary.Plan{
		Seed: r.seed.Derive("history"), Correct: first.claims[0], RootCounts: slices.Repeat([]int{1}, len(provers)),
	}
	plan.RootCounts[0] = historyRootCount
	attackers := plan.SignAttackers(r.cluster.Domain)
	for _, attacker := range attackers {
		r.attackers[attacker.Identity.Address()] = 1
	}
	// These steps are independent, and each mostly waits for commits.
	var steps errgroup.Group
	steps.Go(func() error { return r.cluster.StartServices(ctx, deployment.Bridge) })
	for identities := range slices.Chunk(bonded, len(bonded)/bondSenderCount) {
		steps.Go(func() error { return adversary.BondIdentities(ctx, r.custodian, r.cluster.Custodian, identities...) })
	}
	steps.Go(func() error { return r.attackFirstEpoch(ctx, attackers) })
	if err := steps.Wait(); err != nil {
		return err
	}
	if err := cluster.SubmitAll(ctx, r.custodian, r.cluster.SignProposal(bonded[0], first.claims[0])); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(historyConnectionCount)
	for index, prover := range provers {
		group.Go(func() error {
			connection := r.connectClient(index, prover)
			defer connection.Close()
			proof := first.newReceiptSigner(0).SignFaultProof(prover, &attackers[index].Proposals[0])
			return cluster.SubmitAll(ctx, connection, proof)
		})
	}
	return group.Wait()
}

func (r *runner) attackFirstEpoch(ctx context.Context, attackers []*adversary.Attacker) error {
	identities := adversary.ListIdentities(attackers)
	if err := adversary.BondIdentities(ctx, r.custodian, r.cluster.Custodian, identities...); err != nil {
		return err
	}
	if err := cluster.SubmitAll(ctx, r.sequencer, r.cluster.SignSeal(r.seals[1])); err != nil {
		return err
	}
	adversary.SendFlood(ctx, []adversary.Arbiter{r.custodian}, attackers)
	return nil
}
