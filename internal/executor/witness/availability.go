package witness

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"arbiter/internal/fleet/placement"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/chain"
	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

const (
	pollInterval = 100 * time.Millisecond
	// workerPollInterval follows an answer to a worker. A worker learns of new blocks from its placer.
	workerPollInterval = 10 * time.Second
	// idleTimeout is the time after which a node that has not answered counts as failed. The request continues.
	idleTimeout          = 5 * time.Second
	maxAvailabilitySize  = 64 << 10
	resolvedPollInterval = 500 * time.Millisecond
	// resolvedTimeout is the time after which placement continues without the arbiter's answer.
	resolvedTimeout = 10 * time.Second
	// MinPrefetchSize is the witness size below which a download at the time of the job costs only milliseconds.
	MinPrefetchSize = 256 << 10
)

// Arbiter is the method of client.Client that a Source uses.
type Arbiter interface {
	GetSummary(ctx context.Context) (protocol.Summary, error)
}

// node is one rollup node, and the result of its last poll.
type node struct {
	downloader *downloader
	lastPoll   atomic.Pointer[pollResult]
	// isLocal is set once a connection to the node has stayed on this host.
	isLocal atomic.Bool
	// failureTime is the end of the last transfer that failed, or nil.
	failureTime atomic.Pointer[time.Time]
}

type pollResult struct {
	availability chain.Availability
	err          error
}

func (n *node) mayAnswer() bool {
	err := n.lastPoll.Load().err
	return err == nil || errors.Is(err, service.ErrStarting)
}

// getPenalty is positive for a node that should be asked last.
func (n *node) getPenalty() int {
	failureTime := n.failureTime.Load()
	if !n.mayAnswer() || (failureTime != nil && time.Since(*failureTime) < nodePenalty) {
		return 1
	}
	return 0
}

func (n *node) recordConnection(info httptrace.GotConnInfo) {
	local, _ := info.Conn.LocalAddr().(*net.TCPAddr)
	remote, _ := info.Conn.RemoteAddr().(*net.TCPAddr)
	n.isLocal.Store(local != nil && remote != nil && (remote.IP.IsLoopback() || remote.IP.Equal(local.IP)))
}

// hasLocalNode reports whether downloads from the preferred node cross no link.
func (s *Source) hasLocalNode() bool { return !s.options.IsWorker && s.nodes[0].isLocal.Load() }

func (s *Source) pollAvailability(ctx context.Context, n *node) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: n.recordConnection})
	backoff := retry.Backoff{Min: pollInterval, Max: workerPollInterval}
	timedOut := &pollResult{err: n.downloader.describeError(0, fmt.Errorf("no answer for %s", idleTimeout))}
	var lastDuration time.Duration
	for ctx.Err() == nil {
		start := time.Now()
		timer := time.AfterFunc(idleTimeout+lastDuration, func() { n.lastPoll.Store(timedOut) })
		pollContext, cancel := context.WithTimeout(ctx, 2*(idleTimeout+lastDuration))
		availability, err := n.readAvailability(pollContext, s.options.Domain.GenesisHash)
		cancel()
		timer.Stop()
		lastDuration = min(time.Since(start), time.Minute)
		if previous := n.lastPoll.Swap(&pollResult{availability: availability, err: err}); previous.err != nil {
			s.updateMember(func(*member) {})
		}
		switch {
		case !s.options.IsWorker:
			service.Sleep(ctx, pollInterval)
		case err != nil:
			backoff.Wait(ctx)
		default:
			backoff.Reset()
			service.Sleep(ctx, workerPollInterval)
		}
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

// isStarting reports whether no node has answered or failed yet.
func (s *Source) isStarting() bool {
	return !slices.ContainsFunc(s.nodes, func(n *node) bool {
		return !errors.Is(n.lastPoll.Load().err, service.ErrStarting)
	})
}

func getHeadBlock(a chain.Availability) protocol.Uint64 { return a.HeadBlock }

func getWitnessSize(a chain.Availability) protocol.Uint64 { return a.WitnessSize }

// isPlaced reports whether the chain's witnesses are large enough for the cache. Once it has data, they are.
func (s *Source) isPlaced() bool {
	return s.getMedian(getWitnessSize) >= MinPrefetchSize || s.cache.getSize() > 0
}

// GetWindow returns what to place. Among three nodes, one that lags or lies has no effect on it. The arbiter's own
// resolved epoch overrules the nodes'.
func (s *Source) GetWindow() placement.Window {
	if s.getMedian(getWitnessSize) < MinPrefetchSize {
		return placement.Window{}
	}
	domain, head := s.options.Domain, s.getMedian(getHeadBlock)
	resolved := s.getMedian(func(a chain.Availability) protocol.Uint64 { return a.ResolvedEpoch })
	if answer := s.resolvedEpoch.Load(); answer != nil {
		resolved = *answer
	}
	blockCount := head - min(head, domain.EpochEndBlock(resolved))
	return placement.Window{
		FirstEpoch: resolved + 1, BlockCount: int(min(blockCount, placement.MaxEpochCount*domain.BlocksPerEpoch)),
	}
}

// pollResolvedEpoch keeps Source.resolvedEpoch current until ctx ends.
func (s *Source) pollResolvedEpoch(ctx context.Context) {
	for service.Sleep(ctx, resolvedPollInterval) {
		if !s.isPlaced() {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, resolvedTimeout)
		if summary, err := s.options.Arbiter.GetSummary(callContext); err == nil {
			s.resolvedEpoch.Store(&summary.ResolvedEpoch)
		} else {
			s.resolvedEpoch.Store(nil)
		}
		cancel()
	}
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
