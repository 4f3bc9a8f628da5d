package bench

import (
	"context"
	"errors"
	"maps"
	"slices"

	"arbiter/client"
	"arbiter/internal/audit"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

// verifyFinalState compares the cluster's public lists with what the run sent and was told.
func (r *runner) verifyFinalState(ctx context.Context) {
	if err := r.cluster.CheckProcesses(); err != nil {
		r.violations.Addf("%v", err)
	}
	timeout := preparationTimeout
	if r.report.ResolvedEpochs < r.EpochCount {
		timeout = timeoutSlack // The cluster may be down.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := errors.Join(r.verifyReplicas(ctx), r.verifySubmissions(ctx), r.verifyLedger(ctx)); err != nil {
		r.violations.Addf("the final state cannot be read: %v", err)
	}
	r.verifyAttackTookPlace()
	if r.report.JunkCommitted > 0 {
		r.violations.Addf("%d junk submissions reached the log", r.report.JunkCommitted)
	}
}

// verifyAttackTookPlace rejects a run whose epochs resolved before the attackers entered, because it has measured an
// undisputed epoch. Only a validity proof may legitimately do that.
func (r *runner) verifyAttackTookPlace() {
	if r.Identities > 0 && !r.ProvesValidity && r.report.ResolvedEpochs > 0 && r.report.AttackProposalsAccepted == 0 {
		r.violations.Addf("no proposal of the %d attackers was accepted; raise --window or --flood-lead", r.Identities)
	}
}

// verifyReplicas counts elections, and the log entries that the state machine rejected.
func (r *runner) verifyReplicas(ctx context.Context) error {
	statuses, err := r.cluster.GetStatuses(ctx)
	for _, status := range statuses {
		r.report.Elections = max(r.report.Elections, int(status.Term)-int(r.cluster.InitialTerm))
		r.report.LogRejections = max(r.report.LogRejections, int(status.LogRejectionCount))
	}
	// A submission that was valid at admission can lose a race in the log. Each such loss is a rejection that its
	// sender saw, or a proof of the prover that another sender's proof preceded.
	explainedCount := 0
	for sender, count := range r.recorder.rejectionCounts {
		explainedCount += count
		if r.attackers[sender] > 0 {
			r.report.AttackProposalsRejected += count
		}
	}
	if r.SelfEliminate || r.UnbondedProof || r.report.ValiditySegmentsStarted > 0 {
		explainedCount += r.report.FaultProofsStarted
	}
	// A mix's valid proposals and the proofs of several provers also lose races, which the run does not see.
	if r.JunkPerMinute > 0 && len(r.Loads) == 0 && !r.isSelfSealing() {
		r.report.JunkCommitted += max(0, r.report.LogRejections-explainedCount)
	}
	return err
}

// isService reports whether address is the key of one of the deployment's own processes.
func (r *runner) isService(address protocol.Address) bool {
	return slices.ContainsFunc(r.cluster.Instances, func(i *deployment.Instance) bool { return i.Signer == address })
}

// verifySubmissions checks that every acknowledged submission is listed, that nothing else took effect, and that
// exactly the identities with an accepted wrong proposal are eliminated.
func (r *runner) verifySubmissions(ctx context.Context) error {
	unlisted := r.recorder.acknowledged
	wrongBackers := map[protocol.Address]bool{}
	// An earlier run with the same seed has sent some of them, and a retry gets the first result.
	firstSequence := slices.Min(append(slices.Collect(maps.Values(unlisted)), r.initial.SubmissionCount+1))
	for result, err := range client.IterateItems(ctx, r.custodian.GetSubmissions, firstSequence) {
		if err != nil {
			return err
		}
		if unlisted[result.ID] == result.Sequence {
			delete(unlisted, result.ID)
		}
		if result.Sequence <= r.initial.SubmissionCount {
			continue
		}
		isByOperator := r.isRemote() && (result.Kind == protocol.KindGovernance || result.Kind == protocol.KindInternal)
		if !r.recorder.senders[result.Sender] && !r.isService(result.Sender) && !isByOperator {
			r.report.JunkCommitted++
		}
		if result.Kind == protocol.KindPropose {
			r.countProposal(result, wrongBackers)
		}
	}
	for id, sequence := range unlisted {
		r.violations.Addf("lost write: submission %s was acknowledged with sequence %d, but is not listed there",
			id, sequence)
	}
	r.verifyJobCounts(len(wrongBackers))
	return r.verifyEliminations(ctx, wrongBackers)
}

func (r *runner) countProposal(result protocol.Result, wrongBackers map[protocol.Address]bool) {
	epoch, isAttacker := r.attackers[result.Sender]
	if isAttacker || r.isService(result.Sender) {
		r.report.ProposalsAccepted++
	}
	if isAttacker {
		wrongBackers[result.Sender] = true
	}
	if isAttacker && epoch >= r.firstEpoch {
		r.report.AttackProposalsAccepted++
		if result.TimeMs >= r.deadlines[epoch] {
			r.report.AttackProposalsLate++
		}
	}
}

func (r *runner) verifyEliminations(ctx context.Context, wrongBackers map[protocol.Address]bool) error {
	firstElimination := r.initial.Ledger.EliminatedCount + 1
	for elimination, err := range client.IterateItems(ctx, r.custodian.GetEliminations, firstElimination) {
		if err != nil {
			return err
		}
		r.report.EliminatedIdentities++
		if !wrongBackers[elimination.Account] {
			r.violations.Addf("identity %s was eliminated without a wrong proposal, or twice", elimination.Account)
		}
		delete(wrongBackers, elimination.Account)
	}
	if len(wrongBackers) > 0 && r.report.ResolvedEpochs == r.EpochCount {
		r.violations.Addf("%d identities backed a wrong root and were not eliminated", len(wrongBackers))
	}
	return nil
}

func (r *runner) verifyLedger(ctx context.Context) error {
	summary, err := r.custodian.GetSummary(ctx)
	if err != nil {
		return err
	}
	imbalance, sumError := new(audit.LedgerSums).FindImbalance(ctx, r.custodian.Client, summary)
	accounts, accountsError := client.CollectItems(ctx, r.custodian.GetAccounts, 0)
	ledger, err := r.custodian.GetLedger(ctx)
	if err := errors.Join(sumError, accountsError, err); err != nil {
		return err
	}
	if ledger != summary.Ledger {
		return r.verifyLedger(ctx) // A probe's cancelled deposit took effect between the reads.
	}
	if imbalance != "" {
		r.violations.Addf("ledger imbalance: %s", imbalance)
	}
	var held protocol.Amount
	for _, account := range accounts {
		held, _ = held.Add(account.Balance)
	}
	eliminatedCount := r.initial.Ledger.EliminatedCount + protocol.Uint64(r.report.EliminatedIdentities)
	if held != ledger.Held || eliminatedCount != ledger.EliminatedCount {
		r.violations.Addf("ledger imbalance: the totals are %+v, but the accounts hold %s and %d are eliminated",
			ledger, held, eliminatedCount)
	}
	return nil
}

// verifyJobCounts checks the promise that each job costs an attacker its bond. It needs an honest vanguard or none.
func (r *runner) verifyJobCounts(attackerCount int) {
	for _, jobs := range r.jobCounts {
		if !r.ProvesValidity && !jobs.MayLackEndorsement && jobs.Count() > attackerCount+jobs.FailedCount {
			r.violations.Addf("%s started %d jobs, of which %d failed, against %d attackers",
				jobs.Prover, jobs.Count(), jobs.FailedCount, attackerCount)
		}
	}
}
