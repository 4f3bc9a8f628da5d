package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

const testHold = 10 * time.Second

// fakeOutbox is a replica whose lists a test can rewrite. Epoch e has the withdrawals from index 0 to 10e-1.
type fakeOutbox struct {
	mutex    sync.Mutex
	roots    []protocol.Root
	releases []protocol.Release
	control  protocol.BridgeState
	// changePage, unless it is nil, falsifies each page of releases.
	changePage  func([]protocol.ReleaseRecord) []protocol.ReleaseRecord
	ruleVersion protocol.Uint64
	// voters has the state that the voters sign. If it is nil, that is this replica's own.
	voters *fakeOutbox
	// lastCertificate, once it is set, is the answer to every request for a certificate.
	lastCertificate []protocol.BatchSignature
	// paymentReplica is nil. A stream reads neither deposits nor payouts.
	paymentReplica
}

func (o *fakeOutbox) CertifyStatement(
	ctx context.Context, requested protocol.Statement, _ []protocol.Address,
) (replayed []protocol.BatchSignature, _ error) {
	if o.applyChange(func() { replayed = o.lastCertificate }); replayed != nil {
		return replayed, nil
	}
	voters := cmp.Or(o.voters, o)
	summary, _ := voters.GetSummary(ctx)
	actual := protocol.DescribeBridge(summary.Bridge)
	if requested.Subject == protocol.SubjectReleases {
		page, _ := voters.GetReleases(ctx, requested.First, int(requested.Count))
		actual = protocol.DescribeReleases(requested.First, page.Items)
	}
	return protocoltest.CertifyIfEqual(new(protocol.Domain), requested, actual)
}

func newTestReader(replicas ...paymentReplica) PayerReader[paymentReplica] {
	return PayerReader[paymentReplica]{
		Domain: new(protocol.Domain), Signers: []protocol.Address{protocoltest.Voter.Address()}, Replicas: replicas,
	}
}

func newTestReleases(epoch protocol.Uint64) (protocol.Hash, []protocol.Release) {
	return protocoltest.NewReleases(epoch, 10*int(epoch), protocol.Address{1}, protocol.NewAmount(7))
}

func (o *fakeOutbox) applyChange(change func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	change()
}

func (o *fakeOutbox) resolveEpoch() {
	o.applyChange(func() {
		parent := protocol.Root{}
		if len(o.roots) > 0 {
			parent = o.roots[len(o.roots)-1]
		}
		root, _ := newTestReleases(parent.Epoch + 1)
		claimID := protocol.ComputeClaimID(parent.ClaimID, []protocol.Hash{root})
		o.roots = append(o.roots, protocol.Root{Epoch: parent.Epoch + 1, Root: root, ClaimID: claimID})
	})
}

// listRelease appends the release of the withdrawal at index against epoch, and returns its hash.
func (o *fakeOutbox) listRelease(epoch protocol.Uint64, index int, changes ...func(*protocol.Release)) protocol.Hash {
	_, releases := newTestReleases(epoch)
	for _, change := range changes {
		change(&releases[index])
	}
	o.applyChange(func() { o.releases = append(o.releases, releases[index]) })
	return releases[index].WithdrawalHash
}

func (o *fakeOutbox) GetSummary(context.Context) (summary protocol.Summary, err error) {
	o.applyChange(func() {
		summary.ResolvedEpoch, summary.Bridge = protocol.Uint64(len(o.roots)), o.control
		summary.RuleVersion = o.ruleVersion
		for _, release := range o.releases {
			summary.ReleaseCount++
			summary.ReleaseHash = protocol.ChainRelease(summary.ReleaseHash, release)
		}
	})
	return summary, nil
}

func (o *fakeOutbox) GetRoots(
	_ context.Context, from protocol.Uint64, _ int,
) (page protocol.Page[protocol.Root], err error) {
	o.applyChange(func() { page.Items = slices.Clone(o.roots[min(int(from-1), len(o.roots)):]) })
	return page, nil
}

func (*fakeOutbox) VerifyLink(_ context.Context, parentID protocol.Hash, root protocol.Root) ([]protocol.Hash, error) {
	if !root.Extends(parentID, []protocol.Hash{root.Root}) {
		return nil, ErrInvalidResponse
	}
	return nil, nil
}

func (o *fakeOutbox) GetReleases(
	_ context.Context, from protocol.Uint64, limit int,
) (page protocol.Page[protocol.ReleaseRecord], err error) {
	o.applyChange(func() {
		remaining := o.releases[min(int(from-1), len(o.releases)):]
		page.Items = protocol.NumberReleases(from, remaining[:min(limit, 2, len(remaining))])
		if o.changePage != nil && len(page.Items) > 0 {
			page.Items = o.changePage(page.Items)
		}
	})
	return page, nil
}

func (o *fakeOutbox) GetPackedReleases(
	ctx context.Context, from protocol.Uint64, limit int,
) (protocol.Page[protocol.ReleaseRecord], error) {
	page, _ := o.GetReleases(ctx, from, limit)
	if len(page.Items) == 0 {
		return page, nil
	}
	var packer protocol.ReleasePacker
	for _, record := range page.Items {
		packer.AppendRelease(record.Release)
	}
	releases, err := protocol.UnpackReleases(packer.GetEncoded(), limit)
	page.Items = protocol.NumberReleases(page.Items[0].Number, releases)
	return page, err
}

// testPayer records what a stream yields. It belongs to a synctest bubble.
type testPayer struct {
	t *testing.T
	// mutex guards the other fields.
	mutex  sync.Mutex
	paid   []protocol.Hash
	cursor PaymentCursor
	err    error
}

func startPayer(t *testing.T, cursor PaymentCursor, source *fakeOutbox, otherReplicas ...paymentReplica) *testPayer {
	p := &testPayer{t: t}
	reader := newTestReader(append([]paymentReplica{source}, otherReplicas...)...)
	s := &paymentStream{verifier: source, reader: reader, hold: testHold}
	go s.run(t.Context(), cursor, func(payment Payment, err error) bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.err = err; err == nil {
			p.paid, p.cursor = append(p.paid, payment.WithdrawalHash), payment.Cursor
		}
		return true
	})
	return p
}

// requirePaidWithin advances the clock, and requires that exactly expected were yielded meanwhile.
func (p *testPayer) requirePaidWithin(duration time.Duration, expected ...protocol.Hash) {
	p.t.Helper()
	time.Sleep(duration)
	synctest.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	require.Equal(p.t, expected, p.paid)
	p.paid = nil
}

func TestPaymentsWaitForTheirOwnHoldAndOmitUnprovenReleases(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		outbox := new(fakeOutbox)
		outbox.resolveEpoch()
		first := outbox.listRelease(1, 0)
		outbox.listRelease(1, 1, func(r *protocol.Release) { r.Target[0]++ })
		outbox.listRelease(1, 2, func(r *protocol.Release) { r.Proof, r.Imported = nil, true })
		outbox.listRelease(2, 15, func(r *protocol.Release) { r.Epoch = 1 })
		payer := startPayer(t, PaymentCursor{}, outbox)
		payer.requirePaidWithin(testHold - time.Second)
		payer.requirePaidWithin(2*time.Second, first)

		outbox.resolveEpoch()
		held, later := outbox.listRelease(2, 11), outbox.listRelease(1, 3)
		payer.requirePaidWithin(time.Second, later)
		restarted := startPayer(t, payer.cursor, outbox)
		restarted.requirePaidWithin(time.Second, later)
		payer.requirePaidWithin(testHold, held)
		restarted.requirePaidWithin(0, held)
		payer.requirePaidWithin(testHold)
	})
}

func TestPaymentsObeyThePauseAndTheDenialOfAMajority(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		outbox, majority := new(fakeOutbox), new(fakeOutbox)
		var hashes []protocol.Hash
		for _, replica := range []*fakeOutbox{outbox, majority} {
			replica.resolveEpoch()
			replica.resolveEpoch()
			hashes = []protocol.Hash{replica.listRelease(2, 0), replica.listRelease(1, 1)}
		}
		majority.control.Paused = true
		payer := startPayer(t, PaymentCursor{}, outbox, majority, majority)
		payer.requirePaidWithin(2 * testHold)
		majority.applyChange(func() { majority.control = protocol.BridgeState{DeniedEpoch: 2} })
		payer.requirePaidWithin(testHold - time.Second) // The hold has not run during the pause.
		payer.requirePaidWithin(3*testHold, hashes[1])
	})
}

func TestPaymentsStartAgainAfterARestoreAndEndAtAFork(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		outbox := new(fakeOutbox)
		outbox.resolveEpoch()
		first := outbox.listRelease(1, 0)
		payer := startPayer(t, PaymentCursor{}, outbox)
		payer.requirePaidWithin(2*testHold, first)
		outbox.applyChange(func() { outbox.releases = nil })
		second := outbox.listRelease(1, 1)
		payer.requirePaidWithin(time.Second, second)

		forked := payer.cursor
		forked.Paid, forked.ClearedClaimID = ListPosition{}, protocol.Hash{1}
		payer = startPayer(t, forked, outbox)
		payer.requirePaidWithin(2 * testHold)
		require.ErrorIs(t, payer.err, ErrFork)
	})
}

func TestOneLyingReplicaNeitherHidesNorRepeatsAPayment(t *testing.T) {
	type page = []protocol.ReleaseRecord
	changeFirst := func(change func(*protocol.Release)) func(*fakeOutbox) {
		return func(o *fakeOutbox) { change(&o.releases[0]) }
	}
	for name, falsify := range map[string]func(*fakeOutbox){
		"imported":      changeFirst(func(r *protocol.Release) { r.Proof, r.Imported = nil, true }),
		"invalid proof": changeFirst(func(r *protocol.Release) { r.Proof.WithdrawalProof = nil }),
		"later epoch":   changeFirst(func(r *protocol.Release) { r.Epoch = 9 }),
		"shorter list":  func(o *fakeOutbox) { o.releases = o.releases[1:] },
		"longer list":   func(o *fakeOutbox) { o.listRelease(1, 5) },
		"no roots":      func(o *fakeOutbox) { o.roots = nil },
		"empty page":    func(o *fakeOutbox) { o.changePage = func(page) page { return nil } },
		"wrong number":  func(o *fakeOutbox) { o.changePage = func(items page) page { return items[1:] } },
	} {
		for _, ruleVersion := range []protocol.Uint64{protocol.RuleVersion4, protocol.RuleVersion5} {
			clocktest.RunTest(t, func(t *testing.T) {
				t.Logf("%s under rule version %d", name, ruleVersion)
				honest := &fakeOutbox{ruleVersion: ruleVersion}
				liar := &fakeOutbox{ruleVersion: ruleVersion, voters: honest}
				var hashes []protocol.Hash
				for _, replica := range []*fakeOutbox{liar, honest} {
					replica.resolveEpoch()
					hashes = []protocol.Hash{replica.listRelease(1, 0), replica.listRelease(1, 1)}
				}
				falsify(liar)
				payer := startPayer(t, PaymentCursor{}, liar, honest, honest)
				payer.requirePaidWithin(2*testHold, hashes...)
				require.NoError(t, payer.err)
			})
		}
	}
}

// A statement covers the packed encoding, which omits DeclaredHash and the nodes after the 65th. JSON has both.
func TestReplicaThatReportsAnEarlierRuleVersionCannotExtendACertifiedProof(t *testing.T) {
	const maxProofNodeCount = 65
	honest := &fakeOutbox{ruleVersion: protocol.RuleVersion5}
	liar := &fakeOutbox{ruleVersion: protocol.RuleVersion4, voters: honest}
	for _, replica := range []*fakeOutbox{liar, honest} {
		replica.resolveEpoch()
		replica.listRelease(1, 0, func(r *protocol.Release) {
			padding := make([]hexutil.Bytes, maxProofNodeCount-len(r.Proof.WithdrawalProof))
			r.Proof.WithdrawalProof = append(r.Proof.WithdrawalProof, padding...)
		})
	}
	require.NoError(t, VerifyRelease(honest.roots[0], honest.releases[0]), "the rules accept empty nodes as padding")
	forged := liar.releases[0].Proof
	forged.WithdrawalProof = append(forged.WithdrawalProof, hexutil.Bytes{1})
	forged.Withdrawal.DeclaredHash = protocol.Hash{1}

	reader := newTestReader(liar)
	reader.Domain.RuleVersion = protocol.RuleVersion5
	page, err := reader.GetReleases(t.Context(), 1, 1)
	require.NoError(t, err)
	require.NoError(t, VerifyRelease(honest.roots[0], page.Items[0].Release))
	require.Zero(t, page.Items[0].Proof.Withdrawal.DeclaredHash)
}

func TestCertificateFromBeforeAPauseDoesNotEndIt(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		voters := new(fakeOutbox)
		liar := &fakeOutbox{ruleVersion: protocol.RuleVersion5, voters: voters}
		reader := newTestReader(liar)
		_, err := reader.GetControl(t.Context())
		require.NoError(t, err)
		earlier, err := liar.CertifyStatement(t.Context(), protocol.DescribeBridge(liar.control), nil)
		require.NoError(t, err)
		liar.applyChange(func() { liar.lastCertificate = earlier })
		voters.applyChange(func() { voters.control.Paused = true })
		_, err = reader.GetControl(t.Context())
		require.ErrorContains(t, err, "has 0 valid signatures")
	})
}
