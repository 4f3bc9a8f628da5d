package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// differentialRun gives the same log to the model and to the replicas' state machine, which it treats as a black box.
type differentialRun struct {
	generator
	t        *testing.T
	machine  *tournament.Machine
	archive  tournament.Archive
	nowMs    protocol.Uint64
	accepted []protocol.Identified
	// rejected holds the submissions with a final rejection.
	rejected []protocol.Identified
	// coverage counts the outcomes and the events of all runs.
	coverage map[string]int
}

func newDifferentialRun(t *testing.T, seed uint64, coverage map[string]int) *differentialRun {
	r := &differentialRun{generator: generator{Rand: rand.New(rand.NewPCG(seed, 0))}, t: t, coverage: coverage}
	domain, err := protocol.NewDomain(r.drawGenesis())
	require.NoError(t, err)
	store := tournament.NewMemoryStore()
	r.model = newModel(domain)
	r.claimIDs = []protocol.Hash{domain.GenesisHash}
	r.machine = tournament.Open(domain, store)
	r.archive = tournament.NewArchive(domain, store)
	return r
}

func (r *differentialRun) submit(submission protocol.Submission, cosigners []protocol.Address) protocol.Reason {
	identified := r.model.domain.ComputeHashes(&submission)
	identified.Cosigners = cosigners
	return r.applyEntry(identified)
}

func (r *differentialRun) applyToMachine(s protocol.Identified) tournament.Outcome {
	encoded, err := s.AppendBinary(nil)
	require.NoError(r.t, err)
	command := tournament.Command{Identified: s, Encoded: encoded}
	if r.model.ruleVersion == protocol.RuleVersion1 {
		// Version 1 leaves the check of roles and executors to admission.
		r.machine.Apply(uint64(r.nowMs), nil)
		if outcome := r.machine.Check(command); outcome.Err != nil {
			return outcome
		}
	}
	return r.machine.Apply(uint64(r.nowMs), []tournament.Command{command})[0]
}

// applyEntry requires equal outcomes, events and answers to queries.
func (r *differentialRun) applyEntry(s protocol.Identified) (reason protocol.Reason) {
	eventCount := r.machine.Summary().EventCount
	outcome := r.applyToMachine(s)
	description := fmt.Sprintf("at %d ms: %s", r.nowMs, formatJSON(s.Submission))

	r.model.events = nil
	for r.model.applyTimeStep(r.nowMs) {
		continue
	}
	isRetry := r.model.isRetry(s.ID)
	require.Equal(r.t, isRetry, outcome.IsRetry, description)
	if !isRetry {
		reason = r.model.findAnswer(s, r.nowMs)
		r.coverage[string(s.Kind())+" "+string(reason)]++
	}
	require.Equal(r.t, reason, protocol.GetReason(outcome.Err), "%s: %v", description, outcome.Err)
	if reason == "" && !isRetry {
		r.model.applySubmission(s, r.nowMs)
		r.accepted = append(r.accepted, s)
		if s.Release != nil && s.Release.Proof != nil {
			r.coverage["proven release"]++
		}
		if s.Propose != nil {
			r.claimIDs = append(r.claimIDs, s.ClaimID)
		}
	}
	if reason == "" {
		require.Equal(r.t, r.model.results[s.ID], outcome.Result, description)
	}
	r.checkFinality(s, reason, description)
	events, err := r.archive.GetEvents(eventCount+1, 0)
	require.NoError(r.t, err)
	require.ElementsMatch(r.t, formatEach(r.model.events), formatEach(normalizeEvents(events.Items)), description)
	for _, event := range events.Items {
		r.coverage[string(event.Kind)]++
	}
	r.compareQueries(description)
	return reason
}

// checkFinality states the promises of rule version 5 without the model.
func (r *differentialRun) checkFinality(s protocol.Identified, reason protocol.Reason, description string) {
	switch {
	case r.model.ruleVersion < protocol.RuleVersion5:
	case reason == "":
		require.False(r.t, slices.ContainsFunc(r.rejected, func(other protocol.Identified) bool {
			return other.ID == s.ID
		}), description)
	case reason != protocol.ReasonOutcomeUnknown && s.HasFinalRejections():
		r.rejected = append(r.rejected, s)
	}
}

func formatEach[T any](items []T) (formatted []string) {
	for _, item := range items {
		formatted = append(formatted, formatJSON(item))
	}
	return formatted
}

func (r *differentialRun) compareQueries(description string) {
	summary := r.machine.Summary()
	require.Equal(r.t, r.model.describeSummary(summary), summary, description)
	require.True(r.t, r.model.hasRules(r.machine.GetRules()), description)
	address := r.drawIdentity()
	account := r.machine.GetAccount(address)
	require.Equal(r.t, r.model.describeAccount(address, account), account, description)
	for expected := range r.model.pending {
		actual := r.machine.GetClaim(expected.id)
		require.NotNil(r.t, actual, description)
		require.Equal(r.t, expected.describePending(*actual), *actual, description)
	}
}

// applyRandomEntry advances time by less than a third of the shortest window.
func (r *differentialRun) applyRandomEntry() {
	r.nowMs += pickItem(&r.generator, []protocol.Uint64{0, 0, 0, 1, 1, 3})
	isUpgrade := r.IntN(50) == 0
	switch {
	case isUpgrade && r.model.ruleVersion == protocol.RuleVersion1:
		version := protocol.RuleVersion2 + r.drawNumber(2)
		r.submit(protocol.Submission{Internal: &protocol.Internal{RuleVersion: version}}, nil)
	case isUpgrade && r.model.ruleVersion == protocol.RuleVersion2 && r.IntN(6) == 0:
		r.submit(protocol.Submission{Internal: &protocol.Internal{RuleVersion: protocol.RuleVersion3}}, nil)
	case isUpgrade && len(r.model.parameters.Governors) == 0:
		first := &protocol.FirstGovernors{Governors: governors[:3], Threshold: 2}
		r.submit(protocol.Submission{Internal: &protocol.Internal{FirstGovernors: first}}, nil)
	case isUpgrade && r.model.ruleVersion == protocol.RuleVersion3 && r.IntN(6) == 0:
		r.submit(protocol.Submission{Internal: &protocol.Internal{RuleVersion: protocol.RuleVersion4}}, nil)
	case isUpgrade && r.model.ruleVersion == protocol.RuleVersion4 && r.IntN(6) == 0:
		r.submit(protocol.Submission{Internal: &protocol.Internal{RuleVersion: protocol.RuleVersion5}}, nil)
	case len(r.accepted) > 0 && r.IntN(10) == 0:
		r.applyEntry(pickItem(&r.generator, r.accepted[max(0, len(r.accepted)-20):]))
	default:
		r.submit(r.drawSubmission())
	}
}

func runSeeds(t *testing.T, seedCount uint64, run func(*differentialRun)) map[string]int {
	coverage := map[string]int{}
	for seed := range seedCount {
		if !t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { run(newDifferentialRun(t, seed, coverage)) }) {
			t.FailNow()
		}
	}
	t.Log(coverage)
	return coverage
}

func TestModelAgreesWithTheStateMachineOnBatchesOfReleases(t *testing.T) {
	t.Parallel()
	coverage := runSeeds(t, 60, func(r *differentialRun) {
		r.forgesReceipts = true
		for _, version := range []protocol.Uint64{protocol.RuleVersion4, protocol.RuleVersion5} {
			r.submit(protocol.Submission{Internal: &protocol.Internal{RuleVersion: version}}, nil)
			for range 20 + 380*int(version-protocol.RuleVersion4) {
				r.applyRandomEntry()
			}
			if r.model.ruleVersion == protocol.RuleVersion5 {
				return
			}
		}
	})
	for _, reason := range []string{
		"", "already_released", "root_denied", "bridge_paused", "invalid_proof", "unauthorized", "epoch_unresolved",
		"unsupported_rule_version",
	} {
		require.Positive(t, coverage["releaseBatch "+reason], reason)
	}
}

func TestNoSubmissionTakesEffectAfterAFinalRejection(t *testing.T) {
	t.Parallel()
	coverage := runSeeds(t, 60, func(r *differentialRun) {
		r.forgesReceipts = true
		r.submit(protocol.Submission{Internal: &protocol.Internal{RuleVersion: protocol.RuleVersion5}}, nil)
		for range 400 {
			proofCount := len(r.model.provenChildren)
			switch r.IntN(5) {
			case 0:
				proposal := r.drawProposal()
				proposal.Nonce = protocol.NewExpiringNonce(r.drawNear(r.nowMs))
				r.submit(protocol.Submission{Sender: r.drawIdentity(), Propose: proposal}, nil)
			case 1:
				if len(r.rejected) > 0 {
					r.applyEntry(pickItem(&r.generator, r.rejected))
				}
			default:
				r.applyRandomEntry()
			}
			r.coverage["orphaned proof"] += max(len(r.model.provenChildren)-proofCount, 0)
		}
	})
	for _, expected := range []string{
		"propose expired", "propose outcome_unknown", "withdraw outcome_unknown", "withdraw stale_version",
		"orphaned proof",
	} {
		require.Positive(t, coverage[expected], expected)
	}
}

func TestModelAgreesWithTheStateMachine(t *testing.T) {
	t.Parallel()
	coverage := runSeeds(t, 80, func(r *differentialRun) {
		r.forgesReceipts = true
		for range 400 {
			r.applyRandomEntry()
		}
	})
	for _, expected := range []string{
		"internal ", "propose entry_closed", "propose proposal_limit", "propose claim_faulty", "proveFault ",
		"proveValidity ", "governance key_revoked", "governance too_few_governors", "governance change_not_pending",
		"governance unsupported_rule_version", "release ", "release already_released", "release root_denied",
		"release bridge_paused", "release record_incomplete", "bridgeControl stale_version", "endorsementChanged",
		"sealsVoided", "release invalid_proof", "release unsupported_rule_version", "proven release",
	} {
		require.Positive(t, coverage[expected], expected)
	}
}

// backCorrectChain does what an honest prover does before any proof.
func (r *differentialRun) backCorrectChain() {
	parent := r.model.resolved[r.model.getResolvedEpoch()]
	for int(parent.epoch) < len(r.model.seals) {
		proposal := newCorrectProposal(parent)
		proposal.Nonce = r.model.sequence
		id := protocol.ComputeClaimID(proposal.Parent, proposal.Checkpoints)
		if !r.model.getAccount(prover).proposals[r.model.claims[id]] && parent.epoch >= r.model.getResolvedEpoch() {
			require.Empty(r.t, r.submit(protocol.Submission{Sender: prover, Propose: proposal}, nil))
		}
		parent = r.model.claims[id]
	}
}

// The prover is no vanguard, and is up to one window late. Vanguards and governors act at random.
func TestTimelyProverIsNeverRefusedAndNoWrongRootResolves(t *testing.T) {
	t.Parallel()
	coverage := runSeeds(t, 30, func(r *differentialRun) {
		deposit := &protocol.Deposit{Account: prover, Amount: protocol.NewAmount(100)}
		require.Empty(r.t, r.submit(protocol.Submission{Sender: operator, Deposit: deposit}, nil))
		var lastVisitMs protocol.Uint64
		for range 400 {
			r.applyRandomEntry()
			if r.nowMs+3 >= lastVisitMs+generatedWindowMs {
				r.backCorrectChain()
				lastVisitMs = r.nowMs
			}
		}
		for _, resolved := range r.model.resolved[1:] {
			require.Equal(r.t, newCorrectProposal(resolved.parent).Checkpoints, resolved.checkpoints)
		}
	})
	require.Greater(t, coverage["resolved"], 50)
}

// A prover sends its stored proof again after the proof's executor was revoked and the wrong claim has returned. The
// earlier result would tell it that the claim is convicted, and it would never compute another receipt.
func TestUndoneProofFromRevokedExecutorIsRejected(t *testing.T) {
	r := newDifferentialRun(t, 0, map[string]int{})
	wrong := protocol.Propose{Parent: r.model.domain.GenesisHash, Checkpoints: []protocol.Hash{{1}, {2}}}
	proposeWrongClaim := func(attacker protocol.Address) {
		deposit := &protocol.Deposit{
			DepositID: hashName(attacker.Hex()),
			Account:   attacker,
			Amount:    protocol.NewAmount(10),
		}
		require.Empty(t, r.submit(protocol.Submission{Sender: operator, Deposit: deposit}, nil))
		require.Empty(t, r.submit(protocol.Submission{Sender: attacker, Propose: &wrong}, nil))
	}
	proof := protocol.Submission{Sender: prover, ProveFault: &protocol.ProveFault{
		Receipt: protocol.Receipt{Epoch: 1, PostRoot: executeSegment(protocol.Hash{}), Beneficiary: prover},
		Targets: []protocol.Hash{protocol.ComputeClaimID(wrong.Parent, wrong.Checkpoints)},
	}}
	revocation := &protocol.Governance{Number: 1, Revoke: &protocol.Revocation{Keys: executors[:1], Compromised: true}}

	require.Empty(t, r.submit(protocol.Submission{Sender: sequencer, Seal: &protocol.Seal{Epoch: 1}}, nil))
	proposeWrongClaim(protocol.Address{11})
	require.Empty(t, r.submit(proof, executors[:1]))
	require.Empty(t, r.submit(protocol.Submission{Governance: revocation}, governors))
	proposeWrongClaim(protocol.Address{12})
	require.Equal(t, protocol.ReasonInvalidReceipt, r.submit(proof, executors[:1]))
}
