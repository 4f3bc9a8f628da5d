package history

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

const (
	callDuration = 10 * time.Millisecond
	testWindowMs = 3000
)

// fixture is the history of a correct one-replica cluster: one disputed epoch, the withdrawal of a bond, a released
// rollup withdrawal and the final reads.
type fixture struct {
	*History
	t                *testing.T
	model            *model
	honest, attacker *protocol.Signer
	now              time.Duration
	results          []protocol.Result
	// beforeFinalReads holds the length of Records before addFinalReads.
	beforeFinalReads int
}

func newFixture(t *testing.T) *fixture {
	honest := protocol.GenerateSigner()
	addresses := []protocol.Address{honest.Address()}
	domain, err := protocol.NewDomain(protocol.Genesis{
		ChainID:            1,
		BlocksPerEpoch:     1,
		BlocksPerSegment:   1,
		WindowMs:           testWindowMs,
		Bond:               protocol.NewAmount(10),
		ProverSharePercent: 50,
		Sequencer:          honest.Address(),
		Custodian:          honest.Address(),
		Treasury:           deriveAddress("treasury"),
		Executors:          addresses,
		RuleVersion:        protocol.RuleVersion2,
		Vanguards:          addresses,
		Bridges:            addresses,
	})
	require.NoError(t, err)
	header := Header{
		Version:        Version,
		Genesis:        domain.Genesis,
		Signers:        addresses,
		HonestAccounts: addresses,
		ProofTime:      time.Second,
	}
	f := &fixture{
		History:  &History{Header: header},
		t:        t,
		model:    newModel(domain),
		honest:   honest,
		attacker: protocol.GenerateSigner(),
	}

	correct, wrong := []protocol.Hash{hashName("correct")}, []protocol.Hash{hashName("wrong")}
	f.submitDeposit(honest)
	f.submitDeposit(f.attacker)
	f.submit(honest, protocol.Submission{Seal: &protocol.Seal{Epoch: 1}})
	f.submit(honest, protocol.Submission{Propose: &protocol.Propose{Parent: domain.GenesisHash, Checkpoints: correct}})
	target := f.submit(
		f.attacker,
		protocol.Submission{Propose: &protocol.Propose{Parent: domain.GenesisHash, Checkpoints: wrong}},
	)
	receipt := protocol.Receipt{Epoch: 1, PostRoot: correct[0], Beneficiary: honest.Address()}
	receipt.Signature = honest.SignDigest(domain.HashReceipt(&receipt))
	f.submit(
		honest,
		protocol.Submission{
			ProveFault: &protocol.ProveFault{Receipt: receipt, Targets: []protocol.Hash{target.ClaimID}},
		},
	)
	for ; f.model.getResolvedEpoch() == 0; f.now += 10 * callDuration {
		f.submitDeposit(honest)
	}
	f.submit(
		honest,
		protocol.Submission{Withdraw: &protocol.Withdraw{Version: f.model.getAccount(honest.Address()).version}},
	)
	f.addPeriod(PeriodLoad, 0, f.now)
	f.Records = append(f.Records, Record{Reference: &Reference{Epoch: 1, Checkpoints: correct}})
	f.addReleasedWithdrawal()
	f.beforeFinalReads = len(f.Records)
	f.addFinalReads()
	return f
}

var testWithdrawal = Withdrawal{Node: "replica", Target: deriveAddress("target"), Value: protocol.NewAmount(7)}

func (f *fixture) addRecord(record Record) { f.Records = append(f.Records, record) }

func (f *fixture) addBalance(wei uint64, isFinal bool) {
	balance := BridgeBalance{Target: testWithdrawal.Target, Balance: protocol.NewAmount(wei), IsFinal: isFinal}
	f.addRecord(Record{BridgeBalance: &balance})
}

func (f *fixture) addInclusion(block protocol.Uint64) {
	inclusion := testWithdrawal
	inclusion.IsFinal = true
	inclusion.Block = block
	f.addRecord(Record{Withdrawal: &inclusion})
}

func (f *fixture) addReleasedWithdrawal() {
	release := protocol.Release{Epoch: 1, Target: testWithdrawal.Target, Value: testWithdrawal.Value}
	f.submit(f.honest, protocol.Submission{Release: &release})
	f.addRecord(Record{Withdrawal: &testWithdrawal})
	f.addRecord(Record{BridgeClaim: &BridgeClaim{Target: testWithdrawal.Target, ReleaseNumber: 1}})
	f.addInclusion(1)
	f.addBalance(7, true)
}

// insertSubmission adds a submission by the honest account before the final reads.
func (f *fixture) insertSubmission(submission protocol.Submission) {
	f.Records = f.Records[:f.beforeFinalReads]
	f.submit(f.honest, submission)
	f.addFinalReads()
}

func (f *fixture) addPeriod(kind PeriodKind, start, end time.Duration) {
	f.Records = append(
		f.Records,
		Record{Period: &Period{Kind: kind, Targets: []string{"replica"}, Start: start, End: end}},
	)
}

func (f *fixture) addDelivery(cursor *protocol.Uint64, epoch protocol.Uint64) {
	f.Records = append(f.Records, Record{Delivery: &Delivery{Time: f.now, Cursor: cursor, Root: new(f.getRoot(epoch))}})
}

func (f *fixture) addCall(result any, method string, params ...any) *Call {
	call := &Call{
		Replica: "replica", Start: f.now, End: f.now + callDuration - 1,
		Method: method, Params: []byte(formatJSON(params)), Result: []byte(formatJSON(result)),
	}
	f.Records, f.now = append(f.Records, Record{Call: call}), f.now+callDuration
	return call
}

func (f *fixture) sign(signer *protocol.Signer, submission protocol.Submission) protocol.Identified {
	identified, err := f.model.domain.Sign(&submission, signer)
	require.NoError(f.t, err)
	return identified
}

func (f *fixture) submit(signer *protocol.Signer, submission protocol.Submission) protocol.Result {
	identified, timeMs := f.sign(signer, submission), protocol.Uint64(f.now.Milliseconds())
	f.model.resolveNext(timeMs)
	result := f.model.applySubmission(identified, timeMs)
	f.results = append(f.results, result)
	f.addCall(result, methodSubmit, identified.Submission)
	return result
}

func (f *fixture) submitDeposit(recipient *protocol.Signer) {
	deposit := protocol.Deposit{
		DepositID: hashName(f.now.String()),
		Account:   recipient.Address(),
		Amount:    f.model.domain.Bond,
	}
	f.submit(f.honest, protocol.Submission{Deposit: &deposit})
}

func (f *fixture) getRoot(epoch protocol.Uint64) protocol.Root {
	resolved := f.model.resolved[epoch]
	return f.certifyRoot(
		protocol.Root{Epoch: epoch, Root: resolved.getRoot(), ClaimID: resolved.id, L2BlockNumber: epoch},
	)
}

func (f *fixture) certifyRoot(root protocol.Root) protocol.Root {
	root.Signatures = []protocol.Signature{f.honest.SignDigest(f.model.domain.HashRoot(root))}
	return root
}

func addPage[T any](f *fixture, method string, items []T, getNumber func(*T) *protocol.Uint64) {
	var page protocol.Page[T]
	for index, item := range items {
		*getNumber(&item) = protocol.Uint64(index + 1)
		page.Items = append(page.Items, item)
	}
	f.addCall(page, method, protocol.Uint64(0))
}

func (f *fixture) addFinalReads() {
	f.addCall(f.getRoot(0), methodGetRoot, protocol.Uint64(0))
	f.addCall(f.getRoot(1), methodGetRoot, "latest")
	addPage(
		f,
		"arbiter_getSubmissions",
		f.results,
		func(item *protocol.Result) *protocol.Uint64 { return &item.Sequence },
	)
	addPage(
		f,
		"arbiter_getDeposits",
		f.model.deposits,
		func(item *protocol.DepositRecord) *protocol.Uint64 { return &item.Number },
	)
	addPage(
		f,
		"arbiter_getPayouts",
		f.model.payouts,
		func(item *protocol.Payout) *protocol.Uint64 { return &item.Number },
	)
	addPage(
		f,
		"arbiter_getEliminations",
		f.model.eliminations,
		func(item *protocol.Elimination) *protocol.Uint64 { return &item.Number },
	)

	addPage(
		f,
		"arbiter_getReleases",
		f.model.releases,
		func(item *protocol.ReleaseRecord) *protocol.Uint64 { return &item.Number },
	)

	events := slices.Clone(f.model.events)
	var payoutNumber protocol.Uint64
	for index := range events {
		events[index].TimeMs = f.model.nowMs
		if events[index].Kind == protocol.EventPaid {
			payoutNumber++
			events[index].PayoutNumber = payoutNumber
		}
	}
	addPage(f, "arbiter_getEvents", events, func(item *protocol.Event) *protocol.Uint64 { return &item.Number })
	f.addCall(f.model.describeSummary(protocol.Summary{EventCount: protocol.Uint64(len(events))}), "arbiter_getSummary")
}

func (f *fixture) findCall(method string) *Call {
	for _, record := range f.Records {
		if record.Call != nil && record.Call.Method == method {
			return record.Call
		}
	}
	f.t.Fatalf("no call of %s", method)
	return nil
}

func editItems[T any](f *fixture, method string, edit func([]T) []T) {
	var page protocol.Page[T]
	call := f.findCall(method)
	require.NoError(f.t, json.Unmarshal(call.Result, &page))
	page.Items = edit(page.Items)
	call.Result = []byte(formatJSON(page))
}

func (f *fixture) listViolatedPromises() (promises []Promise) {
	report, err := Check(f.History)
	require.NoError(f.t, err)
	for _, violation := range report.Violations {
		f.t.Log(violation)
		promises = append(promises, violation.Promise)
	}
	return promises
}
