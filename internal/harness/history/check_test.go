package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestCheckReportsEachViolation(t *testing.T) {
	for name, test := range map[string]struct {
		expected Promise
		change   func(*fixture)
	}{
		"acknowledged write is replaced": {PromiseDurability, func(f *fixture) {
			lost := f.sign(f.honest, protocol.Submission{Seal: &protocol.Seal{Epoch: 2}})
			f.addCall(protocol.Result{ID: lost.ID, Sequence: 3}, methodSubmit, lost.Submission)
		}},
		"acknowledged write is lost": {PromiseDurability, func(f *fixture) {
			summary := f.findCall("arbiter_getSummary").Result
			f.submitDeposit(f.honest)
			f.addCall(summary, "arbiter_getSummary")
		}},
		"false receipt": {PromiseCorrectRoot, func(f *fixture) {
			f.addRecord(Record{Receipt: &Receipt{Epoch: 1, PostRoot: protocol.Hash{0xff}}})
		}},
		"receipt without a reference": {PromiseCompleteHistory, func(f *fixture) {
			f.addRecord(Record{Receipt: &Receipt{Epoch: 1, Segment: 1 << 40}})
		}},
		"no lying worker gets a task": {PromiseCompleteHistory, func(f *fixture) {
			f.Header.Load.WrongWorkerTasks = 1
			f.addRecord(Record{WorkerTasks: &WorkerTasks{CorrectCount: 1}})
		}},
		"write during an outage": {PromiseMinorityRefusal, func(f *fixture) {
			f.addPeriod(PeriodOutage, 0, callDuration)
		}},
		"write on an isolated replica": {PromiseMinorityRefusal, func(f *fixture) {
			f.addPeriod(PeriodIsolated, 0, callDuration)
		}},
		"refused write takes effect": {PromiseRefusalIsFinal, func(f *fixture) {
			call := f.findCall(methodSubmit)
			call.Result, call.Reason = nil, protocol.ReasonNoQuorum
		}},
		"retry gets another result": {PromiseEqualRetries, func(f *fixture) {
			f.addCall(f.results[1], methodSubmit).Params = f.findCall(methodSubmit).Params
		}},
		"wrong sender is accepted": {PromiseRules, func(f *fixture) {
			f.insertSubmission(protocol.Submission{
				BridgeControl: &protocol.BridgeControl{Action: protocol.BridgeResume},
			})
		}},
		"wrong sender gets another submission's result": {PromiseRules, func(f *fixture) {
			seal := f.sign(f.attacker, protocol.Submission{Seal: &protocol.Seal{Epoch: 2}})
			f.addCall(f.results[0], methodSubmit, seal.Submission)
		}},
		"withdrawal is wrongly refused": {PromiseWithdrawal, func(f *fixture) {
			withdrawal := f.sign(f.honest, protocol.Submission{Withdraw: new(protocol.Withdraw)})
			call := f.addCall(nil, methodSubmit, withdrawal.Submission)
			call.Result, call.Reason = nil, protocol.ReasonProposalsPending
		}},
		"root is reversed": {PromiseOneRoot, func(f *fixture) {
			f.addCall(f.certifyRoot(protocol.Root{Epoch: 1}), methodGetRoot, "latest")
		}},
		"root is delivered before it resolves": {PromiseOneRoot, func(f *fixture) {
			f.now = time.Second
			f.addDelivery(nil, 1)
		}},
		"root differs from the rollup's": {PromiseCorrectRoot, func(f *fixture) {
			f.Records = append(f.Records, Record{Reference: &Reference{Epoch: 1, Checkpoints: []protocol.Hash{{}}}})
		}},
		"certificate has another signer": {PromiseCertificate, func(f *fixture) {
			f.Header.Signers = []protocol.Address{f.attacker.Address()}
		}},
		"window runs during an outage": {PromiseWindow, func(f *fixture) {
			f.addPeriod(PeriodOutage, time.Second, 2100*time.Millisecond)
		}},
		"root resolves before its deadline": {PromiseWindow, func(f *fixture) {
			editItems(f, "arbiter_getEvents", func(events []protocol.Event) []protocol.Event {
				index := slices.IndexFunc(events,
					func(event protocol.Event) bool { return event.Kind == protocol.EventResolved })
				events[index].TimeMs = events[index].DeadlineMs - 1
				return events
			})
		}},
		"ledger is not balanced": {PromiseConservation, func(f *fixture) {
			f.addCall(protocol.Ledger{Paid: protocol.NewAmount(1)}, "arbiter_getLedger")
		}},
		"reward is paid twice": {PromisePayouts, func(f *fixture) {
			editItems(f, "arbiter_getPayouts", func(payouts []protocol.Payout) []protocol.Payout {
				payouts[1] = payouts[0]
				payouts[1].Number++
				return payouts
			})
		}},
		"payout list has a gap": {PromisePayouts, func(f *fixture) {
			editItems(f, "arbiter_getPayouts", func(payouts []protocol.Payout) []protocol.Payout { return payouts[1:] })
		}},
		"honest account is eliminated": {PromiseHonestBond, func(f *fixture) {
			f.Header.HonestAccounts = []protocol.Address{f.attacker.Address()}
		}},
		"latest root is stale": {PromiseLinearizability, func(f *fixture) {
			f.addCall(f.getRoot(0), methodGetRoot, "latest")
		}},
		"resolved root is null": {PromiseLinearizability, func(f *fixture) {
			f.addCall(nil, methodGetRoot, protocol.Uint64(1))
		}},
		"submission is not found": {PromiseLinearizability, func(f *fixture) {
			f.addCall(nil, "arbiter_getSubmission", f.results[0].ID)
		}},
		"payout list is stale": {PromiseLinearizability, func(f *fixture) {
			f.addCall(protocol.Page[protocol.Payout]{}, "arbiter_getPayouts")
		}},
		"account is stale": {PromiseLinearizability, func(f *fixture) {
			f.addCall(protocol.Account{Address: f.attacker.Address()}, "arbiter_getAccount", f.attacker.Address())
		}},
		"faulty claim is pending": {PromiseLinearizability, func(f *fixture) {
			f.addCall(protocol.Claim{Status: protocol.StatusPending}, "arbiter_getClaim", f.results[4].ClaimID)
		}},
		"read shows a write that was not sent yet": {PromiseLinearizability, func(f *fixture) {
			f.now = 0
			f.addCall(f.model.ledger, "arbiter_getLedger")
		}},
		"reads go backward during a write": {PromiseLinearizability, func(f *fixture) {
			addReadsDuringFirstDeposit(f, 10, 0)
		}},
		"replica ignores the seen epoch": {PromiseMonotonicReads, func(f *fixture) {
			f.addCall(f.getRoot(0), methodGetRoot, "latest", protocol.Uint64(1))
		}},
		"client reads backward": {PromiseMonotonicReads, func(f *fixture) {
			f.addDelivery(nil, 1)
			f.addDelivery(nil, 0)
		}},
		"stream skips an epoch": {PromiseStreams, func(f *fixture) { f.addDelivery(new(protocol.Uint64), 1) }},
		"stream repeats an epoch": {PromiseStreams, func(f *fixture) {
			f.addDelivery(new(protocol.Uint64), 0)
			f.addDelivery(new(protocol.Uint64), 0)
		}},
		"event is wrong": {PromiseStreams, func(f *fixture) {
			editItems(f, "arbiter_getEvents", func(events []protocol.Event) []protocol.Event {
				events[0].Account = protocol.Address{}
				return events
			})
		}},
		"epoch resolves late": {PromiseDelayBound, func(f *fixture) { f.Header.ProofTime = time.Millisecond }},
		"a fault that stops no commit delays an epoch": {PromiseDelayBound, func(f *fixture) {
			f.Header.ProofTime = 100 * time.Millisecond
			f.addPeriod(PeriodFault, 0, f.now)
		}},
		"honest proposal is late": {PromiseHonestProposal, func(f *fixture) {
			f.Header.ProofTime = callDuration
		}},
		"parameters are wrong": {PromiseRules, func(f *fixture) {
			rules := f.Header.Genesis.GetInitialRules()
			rules.Parameters.Vanguards = nil
			f.addCall(protocol.Config{Rules: rules}, "arbiter_getConfig")
		}},
		"rollup node loses a withdrawal": {PromiseRollupDurability, func(f *fixture) { f.addInclusion(0) }},
		"rollup nodes differ":            {PromiseRollupDurability, func(f *fixture) { f.addInclusion(2) }},
		"rollup minority acknowledges": {PromiseRollupDurability, func(f *fixture) {
			f.addPeriod(PeriodIsolated, 0, 1)
		}},
		"withdrawal is paid twice": {PromiseReleasedOnce, func(f *fixture) { f.addBalance(14, false) }},
		"bridge forgets a payment": {PromiseReleasedOnce, func(f *fixture) { f.addBalance(0, true) }},
		"two claims succeed": {PromiseReleasedOnce, func(f *fixture) {
			f.addRecord(Record{BridgeClaim: &BridgeClaim{Target: testWithdrawal.Target, ReleaseNumber: 1}})
		}},
		"release has no withdrawal": {PromiseReleasedOnce, func(f *fixture) {
			f.insertSubmission(protocol.Submission{
				Release: &protocol.Release{WithdrawalHash: hashName("false"), Epoch: 1},
			})
		}},
		"claim precedes the end of the hold": {PromiseHold, func(f *fixture) {
			setPaymentTimes(f, f.now+testHold/2, f.now+testHold)
		}},
		"credit precedes the end of the hold": {PromiseHold, func(f *fixture) {
			setPaymentTimes(f, f.now+testHold, f.now+testHold/2)
		}},
		"batch precedes the end of the hold": {PromiseHold, func(f *fixture) {
			setPaymentTimes(f, f.now+testHold, f.now+testHold)
			submission := &protocol.Submission{ReleaseBatch: &protocol.ReleaseBatch{
				Releases: []protocol.Release{{Epoch: 1}},
			}}
			_, err := f.model.domain.Sign(submission, f.honest)
			require.NoError(f.t, err)
			f.addRecord(Record{Call: &Call{
				Method: methodSubmit, Params: []byte(formatJSON([]any{submission})), Start: f.now, End: f.now,
				Reason: protocol.ReasonOverloaded,
			}})
		}},
		"no withdrawal is paid automatically": {PromiseCompleteHistory, func(f *fixture) {
			f.Header.Load.BatchedReleases = 1
		}},
		"bridge pauses itself": {PromiseNoFalsePause, func(f *fixture) {
			f.insertSubmission(protocol.Submission{
				BridgeControl: &protocol.BridgeControl{Action: protocol.BridgePause},
			})
		}},
		"rule version rises early": {PromiseRuleVersion, func(f *fixture) {
			f.addPeriod(PeriodOldReplica, 0, time.Minute)
			editItems(f, "arbiter_getEvents", func(events []protocol.Event) []protocol.Event {
				events[0].RuleVersion = protocol.RuleVersion3
				return events
			})
		}},
		"attack is too small": {PromiseCompleteHistory, func(f *fixture) { f.Header.Load.MaxPendingClaims = 3 }},
		"state hashes differ": {PromiseStateHash, func(f *fixture) {
			f.addCall(protocol.Status{AppliedIndex: 7, StateHash: hashName("a")}, "arbiter_getStatus")
			f.addCall(protocol.Status{AppliedIndex: 7, StateHash: hashName("b")}, "arbiter_getStatus")
		}},
		"majority resumes late": {PromiseResumption, func(f *fixture) {
			addOutageAndSilence(f, ResumeLimit+1)
		}},
		"process exits": {PromiseRecovery, func(f *fixture) {
			f.Records = append(f.Records, Record{Failure: "replica exited"})
		}},
		"submissions are not listed": {PromiseCompleteHistory, func(f *fixture) {
			f.findCall("arbiter_getSubmissions").Result = nil
		}},
		"final summary is not read": {PromiseCompleteHistory, func(f *fixture) {
			f.findCall("arbiter_getSummary").Result = nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			test.change(f)
			require.Contains(t, f.listViolatedPromises(), test.expected)
		})
	}
}

func TestCheckAcceptsCorrectHistories(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"unchanged": func(*fixture) {},
		"correct receipt despite a lying worker": func(f *fixture) {
			f.Header.Load.Receipts, f.Header.Load.WrongWorkerTasks = 1, 1
			f.addRecord(Record{Receipt: &Receipt{Epoch: 1, PostRoot: f.model.resolved[1].checkpoints[0]}})
			f.addRecord(Record{WorkerTasks: &WorkerTasks{WrongCount: 1}})
		},
		"payment follows the hold": func(f *fixture) { setPaymentTimes(f, f.now+testHold, f.now+testHold) },
		"retry": func(f *fixture) {
			f.addCall(f.results[0], methodSubmit).Params = f.findCall(methodSubmit).Params
		},
		"reads go forward during a write": func(f *fixture) { addReadsDuringFirstDeposit(f, 0, 10) },
		"local read is stale": func(f *fixture) {
			f.addCall(f.getRoot(0), methodGetRoot, "latest", protocol.Uint64(0))
		},
		"majority resumes at the limit": func(f *fixture) { addOutageAndSilence(f, ResumeLimit) },
		"response is lost":              func(f *fixture) { f.findCall(methodSubmit).Result = nil },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			change(f)
			require.Empty(t, f.listViolatedPromises())
		})
	}
}

func TestReportShowsTheSmallestMargin(t *testing.T) {
	f := newFixture(t)
	addOutageAndSilence(f, ResumeLimit-30*time.Millisecond)
	report, err := Check(f.History)
	require.NoError(t, err)
	require.Equal(t, Margin{MarginMs: 30, LimitMs: 2000, StartMs: 60_000}, report.Margins[CheckResumption])
	require.Positive(t, report.Margins[CheckProposal].MarginMs)
	require.Positive(t, report.Margins[CheckDelivery].MarginMs)
}

const testHold = time.Hour

// setPaymentTimes gives the bridges testHold, and dates the withdrawal's claim and the read of its balance.
func setPaymentTimes(f *fixture, claimTime, readTime time.Duration) {
	f.Header.Hold = testHold
	for _, record := range f.Records {
		if record.BridgeClaim != nil {
			record.BridgeClaim.End = claimTime
		} else if record.BridgeBalance != nil {
			record.BridgeBalance.Time = readTime
		}
	}
}

func addReadsDuringFirstDeposit(f *fixture, totals ...uint64) {
	for index, total := range totals {
		call := f.addCall(
			protocol.Ledger{Deposited: protocol.NewAmount(total), Held: protocol.NewAmount(total)},
			"arbiter_getLedger",
		)
		call.Start, call.End = time.Duration(2*index+1), time.Duration(2*index+2)
	}
}

func addOutageAndSilence(f *fixture, silence time.Duration) {
	loadEnd := f.findCall(methodGetRoot).Start
	f.addPeriod(PeriodDegraded, loadEnd, time.Minute)
	f.addPeriod(PeriodLoad, loadEnd, time.Minute+silence)
}
