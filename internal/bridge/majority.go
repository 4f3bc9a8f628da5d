package bridge

import (
	"context"
	"fmt"
	"sync"
	"time"

	"arbiter/protocol"
)

// A summary has no certificate. This file asks all configured replicas before one replica's summary stops the bridge
// or ends a pause.

// majorityTimeout ends the wait for a replica that does not answer.
const majorityTimeout = 5 * time.Second

// fetchMajoritySummary returns a summary for which predicate has the same value as for a majority of the replicas.
// It returns false if neither value has a majority.
func (f *follower) fetchMajoritySummary(
	ctx context.Context, predicate func(protocol.Summary) bool,
) (protocol.Summary, bool) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithTimeout(ctx, majorityTimeout)
	defer cancel()
	answers := make(chan *protocol.Summary, len(f.replicas))
	for _, replica := range f.replicas {
		requests.Go(func() {
			if summary, err := replica.GetSummary(ctx); err == nil {
				answers <- &summary
			} else {
				answers <- nil
			}
		})
	}
	counts := map[bool]int{}
	for range f.replicas {
		if summary := <-answers; summary != nil {
			value := predicate(*summary)
			if counts[value]++; counts[value] == protocol.Majority(len(f.replicas)) {
				return *summary, true
			}
		}
	}
	return protocol.Summary{}, false
}

func (f *follower) isConfirmed(ctx context.Context, predicate func(protocol.Summary) bool) bool {
	summary, hasMajority := f.fetchMajoritySummary(ctx, predicate)
	return hasMajority && predicate(summary)
}

// overruleSummary replaces a summary with a pause, a new denial or a contradiction that a majority does not report.
func (f *follower) overruleSummary(ctx context.Context, summary protocol.Summary, recorded header) protocol.Summary {
	isPaused := func(summary protocol.Summary) bool { return summary.Bridge.Paused }
	isContradiction := func(summary protocol.Summary) bool {
		root, _ := readValue[protocol.Root](f.store, tableRoots.makeNumberKey(summary.ResolvedEpoch))
		return summary.ResolvedEpoch < recorded.Epoch || summary.DepositCount < recorded.DepositCount ||
			summary.PayoutCount < recorded.PayoutCount || recorded.checkLostItems(summary) != nil ||
			(root != nil && compareRoots(*root, getResolvedRoot(summary)) != nil)
	}
	for _, stopsBridge := range []func(protocol.Summary) bool{isPaused, recorded.isNewDenial, isContradiction} {
		if !stopsBridge(summary) {
			continue
		}
		if other, hasMajority := f.fetchMajoritySummary(ctx, stopsBridge); hasMajority && !stopsBridge(other) {
			summary = other
		}
	}
	return summary
}

// addOmittedPause returns control with the pause that a majority of the replicas reports. If no majority agrees, the
// pause of any replica counts, so lost replicas in arbiter_urls neither end a pause nor block a resume.
func (f *follower) addOmittedPause(ctx context.Context, control protocol.BridgeState) (protocol.BridgeState, error) {
	if control.Paused || len(f.replicas) <= 1 {
		return control, nil
	}
	paused := control
	other, hasMajority := f.fetchMajoritySummary(ctx, func(summary protocol.Summary) bool {
		paused = paused.Merge(summary.Bridge)
		return summary.Bridge.Paused
	})
	if hasMajority && !other.Bridge.Paused {
		return control, nil
	}
	paused.Open, paused.DeniedEpoch = control.Open, control.DeniedEpoch
	return paused, ctx.Err()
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
