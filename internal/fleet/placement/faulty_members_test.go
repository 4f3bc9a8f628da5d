package placement

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet/placement/placementpb"
	"arbiter/protocol"
)

// newRandomAnnouncement returns a valid message, whose numbers are often at their limits.
func newRandomAnnouncement(random *rand.Rand, ordered Transfer) *placementpb.Announcement {
	chooseNumber := func(values ...uint64) uint64 { return values[random.IntN(len(values))] }
	chooseEpoch := func() uint64 { return chooseNumber(0, 1, 2, random.Uint64N(10), math.MaxUint64) }
	listAscending := func(maxValue, maxStep uint32) (values []uint32) {
		for value := random.Uint32N(maxStep); value <= maxValue && len(values) < 120; {
			values, value = append(values, value), value+1+random.Uint32N(maxStep)
		}
		return values
	}
	message := &placementpb.Announcement{
		SlotCount: uint32(chooseNumber(1, 8, maxSlotCount)), EpochCount: uint32(chooseNumber(0, 1, 3, math.MaxUint32)),
		Port: random.Uint32N(2), HasStore: random.IntN(4) == 0, HasLocalNode: random.IntN(4) == 0,
		IsFollowing: random.IntN(8) > 0, IsBusy: random.IntN(2) == 0, FinishedId: chooseNumber(0, ordered.ID),
		Outcome: random.Uint32N(uint32(OutcomeFull) + 1),
	}
	for range random.IntN(4) {
		message.Inventory = append(message.Inventory, &placementpb.EpochInventory{
			Epoch: chooseEpoch(), BlockBounds: listAscending(3600, uint32(chooseNumber(2, 100, 3600))),
			Ledgers: listAscending(59, uint32(chooseNumber(1, 100))),
		})
		requested := &placementpb.Segment{Epoch: chooseEpoch(), Index: random.Uint32N(60)}
		message.Requests = append(message.Requests, requested)
	}
	return message
}

func TestRandomAnnouncementsCauseOnlyValidDirectives(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random, placer, now := rand.New(rand.NewPCG(seed, 0)), New(fullLayout, 3), time.Unix(1, 0)
		const memberCount = 12
		for range 200 {
			id := MemberID(random.IntN(memberCount))
			switch random.IntN(10) {
			case 0:
				placer.RemoveMember(id, now)
			case 1:
				placer.SetWindow(Window{FirstEpoch: 1, BlockCount: random.IntN(4 * 3600)})
			default:
				message := newRandomAnnouncement(random, placer.GetDirective(id).Transfer)
				announcement, err := DecodeAnnouncement(fullLayout, message)
				require.NoError(t, err)
				placer.Announce(id, "127.0.0.1", announcement, now)
			}
			now = now.Add(time.Duration(random.Int64N(int64(time.Second))))
			placer.Step(now)
			for member := range MemberID(memberCount) {
				_, err := DecodeDirective(fullLayout, placer.GetDirective(member).Encode())
				require.NoError(t, err, "seed %d", seed)
			}
		}
	}
}

// floods fill the announcements of a backlog's members with what takes a placer the most time.
var floods = map[string]func(*Announcement, *rand.Rand){
	"none":     func(*Announcement, *rand.Rand) {},
	"requests": addRequests,
	"unusable holders": func(a *Announcement, random *rand.Rand) {
		if addRequests(a, random); random.IntN(2) == 0 {
			a.Port, a.HasStore = 0, true
			fillInventory(a, EpochInventory{Blocks: []Range{{0, 3600}}, Ledgers: []int{0}})
		}
	},
	"started stripes": func(a *Announcement, _ *rand.Rand) {
		fillInventory(a, EpochInventory{Ledgers: []int{0, 7, 15, 22, 30, 37, 45, 52}})
	},
	"local node": func(a *Announcement, _ *rand.Rand) { a.HasLocalNode = true },
}

const floodEpochCount = 200

func addRequests(a *Announcement, random *rand.Rand) {
	for range MaxRequestCount {
		a.Requests = append(a.Requests, Segment{1 + protocol.Uint64(random.IntN(floodEpochCount)), random.IntN(60)})
	}
}

func fillInventory(a *Announcement, held EpochInventory) {
	for epoch := range protocol.Uint64(floodEpochCount) {
		a.Inventory[epoch+1] = held
	}
}

func newFloodedPlacer(workerCount MemberID, fill func(*Announcement, *rand.Rand)) *Placer {
	random, placer := rand.New(rand.NewPCG(1, 0)), New(fullLayout, 3)
	placer.SetWindow(Window{FirstEpoch: 1, BlockCount: floodEpochCount * 3600})
	for id := range workerCount {
		a := Announcement{SlotCount: 8, EpochCount: MaxEpochCount, Port: 1, IsFollowing: true, Inventory: Inventory{}}
		fill(&a, random)
		placer.Announce(id, "192.0.2.1", a, time.Time{})
	}
	return placer
}

func TestWorkersCauseLimitedWorkAndLeaveTheExecutorItsTransfers(t *testing.T) {
	t.Parallel()
	const workerCount = 512
	for name, fill := range floods {
		placer := newFloodedPlacer(workerCount, fill)
		executor := Announcement{SlotCount: 7, EpochCount: 3, HasLocalNode: true, IsExecutor: true, IsFollowing: true}
		placer.Announce(workerCount, "", executor, time.Time{})
		placer.Step(time.Unix(1, 0))
		stripeCount, needCount := 0, 0
		for _, m := range placer.sorted {
			stripeCount, needCount = stripeCount+len(m.stripes), needCount+len(m.needs)
		}
		assert.Less(t, max(stripeCount, needCount), maxPlannedCount*11/10, name)
		assert.Less(t, placer.scanCount, maxScanCount*11/10, name)
		assert.NotZero(t, placer.GetDirective(workerCount).Transfer.ID, name)
	}
}

func BenchmarkStepOfTheLargestFleet(b *testing.B) {
	for name, fill := range floods {
		b.Run(name, func(b *testing.B) {
			placer, now := newFloodedPlacer(4096, fill), time.Unix(1, 0)
			for b.Loop() {
				now = now.Add(planInterval)
				placer.Step(now)
			}
		})
	}
}
