package executor

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/metadata"

	"arbiter/protocol"
)

// These gRPC headers extend executor.proto. A proof system that ignores them works as a fixed number of slots.
const (
	purposeHeader    = "arbiter-purpose"
	dueEpochHeader   = "arbiter-due-epoch"
	fleetSlotsHeader = "arbiter-fleet-slots"
	startTimeHeader  = "arbiter-start-unix-ms"
)

// Purpose is why a prover asks for a proof. It selects the job's urgency, and what may confirm its result.
type Purpose int

// The purposes.
const (
	// PurposeRequired is a proof without which an epoch does not resolve.
	PurposeRequired Purpose = iota
	// PurposeOptional is a proof that only lets an epoch resolve earlier.
	PurposeOptional
	// PurposeCheck is a required proof for a prover that trusts no rollup node, so the executor trusts none either.
	PurposeCheck
)

var purposeNames = [...]string{PurposeRequired: "required", PurposeOptional: "optional", PurposeCheck: "check"}

// readPurpose returns PurposeCheck for a caller that states none, because that trusts the least.
func readPurpose(ctx context.Context) (purpose Purpose, isStated bool) {
	name := strings.Join(metadata.ValueFromIncomingContext(ctx, purposeHeader), "")
	if index := slices.Index(purposeNames[:], name); index >= 0 {
		return Purpose(index), true
	}
	return PurposeCheck, false
}

// readDueEpoch returns ProveOptions.DueEpoch, or 0.
func readDueEpoch(ctx context.Context) protocol.Uint64 {
	epoch, _ := strconv.ParseUint(strings.Join(metadata.ValueFromIncomingContext(ctx, dueEpochHeader), ""), 10, 64)
	return protocol.Uint64(epoch)
}

// FleetInfo describes an executor that queues jobs by urgency and splits them. It is zero for any other.
type FleetInfo struct {
	// SlotCount includes the slots of the other processes that work for the executor.
	SlotCount   int
	StartUnixMs int64
}

func (f FleetInfo) encode() metadata.MD {
	return metadata.Pairs(
		fleetSlotsHeader, strconv.Itoa(f.SlotCount), startTimeHeader, strconv.FormatInt(f.StartUnixMs, 10))
}

func decodeFleetInfo(header metadata.MD) FleetInfo {
	slotCount, slotsErr := strconv.ParseUint(strings.Join(header.Get(fleetSlotsHeader), ""), 10, 24)
	startUnixMs, timeErr := strconv.ParseInt(strings.Join(header.Get(startTimeHeader), ""), 10, 64)
	if slotsErr != nil || timeErr != nil {
		return FleetInfo{}
	}
	return FleetInfo{SlotCount: int(slotCount), StartUnixMs: startUnixMs}
}
