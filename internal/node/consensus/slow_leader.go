package consensus

import (
	"log/slog"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/consensus/peers"
)

// A leader adds up the time for which its work waits for its disk, or for its links, much longer than it would on
// another voter. Once either sum reaches its limit, that voter gets the leadership. See journal/slow-leader.md.

const (
	// diskDelayLimit leaves time for a transfer before log time, which follows the leader's own applied entries, is
	// stopped by MaxTimeLead. The limit for the links is the election timeout.
	diskDelayLimit = MaxTimeLead / 2
	// A latency is much slower than another if it exceeds slownessFactor times that one plus the resource's tolerance.
	// linkTolerance lets any voter lead in a group that is up to 80 ms apart.
	slownessFactor = 4
	diskTolerance  = 25 * time.Millisecond
	linkTolerance  = 100 * time.Millisecond
	// A sum of delays falls by one second in each delayDrainFactor seconds without a delay.
	delayDrainFactor = 5
	// Each transfer multiplies the limits by 1 << transferBackoffShift, up to maxTransferCount times, until
	// slowLeaderDetector.healthyDuration reaches backoffResetTime.
	transferBackoffShift = 3
	maxTransferCount     = 3
	backoffResetTime     = 5 * time.Second
	// slowLeaderDetector.sharedSync is at most diskDelayLimit, so it exceeds slowSharedSync for at most two half-lives.
	sharedSyncHalfLife = 20 * time.Second
	slowSharedSync     = diskDelayLimit / 4
)

// resource is a cause of delays.
type resource struct {
	name      string
	tolerance time.Duration
	// getLatency returns a voter's latency, which is 0 if it is unknown, and whether that voter could lead.
	getLatency func(*peerapi.Status) (latency time.Duration, canLead bool)
}

var (
	diskResource = resource{"disk", diskTolerance, func(status *peerapi.Status) (time.Duration, bool) {
		return status.GetSyncLatency(), status.IsReady
	}}
	// Faster links gain nothing on a voter whose disk takes as long.
	linkResource = resource{"network", linkTolerance, func(status *peerapi.Status) (time.Duration, bool) {
		return status.MajorityRoundTrip + status.GetSyncLatency(), status.MajorityRoundTrip != 0
	}}
)

func (r resource) isMuchSlower(latency, reference time.Duration) bool {
	return latency > slownessFactor*reference+r.tolerance
}

// delaySum is a leaky bucket of the time for which a resource was much slower than another voter's.
type delaySum struct {
	total     time.Duration
	isDelayed bool
}

// addSample accounts for the interval since the last sample. A delay that has just begun counts with its whole latency.
func (s *delaySum) addSample(isDelayed bool, latency, interval, limit time.Duration) (hasReachedLimit bool) {
	switch {
	case !isDelayed:
		s.total = max(0, s.total-interval/delayDrainFactor)
	case s.isDelayed:
		s.total = min(limit, s.total+interval)
	default:
		s.total = min(limit, s.total+latency)
	}
	s.isDelayed = isDelayed
	return s.total == limit
}

// slowLeaderDetector is the part of the Raft loop that gives the leadership away.
type slowLeaderDetector struct {
	node            *raftNode
	peers           *peers.Set
	disk            *diskMonitor
	metrics         *Metrics
	logger          *slog.Logger
	electionTimeout time.Duration

	// sharedSync is the decaying peak of the fsync latency that a majority of the voters had at the same time. Another
	// voter's fast fsync says little while it is high.
	sharedSync time.Duration
	// transferCount is the number of recent transfers from slow leaders. Each successor inherits it.
	transferCount uint64
	// healthyDuration is the time without slowness since the last transfer, less delayDrainFactor times that with.
	healthyDuration time.Duration

	// The fields below are zero unless this member leads.
	diskDelay, linkDelay delaySum
	// transfer is zero unless the running transfer is one that this detector has started.
	transfer slowLeaderTransfer
}

type slowLeaderTransfer struct {
	// count is the successor's transferCount.
	count uint64
	// roundTrip is the leader's round trip to a majority if that is the cause, and otherwise 0.
	roundTrip time.Duration
}

// tick runs on every member. diskErr is the result of diskMonitor.checkDisk.
func (d *slowLeaderDetector) tick(status *raft.BasicStatus, diskErr error) {
	interval := d.electionTimeout / electionTicks
	decayed := time.Duration(float64(d.sharedSync) * math.Exp2(-float64(interval)/float64(sharedSyncHalfLife)))
	d.sharedSync = max(decayed, min(d.disk.getSharedLatency(d.node.now), diskDelayLimit))
	if status.LeadTransferee != raft.None {
		return
	}
	d.transfer = slowLeaderTransfer{}
	isSlow := d.sharedSync > slowSharedSync
	switch {
	case status.RaftState != raft.StateLeader:
		d.clearDelays()
		if isSlow { // An election on slow disks can have another winner than the chosen successor.
			d.transferCount = max(d.transferCount, 1)
		}
	case diskErr != nil:
		d.transferToBestVoter(diskResource)
	default:
		isSlow = d.checkDisk(interval) || isSlow
		if d.transfer.count == 0 {
			isSlow = d.checkLinks(interval) || isSlow
		}
	}
	d.updateBackoff(isSlow, interval)
}

func (d *slowLeaderDetector) clearDelays() { d.diskDelay, d.linkDelay = delaySum{}, delaySum{} }

func (d *slowLeaderDetector) setTransferCount(count uint64) {
	d.transferCount, d.healthyDuration = min(count, maxTransferCount), 0
}

func applyBackoff(limit time.Duration, transferCount uint64) time.Duration {
	return limit << (transferBackoffShift * transferCount)
}

func (d *slowLeaderDetector) updateBackoff(isSlow bool, interval time.Duration) {
	if isSlow {
		d.healthyDuration = max(0, d.healthyDuration-delayDrainFactor*interval)
	} else if d.healthyDuration += interval; d.healthyDuration >= backoffResetTime {
		d.setTransferCount(0)
	}
}

// checkDisk reports whether the running fsync is much slower than those of another voter.
func (d *slowLeaderDetector) checkDisk(interval time.Duration) bool {
	running, fastest := d.disk.syncs.getRunning(d.node.now), d.getFastestLatency(diskResource)
	isSlow := fastest != 0 && diskResource.isMuchSlower(running, fastest)
	isDelayed := isSlow && diskResource.isMuchSlower(running, d.sharedSync)
	limit := applyBackoff(diskDelayLimit, d.transferCount)
	hasReachedLimit := d.diskDelay.addSample(isDelayed, running, interval, limit)
	// A stall stops log time, so it is exempt from the backoff, unless a majority of the disks has been slow too.
	isStalled := isSlow && running >= diskDelayLimit
	if hasReachedLimit || (isStalled && (d.transferCount == 0 || d.sharedSync <= slowSharedSync)) {
		d.transferFromSlowLeader(diskResource, running, fastest)
	}
	return isSlow
}

// checkLinks reports whether the round trip to a majority is much longer than that of another voter.
func (d *slowLeaderDetector) checkLinks(interval time.Duration) bool {
	roundTrip := d.peers.GetMajorityRoundTrip(d.node.getApplied().Members, raft.None)
	fastest := d.getFastestLatency(linkResource)
	isDelayed := fastest != 0 && linkResource.isMuchSlower(roundTrip, fastest)
	transferCount := d.transferCount
	if roundTrip > d.electionTimeout { // Such a leader hardly serves, so a needless transfer costs little.
		transferCount = min(transferCount, 1)
	}
	if !d.linkDelay.addSample(isDelayed, roundTrip, interval, applyBackoff(d.electionTimeout, transferCount)) {
		return isDelayed
	}
	successorID := d.transferFromSlowLeader(linkResource, roundTrip, fastest)
	d.transfer.roundTrip = roundTrip
	// Raft waits for the successor to acknowledge the last entry, but for no longer than an election timeout. If the
	// successor lacks that entry, its campaign still ends the term.
	if successorID != raft.None && roundTrip >= d.electionTimeout/2 {
		message := &raftpb.Message{
			Type: raftpb.MsgTimeoutNow.Enum(), From: &d.node.id, To: &successorID,
			Term: new(d.node.raw.BasicStatus().GetTerm()),
		}
		d.describeTransfer(message)
		d.node.router.sendMessages(message)
	}
	return true
}

func (d *slowLeaderDetector) transferFromSlowLeader(cause resource, own, fastest time.Duration) (successorID uint64) {
	d.clearDelays()
	d.setTransferCount(d.transferCount + 1)
	d.transfer = slowLeaderTransfer{count: d.transferCount}
	d.metrics.SlowLeaderTransferCount.Add(1)
	d.logger.Warn("transferring the leadership to a much faster voter",
		"resource", cause.name, "own_latency", own, "fastest_latency", fastest)
	return d.transferToBestVoter(cause)
}

// describeTransfer puts the running slowLeaderTransfer into two fields that Raft ignores in a MsgTimeoutNow.
func (d *slowLeaderDetector) describeTransfer(timeoutNow *raftpb.Message) {
	timeoutNow.RejectHint, timeoutNow.Index = new(d.transfer.count), new(uint64(d.transfer.roundTrip))
}

// acceptTransfer reports whether this member is to campaign. The status by which the leader chose it has crossed the
// slow link, and can predate a fault that affects every link.
func (d *slowLeaderDetector) acceptTransfer(timeoutNow *raftpb.Message) bool {
	if leaderRoundTrip := time.Duration(timeoutNow.GetIndex()); leaderRoundTrip != 0 {
		own := d.peers.GetMajorityRoundTrip(d.node.getApplied().Members, timeoutNow.GetFrom())
		if own == 0 || !linkResource.isMuchSlower(leaderRoundTrip, own) {
			return false
		}
	}
	d.setTransferCount(max(d.transferCount, timeoutNow.GetRejectHint()))
	return true
}

// getFastestLatency returns the lowest known latency of another voter that could lead, or 0.
func (d *slowLeaderDetector) getFastestLatency(compared resource) (fastest time.Duration) {
	for _, id := range d.node.getApplied().Members.VoterIDs {
		if status := d.peers.GetStatus(id); status != nil {
			latency, canLead := compared.getLatency(status)
			if canLead && latency != 0 && (fastest == 0 || latency < fastest) {
				fastest = latency
			}
		}
	}
	return fastest
}

// findBestVoter returns the voter with the longest log among those with a low latency, or raft.None.
func (d *slowLeaderDetector) findBestVoter(compared resource) (bestID uint64) {
	fastest := d.getFastestLatency(compared)
	var bestMatch uint64
	d.node.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		status := d.peers.GetStatus(id)
		if progress.IsLearner || status == nil {
			return
		}
		latency, canLead := compared.getLatency(status)
		if canLead && !compared.isMuchSlower(latency, fastest) && progress.Match >= bestMatch {
			bestID, bestMatch = id, progress.Match
		}
	})
	return bestID
}

// transferToBestVoter starts a transfer to the result of findBestVoter, unless one is running.
func (d *slowLeaderDetector) transferToBestVoter(compared resource) (successorID uint64) {
	successorID = d.findBestVoter(compared)
	if successorID != raft.None && d.node.raw.BasicStatus().LeadTransferee == raft.None {
		d.node.raw.TransferLeader(successorID)
	}
	return successorID
}
