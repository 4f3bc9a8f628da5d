package service

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

func TestLogQueueKeepsTheOrderAndCountsDroppedRecords(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := &LogQueue{output: writer}
		var written []byte
		startTime := time.Now()
		for index := range byte(8) {
			record := bytes.Repeat([]byte{index}, maxQueuedLogSize/4)
			written = append(written, record...)
			_, _ = queue.Write(record)
		}
		require.Equal(t, logWriteTimeout, time.Since(startTime))
		require.EqualValues(t, 3, queue.droppedCount.Load())

		go func() {
			queue.Flush()
			_ = writer.Close()
		}()
		received, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(written[:5*maxQueuedLogSize/4], received))
	})
}

func TestServiceRunsAndExitsWhileStandardErrorIsBlocked(t *testing.T) { runLoggingChild(t, false) }

func TestServiceRunsAfterItsLogReaderHasExited(t *testing.T) { runLoggingChild(t, true) }

// runLoggingChild requires the success of a service whose standard error is a pipe that is never read.
func runLoggingChild(t *testing.T, isReaderClosed bool) {
	const childVariable = "BLOCKED_LOG_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		require.NoError(t, Run(t.Context(), "test", Settings{}, func(_ context.Context, runtime *Runtime) error {
			for range logBurst {
				runtime.Logger.Info(strings.Repeat("x", 32<<10))
			}
			return nil
		}))
		return
	}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	if isReaderClosed {
		require.NoError(t, reader.Close())
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	child.Stderr = writer
	require.NoError(t, child.Run())
}
