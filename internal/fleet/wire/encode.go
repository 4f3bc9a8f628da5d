// Package wire converts the messages of package fleet to and from fleetpb. Its decoders trust nothing.
package wire

import (
	"strings"

	"google.golang.org/grpc/status"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/fleetpb"
)

// EncodeJob returns the message for a job.
func EncodeJob(job fleet.Job) *fleetpb.Job {
	return &fleetpb.Job{
		Epoch: uint64(job.Epoch), Segment: uint64(job.Segment), InputsRoot: job.InputsRoot[:], PreRoot: job.PreRoot[:],
		Beneficiary: job.Beneficiary[:], BeforeSeal: job.IsBeforeSeal,
	}
}

func encodeID(id fleet.TaskID) *fleetpb.TaskID {
	return &fleetpb.TaskID{
		Job: EncodeJob(id.Job), Kind: uint32(id.Kind), Start: uint32(id.Start), End: uint32(id.End),
		IsFallback: id.IsFallback,
	}
}

func encodePart(part fleet.Part) *fleetpb.Part {
	return &fleetpb.Part{
		Start: uint32(part.Start), End: uint32(part.End), PreRoot: part.PreRoot[:], PostRoot: part.PostRoot[:],
		Data: part.Data,
	}
}

// EncodeOrder returns the message for an order.
func EncodeOrder(order fleet.Order) *fleetpb.Order {
	if order.Cancel != nil {
		return &fleetpb.Order{Content: &fleetpb.Order_Cancel{Cancel: encodeID(*order.Cancel)}}
	}
	if order.Fetch != nil {
		return &fleetpb.Order{Content: &fleetpb.Order_Fetch{Fetch: EncodeJob(*order.Fetch)}}
	}
	if epochs := order.Recall; epochs != nil {
		recall := &fleetpb.EpochRange{First: uint64(epochs.First), Last: uint64(epochs.Last)}
		return &fleetpb.Order{Content: &fleetpb.Order_Recall{Recall: recall}}
	}
	task := order.Start
	message := &fleetpb.Task{
		Id: encodeID(task.TaskID), Class: uint32(task.Rank.Class), QueueTimeNs: int64(task.QueueTime),
		BeforeRoot: task.Before.Root[:], BeforeParentHash: task.Before.ParentHash[:],
		AwaitedEnd: uint32(task.AwaitedEnd),
	}
	for _, part := range task.Inputs {
		message.Inputs = append(message.Inputs, encodePart(part))
	}
	return &fleetpb.Order{Content: &fleetpb.Order_Start{Start: message}}
}

// EncodeReport returns the message for a report. It has no field for a trace, which never leaves its process.
func EncodeReport(report fleet.Report) *fleetpb.Report {
	message := &fleetpb.Report{
		SlotCount: uint32(report.SlotCount), OrderCount: report.OrderCount, Holdings: encodeHoldings(report.Holdings),
		IsStandby: report.IsStandby, WithheldEpoch: uint64(report.WithheldEpoch),
	}
	for _, task := range report.Tasks {
		message.Tasks = append(message.Tasks, &fleetpb.Status{
			Id: encodeID(task.TaskID), Class: uint32(task.Rank.Class), IsOwn: task.IsOwn,
			IsCancellable: task.IsCancellable, Work: task.Work, CpuTimeNs: int64(task.CPUTime),
			ExecutedEnd: uint32(task.ExecutedEnd), ElapsedTimeNs: int64(task.ElapsedTime),
		})
	}
	for _, result := range report.Results {
		failure := status.Convert(result.Err)
		encoded := &fleetpb.Result{
			Id: encodeID(result.TaskID), IsOwn: result.IsOwn,
			ErrorCode: uint32(failure.Code()), ErrorMessage: sanitizeMessage(failure.Message()),
		}
		if hasPart(result) {
			encoded.Part = encodePart(result.Part)
		}
		message.Results = append(message.Results, encoded)
	}
	return message
}

func encodeHoldings(holdings fleet.Holdings) *fleetpb.Holdings {
	message := &fleetpb.Holdings{IsPartial: holdings.IsPartial, IsFetching: holdings.IsFetching}
	for _, held := range holdings.Ranges[:min(len(holdings.Ranges), fleet.MaxHeldRangeCount)] {
		message.Ranges = append(message.Ranges,
			&fleetpb.SegmentRange{Epoch: uint64(held.Epoch), Start: uint64(held.Start), End: uint64(held.End)})
	}
	return message
}

func hasPart(result fleet.Result) bool {
	return result.Err == nil && result.Kind != fleet.KindExecute && result.Kind != fleet.KindConfirm
}

// sanitizeMessage returns a bounded text that protobuf accepts. An error can quote a rollup node's response.
func sanitizeMessage(message string) string {
	return strings.ToValidUTF8(message[:min(len(message), maxErrorSize)], "")
}
