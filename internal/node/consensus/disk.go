package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/consensus/peers"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/service"
)

const (
	// StallTimeout plus getSyncTimeoutMargin is how long one write may take before the replica leaves service.
	StallTimeout = 2 * time.Second
	// slowSyncThreshold is the sustained fsync latency that is logged.
	slowSyncThreshold = 250 * time.Millisecond
	diskCheckInterval = 100 * time.Millisecond
	// A slow fsync extends the timeouts for peakHoldFactor times its duration, of which at most maxPeakLatency counts.
	peakHoldFactor = 10
	maxPeakLatency = 4 * time.Second
	// syncTimeoutFactor is the margin of the timeouts, in fsyncs of the majority.
	syncTimeoutFactor = 4
)

var errDiskSlow = fmt.Errorf("each fsync of the log takes over %v", slowSyncThreshold)

// stopwatch exposes the durations of one goroutine's operations to all others.
type stopwatch struct {
	// startedAt is 0 while no operation runs.
	startedAt atomic.Int64
	// last and previous are 0 until an operation has ended.
	last     atomic.Int64
	previous atomic.Int64
}

func (w *stopwatch) measure(getUptime uptimeClock, operation func() error) error {
	startedAt := getUptime()
	w.startedAt.Store(int64(startedAt))
	err := operation()
	w.previous.Store(w.last.Swap(int64(max(getUptime()-startedAt, 1))))
	w.startedAt.Store(0)
	return err
}

func (w *stopwatch) getRunning(now time.Duration) time.Duration {
	if startedAt := w.startedAt.Load(); startedAt != 0 {
		return max(now-time.Duration(startedAt), 1)
	}
	return 0
}

func (w *stopwatch) getLast() time.Duration { return time.Duration(w.last.Load()) }

// getSustained returns a duration that two consecutive recent operations have both reached.
func (w *stopwatch) getSustained(now time.Duration) time.Duration {
	return min(w.getLast(), max(time.Duration(w.previous.Load()), w.getRunning(now)))
}

// latencyPeak remembers a recent slow fsync, so that a fast one in between does not reset the timeouts.
type latencyPeak struct{ lastSample, latency, expiresAt time.Duration }

// addSample takes the duration of the last or the running fsync, and returns the peak of those that have ended.
func (p *latencyPeak) addSample(now, sample time.Duration) time.Duration {
	if now >= p.expiresAt {
		p.latency = 0
	}
	if ended := min(p.lastSample, maxPeakLatency); sample < p.lastSample && ended >= p.latency/2 {
		p.latency, p.expiresAt = ended, now+peakHoldFactor*ended
	}
	p.lastSample = sample
	return p.latency
}

// diskMonitor judges this replica's disk against those of the other voters. It is safe for concurrent use.
type diskMonitor struct {
	id        uint64
	directory *storage.Directory
	peers     *peers.Set
	publisher *publisher
	getUptime uptimeClock
	// syncs belongs to the log writer, and updates to the applier.
	syncs   stopwatch
	updates stopwatch
	// syncTimeoutMargin is written by the Raft loop.
	syncTimeoutMargin atomic.Int64
	// peak belongs to the Raft loop.
	peak latencyPeak
}

// getSyncTimeoutMargin returns the time to add to each timeout that covers writes. It follows the disks that
// every commit needs, so a replica is never too slow while the cluster has no faster majority.
func (d *diskMonitor) getSyncTimeoutMargin() time.Duration {
	return time.Duration(d.syncTimeoutMargin.Load())
}

func (d *diskMonitor) updateSyncTimeoutMargin(now time.Duration) {
	latency := d.getMajorityLatency(now, func(status *peerapi.Status) time.Duration { return status.LastSync })
	peak := d.peak.addSample(now, d.getMajorityLatency(now, (*peerapi.Status).GetSyncLatency))
	d.syncTimeoutMargin.Store(int64(syncTimeoutFactor * max(latency, peak)))
}

// getMajorityLatency returns the highest latency in the fastest majority of the reachable voters.
func (d *diskMonitor) getMajorityLatency(now time.Duration, get func(*peerapi.Status) time.Duration) time.Duration {
	members := d.publisher.getState().Members
	var latencies []time.Duration
	for _, id := range members.VoterIDs {
		status := d.peers.GetStatus(id)
		if id == d.id {
			status = &peerapi.Status{LastSync: d.syncs.getLast(), RunningSync: d.syncs.getRunning(now)}
		}
		if status != nil && (status.Index != 0 || id == d.id) {
			latencies = append(latencies, get(status))
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[min(members.GetMajority(), len(latencies))-1]
}

// checkDisk returns an error if the disk keeps the replica from serving.
func (d *diskMonitor) checkDisk(now time.Duration) error {
	switch {
	case d.directory.IsFull():
		return ErrDiskFull
	case max(d.syncs.getRunning(now), d.updates.getRunning(now)) > StallTimeout+d.getSyncTimeoutMargin():
		return errDiskStalled
	}
	return nil
}

// logProblems logs the start and the end of each problem, until ctx ends.
func (d *diskMonitor) logProblems(ctx context.Context, logger *slog.Logger) {
	var logged error
	for service.Sleep(ctx, diskCheckInterval) {
		now := d.getUptime()
		problem := d.checkDisk(now)
		if problem == nil && d.syncs.getSustained(now) > slowSyncThreshold {
			problem = errDiskSlow
		}
		switch {
		case errors.Is(problem, logged):
		case problem == nil:
			logger.Info("disk is healthy again")
		default:
			logger.Warn("disk is unhealthy", "cause", problem, "last_fsync", d.syncs.getLast())
		}
		logged = problem
	}
}
