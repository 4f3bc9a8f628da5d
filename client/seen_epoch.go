package client

import (
	"sync/atomic"

	"arbiter/protocol"
)

func (c *Client) getSeenEpoch() protocol.Uint64 { return protocol.Uint64(c.seenEpoch.Load()) }

func (c *Client) raiseEpoch(highest *atomic.Uint64, epoch protocol.Uint64) {
	for seen := highest.Load(); seen < uint64(epoch) && !c.selector.isSingleAttempt; seen = highest.Load() {
		highest.CompareAndSwap(seen, uint64(epoch))
	}
}

// findResolvedEpoch returns the highest epoch that *result shows as resolved, or 0.
func findResolvedEpoch(result any) protocol.Uint64 {
	switch result := result.(type) {
	case *protocol.Summary:
		return result.ResolvedEpoch
	case *protocol.Status:
		return result.RootCheck.ConfirmedEpoch
	case *protocol.Transition:
		return result.Epoch
	case *protocol.L1Status:
		return result.RelayedEpoch
	case *protocol.Epoch:
		return selectEpoch(result.Epoch, result.State == protocol.EpochResolved)
	case *protocol.Claim:
		return selectEpoch(result.Epoch, result.Status == protocol.StatusResolved)
	case *protocol.Event:
		return selectEpoch(result.Epoch, result.Kind == protocol.EventResolved)
	case *protocol.ReleaseRecord:
		return selectEpoch(result.Epoch, !result.Imported)
	case **protocol.Claim:
		return findInOptional(*result)
	case **protocol.L1Status:
		return findInOptional(*result)
	case **protocol.ReleaseRecord:
		return findInOptional(*result)
	case *[]protocol.Transition:
		return findInItems(*result)
	case *protocol.Page[protocol.Epoch]:
		return findInItems(result.Items)
	case *protocol.Page[protocol.Event]:
		return findInItems(result.Items)
	case *protocol.Page[protocol.ReleaseRecord]:
		return findInItems(result.Items)
	}
	return 0
}

func selectEpoch(epoch protocol.Uint64, isResolved bool) protocol.Uint64 {
	if !isResolved {
		return 0
	}
	return epoch
}

func findInOptional[T any](item *T) protocol.Uint64 {
	if item == nil {
		return 0
	}
	return findResolvedEpoch(item)
}

func findInItems[T any](items []T) (epoch protocol.Uint64) {
	for index := range items {
		epoch = max(epoch, findResolvedEpoch(&items[index]))
	}
	return epoch
}
