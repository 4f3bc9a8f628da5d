package api

import (
	"context"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/protocol"
)

// L1Certifier supplies the certificates that the L1 contracts need besides those of roots.
type L1Certifier interface {
	GetSignerChanges() []protocol.SignerChange
	// CertifyPayouts returns nil if there are fewer than payoutCount payouts, or if the deployment has no vault.
	CertifyPayouts(ctx context.Context, payoutCount protocol.Uint64) (*protocol.PayoutCertificate, error)
}

// TransitionCertifier supplies the certificates with which the root relay accepts roots.
type TransitionCertifier interface {
	// ListCached never blocks. It returns the prefix that has been certified recently.
	ListCached(firstEpoch protocol.Uint64, count int) []*protocol.Transition
	// Certify returns the prefix that a majority signs now.
	Certify(ctx context.Context, firstEpoch protocol.Uint64, count int) ([]*protocol.Transition, error)
}

func init() {
	registerMethods(
		// A relayer reads the signer changes before every root, so they share the root's queue.
		newLocalQuery("arbiter_getSignerChanges", admission.KindStatus, getSignerChanges),
		newLocalQuery("arbiter_getL1Status", admission.KindStatus, getL1Status),
		newMethod[[]protocol.Transition]("arbiter_getTransitions", admission.KindStatus, 1, getTransitions),
		newCertificateQuery("arbiter_getPayoutCertificate", getPayoutCertificate).nameKey("PayoutCount"),
	)
}

func getSignerChanges(s *server) ([]protocol.SignerChange, error) {
	changes := []protocol.SignerChange{}
	if s.options.L1 != nil {
		changes = append(changes, s.options.L1.GetSignerChanges()...)
	}
	return changes, nil
}

func getPayoutCertificate(ctx context.Context, s *server, count protocol.Uint64) (*protocol.PayoutCertificate, error) {
	if s.options.L1 == nil {
		return nil, nil
	}
	return s.options.L1.CertifyPayouts(ctx, count)
}

// getTransitions needs a read barrier only to say that the first epoch is unresolved, because a root never changes.
func getTransitions(c *call, params *pageParams) error {
	answer := func() { finishWithTransitions(c, max(params.Cursor, 1), params.getLimit()) }
	if max(params.Cursor, 1) <= c.server.getResolvedEpoch() {
		c.session.Schedule(c.work, cost.Request, answer)
	} else {
		c.scheduleAfterBarrier(admission.ScopeRoots, cost.Request, answer)
	}
	return nil
}

// finishWithTransitions serves a few new transitions from the cache, so that no flood of other requests delays them.
func finishWithTransitions(c *call, firstEpoch protocol.Uint64, limit int) {
	const maxUnqueuedCount = 16
	transitions := c.server.options.Transitions
	resolvedEpoch := c.server.getResolvedEpoch()
	if err := c.server.checkCaughtUp(); err != nil || transitions == nil || firstEpoch > resolvedEpoch {
		c.finishQuery(func() (any, error) { return []protocol.Transition{}, err })
		return
	}
	count := int(min(resolvedEpoch+1-firstEpoch, protocol.Uint64(limit), protocol.MaxTransitionCount))
	cached := transitions.ListCached(firstEpoch, min(count, maxUnqueuedCount))
	if len(cached) == count {
		c.finishQuery(func() (any, error) { return cached, nil })
		return
	}
	c.session.Schedule(admission.KindCertificate, lookupCost+cost.Multiply(count, cost.Certificate), func() {
		c.finishQuery(func() (any, error) { return transitions.Certify(c.session.Context(), firstEpoch, count) })
	})
}

func getL1Status(s *server) (*protocol.L1Status, error) {
	if s.options.GetL1Status == nil {
		return nil, nil
	}
	return s.options.GetL1Status(), nil
}
