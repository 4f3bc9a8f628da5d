package placement

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet/placement/placementpb"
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
