package witness

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// idleTimeout is the time after which a node that has not answered counts as failed. The request continues.
const idleTimeout = 5 * time.Second

const maxAvailabilitySize = 64 << 10

// node is one rollup node, and the result of its last poll.
type node struct {
	downloader *downloader
	lastPoll   atomic.Pointer[pollResult]
}

type pollResult struct {
	availability chain.Availability
	err          error
}

func (n *node) mayAnswer() bool {
	err := n.lastPoll.Load().err
	return err == nil || errors.Is(err, service.ErrStarting)
}

func (n *node) pollAvailability(ctx context.Context, genesisHash protocol.Hash) {
	timedOut := &pollResult{err: n.downloader.describeError(0, fmt.Errorf("no answer for %s", idleTimeout))}
	var lastDuration time.Duration
	for ctx.Err() == nil {
		start := time.Now()
		timer := time.AfterFunc(idleTimeout+lastDuration, func() { n.lastPoll.Store(timedOut) })
		pollContext, cancel := context.WithTimeout(ctx, 2*(idleTimeout+lastDuration))
		availability, err := n.readAvailability(pollContext, genesisHash)
		cancel()
		timer.Stop()
		lastDuration = min(time.Since(start), time.Minute)
		n.lastPoll.Store(&pollResult{availability: availability, err: err})
		service.Sleep(ctx, pollInterval)
	}
}

func (n *node) readAvailability(ctx context.Context, genesisHash protocol.Hash) (chain.Availability, error) {
	var availability chain.Availability
	data, err := n.downloader.download(ctx, object{chain.AvailabilityPath, maxAvailabilitySize}, func(int, int) {})
	if err != nil {
		return availability, err
	}
	err = json.Unmarshal(data, &availability)
	if err == nil && availability.GenesisHash != genesisHash {
		err = fmt.Errorf("the rollup node has genesis %s, expected %s", availability.GenesisHash, genesisHash)
	}
	if err != nil {
		return chain.Availability{}, n.downloader.describeError(0, err)
	}
	return availability, nil
}

// CheckReadiness returns an error if no rollup node answers.
func (s *Source) CheckReadiness() error {
	var errs []error
	for _, n := range s.nodes {
		err := n.lastPoll.Load().err
		if err == nil {
			return nil
		}
		errs = append(errs, err)
	}
	return fmt.Errorf("no rollup node is usable: %w", errors.Join(errs...))
}

// getAvailability returns what to prefetch. Among three nodes, one that lags or lies has no effect on the range.
// The arbiter's own resolved epoch overrules the nodes'. WitnessSize only enables the prefetch, and is the highest.
func (s *Source) getAvailability() chain.Availability {
	availability := chain.Availability{
		HeadBlock:     s.getMedian(func(a chain.Availability) protocol.Uint64 { return a.HeadBlock }),
		ResolvedEpoch: s.getMedian(func(a chain.Availability) protocol.Uint64 { return a.ResolvedEpoch }),
	}
	for _, n := range s.nodes {
		availability.WitnessSize = max(availability.WitnessSize, n.lastPoll.Load().availability.WitnessSize)
	}
	if settlement := *s.settlement.Load(); len(settlement) > 0 {
		availability.ResolvedEpoch = settlement[0].Epoch
	}
	return availability
}

// getMedian returns the upper median of a field among the nodes that answer, or 0 if none does.
func (s *Source) getMedian(getField func(chain.Availability) protocol.Uint64) protocol.Uint64 {
	var values []protocol.Uint64
	for _, n := range s.nodes {
		if poll := n.lastPoll.Load(); poll.err == nil {
			values = append(values, getField(poll.availability))
		}
	}
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}
