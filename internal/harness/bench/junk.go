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

// updateJunk derives the junk from target. The first call starts the generator.
func (r *runner) updateJunk(ctx context.Context, target junk.Target) error {
	if r.JunkPerMinute == 0 {
		return nil
	}
	seed := r.seed.Derive("junk")
	spammers := seed.NewIdentities(spammerCount)
	for _, spammer := range spammers {
		deposit := adversary.SignBond(r.cluster.Domain, r.cluster.Custodian, spammer.Address())
		target.Accepted = append(target.Accepted, deposit)
	}
	if r.junk != nil {
		r.junk.SetTarget(target)
		return nil
	}
	if err := cluster.SubmitAll(ctx, r.custodian, target.Accepted...); err != nil {
		return err
	}
	options := junk.Options{
		URLs: r.getJunkURLs(), TLS: r.cluster.TLS, PerMinute: r.JunkPerMinute, Seed: seed, Spammers: spammers,
	}
	r.junk = junk.Start(ctx, options, target)
	service.Sleep(ctx, junkWarmUp)
	return nil
}

func (r *round) describeJunkTarget() junk.Target {
	return junk.Target{Receipts: r.newReceiptSigner(0), Prover: r.cluster.Prover.Signer, Attackers: r.flood}
}

func (r *runner) getJunkURLs() []string {
	if len(r.JunkURLs) > 0 {
		return r.JunkURLs
	}
	return r.cluster.URLs
}

func (r *runner) stopJunk() {
	if r.junk != nil {
		statistics := r.junk.Stop()
		r.report.JunkSentPerMinute = statistics.SentPerMinute
		r.report.JunkAnsweredPerMinute = statistics.AnsweredPerMinute
		r.report.JunkAnswers = statistics.Answers
		r.junk = nil
	}
}
