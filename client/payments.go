package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"arbiter/internal/opstack"
	"arbiter/internal/wire/quorum"
	"arbiter/protocol"
)

const (
	paymentPollInterval = 200 * time.Millisecond
	// maxControlAge is how long one answer of a majority allows payments.
	maxControlAge = time.Second
	// majorityTimeout ends the wait for a replica that does not answer.
	majorityTimeout = 5 * time.Second
	// rootTimeout ends the wait for a resolved root that has no certificate.
	rootTimeout = 2 * time.Second
)

// SummaryReader is the part of Client that reads the summary.
type SummaryReader interface {
	GetSummary(ctx context.Context) (protocol.Summary, error)
}

func newSummaryReader[R SummaryReader](replicas []R) quorum.Reader[R, protocol.Summary] {
	return quorum.Reader[R, protocol.Summary]{
		Nodes: replicas, Timeout: majorityTimeout,
		Query: func(ctx context.Context, replica R) (protocol.Summary, error) { return replica.GetSummary(ctx) },
	}
}

// ReadMajoritySummary returns a summary on which a majority of replicas agrees according to isEqual.
func ReadMajoritySummary[R SummaryReader](
	ctx context.Context, replicas []R, isEqual func(a, b protocol.Summary) bool,
) (protocol.Summary, error) {
	summary, _, err := newSummaryReader(replicas).ReadMajority(ctx, isEqual, quorum.FailEarly)
	return summary, err
}

// ReadMajorityControl returns a summary whose Bridge a majority of replicas reports. A pause has no certificate, so one
// replica could omit it. Without a majority, only Bridge is set, and has every pause and denial that was reported.
func ReadMajorityControl[R SummaryReader](ctx context.Context, replicas []R) (_ protocol.Summary, hasMajority bool) {
	hasSameControl := func(a, b protocol.Summary) bool { return a.Bridge == b.Bridge }
	summary, results, err := newSummaryReader(replicas).ReadMajority(ctx, hasSameControl, quorum.WaitForAll)
	if err == nil {
		return summary, true
	}
	var merged protocol.Summary
	for _, vote := range results.ListVotes() {
		merged.Bridge = merged.Bridge.Merge(vote.Answer.Bridge)
	}
	return merged, false
}

// ListPosition is a prefix of the list of releases.
type ListPosition struct {
	Count protocol.Uint64 `json:"count"`
	// Hash is the result of protocol.ChainRelease for that prefix.
	Hash protocol.Hash `json:"hash"`
}

// PaymentCursor is the progress of a payer. The zero value is the start.
type PaymentCursor struct {
	// Paid is a prefix of the list that holds nothing more to pay.
	Paid ListPosition `json:"paid"`
	// ClearedEpoch is the last epoch whose hold has ended. ClearedClaimID commits to its root and all earlier ones.
	ClearedEpoch   protocol.Uint64 `json:"clearedEpoch"`
	ClearedClaimID protocol.Hash   `json:"clearedClaimId"`
}

// Payment is a release that may be paid now.
type Payment struct {
	protocol.ReleaseRecord
	// Cursor continues the stream once this payment and all earlier ones have been made.
	Cursor PaymentCursor
}

// ErrFork means that the certified roots differ from those that the payer has accepted. A voter's key is stolen.
var ErrFork = errors.New("the arbiter's roots differ from the accepted ones")

// StreamPayments yields each release after cursor once it may be paid: a root that the pinned signers have certified
// and that extends the earlier ones proves it, that root has passed hold before any denial of it, and the bridge was
// confirmed to be unpaused within the last second. The hold runs only while each payment takes under 2 s.
//
// A release can be yielded again after a restart or a restore, so pay with its WithdrawalHash as the idempotency key.
// The voters certify the list, so a minority of the endpoints can neither hide a release nor end the stream.
// The stream waits out outages. It ends after it yields an error: when ctx ends, with ErrFork, or for invalid data.
func (c *Client) StreamPayments(
	ctx context.Context, hold time.Duration, cursor PaymentCursor,
) iter.Seq2[Payment, error] {
	return func(yield func(Payment, error) bool) {
		if len(c.options.Signers) == 0 || c.options.GenesisHash == (protocol.Hash{}) ||
			c.options.SkipCertificateVerification {
			yield(Payment{}, errors.New("a payer must pin Signers and GenesisHash, and verify certificates"))
			return
		}
		domain, err := c.GetDomain(ctx)
		if err == nil && domain.Vault != nil {
			err = errors.New("the deployment has a vault, so its portal pays every withdrawal, and no other payer may")
		}
		if err != nil {
			yield(Payment{}, err)
			return
		}
		s := &paymentStream{verifier: c, hold: hold}
		s.reader.Domain, s.reader.Signers = domain, c.options.Signers
		for _, endpoint := range opstack.RemoveDuplicateURLs(c.options.Endpoints) {
			s.reader.Replicas = append(s.reader.Replicas, c.SingleAttempt(slices.Index(c.options.Endpoints, endpoint)))
		}
		s.run(ctx, cursor, yield)
	}
}

// paymentReplica returns only roots with a verified certificate.
type paymentReplica interface {
	PayerReplica
	GetRoots(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.Root], error)
}

// paymentStream keeps no release in memory. It reads those that wait for a hold again when that has ended.
type paymentStream struct {
	reader   PayerReader[paymentReplica]
	verifier LinkVerifier
	hold     time.Duration

	clock HoldClock
	// control is the last result of ReadPaymentControl, which was requested at controlTime.
	control     protocol.BridgeState
	controlTime time.Time
	// resolvedEpoch is the last one on which a majority has agreed.
	resolvedEpoch protocol.Uint64
	// roots holds the accepted roots from epoch 1 on, and holdStarts the reading of clock at each acceptance.
	roots      []protocol.Root
	holdStarts []time.Duration
	// cursor.Paid ends before the first release that waits for its hold.
	cursor PaymentCursor
	// Within scanned, every proven release up to scannedEpoch has been yielded.
	scanned      ListPosition
	scannedEpoch protocol.Uint64
}

var errStreamStopped = errors.New("the caller has stopped the stream")

func (s *paymentStream) run(ctx context.Context, cursor PaymentCursor, yield func(Payment, error) bool) {
	s.cursor, s.scanned = cursor, cursor.Paid
	for {
		err := s.waitUntilUnpaused(ctx)
		if err == nil {
			err = s.scanReleases(ctx, yield)
		}
		if err = cmp.Or(err, sleepFor(ctx, paymentPollInterval)); err != nil {
			if !errors.Is(err, errStreamStopped) {
				yield(Payment{}, err)
			}
			return
		}
	}
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// waitUntilUnpaused returns once the state has recently been unpaused. It accepts roots and ends holds meanwhile.
func (s *paymentStream) waitUntilUnpaused(ctx context.Context) error {
	for {
		if err := s.acceptRoots(ctx); err != nil {
			return err
		}
		requestTime, holdTime := time.Now(), s.clock.GetTime()
		// After an error the state is paused, so the stream waits out the outage.
		s.control, _, _ = s.reader.ReadPaymentControl(ctx, s.control.Paused)
		s.controlTime = requestTime
		s.clock.RenewLease(s.control.Paused)
		if s.endHolds(holdTime) {
			return nil
		}
		if err := sleepFor(ctx, paymentPollInterval); err != nil {
			return err
		}
	}
}

// endHolds clears the roots whose hold had ended at the reading holdTime, which precedes controlTime.
func (s *paymentStream) endHolds(holdTime time.Duration) (canPay bool) {
	rule := HoldRule{Hold: s.hold, HoldTime: holdTime, GetHoldStart: s.getHoldStart}
	epoch, canPay := rule.EndHolds(s.cursor.ClearedEpoch, s.control)
	if epoch > s.cursor.ClearedEpoch {
		s.cursor.ClearedEpoch, s.cursor.ClearedClaimID = epoch, s.roots[epoch-1].ClaimID
	}
	return canPay
}

func (s *paymentStream) getHoldStart(epoch protocol.Uint64) (holdStart time.Duration, isAccepted bool) {
	if epoch == 0 || epoch > protocol.Uint64(len(s.holdStarts)) {
		return 0, false
	}
	return s.holdStarts[epoch-1], true
}

// acceptRoots appends one page of roots, if they have their certificates.
func (s *paymentStream) acceptRoots(ctx context.Context) error {
	nextEpoch := protocol.Uint64(len(s.roots)) + 1
	if nextEpoch > s.resolvedEpoch {
		return nil
	}
	roots := s.readRoots(ctx, nextEpoch)
	for index, root := range roots {
		if root.Epoch == s.cursor.ClearedEpoch && root.ClaimID != s.cursor.ClearedClaimID {
			return fmt.Errorf("%w: epoch %d has claim %s, expected %s",
				ErrFork, root.Epoch, root.ClaimID, s.cursor.ClearedClaimID)
		}
		roots[index].Signatures = nil
	}
	parent := protocol.Root{ClaimID: s.reader.Domain.GenesisHash}
	if len(s.roots) > 0 {
		parent = s.roots[len(s.roots)-1]
	}
	if _, err := VerifyLinks(ctx, s.verifier, parent, roots, nil); err != nil {
		return err
	}
	s.roots = append(s.roots, roots...)
	s.holdStarts = append(s.holdStarts, slices.Repeat([]time.Duration{s.clock.GetTime()}, len(roots))...)
	return nil
}

// readRoots returns the first page that is not empty, or nil: a root without a certificate must not delay the releases
// of earlier ones.
func (s *paymentStream) readRoots(ctx context.Context, from protocol.Uint64) []protocol.Root {
	hasRoots := func(result quorum.Result[[]protocol.Root]) bool { return len(result.Answer) > 0 }
	results := quorum.Reader[paymentReplica, []protocol.Root]{
		Nodes: s.reader.Replicas, Timeout: rootTimeout,
		Query: func(ctx context.Context, replica paymentReplica) ([]protocol.Root, error) {
			page, err := replica.GetRoots(ctx, from, 0)
			return page.Items, err
		},
	}.Collect(ctx, func(results quorum.Results[[]protocol.Root]) bool { return slices.ContainsFunc(results, hasRoots) })
	if index := slices.IndexFunc(results, hasRoots); index >= 0 {
		return results[index].Answer
	}
	return nil
}

// readListSummary returns a summary whose list of releases and resolved epoch a majority reports. A certificate shows
// that releases are listed, but only a majority shows that no later one is.
func (s *paymentStream) readListSummary(ctx context.Context) (protocol.Summary, error) {
	return ReadMajoritySummary(ctx, s.reader.Replicas, func(a, b protocol.Summary) bool {
		return a.ReleaseCount == b.ReleaseCount && a.ReleaseHash == b.ReleaseHash && a.ResolvedEpoch == b.ResolvedEpoch
	})
}

// scanReleases yields the releases that are new, or whose hold has ended since the last scan.
func (s *paymentStream) scanReleases(ctx context.Context, yield func(Payment, error) bool) error {
	summary, err := s.readListSummary(ctx)
	if err != nil {
		return nil //nolint:nilerr // The replicas differ while the list grows, and the next poll asks again.
	}
	s.resolvedEpoch = summary.ResolvedEpoch
	roots, cursor, position := s.roots, s.cursor, s.scanned
	if protocol.Uint64(len(roots)) < cursor.ClearedEpoch {
		return nil // The roots before the cursor's are not known to be the payer's until they link to it.
	}
	if cursor.ClearedEpoch > s.scannedEpoch {
		position = cursor.Paid
	}
	reader := ReleaseReader{GetPage: s.reader.GetReleases}
	reader.GetAcceptedRoot = func(_ context.Context, epoch protocol.Uint64) (*protocol.Root, error) {
		if epoch > cursor.ClearedEpoch {
			return nil, nil
		}
		return &roots[epoch-1], nil
	}
	for releases, err := range reader.ReadPages(ctx, position.Count+1, summary.ReleaseCount) {
		// A restore can have shortened the list since the summary.
		if errors.Is(err, quorum.ErrNoMajority) || errors.Is(err, errEmptyPage) {
			// The next scan begins at cursor.Paid, and so can repeat some payments.
			s.cursor.Paid, s.scanned = cursor.Paid, cursor.Paid
			return nil
		} else if err != nil {
			return err
		}
		for _, release := range releases {
			isWaiting := release.Proof != nil && release.Epoch > cursor.ClearedEpoch
			followsPaid := position == cursor.Paid
			position = ListPosition{release.Number, protocol.ChainRelease(position.Hash, release.Release)}
			if followsPaid && !isWaiting {
				cursor.Paid = position
			}
			if release.IsProven && (release.Number > s.scanned.Count || release.Epoch > s.scannedEpoch) {
				err = s.yieldPayment(ctx, Payment{ReleaseRecord: release.ReleaseRecord, Cursor: cursor}, yield)
			}
			if err != nil {
				return err
			}
		}
	}
	if position != (ListPosition{summary.ReleaseCount, summary.ReleaseHash}) {
		// A restore has changed the list.
		cursor.Paid, position = ListPosition{}, ListPosition{}
	}
	s.cursor.Paid, s.scanned, s.scannedEpoch = cursor.Paid, position, cursor.ClearedEpoch
	return nil
}

func (s *paymentStream) yieldPayment(ctx context.Context, payment Payment, yield func(Payment, error) bool) error {
	if time.Since(s.controlTime) > maxControlAge {
		if err := s.waitUntilUnpaused(ctx); err != nil {
			return err
		}
	}
	if !yield(payment, nil) {
		return errStreamStopped
	}
	return nil
}
