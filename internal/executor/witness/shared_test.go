package witness

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTasksOfOneSegmentShareOneDownloadUntilItIsIdle(t *testing.T) {
	var requestCount atomic.Int64
	node := fakeNode{openBody: func(request *http.Request) io.Reader {
		requestCount.Add(1)
		time.Sleep(time.Second)
		return openCorrectBody(request)
	}}
	simulateSource(t, fakeNodes{node}, func(ctx context.Context, t *testing.T, source *Source) {
		request := Request{Epoch: 1, IsBeforeSeal: true, AddWork: func(int) {}}
		runTasks := func() int64 {
			var tasks sync.WaitGroup
			for range 7 {
				tasks.Go(func() { assert.True(t, findCorrectWitness(ctx, source, request)) })
			}
			tasks.Wait()
			return requestCount.Swap(0)
		}
		require.EqualValues(t, 1, runTasks())
		time.Sleep(idleWitnessTimeout / 2)
		require.Zero(t, runTasks())
		time.Sleep(2 * idleWitnessTimeout)
		require.EqualValues(t, 1, runTasks())

		require.True(t, hasCorrectWitness(ctx, source, false)) // It displaces the idle witness.
		require.EqualValues(t, 2, runTasks())
	})
}
