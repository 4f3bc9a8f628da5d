package wire

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/fleetpb"
	"arbiter/protocol"
)

var (
	genesis = &protocol.Genesis{BlocksPerEpoch: 20, BlocksPerSegment: 10}
	job     = fleet.Job{
		Epoch: 3, Segment: 1, InputsRoot: protocol.Hash{1}, PreRoot: protocol.Hash{2}, Beneficiary: protocol.Address{3},
	}
	joinID = fleet.TaskID{Job: job, Kind: fleet.KindJoin, Range: fleet.Range{Start: 2, End: 9}}
	rank   = fleet.Rank{Class: fleet.ClassOptional, Epoch: 3}
	join   = fleet.Order{Start: &fleet.Task{
		TaskID: joinID, Rank: rank, QueueTime: time.Second, AwaitedEnd: 4,
		Before: fleet.Boundary{Root: protocol.Hash{4}, ParentHash: protocol.Hash{5}},
		Inputs: []fleet.Part{newPart(2, 5), newPart(5, 9)},
	}}
	report = fleet.Report{
		SlotCount: 2, OrderCount: 7, IsStandby: true, WithheldEpoch: 3,
		Tasks: []fleet.Status{{
			TaskID: joinID, Rank: rank, IsOwn: true, IsCancellable: true,
			Progress: fleet.Progress{Work: 1, CPUTime: time.Second, ExecutedEnd: 3},
		}},
		Results: []fleet.Result{{TaskID: joinID, IsOwn: true, Part: newPart(2, 9)}},
		Holdings: fleet.Holdings{IsPartial: true, Ranges: []fleet.SegmentRange{
			{Epoch: 3, Start: 0, End: 1}, {Epoch: 3, Start: 1, End: 2}, {Epoch: 4, Start: 0, End: 2},
		}},
	}
)

func newPart(start, end byte) fleet.Part {
	return fleet.Part{
		Range: fleet.Range{Start: int(start), End: int(end)}, PreRoot: protocol.Hash{start},
		PostRoot: protocol.Hash{end}, Data: []byte{start, end},
	}
}

func TestMessagesSurviveTheirEncoding(t *testing.T) {
	for _, order := range []fleet.Order{
		join, {Cancel: &joinID}, {Recall: &fleet.EpochRange{First: 1, Last: 2}}, {Recall: new(fleet.EpochRange)},
	} {
		decoded, err := DecodeOrder(genesis, EncodeOrder(order))
		require.NoError(t, err)
		require.Equal(t, order, decoded)
	}
	decoded, err := DecodeReport(genesis, EncodeReport(report))
	require.NoError(t, err)
	require.Equal(t, report, decoded)
}

func TestErrorWithAnyTextIsSentWithItsCode(t *testing.T) {
	failure := fleet.Result{TaskID: joinID, Err: status.Error(codes.NotFound, strings.Repeat("a\xff", maxErrorSize))}
	message := EncodeReport(fleet.Report{Results: []fleet.Result{failure}})
	_, err := proto.Marshal(message)
	require.NoError(t, err)
	decoded, err := DecodeReport(genesis, message)
	require.NoError(t, err)
	require.Equal(t, status.Error(codes.NotFound, strings.Repeat("a", maxErrorSize/2)), decoded.Results[0].Err)
}

func TestMalformedTaskIsRefused(t *testing.T) {
	for name, change := range map[string]func(*fleetpb.Task){
		"no ID":              func(task *fleetpb.Task) { task.Id = nil },
		"epoch 0":            func(task *fleetpb.Task) { task.Id.Job.Epoch = 0 },
		"segment index S":    func(task *fleetpb.Task) { task.Id.Job.Segment = 2 },
		"unknown kind":       func(task *fleetpb.Task) { task.Id.Kind = 256 + uint32(fleet.KindJoin) },
		"unknown class":      func(task *fleetpb.Task) { task.Class = 256 },
		"beyond the segment": func(task *fleetpb.Task) { task.Id.End, task.Inputs[1].End = 11, 11 },
		"one input":          func(task *fleetpb.Task) { task.Inputs = task.Inputs[:1] },
		"gap":                func(task *fleetpb.Task) { task.Inputs[1].Start++ },
		"short inputs":       func(task *fleetpb.Task) { task.Inputs[1].End-- },
		"short root":         func(task *fleetpb.Task) { task.BeforeRoot = nil },
		"oversized data":     func(task *fleetpb.Task) { task.Inputs[0].Data = make([]byte, fleet.MaxPartSize+1) },
	} {
		message := EncodeOrder(join)
		change(message.GetStart())
		_, err := DecodeOrder(genesis, message)
		require.Equal(t, codes.InvalidArgument, status.Code(err), name)
	}
}

func TestMalformedReportIsRefused(t *testing.T) {
	for name, change := range map[string]func(*fleetpb.Report){
		"too many slots":         func(r *fleetpb.Report) { r.SlotCount = MaxSlotCount + 1 },
		"more tasks than slots":  func(r *fleetpb.Report) { r.SlotCount = 0 },
		"one task twice":         func(r *fleetpb.Report) { r.Tasks = append(r.Tasks, r.Tasks[0]) },
		"empty range":            func(r *fleetpb.Report) { r.Tasks[0].Id.Start = r.Tasks[0].Id.End },
		"no part":                func(r *fleetpb.Report) { r.Results[0].Part = nil },
		"part with other blocks": func(r *fleetpb.Report) { r.Results[0].Part.End++ },
		"overlapping holdings":   func(r *fleetpb.Report) { r.Holdings.Ranges[1].Start = 0 },
		"descending holdings":    func(r *fleetpb.Report) { r.Holdings.Ranges[2].Epoch = 2 },
		"holdings beyond S":      func(r *fleetpb.Report) { r.Holdings.Ranges[2].End = 3 },
	} {
		message := EncodeReport(report)
		change(message)
		_, err := DecodeReport(genesis, message)
		require.Equal(t, codes.InvalidArgument, status.Code(err), name)
	}
}
