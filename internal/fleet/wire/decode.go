package wire

import (
	"fmt"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/fleetpb"
	"arbiter/protocol"
)

const (
	// MaxSlotCount limits the slots of one worker.
	MaxSlotCount = fleet.MaxSlotCount
	// MaxMessageSize holds the largest valid report.
	MaxMessageSize = 1 << 20
	maxErrorSize   = 512
	// maxDuration exceeds the cost of any task, and keeps sums of durations from overflowing.
	maxDuration = int64(48 * time.Hour)
)

// JobMessage is a message with the fields of a job.
type JobMessage interface {
	GetEpoch() uint64
	GetSegment() uint64
	GetInputsRoot() []byte
	GetPreRoot() []byte
	GetBeneficiary() []byte
	GetBeforeSeal() bool
}

// decoder keeps the first error.
type decoder struct {
	genesis *protocol.Genesis
	err     error
}

func (d *decoder) require(isValid bool, format string, arguments ...any) {
	if !isValid && d.err == nil {
		d.err = status.Errorf(codes.InvalidArgument, format, arguments...)
	}
}

// CopyField fills target with a bytes field of a protobuf message.
func CopyField(name string, target, field []byte) error {
	if len(field) != len(target) {
		return fmt.Errorf("%s has %d bytes, expected %d", name, len(field), len(target))
	}
	copy(target, field)
	return nil
}

func (d *decoder) copyField(name string, target, field []byte) {
	err := CopyField(name, target, field)
	d.require(err == nil, "%v", err)
}

// DecodeJob returns a job whose epoch and segment are in range, or an error with the status INVALID_ARGUMENT.
func DecodeJob(genesis *protocol.Genesis, message JobMessage) (fleet.Job, error) {
	d := decoder{genesis: genesis}
	job := d.decodeJob(message)
	return job, d.err
}

func (d *decoder) decodeJob(message JobMessage) fleet.Job {
	job := fleet.Job{Epoch: protocol.Uint64(message.GetEpoch()), Segment: protocol.Uint64(message.GetSegment())}
	d.copyField("inputs_root", job.InputsRoot[:], message.GetInputsRoot())
	d.copyField("pre_root", job.PreRoot[:], message.GetPreRoot())
	d.copyField("beneficiary", job.Beneficiary[:], message.GetBeneficiary())
	maxEpoch := (math.MaxUint64 - d.genesis.AnchorBlock) / d.genesis.BlocksPerEpoch
	segmentCount := protocol.Uint64(d.genesis.SegmentCount())
	d.require(job.Epoch > 0 && job.Epoch <= maxEpoch && job.Segment < segmentCount,
		"job has epoch %d and segment %d, expected 1 to %d and 0 to %d",
		job.Epoch, job.Segment, maxEpoch, segmentCount-1)
	if message.GetBeforeSeal() {
		return job.RemoveSeal()
	}
	return job
}

func (d *decoder) decodeRange(start, end uint32) fleet.Range {
	d.require(start < end && protocol.Uint64(end) <= d.genesis.BlocksPerSegment,
		"the blocks are %d to %d, expected a range within 0 to %d", start, end, d.genesis.BlocksPerSegment)
	return fleet.Range{Start: int(start), End: int(end)}
}

func (d *decoder) decodeID(message *fleetpb.TaskID) fleet.TaskID {
	d.require(message.GetKind() <= uint32(fleet.KindConfirm), "kind is %d", message.GetKind())
	return fleet.TaskID{
		Job: d.decodeJob(message.GetJob()), Kind: fleet.Kind(message.GetKind()),
		Range: d.decodeRange(message.GetStart(), message.GetEnd()), IsFallback: message.GetIsFallback(),
	}
}

func (d *decoder) decodeRank(id fleet.TaskID, class uint32) fleet.Rank {
	d.require(class <= uint32(fleet.ClassGuest), "class is %d", class)
	return fleet.Rank{Class: fleet.Class(class), Epoch: id.Job.Epoch}
}

func (d *decoder) decodePart(message *fleetpb.Part) fleet.Part {
	part := fleet.Part{Range: d.decodeRange(message.GetStart(), message.GetEnd()), Data: message.GetData()}
	d.copyField("pre_root", part.PreRoot[:], message.GetPreRoot())
	d.copyField("post_root", part.PostRoot[:], message.GetPostRoot())
	d.require(len(part.Data) <= fleet.MaxPartSize, "data has %d bytes, limit %d", len(part.Data), fleet.MaxPartSize)
	return part
}

func decodeDuration(nanoseconds int64) time.Duration {
	return time.Duration(min(max(0, nanoseconds), maxDuration))
}

// DecodeOrder returns an order whose task is well-formed: a join's two inputs are adjacent, and those of a join or a
// wrap span the task's blocks.
func DecodeOrder(genesis *protocol.Genesis, message *fleetpb.Order) (fleet.Order, error) {
	d := decoder{genesis: genesis}
	if cancel := message.GetCancel(); cancel != nil {
		order := fleet.Order{Cancel: new(d.decodeID(cancel))}
		return order, d.err
	}
	if fetch := message.GetFetch(); fetch != nil {
		order := fleet.Order{Fetch: new(d.decodeJob(fetch))}
		return order, d.err
	}
	if recall := message.GetRecall(); recall != nil {
		epochs := fleet.EpochRange{First: protocol.Uint64(recall.GetFirst()), Last: protocol.Uint64(recall.GetLast())}
		return fleet.Order{Recall: &epochs}, nil
	}
	start := message.GetStart()
	task := &fleet.Task{
		TaskID: d.decodeID(start.GetId()), QueueTime: decodeDuration(start.GetQueueTimeNs()),
		AwaitedEnd: int(start.GetAwaitedEnd()),
	}
	task.Rank = d.decodeRank(task.TaskID, start.GetClass())
	d.copyField("before_root", task.Before.Root[:], start.GetBeforeRoot())
	d.copyField("before_parent_hash", task.Before.ParentHash[:], start.GetBeforeParentHash())
	expectedCount := map[fleet.Kind]int{fleet.KindJoin: 2, fleet.KindWrap: 1}[task.Kind]
	d.require(len(start.GetInputs()) == expectedCount,
		"the task has %d inputs, expected %d", len(start.GetInputs()), expectedCount)
	end := task.Start
	for _, input := range start.GetInputs() {
		part := d.decodePart(input)
		d.require(part.Start == end, "an input starts at block %d, expected %d", part.Start, end)
		task.Inputs, end = append(task.Inputs, part), part.End
	}
	d.require(expectedCount == 0 || end == task.End, "the inputs end at block %d, expected %d", end, task.End)
	return fleet.Order{Start: task}, d.err
}

func (d *decoder) decodeHoldings(message *fleetpb.Holdings) fleet.Holdings {
	holdings := fleet.Holdings{IsPartial: message.GetIsPartial(), IsFetching: message.GetIsFetching()}
	ranges := message.GetRanges()
	d.require(len(ranges) <= fleet.MaxHeldRangeCount,
		"the report has %d ranges of segments, limit %d", len(ranges), fleet.MaxHeldRangeCount)
	for index, held := range ranges[:min(len(ranges), fleet.MaxHeldRangeCount)] {
		// A plan examines a worker once for each of its ranges that has a job's segment.
		last := ranges[max(0, index-1)]
		isAscending := index == 0 || held.GetEpoch() > last.GetEpoch() ||
			(held.GetEpoch() == last.GetEpoch() && held.GetStart() >= last.GetEnd())
		d.require(isAscending && held.GetStart() < held.GetEnd() && held.GetEnd() <= uint64(d.genesis.SegmentCount()),
			"the ranges of segments are not disjoint, ascending and within their epochs")
		holdings.Ranges = append(holdings.Ranges, fleet.SegmentRange{
			Epoch: protocol.Uint64(held.GetEpoch()), Start: protocol.Uint64(held.GetStart()),
			End: protocol.Uint64(held.GetEnd()),
		})
	}
	return holdings
}

// DecodeReport returns a report whose tasks are distinct and fit its slots, and whose parts span their tasks' blocks.
func DecodeReport(genesis *protocol.Genesis, message *fleetpb.Report) (fleet.Report, error) {
	d := decoder{genesis: genesis}
	report := fleet.Report{
		SlotCount: int(message.GetSlotCount()), OrderCount: message.GetOrderCount(), IsStandby: message.GetIsStandby(),
		WithheldEpoch: protocol.Uint64(message.GetWithheldEpoch()),
	}
	d.require(report.SlotCount <= MaxSlotCount && len(message.GetTasks()) <= report.SlotCount,
		"the report has %d tasks in %d slots, limit %d", len(message.GetTasks()), report.SlotCount, MaxSlotCount)
	d.require(len(message.GetResults()) <= fleet.MaxReportedResults,
		"the report has %d results, limit %d", len(message.GetResults()), fleet.MaxReportedResults)
	report.Holdings = d.decodeHoldings(message.GetHoldings())
	isListed := map[fleet.TaskID]bool{}
	for _, task := range message.GetTasks() {
		if d.err != nil {
			break
		}
		id := d.decodeID(task.GetId())
		d.require(!isListed[id], "the report lists a task twice")
		isListed[id] = true
		report.Tasks = append(report.Tasks, fleet.Status{
			TaskID: id, Rank: d.decodeRank(id, task.GetClass()), IsOwn: task.GetIsOwn(),
			IsCancellable: task.GetIsCancellable(),
			Progress: fleet.Progress{
				Work: task.GetWork(), CPUTime: decodeDuration(task.GetCpuTimeNs()),
				ElapsedTime: decodeDuration(task.GetElapsedTimeNs()),
				ExecutedEnd: min(int(task.GetExecutedEnd()), id.End),
			},
		})
	}
	for _, encoded := range message.GetResults() {
		if d.err != nil {
			break
		}
		result := fleet.Result{
			TaskID: d.decodeID(encoded.GetId()), IsOwn: encoded.GetIsOwn(),
			Err: status.Error(codes.Code(encoded.GetErrorCode()), sanitizeMessage(encoded.GetErrorMessage())),
		}
		if hasPart(result) {
			result.Part = d.decodePart(encoded.GetPart())
			d.require(result.Part.Range == result.Range,
				"a part has blocks %v, expected %v", result.Part.Range, result.Range)
		}
		report.Results = append(report.Results, result)
	}
	return report, d.err
}
