package placement

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// The sizes and rates of a full-size chain on links of 500 Mbit/s, in bytes and bytes per second.
const (
	ledgerSize = 64e6
	blockSize  = 360e3
	linkRate   = 62.5e6
	nodeRate   = 31.25e6
	tick       = 50 * time.Millisecond
	// stallTimeout is the time after which a member gives up a source that sends nothing.
	stallTimeout = 3 * time.Second
	// epochOriginSize is one copy of an epoch's blocks and of its stripes' ledgers.
	epochOriginSize = 3600*blockSize + maxStripeCount*ledgerSize
)

var fullLayout = Layout{SegmentCount: 60, BlocksPerSegment: 60}

// simulatedCache obeys a placer. Each source divides its rate equally among its transfers.
type simulatedCache struct {
	Announcement
	id          MemberID
	blockCounts map[Segment]int
	ledgers     map[Segment]bool
	running     Transfer
	// remainingSize and stallTime belong to running.
	remainingSize float64
	stallTime     time.Duration
	receivedSize  float64
	// isSilent sends nothing to its peers, and isStuck never ends a transfer.
	isSilent, isStuck bool
	// isLost sends no announcement either.
	isLost bool
	// maxEpoch is the last epoch for which it has space, or 0 for all.
	maxEpoch protocol.Uint64
}

type simulation struct {
	t          *testing.T
	placer     *Placer
	window     Window
	now        time.Time
	caches     []*simulatedCache
	lastID     MemberID
	originSize float64
	peerSize   float64
}

func newSimulation(t *testing.T, epochCount, cacheCount int) *simulation {
	t.Parallel()
	s := &simulation{
		t: t, placer: New(fullLayout, 3), now: time.Unix(1, 0),
		window: Window{FirstEpoch: 1, BlockCount: 3600 * epochCount},
	}
	for range cacheCount {
		s.addCache()
	}
	return s
}

func (s *simulation) addCache() *simulatedCache {
	s.lastID++
	c := &simulatedCache{
		id: s.lastID, blockCounts: map[Segment]int{}, ledgers: map[Segment]bool{},
		Announcement: Announcement{SlotCount: 7, EpochCount: MaxEpochCount, Port: int(s.lastID), IsFollowing: true},
	}
	s.caches = append(s.caches, c)
	s.announce(c)
	return c
}

func (s *simulation) removeCaches(count int) {
	for _, c := range s.caches[:count] {
		s.placer.RemoveMember(c.id, s.now)
	}
	s.caches = s.caches[count:]
}

// announce passes the cache's state through the wire format.
func (s *simulation) announce(c *simulatedCache) {
	decoded, err := DecodeAnnouncement(fullLayout, c.Encode(fullLayout))
	require.NoError(s.t, err)
	s.placer.Announce(c.id, "192.0.2.1", decoded, s.now)
}

func (c *simulatedCache) updateInventory(epoch protocol.Uint64) {
	var held EpochInventory
	for index := range fullLayout.SegmentCount {
		if c.ledgers[Segment{epoch, index}] {
			held.Ledgers = append(held.Ledgers, index)
		}
		start, count := index*60, c.blockCounts[Segment{epoch, index}]
		if last := len(held.Blocks) - 1; last >= 0 && held.Blocks[last].End == start {
			held.Blocks[last].End += count
		} else if count > 0 {
			held.Blocks = append(held.Blocks, Range{start, start + count})
		}
	}
	c.Inventory = maps.Collect(maps.All(c.Inventory))
	c.Inventory[epoch] = held
}

func (s *simulation) finishTransfer(c *simulatedCache, outcome Outcome) {
	if outcome == OutcomeSuccess {
		c.ledgers[c.running.Segment] = c.ledgers[c.running.Segment] || c.running.IsLedger
		c.blockCounts[c.running.Segment] = max(c.blockCounts[c.running.Segment], c.running.BlockCount)
		c.updateInventory(c.running.Epoch)
	}
	c.FinishedID, c.Outcome, c.running = c.running.ID, outcome, Transfer{}
	s.announce(c)
}

func getSourceName(t Transfer) string { return t.PeerAddress + "/" + strconv.Itoa(t.NodeIndex) }

func (s *simulation) runTick() {
	s.now = s.now.Add(tick)
	s.placer.SetWindow(s.window)
	s.placer.Step(s.now)
	loads, senders := map[string]float64{}, map[string]bool{}
	for _, c := range s.caches {
		senders["192.0.2.1:"+strconv.Itoa(c.Port)] = !c.isSilent
		if ordered := s.placer.GetDirective(c.id).Transfer; c.running.ID == 0 && ordered.ID != 0 {
			c.running, c.stallTime = ordered, 0
			c.remainingSize = float64(ordered.BlockCount-c.blockCounts[ordered.Segment]) * blockSize
			if ordered.IsLedger {
				c.remainingSize = ledgerSize
			}
		}
		if c.running.ID != 0 && !c.isLost && s.now.Nanosecond() == 0 {
			s.placer.Announce(c.id, "192.0.2.1", c.Announcement, s.now)
		}
		if c.running.ID != 0 && !c.isStuck {
			loads[getSourceName(c.running)]++
		}
	}
	for _, c := range s.caches {
		rate, total := linkRate/loads[getSourceName(c.running)], &s.peerSize
		switch {
		case c.running.ID == 0 || c.isStuck:
			continue
		case c.maxEpoch > 0 && c.running.Epoch > c.maxEpoch:
			s.finishTransfer(c, OutcomeFull)
			continue
		case c.running.Source == SourceRollup:
			rate, total = nodeRate/loads[getSourceName(c.running)], &s.originSize
		case c.running.Source == SourceStore:
			rate = linkRate
		case !senders[c.running.PeerAddress]:
			if c.stallTime += tick; c.stallTime >= stallTimeout {
				s.finishTransfer(c, OutcomeSourceFailed)
			}
			continue
		}
		size := min(c.remainingSize, rate*tick.Seconds())
		*total += size
		c.receivedSize += size
		if c.remainingSize -= size; c.remainingSize <= 0 {
			s.finishTransfer(c, OutcomeSuccess)
		}
	}
}

// runUntil returns the simulated time that has passed.
func (s *simulation) runUntil(isDone func() bool) time.Duration {
	s.t.Helper()
	startTime := s.now
	for s.runTick(); !isDone(); s.runTick() {
		require.Less(s.t, s.now.Sub(startTime), time.Hour)
	}
	return s.now.Sub(startTime)
}

func (s *simulation) isComplete() bool { return s.placer.GetStatus().MissingObjectCount == 0 }

// countHolders returns the number of caches that are ready for the least held segment of an epoch.
func (s *simulation) countHolders(epoch protocol.Uint64) int {
	counts := make([]int, fullLayout.SegmentCount)
	for _, c := range s.caches {
		for index := range counts {
			if c.Inventory.IsReady(fullLayout, s.window, Segment{epoch, index}) {
				counts[index]++
			}
		}
	}
	return slices.Min(counts)
}

func (s *simulation) requireOriginSize(epochCount float64) {
	s.t.Helper()
	require.LessOrEqual(s.t, s.originSize, epochCount*epochOriginSize+1e3)
}
