package bridge

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"arbiter/client"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

// majorityTimeout is the time for which package client waits for a replica that does not answer.
const majorityTimeout = 5 * time.Second

var (
	recipient    = protocol.Address{0xaa}
	custodian    = protocol.GenerateSigner()
	bridgeSigner = protocol.GenerateSigner()
)

// fakeArbiter serves lists that a test can rewrite, which no real cluster does.
type fakeArbiter struct {
	mutex       sync.Mutex
	ruleVersion protocol.Uint64
	roots       []protocol.Root
	deposits    []protocol.DepositRecord
	payouts     []protocol.Payout
	releases    []Release
	control     protocol.BridgeState
	bridges     []protocol.Address
	revoked     []protocol.Hash
	err         error
	// uncertifiedCount is the number of last roots that have resolved and are not served.
	uncertifiedCount int
	// unlinkedEpoch has no checkpoints, as after a restore. It is immutable while a follower runs.
	unlinkedEpoch protocol.Uint64
	// servedCount counts the items of all pages.
	servedCount int
	// batchTimes holds the arrival of each batch. The next droppedBatchCount are acknowledged without an effect.
	batchTimes        []time.Time
	droppedBatchCount int
	// unresolvedCount is the number of sealed epochs after the roots.
	unresolvedCount int
	// voters has the state that the voters sign. If it is nil, that is this replica's own.
	voters *fakeArbiter
}

// newArbiter returns an arbiter with rule version 3 that accepts releases from bridgeSigner.
func newArbiter() *fakeArbiter {
	return &fakeArbiter{
		ruleVersion: protocol.RuleVersion3, control: protocol.BridgeState{Open: true},
		bridges: []protocol.Address{bridgeSigner.Address()},
	}
}

// appendItems adds count roots, count deposits of 10 wei and count payouts of 3 wei to recipient.
func (a *fakeArbiter) appendItems(count int) {
	for range count {
		number := protocol.Uint64(len(a.roots) + 1)
		a.appendRoot(protocol.Hash{byte(number)})
		a.listDeposit(signDeposit(custodian, byte(number), 10))
		a.listPayout(3)
	}
}

// appendRoot resolves a claim whose only checkpoint is root.
func (a *fakeArbiter) appendRoot(root protocol.Hash) {
	var parent protocol.Root
	if len(a.roots) > 0 {
		parent = a.roots[len(a.roots)-1]
	}
	a.roots = append(a.roots, protocol.Root{
		Epoch: parent.Epoch + 1, Root: root, ClaimID: protocol.ComputeClaimID(parent.ClaimID, []protocol.Hash{root}),
		Signatures: []protocol.Signature{{1}},
	})
}

func (a *fakeArbiter) VerifyLink(
	_ context.Context, parentID protocol.Hash, root protocol.Root,
) ([]protocol.Hash, error) {
	checkpoints := []protocol.Hash{root.Root}
	if root.Epoch == a.unlinkedEpoch || !root.Extends(parentID, checkpoints) {
		return nil, client.ErrInvalidResponse
	}
	return checkpoints, nil
}

func newTestDomain() *protocol.Domain {
	domain := new(protocol.Domain)
	domain.Custodian = custodian.Address()
	return domain
}

func signDeposit(signer *protocol.Signer, depositID byte, wei uint64) *protocol.Submission {
	deposit := &protocol.Deposit{DepositID: protocol.Hash{depositID}, Amount: protocol.NewAmount(wei)}
	submission := &protocol.Submission{Sender: signer.Address(), Deposit: deposit}
	submission.Signature = signer.SignDigest(newTestDomain().ComputeHashes(submission).ID)
	return submission
}

func (a *fakeArbiter) listDeposit(submission *protocol.Submission) {
	a.deposits = append(a.deposits, protocol.DepositRecord{
		Number: protocol.Uint64(len(a.deposits) + 1), Deposit: *submission.Deposit, Signature: submission.Signature,
	})
}

func (a *fakeArbiter) listPayout(wei uint64) {
	a.payouts = append(a.payouts, protocol.Payout{
		Number: protocol.Uint64(len(a.payouts) + 1), Recipient: recipient, Amount: protocol.NewAmount(wei),
	})
}

// resolveEpoch adds a root against which newClaim is valid.
func (a *fakeArbiter) resolveEpoch(t testing.TB) {
	a.applyChange(func(*fakeArbiter) {
		a.appendRoot(newClaim(t, protocol.Uint64(len(a.roots)+1), 1).OutputRootProof.Hash())
	})
}

func (a *fakeArbiter) applyChange(change func(*fakeArbiter)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	change(a)
}

func (a *fakeArbiter) getConfigVersion() protocol.Uint64 {
	return a.ruleVersion + protocol.Uint64(len(a.bridges))
}

func (a *fakeArbiter) GetConfig(context.Context) (protocol.Config, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return protocol.Config{Rules: protocol.Rules{
		RuleVersion: a.ruleVersion, ConfigVersion: a.getConfigVersion(),
		Parameters: protocol.Parameters{Bridges: a.bridges}, RevokedCertificates: a.revoked,
	}}, a.err
}

func (a *fakeArbiter) GetSummary(context.Context) (protocol.Summary, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	summary := protocol.Summary{
		ResolvedEpoch: protocol.Uint64(len(a.roots)), ReleaseCount: protocol.Uint64(len(a.releases)),
		DepositCount: protocol.Uint64(len(a.deposits)), PayoutCount: protocol.Uint64(len(a.payouts)),
		RuleVersion: a.ruleVersion, ConfigVersion: a.getConfigVersion(), Bridge: a.control,
		SealedEpoch: protocol.Uint64(len(a.roots) + a.unresolvedCount),
	}
	if len(a.roots) > 0 {
		summary.ResolvedRoot = a.roots[len(a.roots)-1].Root
		summary.ResolvedClaimID = a.roots[len(a.roots)-1].ClaimID
	}
	if a.ruleVersion < protocol.RuleVersion2 {
		return summary, a.err
	}
	for _, deposit := range a.deposits {
		summary.DepositHash = chainDeposit(summary.DepositHash, deposit)
	}
	for _, payout := range a.payouts {
		summary.PayoutHash = protocol.ChainPayout(summary.PayoutHash, payout)
	}
	for _, release := range a.releases {
		summary.ReleaseHash = protocol.ChainRelease(summary.ReleaseHash, release.Release)
	}
	return summary, a.err
}

func (a *fakeArbiter) GetRoots(
	_ context.Context, from protocol.Uint64, limit int,
) (protocol.Page[protocol.Root], error) {
	var certified []protocol.Root
	a.applyChange(func(*fakeArbiter) { certified = slices.Clone(a.roots[:len(a.roots)-a.uncertifiedCount]) })
	return getFakePage(a, &certified, from, limit)
}

func (a *fakeArbiter) GetDeposits(
	_ context.Context, from protocol.Uint64, limit int,
) (protocol.Page[protocol.DepositRecord], error) {
	return getFakePage(a, &a.deposits, from, limit)
}

func (a *fakeArbiter) GetPayouts(
	_ context.Context, from protocol.Uint64, limit int,
) (protocol.Page[protocol.Payout], error) {
	return getFakePage(a, &a.payouts, from, limit)
}

func (a *fakeArbiter) GetReleases(_ context.Context, from protocol.Uint64, limit int) (protocol.Page[Release], error) {
	return getFakePage(a, &a.releases, from, limit)
}

func (a *fakeArbiter) GetPackedReleases(
	ctx context.Context, from protocol.Uint64, limit int,
) (protocol.Page[Release], error) {
	return a.GetReleases(ctx, from, limit)
}

func (a *fakeArbiter) CertifyStatement(
	ctx context.Context, requested protocol.Statement, _ []protocol.Address,
) ([]protocol.BatchSignature, error) {
	voters, first, limit := cmp.Or(a.voters, a), requested.First, int(requested.Count)
	summary, err := voters.GetSummary(ctx)
	if err != nil {
		return nil, err
	}
	actual := protocol.DescribeBridge(summary.Bridge)
	switch requested.Subject {
	case protocol.SubjectDeposits:
		page, _ := voters.GetDeposits(ctx, first, limit)
		actual = protocol.DescribeDeposits(first, page.Items)
	case protocol.SubjectPayouts:
		page, _ := voters.GetPayouts(ctx, first, limit)
		actual = protocol.DescribePayouts(first, page.Items)
	case protocol.SubjectReleases:
		page, _ := voters.GetReleases(ctx, first, limit)
		actual = protocol.DescribeReleases(first, page.Items)
	case protocol.SubjectBridge:
	}
	return protocoltest.CertifyIfEqual(newTestDomain(), requested, actual)
}

// newCluster returns an honest replica with ruleVersion, and one whose changes the voters do not sign.
func newCluster(ruleVersion protocol.Uint64) (honest, faulty *fakeArbiter) {
	honest, faulty = newArbiter(), newArbiter()
	honest.ruleVersion, faulty.ruleVersion, faulty.voters = ruleVersion, ruleVersion, honest
	return honest, faulty
}

func (a *fakeArbiter) GetGovernance(
	context.Context, protocol.Uint64, int,
) (page protocol.Page[protocol.GovernanceRecord], err error) {
	return page, nil
}

func getFakePage[T any](a *fakeArbiter, items *[]T, from protocol.Uint64, limit int) (protocol.Page[T], error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	remaining := (*items)[min(int(from-1), len(*items)):]
	page := protocol.Page[T]{Items: slices.Clone(remaining[:min(limit, len(remaining))])}
	a.servedCount += len(page.Items)
	return page, a.err
}

func (a *fakeArbiter) SubmitAll(_ context.Context, submissions []*protocol.Submission) []client.Outcome {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	outcomes := make([]client.Outcome, len(submissions))
	for index, submission := range submissions {
		if submission.ReleaseBatch != nil {
			outcomes[index].Err = a.applyBatch(submission.Sender, submission.ReleaseBatch.Releases)
		} else {
			outcomes[index].Err = a.applyRelease(submission.Sender, *submission.Release)
		}
	}
	return outcomes
}

func (a *fakeArbiter) applyBatch(sender protocol.Address, releases []protocol.Release) error {
	a.batchTimes = append(a.batchTimes, time.Now())
	if a.droppedBatchCount > 0 {
		a.droppedBatchCount--
		return nil
	}
	for _, release := range releases {
		if err := a.applyRelease(sender, release); err != nil && protocol.GetReason(err) != ReasonAlreadyReleased {
			return err
		}
	}
	return nil
}

func (a *fakeArbiter) applyRelease(sender protocol.Address, release protocol.Release) error {
	switch {
	case a.err != nil:
		return a.err
	case !slices.Contains(a.bridges, sender):
		return protocol.Errorf(protocol.ReasonUnauthorized, "not a bridge")
	case slices.ContainsFunc(a.releases, func(r Release) bool { return r.WithdrawalHash == release.WithdrawalHash }):
		return protocol.Errorf(ReasonAlreadyReleased, "listed")
	case !release.Imported && a.control.CheckRelease(release.Epoch) != nil:
		return a.control.CheckRelease(release.Epoch)
	case a.ruleVersion < protocol.RuleVersion3 && release.Proof != nil:
		return protocol.Errorf(protocol.ReasonMalformed, "unknown field proof")
	case a.ruleVersion < protocol.RuleVersion3:
	case release.Imported && a.control.Open:
		return protocol.Errorf(protocol.ReasonUnauthorized, "the list is open")
	case !release.Imported && release.Proof == nil:
		return protocol.Errorf(ReasonInvalidProof, "no proof")
	}
	a.listRelease(release)
	return nil
}

// listRelease appends a release without any check, as a modified replica can.
func (a *fakeArbiter) listRelease(release protocol.Release) {
	a.releases = append(a.releases, Release{Number: protocol.Uint64(len(a.releases) + 1), Release: release})
}

func (a *fakeArbiter) ControlBridge(_ context.Context, _ protocol.DigestSigner, control protocol.BridgeControl) error {
	a.applyChange(func(a *fakeArbiter) { a.control.Open = control.Action == protocol.BridgeOpen })
	return nil
}

// StreamRoots delivers each root within a nanosecond.
func (a *fakeArbiter) StreamRoots(ctx context.Context, from protocol.Uint64) iter.Seq2[protocol.Root, error] {
	return func(yield func(protocol.Root, error) bool) {
		for service.Sleep(ctx, time.Nanosecond) {
			page, _ := a.GetRoots(ctx, from, 1)
			if len(page.Items) > 0 && !yield(page.Items[0], nil) {
				return
			}
			from += protocol.Uint64(len(page.Items))
		}
	}
}

func openTestStore(t testing.TB, fs vfs.FS) *store {
	t.Helper()
	s, err := openStore("record", &pebble.Options{FS: fs})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

// reopenAfterPowerLoss opens a copy of fs that has only the synced data.
func reopenAfterPowerLoss(t *testing.T, fs *vfs.MemFS) *store {
	t.Helper()
	return openTestStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
}

func newTestFollower(arbiter *fakeArbiter, s *store, replicas ...replicaClient) *follower {
	if len(replicas) == 0 {
		replicas = newPolledReplicas(arbiter)
	}
	return newFollower(followerOptions{
		signers: []protocol.Address{protocoltest.Voter.Address()},
		domain:  newTestDomain(), arbiter: arbiter, replicas: replicas, signer: bridgeSigner, store: s,
		logger: slog.New(slog.DiscardHandler),
	})
}

// runFollower runs f until stop is called or the test ends.
func runFollower(t *testing.T, f *follower) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	group.Go(func() error { return f.run(ctx) })
	stop = func() {
		cancel()
		require.NoError(t, group.Wait())
	}
	t.Cleanup(stop)
	return stop
}

// startFollower runs a follower in the current synctest bubble, and waits until it is idle.
func startFollower(t *testing.T, arbiter *fakeArbiter, s *store, replicas ...replicaClient) (f *follower, stop func()) {
	f = newTestFollower(arbiter, s, replicas...)
	stop = runFollower(t, f)
	synctest.Wait()
	return f, stop
}

func advanceClock(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func requireBalance(t testing.TB, s *store, expectedWei uint64) {
	t.Helper()
	balance, err := readValue[protocol.Amount](s, tableBalances.makeKey(recipient[:]...))
	require.NoError(t, err)
	if balance == nil {
		balance = new(protocol.Amount)
	}
	require.Equal(t, protocol.NewAmount(expectedWei), *balance)
}
