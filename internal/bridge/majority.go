package bridge

import (
	"context"
	"fmt"
	"time"

	"arbiter/client"
	"arbiter/protocol"
)

// A summary has no certificate. This file asks all configured replicas before one replica's summary stops the bridge,
// or causes a credit.

// fetchMajoritySummary returns a summary for which predicate has the same value as for a majority of the replicas.
// It returns false if neither value has a majority.
func (f *follower) fetchMajoritySummary(
	ctx context.Context, predicate func(protocol.Summary) bool,
) (protocol.Summary, bool) {
	isEqual := func(a, b protocol.Summary) bool { return predicate(a) == predicate(b) }
	summary, err := client.ReadMajoritySummary(ctx, f.replicas, isEqual)
	return summary, err == nil
}

func (f *follower) isConfirmed(ctx context.Context, predicate func(protocol.Summary) bool) bool {
	summary, hasMajority := f.fetchMajoritySummary(ctx, predicate)
	return hasMajority && predicate(summary)
}

// overruleSummary replaces a summary with a pause or a contradiction that a majority does not report.
func (f *follower) overruleSummary(ctx context.Context, summary protocol.Summary, recorded header) protocol.Summary {
	isPaused := func(summary protocol.Summary) bool { return summary.Bridge.Paused }
	isContradiction := func(summary protocol.Summary) bool {
		root, _ := readValue[protocol.Root](f.store, tableRoots.makeNumberKey(summary.ResolvedEpoch))
		return summary.ResolvedEpoch < recorded.Epoch || summary.DepositCount < recorded.DepositCount ||
			summary.PayoutCount < recorded.PayoutCount || recorded.checkLostItems(summary) != nil ||
			(root != nil && compareRoots(*root, getResolvedRoot(summary)) != nil)
	}
	for _, stopsBridge := range []func(protocol.Summary) bool{isPaused, isContradiction} {
		if !stopsBridge(summary) {
			continue
		}
		if other, hasMajority := f.fetchMajoritySummary(ctx, stopsBridge); hasMajority && !stopsBridge(other) {
			summary = other
		}
	}
	return summary
}

// fetchMajorityControl returns the bridge state of a majority of the replicas. If no majority agrees, it returns every
// reported pause and denial.
func (f *follower) fetchMajorityControl(ctx context.Context) (_ protocol.BridgeState, hasMajority bool) {
	summary, hasMajority := client.ReadMajorityControl(ctx, f.replicas)
	return summary.Bridge, hasMajority
}

// mergeReported adds the pause and the denial that all replicas were asked for to one replica's control. A majority
// overrules that replica's denial.
func mergeReported(control, reported protocol.BridgeState, isMajority bool) protocol.BridgeState {
	if isMajority {
		control.DeniedEpoch = reported.DeniedEpoch
	}
	reported.Open = false
	return control.Merge(reported)
}

// confirmForRecord returns one replica's control with the pause and the denial of fetchMajorityControl. It fails
// instead of ending the recorded pause without a certificate.
func (f *follower) confirmForRecord(ctx context.Context, control protocol.BridgeState) (protocol.BridgeState, error) {
	if (!control.Paused || control.DeniedEpoch != 0) && len(f.replicas) > 1 {
		reported, isMajority := f.fetchMajorityControl(ctx)
		control = mergeReported(control, reported, isMajority)
	}
	if control.Paused || !f.store.getHeader().Control.Paused || ctx.Err() != nil {
		return control, ctx.Err()
	}
	denial := protocol.BridgeState{DeniedEpoch: control.DeniedEpoch} // It must not wait for the certificate.
	err := f.updateControl(func(recorded protocol.BridgeState) protocol.BridgeState { return recorded.Merge(denial) })
	if err != nil {
		return control, err
	}
	certified, err := f.getReader().GetControl(ctx)
	return mergeReported(control, certified, false), err
}

// confirmForCredit returns one replica's control with the pause and the denial under which a payer may pay now.
func (f *follower) confirmForCredit(ctx context.Context, control protocol.BridgeState) (protocol.BridgeState, error) {
	recorded := f.store.getHeader()
	wasPaused := recorded.Control.Paused || recorded.ArePayoutsPaused
	if control.Paused || (len(f.replicas) <= 1 && !wasPaused) {
		return control, nil
	}
	reported, isMajority, err := f.getReader().ReadPaymentControl(ctx, wasPaused)
	if err != nil && ctx.Err() == nil {
		f.logger.Warn("credits wait until the voters confirm that the bridge is not paused", "error", err)
	}
	return mergeReported(control, reported, isMajority), ctx.Err()
}

// pollMajority detects a pause or a denial that the record lacks. It has its own poller, because it can wait for lost
// replicas for longer than holdLease.
func (f *follower) pollMajority(ctx context.Context) error {
	requestedAt := time.Now()
	reported, hasMajority := f.fetchMajorityControl(ctx)
	recorded := f.store.getHeader().Control
	reported.Open = false
	f.isControlOmitted.Store(recorded.Merge(reported) != recorded)
	if !hasMajority || len(f.peers) == 0 || f.isPaidOnL1() {
		return nil
	}
	return f.saveObservations(ctx, reported, requestedAt)
}

// getPermanentDenial returns the denial that the bridge keeps even if the arbiter loses it.
func (h header) getPermanentDenial() protocol.BridgeState {
	if h.IsDenialUnconfirmed {
		return protocol.BridgeState{DeniedEpoch: h.ConfirmedDeniedEpoch}
	}
	return protocol.BridgeState{DeniedEpoch: h.Control.DeniedEpoch}
}

func (h header) isNewDenial(summary protocol.Summary) bool {
	permanent := h.getPermanentDenial()
	return permanent.Merge(summary.Bridge).DeniedEpoch != permanent.DeniedEpoch
}

// confirmDenial makes the recorded denial permanent if a majority of the replicas reports it.
func (f *follower) confirmDenial(ctx context.Context) error {
	recorded := f.store.getHeader()
	isEqual := func(summary protocol.Summary) bool { return summary.Bridge.DeniedEpoch == recorded.Control.DeniedEpoch }
	if !recorded.IsDenialUnconfirmed || !f.isConfirmed(ctx, isEqual) {
		return nil
	}
	return f.store.updateState(func(t *transaction) error {
		t.header.IsDenialUnconfirmed = false
		return nil
	})
}

// checkControlVersion refuses the summary of a cluster that a restore has replaced: each restore raises the version
// above all that this cluster can reach. The recorded version has no certificate, and may come from a faulty replica or
// an abandoned restore, so a majority of the configured replicas overrules it.
func (f *follower) checkControlVersion(ctx context.Context, received, recorded protocol.Uint64) error {
	isLower := func(summary protocol.Summary) bool { return summary.Bridge.Version < recorded }
	if received >= recorded || f.isConfirmed(ctx, isLower) {
		return nil
	}
	return fmt.Errorf("a replica has bridge version %d, expected at least %d: stop the cluster that a "+
		"restore has replaced, and list only the current cluster's working replicas in arbiter_urls",
		received, recorded)
}
