package witness

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// idleTimeout is the time after which a node that has not answered counts as failed. The request continues.
const idleTimeout = 5 * time.Second

// node is one rollup node, and the result of its last poll.
type node struct {
	downloader *downloader
	lastPoll   atomic.Pointer[pollResult]
}

type pollResult struct {
	availability chain.Availability
	err          error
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
	data, err := n.downloader.download(ctx, chain.AvailabilityPath, func(int) {})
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

// getAvailability returns the highest value of each field that a node reports, so that a node which is behind the
// chain or cut off from the arbiter has no effect. The arbiter's own resolved epoch overrules the nodes'.
func (s *Source) getAvailability() (highest chain.Availability) {
	for _, n := range s.nodes {
		reported := n.lastPoll.Load().availability
		highest.HeadBlock = max(highest.HeadBlock, reported.HeadBlock)
		highest.ResolvedEpoch = max(highest.ResolvedEpoch, reported.ResolvedEpoch)
		highest.WitnessSize = max(highest.WitnessSize, reported.WitnessSize)
	}
	if settlement := *s.settlement.Load(); len(settlement) > 0 {
		highest.ResolvedEpoch = settlement[0].Epoch
	}
	return highest
}
