package bench

import (
	"context"
	"time"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/adversary/junk"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/platform/service"
)

const (
	spammerCount = 16
	// junkWarmUp lets the replicas' queues fill before the first seal.
	junkWarmUp = 500 * time.Millisecond
)

// updateJunk derives the junk from this round's first epoch. The first round starts the generator.
func (r *round) updateJunk(ctx context.Context) error {
	if r.JunkPerMinute == 0 {
		return nil
	}
	seed := r.seed.Derive("junk")
	spammers := seed.NewIdentities(spammerCount)
	target := junk.Target{Receipts: r.newReceiptSigner(), Prover: r.cluster.Prover.Signer, Attackers: r.flood}
	for _, spammer := range spammers {
		target.Accepted = append(target.Accepted, adversary.SignBond(r.cluster.Domain, r.cluster.Custodian, spammer.Address()))
	}
	if r.junk != nil {
		r.junk.SetTarget(target)
		return nil
	}
	if err := cluster.SubmitAll(ctx, r.custodian, target.Accepted...); err != nil {
		return err
	}
	r.junk = junk.Start(ctx, junk.Options{URLs: r.cluster.URLs, PerMinute: r.JunkPerMinute, Seed: seed, Spammers: spammers}, target)
	service.Sleep(ctx, junkWarmUp)
	return nil
}

func (r *runner) stopJunk() {
	if r.junk != nil {
		statistics := r.junk.Stop()
		r.report.JunkSentPerMinute, r.report.JunkAnsweredPerMinute = statistics.SentPerMinute, statistics.AnsweredPerMinute
		r.report.JunkAnswers = statistics.Answers
	}
}
