package chaos

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"arbiter/client"
	"arbiter/internal/agent"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/adversary/junk"
	"arbiter/internal/harness/history"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	floodKind             = "root_flood"
	floodIdentityCount    = 50
	floodRootsPerIdentity = 400
	floodDepth            = 200
	maxFloodAttempts      = 5
	spammerCount          = 16
	// junkPerMinute exceeds the required rate, because a message is dropped while no replica accepts a connection.
	junkPerMinute = 120_000
)

// combinedLoad is what a run under the combined attack must reach.
var combinedLoad = history.Load{
	MaxPendingEpochs:  floodDepth,
	MaxPendingClaims:  floodIdentityCount * floodRootsPerIdentity,
	JunkSentPerMinute: 100_000,
}

var errNoSealedEpoch = errors.New("no epoch has been sealed")

// sendJunk sends junk directly to the replicas until ctx ends.
func (w *workload) sendJunk(ctx context.Context) error {
	executor, err := w.executors[0].GetKey().Load()
	if err != nil {
		return err
	}
	options := junk.Options{PerMinute: junkPerMinute, Seed: w.seed.Derive("junk"), RebuildsOnOneCore: true}
	options.Spammers = options.Seed.NewIdentities(spammerCount)
	for _, h := range w.hosts {
		options.URLs = append(options.URLs, h.GetRPCURL())
	}
	if err := adversary.BondIdentities(ctx, w.Client, w.Custodian, options.Spammers...); err != nil {
		return err
	}
	var generator *junk.Generator
	for service.Sleep(ctx, attackInterval) {
		correct := w.getLatestCorrect()
		if correct == nil {
			continue
		}
		epoch, err := w.Client.GetEpoch(ctx, correct.Epoch)
		if err != nil || epoch.InputsRoot == nil {
			continue
		}
		target := junk.Target{
			Receipts: &adversary.ReceiptSigner{
				Domain: w.Domain, Executor: executor, Correct: correct, InputsRoot: *epoch.InputsRoot,
			},
			Prover:   w.provers[0].Signer,
			Accepted: []*protocol.Submission{adversary.SignBond(w.Domain, w.Custodian, options.Spammers[0].Address())},
		}
		nextTargetTime := time.Now().Add(w.window / 2)
		if generator == nil {
			generator = junk.Start(context.WithoutCancel(ctx), options, target)
		} else {
			generator.SetTarget(target)
		}
		service.Sleep(ctx, time.Until(nextTargetTime))
	}
	if generator != nil {
		w.recorder.Add(history.Record{Junk: generator.Stop().SentPerMinute})
	}
	return nil
}

func (i *injector) waitForLatestCorrect() (correct *agent.Claim) {
	i.waitUntil(func(context.Context) error {
		correct = i.getLatestCorrect()
		if correct == nil {
			return errNoSealedEpoch
		}
		return nil
	})
	return correct
}

// floodRoots repeats the flood until all its roots are pending at once. Another fault can prevent that, by keeping the
// agents from proposing the parent or by orphaning every claim.
func (i *injector) floodRoots() {
	for range maxFloodAttempts {
		if i.floodOnce() >= combinedLoad.MaxPendingClaims || i.ctx.Err() != nil {
			return
		}
	}
}

func (i *injector) floodOnce() (pendingClaimCount int) {
	pendingClaimCount = i.sendFlood()
	i.logger.Info("sent a flood", "at", i.recorder.Now(), "pendingClaims", pendingClaimCount)
	i.waitForAgents()
	return pendingClaimCount
}

// sendFlood posts all wrong roots of floodIdentityCount identities in one epoch, and extends one of each through the
// epochs that are sealed meanwhile. The executors are paused until then: the first proof would end the flood early.
func (i *injector) sendFlood() (pendingClaimCount int) {
	correct := i.waitForLatestCorrect()
	if correct == nil {
		return 0
	}
	attackers := adversary.Plan{
		Seed:         i.seed.Derive("flood"),
		Correct:      correct,
		RootCounts:   slices.Repeat([]int{floodRootsPerIdentity}, floodIdentityCount),
		BranchLength: floodDepth - 1,
	}.SignAttackers(i.Domain)
	i.waitUntil(func(ctx context.Context) error {
		return adversary.BondIdentities(ctx, i.Client, i.Custodian, adversary.ListIdentities(attackers)...)
	})
	var connections []adversary.Arbiter
	for _, attacker := range attackers {
		options := client.Options{Endpoints: listRecordedURLs(shuffle(i.random, i.hosts)), Identity: attacker.Identity}
		connection, err := client.New(options)
		if err != nil {
			i.abort(err)
			return 0
		}
		defer connection.Close()
		connections = append(connections, connection)
	}
	endNoProver := i.beginPeriod(history.PeriodNoProver)
	signalAll(i.executors, syscall.SIGSTOP)
	ctx, cancel := context.WithTimeout(i.ctx, i.getTimeout())
	adversary.SendFlood(ctx, connections, attackers)
	cancel()
	summary := i.getSummary()
	signalAll(i.executors, syscall.SIGCONT)
	endNoProver()
	return int(summary.PendingClaimCount)
}
