package timetable

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/tasklog"
)

func TestTableCoversAThousandWorkersThatAreReplacedOnce(t *testing.T) {
	const workerCount, taskCount = 1000, 25
	start := time.Unix(1000, 0)
	getTime := func(seconds int) time.Time { return start.Add(time.Duration(seconds) * time.Second) }
	// The second executor's clock is an hour behind, and each worker moves to it after its first sample.
	var first, second tasklog.InboxSnapshot
	for index := range 2 * workerCount {
		name, startSecond := fmt.Sprint("worker-", index), index/workerCount*(taskCount+1)
		first.Samples = append(first.Samples, tasklog.Sample{Worker: name, SlotCount: 1, Time: getTime(startSecond)})
		second.Samples = append(second.Samples,
			tasklog.Sample{Worker: name, SlotCount: 1, Time: getTime(startSecond + taskCount - 3600)})
		for task := range taskCount {
			taskTime := getTime(startSecond + task - 3600)
			second.Records = append(second.Records, tasklog.Record{
				Worker: name, Epoch: uint64(index), Segment: uint32(task), Kind: tasklog.KindLeaf, ReadyAt: taskTime,
				StartedAt: taskTime, EndedAt: taskTime.Add(time.Second), Outcome: tasklog.OutcomeDone,
			})
		}
	}
	workers := workerHistories{}
	workers.addInbox(&second, time.Hour)
	workers.addInbox(&first, 0)
	histories := workers.listHistories()
	require.Equal(t, workerCount, CountSlots(histories))

	CountSleepAsCPUTime(histories)
	table := Build(Input{
		Histories: histories, StartTime: start, ZeroTime: start, PathStartTime: start,
		RootTimes: []time.Time{getTime(2*taskCount + 1)},
	})
	require.Equal(t, CPUUsage{Total: 50_000, Done: 50_000}, table.CPU)
	require.InDelta(t, 100*50.0/51, table.Slots.Computing, 0.01)
	require.Len(t, RemoveEarlierWorkers(histories, getTime(taskCount+1)), workerCount)
}
