package executor

import (
	"context"
	"math"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"arbiter/internal/executor/workerpb"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/tasklog"
)

func serveRecords(t *testing.T, records workerpb.RecordsServer) *grpc.ClientConn {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	workerpb.RegisterRecordsServer(server, records)
	go server.Serve(listener) //nolint:errcheck // It returns when the server is stopped.
	t.Cleanup(server.Stop)
	connection, err := grpc.NewClient(listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func TestUploadDeliversEachOfTheLargestRecordsOnce(t *testing.T) {
	t.Parallel()
	const recordCount = 2*tasklog.MaxUploadedRecords + 1
	inbox, records := new(tasklog.Inbox), tasklog.New()
	longest := time.Date(2030, 1, 1, 1, 1, 1, 123456789, time.FixedZone("", 3600))
	for number := range uint64(recordCount) {
		records.Add(tasklog.Record{
			Epoch: math.MaxUint64 - number, Segment: math.MaxUint32, Kind: tasklog.KindExecute,
			FirstBlock: math.MaxUint64, LastBlock: math.MaxUint64, ReadyAt: longest, StartedAt: longest,
			DataAt: longest, EndedAt: longest, CPUTime: math.MaxInt64, Outcome: tasklog.OutcomeCancelled,
		})
	}
	client := workerpb.NewRecordsClient(serveRecords(t, newRecordsService(inbox)))
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	uploader := recordUploader{id: strings.Repeat("a", 80), slotCount: 1, records: records}
	uploader.sendSnapshots(stopped, t.Context(), client)
	uploader.sendSnapshots(stopped, t.Context(), client)
	received := inbox.GetSnapshot(tasklog.InboxCursor{}).Records
	require.Len(t, received, recordCount)
	for index, record := range received {
		require.Equal(t, math.MaxUint64-uint64(index), record.Epoch)
	}
}

// frozenExecutor accepts a stream, and then reads nothing.
type frozenExecutor struct {
	workerpb.UnimplementedRecordsServer
}

func (frozenExecutor) Upload(stream workerpb.Records_UploadServer) error {
	<-stream.Context().Done()
	return nil
}

func TestRecordsThatAFrozenExecutorGotReachTheNext(t *testing.T) {
	t.Parallel()
	inbox, records := new(tasklog.Inbox), tasklog.New()
	records.Add(tasklog.Record{Epoch: 7})
	uploader := recordUploader{id: "a", slotCount: 1, records: records}
	uploader.sendSnapshots(t.Context(), t.Context(), workerpb.NewRecordsClient(serveRecords(t, frozenExecutor{})))
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	uploader.sendSnapshots(stopped, t.Context(), workerpb.NewRecordsClient(serveRecords(t, newRecordsService(inbox))))
	require.Equal(t, []tasklog.Record{{Epoch: 7, Worker: "a"}}, inbox.GetSnapshot(tasklog.InboxCursor{}).Records)
}

// Each worker has a full page, as after an outage of the executor, and repeats it like a recordUploader.
func TestUploadsThatTimeOutLeaveTheRateToTheOthers(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const workerCount = 1000
		records, page := newRecordsService(nil), []byte(`{"worker": "a"}`+strings.Repeat(" ", maxSnapshotSize/2))
		allUploads, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var group sync.WaitGroup
		var acknowledgedCount atomic.Int32
		for range workerCount {
			group.Go(func() {
				for service.Sleep(allUploads, uploadInterval) {
					upload, cancel := context.WithCancel(t.Context())
					time.AfterFunc(acknowledgementTimeout, cancel)
					if _, err := records.decodeSnapshot(upload, page); err == nil {
						acknowledgedCount.Add(1)
						return
					}
				}
			})
		}
		group.Wait()
		require.EqualValues(t, workerCount, acknowledgedCount.Load())
	})
}

func TestInvalidSnapshotEndsItsUpload(t *testing.T) {
	t.Parallel()
	inbox := new(tasklog.Inbox)
	client := workerpb.NewRecordsClient(serveRecords(t, newRecordsService(inbox)))
	for name, encoded := range map[string]string{
		"truncated":         `{"worker": "a"`,
		"control character": `{"worker": "a\u001b"}`,
		"oversized":         `{"worker": "a"}` + strings.Repeat(" ", maxSnapshotSize),
	} {
		stream, err := client.Upload(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&workerpb.Snapshot{Json: []byte(encoded)}))
		_, err = stream.Recv()
		require.Equal(t, codes.InvalidArgument, status.Code(err), name)
	}
	require.Zero(t, inbox.GetSnapshot(tasklog.InboxCursor{}).InboxCursor)
}

func TestListShowsTheWorstStateAndEveryHolderOfAnID(t *testing.T) {
	idle := WorkerInfo{ID: "a", SlotCount: 2, Address: "1", Speed: 1, State: WorkerActive, ExecutorCount: 1}
	slow, namesake := idle, idle
	slow.BusySlotCount, slow.Speed, slow.State = 2, 0.2, WorkerPenalized
	namesake.Address = "2"
	expected := slow
	expected.ExecutorCount = 2
	require.Equal(t, []WorkerInfo{expected, namesake}, mergeWorkers([][]WorkerInfo{{slow}, nil, {idle, namesake}}))
}

func TestInvalidWorkerSettingsAreNamed(t *testing.T) {
	for expected, change := range map[string]func(*WorkerConfig){
		"executors":    func(c *WorkerConfig) { c.Executors = nil },
		"twice":        func(c *WorkerConfig) { c.Executors = append(c.Executors, c.Executors[0]) },
		"slots":        func(c *WorkerConfig) { c.Slots = -1 },
		"data_dir":     func(c *WorkerConfig) { c.DataDir = "" },
		"ID":           func(c *WorkerConfig) { c.ID = "two words" },
		"WebSocket":    func(c *WorkerConfig) { c.RollupURLs = []string{"ws://a.example"} },
		"proof_system": func(c *WorkerConfig) { c.ProofSystem = "" },
	} {
		settings := DefaultWorkerConfig()
		settings.Genesis, settings.TLS, settings.Executors = "genesis.toml", pki.GetFiles(""), []string{"a.example:1"}
		require.NoError(t, settings.Validate())
		change(&settings)
		require.ErrorContains(t, settings.Validate(), expected)
	}
}
