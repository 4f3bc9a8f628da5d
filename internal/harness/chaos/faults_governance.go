package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"arbiter/client"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/ops/devnet"
	"arbiter/protocol"
)

const maxWindowIncrease = 300 * time.Millisecond

func (i *injector) getSummary() protocol.Summary { return waitForResult(i, i.Client.GetSummary) }

// getRules repeats a local read until it is as recent as a linearizable one.
func (i *injector) getRules() protocol.Rules {
	version := i.getSummary().ConfigVersion
	return waitForResult(i, func(ctx context.Context) (protocol.Rules, error) {
		config, err := i.Client.GetConfig(ctx)
		if err == nil && config.ConfigVersion < version {
			err = fmt.Errorf("configVersion is %d, expected at least %d", config.ConfigVersion, version)
		}
		return config.Rules, err
	})
}

// waitForArbiterTime fails only if arbiter time does not advance for a whole timeout.
func (i *injector) waitForArbiterTime(timeMs protocol.Uint64) {
	for nowMs := protocol.Uint64(0); nowMs < timeMs && i.ctx.Err() == nil; {
		i.waitUntil(func(context.Context) error {
			previousMs := nowMs
			nowMs = i.getLastEvent(protocol.EventDeposited).TimeMs
			if nowMs == previousMs {
				return fmt.Errorf("arbiter time stays at %d ms", nowMs)
			}
			return nil
		})
	}
}

func (i *injector) submitUntilAccepted(sender *protocol.Signer, submission protocol.Submission) protocol.Result {
	return waitForResult(i, func(ctx context.Context) (protocol.Result, error) {
		result, err := i.Client.SignAndSubmit(ctx, sender, &submission)
		if client.GetRejection(err) == protocol.ReasonChangeNotPending {
			return result, nil // A fault delayed a cancellation past the notice period. The checker verifies that.
		}
		return result, err
	})
}

// submitGovernance numbers an action and signs it with two of the three governors. An attempt with one signature comes
// first, for the checker to compare with its model.
func (i *injector) submitGovernance(action protocol.Governance) protocol.Result {
	i.governanceMutex.Lock()
	defer i.governanceMutex.Unlock()
	action.Number = i.getRules().GovernanceCount + 1
	governors := shuffle(i.random, i.governors)
	digest := i.Domain.HashGovernance(&action)
	action.Signatures = append(action.Signatures, governors[0].SignDigest(digest))
	_, _ = i.Client.SignAndSubmit(i.ctx, governors[0], &protocol.Submission{Governance: &action})
	action.Signatures = append(action.Signatures, governors[1].SignDigest(digest))
	return i.submitUntilAccepted(governors[1], protocol.Submission{Governance: &action})
}

func (i *injector) submitChange(edit func(*protocol.Parameters)) protocol.Result {
	rules := i.getRules()
	parameters := rules.Parameters.Clone()
	edit(&parameters)
	return i.submitGovernance(protocol.Governance{Change: &parameters})
}

// changeParameters cancels one change, and lets another take effect under the pending claims.
func (i *injector) changeParameters() {
	cancelled := i.submitChange(
		func(parameters *protocol.Parameters) { parameters.Treasury = i.newIdentity().Address() },
	)
	i.submitGovernance(protocol.Governance{Cancel: cancelled.Number})
	change := i.submitChange(func(parameters *protocol.Parameters) {
		parameters.WindowMs = protocol.Uint64((i.window + i.chooseDuration(0, maxWindowIncrease)).Milliseconds())
		parameters.FallbackWindowMs = max(parameters.FallbackWindowMs, parameters.WindowMs)
		parameters.Bond = i.Domain.Bond.Percent(50 + i.random.Uint64N(50))
		parameters.MaxExtraProposals = protocol.Uint64(floodRootsPerIdentity + i.random.IntN(1000))
		parameters.Treasury = i.newIdentity().Address()
	})
	i.waitForArbiterTime(change.EffectiveMs)
	i.sleepBetween(0, i.window)
}

func (i *injector) newIdentity() *protocol.Signer {
	return adversary.NewSeed(i.random.Uint64()).NewIdentity()
}

// revokeStolenKeys appoints a key as an executor and, in a deployment with vanguards, as one of them. The key backs a
// wrong claim and is then revoked as compromised, after which the agents must propose every pending epoch again.
func (i *injector) revokeStolenKeys() {
	stolen := i.newIdentity()
	change := i.submitChange(func(parameters *protocol.Parameters) {
		parameters.Executors = append(parameters.Executors, stolen.Address())
		if len(parameters.Vanguards) > 0 {
			parameters.Vanguards = append(parameters.Vanguards, stolen.Address())
		}
	})
	i.waitUntil(func(ctx context.Context) error { return adversary.BondIdentities(ctx, i.Client, i.Custodian, stolen) })
	i.waitForArbiterTime(change.EffectiveMs)
	i.opposeHonestClaim(stolen)
	i.sleepBetween(0, proofTime)
	revocation := &protocol.Revocation{Keys: []protocol.Address{stolen.Address()}, Compromised: true}
	i.submitGovernance(protocol.Governance{Revoke: revocation})
	i.waitForArbiterTime(i.getSummary().FrozenUntilMs)
	i.sleepBetween(i.window, 2*i.window)
}

// opposeHonestClaim backs a correct claim and a wrong sibling. It does nothing unless an honest agent backs the correct
// one, because safety is not promised against a wrong vanguard while another fault disables every agent.
func (i *injector) opposeHonestClaim(attacker *protocol.Signer) {
	correct := i.correctChain.Load().FindClaim(i.getSummary().SealedEpoch - 1)
	if correct == nil {
		return
	}
	claim, _ := i.Client.GetClaim(i.ctx, correct.ID) // A failed call returns no claim.
	isBacker := func(agent *devnet.Process) bool { return slices.Contains(claim.Backers, agent.Signer) }
	if claim == nil || !slices.ContainsFunc(i.listBondedAgents(), isBacker) {
		return
	}
	for _, checkpoints := range [][]protocol.Hash{correct.Checkpoints, i.seed.NewHashes(segmentCount)} {
		proposal := &protocol.Propose{Parent: correct.Parent, Checkpoints: checkpoints}
		_, _ = i.Client.SignAndSubmit(i.ctx, attacker, &protocol.Submission{Propose: proposal})
	}
}
