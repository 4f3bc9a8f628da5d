package placement

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"

	"arbiter/internal/fleet/placement/placementpb"
	"arbiter/protocol"
)

// maxSlotCount keeps the products of slot counts and stripe counts far from an overflow.
const maxSlotCount = 1 << 16

// Encode returns the message of an announcement. It omits the latest epochs of an inventory that is too large.
func (a Announcement) Encode(layout Layout) *placementpb.Announcement {
	message := &placementpb.Announcement{
		SlotCount: uint32(a.SlotCount), EpochCount: uint32(a.EpochCount), Port: uint32(a.Port), HasStore: a.HasStore,
		HasLocalNode: a.HasLocalNode, IsFollowing: a.IsFollowing, FinishedId: a.FinishedID, Outcome: uint32(a.Outcome),
		IsBusy: a.IsBusy,
	}
	size := 0
	for _, epoch := range slices.Sorted(maps.Keys(a.Inventory)) {
		encoded := a.Inventory[epoch].encode(layout, epoch)
		if size += measureInventory(encoded); size > maxInventorySize {
			break
		}
		message.Inventory = append(message.Inventory, encoded)
	}
	for _, requested := range a.Requests {
		message.Requests = append(message.Requests, requested.encode())
	}
	return message
}

// encode omits the ledgers that follow from earlier ones, unless they start a stripe.
func (e EpochInventory) encode(layout Layout, epoch protocol.Uint64) *placementpb.EpochInventory {
	encoded := &placementpb.EpochInventory{Epoch: uint64(epoch)}
	for _, blocks := range e.Blocks {
		encoded.BlockBounds = append(encoded.BlockBounds, uint32(blocks.Start), uint32(blocks.End))
	}
	for position, segment := range e.Ledgers {
		earlier := EpochInventory{Blocks: e.Blocks, Ledgers: e.Ledgers[:position]}
		if layout.getStripe(layout.findStripe(segment)).Start == segment || !earlier.hasLedger(layout, segment) {
			encoded.Ledgers = append(encoded.Ledgers, uint32(segment))
		}
	}
	return encoded
}

func measureInventory(epochs ...*placementpb.EpochInventory) (size int) {
	for _, encoded := range epochs {
		size += len(encoded.GetBlockBounds()) + len(encoded.GetLedgers())
	}
	return size
}

// DecodeAnnouncement checks the limits and the order of all values.
func DecodeAnnouncement(layout Layout, message *placementpb.Announcement) (Announcement, error) {
	err := errors.Join(
		checkRange("slot_count", int(message.GetSlotCount()), 1, maxSlotCount),
		checkRange("port", int(message.GetPort()), 0, math.MaxUint16),
		checkRange("outcome", int(message.GetOutcome()), 0, int(OutcomeFull)),
		checkRange("the length of inventory", len(message.GetInventory()), 0, MaxEpochCount),
		checkRange("the size of inventory", measureInventory(message.GetInventory()...), 0, maxInventorySize),
		checkRange("the length of requests", len(message.GetRequests()), 0, MaxRequestCount))
	if err != nil {
		return Announcement{}, err
	}
	a := Announcement{
		SlotCount: int(message.GetSlotCount()), EpochCount: int(message.GetEpochCount()), Port: int(message.GetPort()),
		HasStore: message.GetHasStore(), HasLocalNode: message.GetHasLocalNode(), IsFollowing: message.GetIsFollowing(),
		FinishedID: message.GetFinishedId(), Outcome: Outcome(message.GetOutcome()), Inventory: Inventory{},
		IsBusy: message.GetIsBusy(),
	}
	for _, encoded := range message.GetInventory() {
		if a.Inventory[protocol.Uint64(encoded.GetEpoch())], err = decodeInventory(layout, encoded); err != nil {
			return Announcement{}, err
		}
	}
	for _, encoded := range message.GetRequests() {
		requested, err := decodeSegment(layout, encoded)
		if err != nil {
			return Announcement{}, err
		}
		a.Requests = append(a.Requests, requested)
	}
	return a, nil
}

func decodeInventory(layout Layout, message *placementpb.EpochInventory) (held EpochInventory, _ error) {
	bounds := message.GetBlockBounds()
	err := errors.Join(
		checkRange("the length of block_bounds", len(bounds), 0, 2*layout.SegmentCount),
		checkAscending("block_bounds", bounds, layout.SegmentCount*layout.BlocksPerSegment),
		checkAscending("ledgers", message.GetLedgers(), layout.SegmentCount-1))
	if err != nil {
		return held, err
	}
	for ; len(bounds) >= 2; bounds = bounds[2:] {
		held.Blocks = append(held.Blocks, Range{int(bounds[0]), int(bounds[1])})
	}
	for _, segment := range message.GetLedgers() {
		held.Ledgers = append(held.Ledgers, int(segment))
	}
	return held, nil
}

// Encode returns the message of a directive.
func (d Directive) Encode() *placementpb.Directive {
	message := &placementpb.Directive{
		Rank: d.Rank, FirstEpoch: uint64(d.Window.FirstEpoch), BlockCount: uint32(d.Window.BlockCount),
		IsUrgent: d.IsUrgent,
	}
	if t := d.Transfer; t.ID != 0 {
		message.Transfer = &placementpb.Transfer{
			Id: t.ID, Segment: t.encode(), IsLedger: t.IsLedger, BlockCount: uint32(t.BlockCount),
			Source: uint32(t.Source), NodeIndex: uint32(t.NodeIndex), PeerAddress: t.PeerAddress,
		}
	}
	return message
}

// DecodeDirective checks the limits of all values.
func DecodeDirective(layout Layout, message *placementpb.Directive) (Directive, error) {
	encoded := message.GetTransfer()
	segment, err := decodeSegment(layout, encoded.GetSegment())
	err = errors.Join(err,
		checkRange("block_count", int(encoded.GetBlockCount()), 0, layout.BlocksPerSegment),
		checkRange("source", int(encoded.GetSource()), 0, int(SourceStore)))
	if err == nil && Source(encoded.GetSource()) == SourcePeer {
		_, err = netip.ParseAddrPort(encoded.GetPeerAddress())
	}
	return Directive{
		Rank: message.GetRank(), IsUrgent: message.GetIsUrgent(),
		Window: Window{protocol.Uint64(message.GetFirstEpoch()), int(message.GetBlockCount())},
		Transfer: Transfer{
			ID: encoded.GetId(), Object: Object{segment, encoded.GetIsLedger()},
			BlockCount: int(encoded.GetBlockCount()),
			Source:     Source(encoded.GetSource()), NodeIndex: int(encoded.GetNodeIndex()),
			PeerAddress: encoded.GetPeerAddress(),
		},
	}, err
}

func (s Segment) encode() *placementpb.Segment {
	return &placementpb.Segment{Epoch: uint64(s.Epoch), Index: uint32(s.Index)}
}

func decodeSegment(layout Layout, message *placementpb.Segment) (Segment, error) {
	segment := Segment{protocol.Uint64(message.GetEpoch()), int(message.GetIndex())}
	return segment, checkRange("a segment's index", segment.Index, 0, layout.SegmentCount-1)
}

func checkRange(name string, value, minValue, maxValue int) error {
	if value < minValue || value > maxValue {
		return fmt.Errorf("%s is %d, expected %d to %d", name, value, minValue, maxValue)
	}
	return nil
}

func checkAscending(name string, values []uint32, maxValue int) error {
	minValue := 0
	for _, value := range values {
		if err := checkRange("an element of "+name, int(value), minValue, maxValue); err != nil {
			return err
		}
		minValue = int(value) + 1
	}
	return nil
}
