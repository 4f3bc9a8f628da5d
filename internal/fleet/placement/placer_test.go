package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet/placement/placementpb"
	"arbiter/protocol"
)

// epochOriginTime is the time in which three nodes send one epoch.
const epochOriginTime = epochOriginSize * time.Second / (3 * nodeRate)

func TestRollupNodesSendEachObjectOnceToAFleetOfAnySize(t *testing.T) {
	for _, cacheCount := range []int{1, 3, 16, 125, 1000} {
		t.Run(fmt.Sprint(cacheCount, " caches"), func(t *testing.T) {
			s := newSimulation(t, 3, cacheCount)
			firstTime := s.runUntil(func() bool { return s.countHolders(1) > 0 })
			lastTime := firstTime + s.runUntil(s.isComplete)
			t.Logf("first epoch held after %s, all placed after %s; peers sent %.1f GB",
				firstTime, lastTime, s.peerSize/1e9)
			s.requireOriginSize(3)
			require.GreaterOrEqual(t, s.countHolders(1), min(cacheCount, max(firstHolderCount, cacheCount/9)))
			require.GreaterOrEqual(t, s.countHolders(3), min(cacheCount, laterHolderCount))
			if cacheCount >= 16 {
				require.Less(t, firstTime, epochOriginTime*5/4)
				require.Less(t, lastTime, 3*epochOriginTime*5/4)
			}
		})
	}
}

func TestLargeFleetSpreadsTheFirstEpochsAndDividesTheLaterOnes(t *testing.T) {
	s := newSimulation(t, 20, 125)
	s.runUntil(s.isComplete)
	s.requireOriginSize(20)
	for _, c := range s.caches {
		for epoch := range protocol.Uint64(spreadEpochCount) {
			require.Contains(t, c.Inventory, epoch+1)
		}
		require.LessOrEqual(t, len(c.Inventory), spreadEpochCount+2)
	}
}

func TestStripesFollowTheSlots(t *testing.T) {
	s := newSimulation(t, 1, 8)
	for _, c := range s.caches[:4] {
		c.SlotCount = 21
		s.announce(c)
	}
	s.runUntil(s.isComplete)
	require.Greater(t, s.caches[0].receivedSize, 2*s.caches[7].receivedSize)
}

func TestJoinMovesDataOnlyToTheNewMember(t *testing.T) {
	s := newSimulation(t, 4, 16)
	s.runUntil(s.isComplete)
	peerSize := s.peerSize
	added := s.addCache()
	s.runUntil(s.isComplete)
	s.requireOriginSize(4)
	require.Positive(t, added.receivedSize)
	require.InDelta(t, added.receivedSize, s.peerSize-peerSize, 1e3)
}

func TestExecutorReadsFromExecutorsButFromNoWorker(t *testing.T) {
	for isExecutor, expected := range map[bool]Source{false: SourceRollup, true: SourcePeer} {
		p, now := New(fullLayout, 1), time.Unix(1, 0)
		p.SetWindow(Window{FirstEpoch: 1, BlockCount: 3600})
		inventory := Inventory{1: {Blocks: []Range{{0, 3600}}, Ledgers: []int{0}}}
		holder := Announcement{SlotCount: 1, Port: 1, IsExecutor: isExecutor, Inventory: inventory}
		p.Announce(1, "192.0.2.1", holder, now)
		p.Announce(2, "", Announcement{SlotCount: 1, EpochCount: 1, IsExecutor: true, IsFollowing: true}, now)
		p.Step(now.Add(maxPlanDelay))
		require.NotZero(t, p.GetDirective(2).Transfer.ID)
		require.Equal(t, expected, p.GetDirective(2).Transfer.Source)
	}
}

func TestMembersThatJoinOneByOneCostTheNodesNothing(t *testing.T) {
	s := newSimulation(t, 2, 0)
	for range 16 {
		s.addCache()
		for range 14 {
			s.runTick()
		}
	}
	s.runUntil(s.isComplete)
	s.requireOriginSize(2)
}

func TestBusyFleetCopiesNothingWhileItsBacklogResolves(t *testing.T) {
	s := newSimulation(t, 4, 17)
	local, idle := s.caches[0], s.caches[1]
	local.HasLocalNode, local.EpochCount, local.Port = true, 1, 0
	s.announce(local)
	s.runUntil(s.isComplete)
	for _, c := range s.caches {
		c.IsBusy, c.receivedSize = c != idle, 0
		s.announce(c)
	}
	s.window = Window{FirstEpoch: 2, BlockCount: 3 * 3600}
	s.runUntil(s.isComplete)
	for _, c := range s.caches {
		if c.IsBusy {
			require.Zero(t, c.receivedSize)
		}
		c.IsBusy = false
		s.announce(c)
	}
	require.LessOrEqual(t, idle.receivedSize, ledgerSize+480*blockSize+1)

	s.now = s.now.Add(planInterval)
	s.runUntil(s.isComplete)
	require.GreaterOrEqual(t, s.countHolders(2), 1+firstHolderCount)
}

func TestLostMembersAreReplacedFromTheOtherHolders(t *testing.T) {
	s := newSimulation(t, 1, 32)
	s.runUntil(s.isComplete)
	peerSize := s.peerSize
	s.removeCaches(10)
	require.Less(t, s.runUntil(s.isComplete), 15*time.Second)
	s.requireOriginSize(1)
	require.GreaterOrEqual(t, s.countHolders(1), firstHolderCount)
	require.LessOrEqual(t, s.peerSize-peerSize, 10*(ledgerSize+480*blockSize))
}

func TestMembersThatVanishDuringTheirTransfersAreNotAwaited(t *testing.T) {
	s := newSimulation(t, 1, 16)
	for range 8 * time.Second / tick {
		s.runTick()
	}
	for _, c := range s.caches[:5] {
		c.isSilent, c.isStuck, c.isLost, c.Inventory = true, true, true, nil
	}
	duration := 8*time.Second + s.runUntil(func() bool { return s.countHolders(1) > 0 })
	t.Logf("held after %s; the nodes sent %.2f GB", duration, s.originSize/1e9)
	require.Less(t, duration, epochOriginTime+silenceTimeout+stallTimeout)
	require.Less(t, s.originSize, 2.5e9)
}

func TestNewPlacerContinuesFromTheAnnouncements(t *testing.T) {
	s := newSimulation(t, 2, 16)
	s.runUntil(s.isComplete)
	peerSize := s.peerSize
	s.placer = New(fullLayout, 3)
	for _, c := range s.caches {
		c.FinishedID = 0
		s.announce(c)
	}
	s.runUntil(s.isComplete)
	s.requireOriginSize(2)
	require.InDelta(t, peerSize, s.peerSize, 1)
}

func TestGrowingEpochIsPlacedBlockByBlock(t *testing.T) {
	s := newSimulation(t, 0, 16)
	for s.window.BlockCount < 3600 {
		s.window.BlockCount++
		for range time.Second / tick {
			s.runTick()
		}
		// A stripe's ledger exists only with the block before it, and takes some seconds.
		if index := (s.window.BlockCount - 1) / 60; s.window.BlockCount%60 > 10 {
			holderCount := 0
			for _, c := range s.caches {
				if c.blockCounts[Segment{1, index}] == s.window.BlockCount%60 &&
					c.Inventory[1].hasLedger(fullLayout, index) {
					holderCount++
				}
			}
			require.GreaterOrEqual(t, holderCount, firstHolderCount, "block %d", s.window.BlockCount)
		}
	}
	s.requireOriginSize(1)
}

func TestFaultyMembersCostLittle(t *testing.T) {
	for name, breakCache := range map[string]func(*simulatedCache){
		"silent":      func(c *simulatedCache) { c.isSilent = true },
		"stuck":       func(c *simulatedCache) { c.isStuck = true },
		"unreachable": func(c *simulatedCache) { c.Port = 0 },
		"full":        func(c *simulatedCache) { c.maxEpoch = 1 },
		"lying": func(c *simulatedCache) {
			c.isSilent, c.isStuck, c.Inventory = true, true, Inventory{}
			for epoch := range protocol.Uint64(3) {
				c.Inventory[epoch] = EpochInventory{Blocks: []Range{{0, 3600}}, Ledgers: []int{0}}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 2, 16)
			faulty := s.caches[0]
			breakCache(faulty)
			s.announce(faulty)
			duration := s.runUntil(func() bool {
				return s.countHolders(1) >= firstHolderCount && s.countHolders(2) >= laterHolderCount
			})
			t.Logf("placed after %s; the nodes sent %.2f GB", duration, s.originSize/1e9)
			require.Less(t, duration, 2*epochOriginTime+transferTimeout+stallTimeout)
			require.Less(t, s.originSize, 2*2e9)
		})
	}
}

func TestMembersThatCannotReachEachOtherUseTheNodesOrTheStore(t *testing.T) {
	for hasStore, copyCount := range map[bool]float64{false: firstHolderCount, true: 1} {
		t.Run(fmt.Sprint("store=", hasStore), func(t *testing.T) {
			s := newSimulation(t, 1, 16)
			for _, c := range s.caches {
				c.isSilent, c.HasStore = true, hasStore
				s.announce(c)
			}
			s.runUntil(s.isComplete)
			require.GreaterOrEqual(t, s.countHolders(1), firstHolderCount)
			require.LessOrEqual(t, s.originSize, 1.01*copyCount*epochOriginSize)
		})
	}
}

func TestRequestedSegmentComesFromAPeerWithOneLedger(t *testing.T) {
	s := newSimulation(t, 2, 16)
	s.runUntil(s.isComplete)
	added, requested := s.addCache(), Segment{2, 13}
	added.EpochCount, added.Requests = 0, []Segment{requested}
	s.announce(added)
	duration := s.runUntil(func() bool { return added.Inventory.IsReady(fullLayout, s.window, requested) })
	require.Less(t, duration, 1600*time.Millisecond)
	require.InDelta(t, ledgerSize+60*blockSize, added.receivedSize, 1)

	added.Requests = []Segment{{2, 15}, {Epoch: 4}, {Epoch: 1 << 63}, {}}
	s.announce(added)
	s.runUntil(func() bool { return added.Inventory.IsReady(fullLayout, s.window, Segment{2, 15}) })
	s.runTick()
	require.InDelta(t, ledgerSize+180*blockSize, added.receivedSize, 1)
	require.Zero(t, added.running)
	s.requireOriginSize(2)
}

func TestRequestsOfAnEmptyFleetCostTheNodesNothing(t *testing.T) {
	s := newSimulation(t, 2, 16)
	for index, c := range s.caches {
		c.Requests = []Segment{{2, 4*index/5 + 3*index}}
		s.announce(c)
	}
	s.runUntil(s.isComplete)
	s.requireOriginSize(2)
	for _, c := range s.caches {
		require.True(t, c.Inventory.IsReady(fullLayout, s.window, c.Requests[0]))
	}
}

func TestEachSegmentIsInItsStripe(t *testing.T) {
	for segmentCount := range 100 {
		layout := Layout{SegmentCount: segmentCount}
		for segment := range segmentCount {
			stripe := layout.getStripe(layout.findStripe(segment))
			require.True(t, stripe.Start <= segment && segment < stripe.End)
		}
	}
}

func TestMemberBesideANodeHoldsItsEpochsWhole(t *testing.T) {
	s := newSimulation(t, 3, 2)
	local := s.caches[0]
	local.HasLocalNode, local.EpochCount, local.Port = true, 2, 0
	s.announce(local)
	s.runUntil(s.isComplete)
	whole := EpochInventory{Blocks: []Range{{0, 3600}}, Ledgers: []int{0}}
	require.Equal(t, Inventory{1: whole, 2: whole}, local.Inventory)
}

func TestLargeInventoryIsAnnouncedWithoutDerivedLedgersAndItsLatestEpochs(t *testing.T) {
	var fragmented EpochInventory
	for segment := 0; segment < 60; segment += 2 {
		fragmented.Blocks = append(fragmented.Blocks, Range{60 * segment, 60*segment + 60})
	}
	announcement := Announcement{
		SlotCount: 1, Inventory: Inventory{0: {Blocks: []Range{{0, 600}}, Ledgers: []int{0, 3, 7, 10, 12}}},
	}
	for epoch := range protocol.Uint64(200) {
		announcement.Inventory[1+epoch] = fragmented
	}
	message := announcement.Encode(fullLayout)
	decoded, err := DecodeAnnouncement(fullLayout, message)
	require.NoError(t, err)
	require.Equal(t, []int{0, 7, 12}, decoded.Inventory[0].Ledgers)
	require.Equal(t, fragmented, decoded.Inventory[100])
	require.NotContains(t, decoded.Inventory, protocol.Uint64(200))

	message.Inventory = append(message.Inventory, message.GetInventory()[1])
	_, err = DecodeAnnouncement(fullLayout, message)
	require.ErrorContains(t, err, "the size of inventory")
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	for _, message := range []*placementpb.Announcement{
		{},
		{SlotCount: 1, Port: 1 << 16},
		{SlotCount: 1, Requests: []*placementpb.Segment{{Index: 60}}},
		{SlotCount: 1, Inventory: make([]*placementpb.EpochInventory, MaxEpochCount+1)},
		{SlotCount: 1, Inventory: []*placementpb.EpochInventory{{BlockBounds: []uint32{60, 0}}}},
		{SlotCount: 1, Inventory: []*placementpb.EpochInventory{{Ledgers: []uint32{60}}}},
	} {
		_, err := DecodeAnnouncement(fullLayout, message)
		require.Error(t, err, message)
	}
	for _, transfer := range []*placementpb.Transfer{
		{BlockCount: 61}, {Source: 3}, {Source: uint32(SourcePeer), PeerAddress: "example.invalid/path?:1"},
	} {
		_, err := DecodeDirective(fullLayout, &placementpb.Directive{Transfer: transfer})
		require.Error(t, err, transfer)
	}
}
