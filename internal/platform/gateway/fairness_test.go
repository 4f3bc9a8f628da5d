package gateway

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) waitForQueuedCost(t *testing.T, expected time.Duration) {
	require.Eventually(t, func() bool {
		var queuedCost time.Duration
		for _, queue := range f.server.public.methodQueues {
			queuedCost += queue.GetStatistics().QueuedCost
		}
		return queuedCost == expected
	}, time.Minute, time.Millisecond)
}

func TestSmallCallOvertakesLargeCallsOfItsMethod(t *testing.T) {
	const largeCallCount = 100
	f := startServer(t, Options{Slots: 1})
	smallCall := formatCall("block", "")
	largeCall := formatCall("block", strings.Repeat(" ", 16<<10))
	for range 1 + largeCallCount {
		f.sendWithoutReading(t, largeCall)
	}
	f.waitForCalls(t, 1)
	f.waitForQueuedCost(t, largeCallCount*estimateCall(len(largeCall)))
	honest := f.sendWithoutReading(t, smallCall)
	f.waitForQueuedCost(t, largeCallCount*estimateCall(len(largeCall))+estimateCall(len(smallCall)))
	for range 3 {
		f.api.permits <- struct{}{}
	}
	require.NoError(t, honest.SetReadDeadline(time.Now().Add(time.Minute)))
	statusLine, err := bufio.NewReader(honest).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, statusLine, "200")
}

// The server runs in a child process, because the clients' sockets must not count against its limit.
func TestIdleConnectionsLeaveDescriptorsForTheStore(t *testing.T) {
	const childVariable, fileLimit = "GATEWAY_TEST_IS_SERVER", 256
	if os.Getenv(childVariable) != "" {
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: fileLimit, Max: fileLimit}))
		f := startServer(t, Options{})
		fmt.Fprintln(os.Stdout, f.address)
		f.waitForCalls(t, 1)
		for range fileLimit / 4 {
			file, err := os.Open(os.DevNull)
			require.NoError(t, err)
			t.Cleanup(func() { _ = file.Close() })
		}
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1", "GOMAXPROCS=2")
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	var remote fixture
	_, err = fmt.Fscanln(output, &remote.address)
	require.NoError(t, err)
	for range 2 * fileLimit {
		socket, err := net.Dial("tcp", remote.address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
	}
	remote.sendWithoutReading(t, formatCall("repeat", "1"))
	require.NoError(t, child.Wait())
}
