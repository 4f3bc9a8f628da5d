package tasklog

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullLogRetainsTheLatestRecordsInOrder(t *testing.T) {
	log := New()
	for number := range uint64(capacity + 10) {
		log.Add(Record{Epoch: number})
	}
	for skippedCount, expectedFirst := range map[uint64]uint64{0: 10, 11: 11, capacity + 9: capacity + 9} {
		records, addedCount := log.ListRecords(skippedCount)
		require.EqualValues(t, capacity+10, addedCount)
		require.Len(t, records, int(addedCount-expectedFirst))
		for index, record := range records {
			require.Equal(t, expectedFirst+uint64(index), record.Epoch)
		}
	}
	records, _ := log.ListRecords(2 * capacity)
	require.Empty(t, records)
}

func TestCopyWithAnotherClockIsRemoved(t *testing.T) {
	first := Record{Worker: "a", ReadyAt: time.Unix(1, 0), EndedAt: time.Unix(2, 0), CPUTime: 7}
	copied, repeated := first, first
	copied.ShiftTimes(time.Minute)
	repeated.EndedAt = repeated.EndedAt.Add(1)
	require.Equal(t, []Record{first, repeated}, RemoveCopies([]Record{copied, repeated, first}))
}

func TestConcurrentAddsLoseNoRecord(t *testing.T) {
	log := New()
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for range 100 {
				log.Add(Record{})
				log.ListRecords(0)
			}
		})
	}
	writers.Wait()
	records, _ := log.ListRecords(0)
	require.Len(t, records, 800)
}

func TestFetchReturnsEachRecordOnceWithTheCounters(t *testing.T) {
	log := New()
	server := httptest.NewServer(log.NewHandler("executor-1", 7))
	defer server.Close()
	expected := Record{
		Epoch: 1, Segment: 2, Kind: KindLeaf, FirstBlock: 121, LastBlock: 124, ReadyAt: time.Unix(1, 1).UTC(),
		StartedAt: time.Unix(2, 0).UTC(), EndedAt: time.Unix(3, 0).UTC(), CPUTime: 5, Outcome: OutcomeCancelled,
	}
	log.Add(expected)
	first, err := Fetch(t.Context(), server.Listener.Addr().String(), 0)
	require.NoError(t, err)
	expected.Worker = "executor-1"
	require.Equal(t, []Record{expected}, first.Records)
	require.Equal(t, 7, first.SlotCount)

	log.Add(Record{Worker: "another"})
	second, err := Fetch(t.Context(), server.Listener.Addr().String(), first.AddedCount)
	require.NoError(t, err)
	require.Equal(t, []Record{{Worker: "another"}}, second.Records)
	require.Positive(t, second.Counters.ProcessCPUTime)
	if runtime.GOOS == "linux" {
		require.Positive(t, second.Counters.BusyTime)
		require.Greater(t, second.Counters.LoopbackBytes, first.Counters.LoopbackBytes)
	}
}

func TestHandlerRejectsAMalformedSkip(t *testing.T) {
	recorder := httptest.NewRecorder()
	New().NewHandler("executor-1", 1).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, Path+"?skip=-1", nil))
	require.Equal(t, http.StatusBadRequest, recorder.Code)
	require.Contains(t, recorder.Body.String(), `skip is "-1"`)
}
