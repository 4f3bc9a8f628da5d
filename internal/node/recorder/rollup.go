package recorder

import (
	"context"
	"errors"
	"slices"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/internal/timeline"
	"arbiter/protocol"
)

const (
	// The chain has stalled after stallFactor usual intervals between new blocks, and not before minStall.
	stallFactor = 5
	minStall    = 3 * time.Second
	// initialStall applies until an interval has been measured.
	initialStall        = time.Minute
	intervalSampleCount = 15
)

// chainHead holds two block numbers.
type chainHead struct{ latest, finalized protocol.Uint64 }

type headReader func(context.Context) (chainHead, error)

// stallDetector learns how often the chain's head changes.
type stallDetector struct {
	latest protocol.Uint64
	// changeUnixMs is when latest was first seen. changeCount counts the values that latest has had.
	changeUnixMs int64
	changeCount  int
	intervalsMs  []int64
}

// observeHead reports whether the head has stalled.
func (d *stallDetector) observeHead(latest protocol.Uint64, nowUnixMs int64) (isStalled bool) {
	if latest != d.latest || d.changeCount == 0 {
		if d.changeCount++; d.changeCount > 2 { // The first value has an unknown age.
			d.intervalsMs = append(d.intervalsMs[max(0, len(d.intervalsMs)-intervalSampleCount+1):],
				nowUnixMs-d.changeUnixMs)
		}
		d.latest, d.changeUnixMs = latest, nowUnixMs
	}
	limitMs := initialStall.Milliseconds()
	if sorted := slices.Sorted(slices.Values(d.intervalsMs)); len(sorted) > 0 {
		limitMs = max(minStall.Milliseconds(), stallFactor*sorted[len(sorted)/2])
	}
	return nowUnixMs-d.changeUnixMs > limitMs
}

// selectMedian keeps one node of three from moving the head, or from holding it back.
func selectMedian(heads []chainHead) chainHead {
	var latest, finalized []protocol.Uint64
	for _, head := range heads {
		latest, finalized = append(latest, head.latest), append(finalized, head.finalized)
	}
	slices.Sort(latest)
	slices.Sort(finalized)
	return chainHead{latest[(len(heads)-1)/2], finalized[(len(heads)-1)/2]}
}

func (r *Recorder) pollRollup(ctx context.Context) {
	genesis := &r.options.Replica.Domain().Genesis
	var readers []headReader
	for _, url := range r.options.RollupURLs {
		node := r.options.RollupDialer.NewNode(url, genesis)
		defer node.Close()
		readers = append(readers, func(ctx context.Context) (chainHead, error) {
			status, err := node.GetSyncStatus(ctx)
			return chainHead{protocol.Uint64(status.UnsafeL2.Number), protocol.Uint64(status.FinalizedL2.Number)}, err
		})
	}
	client := newHTTPClient(r.options.RollupDialer.TLS)
	defer client.CloseIdleConnections()
	for _, url := range r.options.L2URLs {
		readers = append(readers, func(ctx context.Context) (chainHead, error) {
			var latest, finalized struct{ Number protocol.Uint64 }
			err := errors.Join(callMethod(ctx, client, url, &latest, "eth_getBlockByNumber", "latest", false),
				callMethod(ctx, client, url, &finalized, "eth_getBlockByNumber", "finalized", false))
			return chainHead{latest.Number, finalized.Number}, err
		})
	}
	countEpochs := func(block protocol.Uint64) uint64 {
		return uint64((block - min(block, genesis.AnchorBlock)) / genesis.BlocksPerEpoch)
	}
	var detector stallDetector
	for len(readers) > 0 && service.Sleep(ctx, pollInterval) {
		startUnixMs := time.Now().UnixMilli()
		heads := pollEndpoints(ctx, readers, func(ctx context.Context, read headReader) (chainHead, error) {
			return read(ctx)
		})
		r.observe(func(h *history, nowUnixMs int64) {
			if len(heads) == 0 {
				h.setDownSince(timeline.ServiceRollup, "", true, startUnixMs, nowUnixMs)
				return
			}
			head := selectMedian(heads)
			isStalled := detector.observeHead(head.latest, nowUnixMs)
			h.setDownSince(timeline.ServiceRollup, "", isStalled, detector.changeUnixMs, nowUnixMs)
			h.reachMilestone(timeline.LastBlock, countEpochs(head.latest), nowUnixMs)
			h.reachMilestone(timeline.Finalized, countEpochs(head.finalized), nowUnixMs)
		})
	}
}
