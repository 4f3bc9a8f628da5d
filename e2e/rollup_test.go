package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/opstack"
	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

func (h *harness) connectRollupNode(node *devnet.Process) *opstack.Client {
	connection, err := opstack.NewClient(node.GetRPCURL(), &h.Domain.Genesis)
	require.NoError(h.t, err)
	h.t.Cleanup(connection.Close)
	return connection
}

func (h *harness) withdrawAtRollupNode(node *devnet.Process) *opstack.IncludedWithdrawal {
	user, err := h.GetAdminKey(deployment.UserKey).Load()
	require.NoError(h.t, err)
	included, err := h.connectRollupNode(node).StartWithdrawal(h.ctx, user, user.Address(), protocol.NewAmount(1))
	require.NoError(h.t, err)
	return included
}

func (h *harness) requireRollupHistory(nodes []*devnet.Process, withdrawals ...*opstack.IncludedWithdrawal) {
	for _, node := range nodes {
		for _, expected := range withdrawals {
			actual, err := h.connectRollupNode(node).GetWithdrawal(h.ctx, expected.TransactionHash)
			require.NoError(h.t, err)
			require.Equal(h.t, expected, actual, node.Name)
			query := opstack.AddressQuery{Address: expected.Withdrawal.Target, Limit: opstack.MaxAddressPageSize}
			page, err := h.connectRollupNode(node).ListAddressWithdrawals(h.ctx, query)
			require.NoError(h.t, err)
			require.Contains(h.t, page.Items, *expected, node.Name)
		}
	}
}

func (h *harness) runRollupCommand(node *devnet.Process, arguments ...string) (nodes []group.NodeInfo) {
	directory := strings.TrimSuffix(string(h.GetOperatorTLS().CA), "ca.crt")
	arguments = slices.Concat(
		[]string{"rollup"},
		arguments,
		[]string{"--peer", node.PeerAddress, "--tls-dir", directory},
	)
	require.NoError(h.t, json.Unmarshal([]byte(runArbiter(h.t, append(arguments, "--json")...)), &nodes))
	return nodes
}

func TestPausedSequencerIsReplacedAndRejoins(t *testing.T) {
	options := newQuickOptions()
	options.Counts[deployment.Node] = 1
	options.Counts[deployment.Rollup] = 3
	h := startHarness(t, options, deployment.Node, deployment.Rollup, deployment.Proposer)
	nodes := h.GetProcesses(deployment.Rollup)
	require.Len(t, h.runRollupCommand(nodes[2], "promote"), 3)
	first := h.withdrawAtRollupNode(nodes[2])
	nodes[2].Signal(syscall.SIGSTOP)
	second := h.withdrawAtRollupNode(nodes[0])
	nodes[2].Signal(syscall.SIGCONT)
	h.requireRollupHistory(nodes, first, second)

	nodes[1].Kill()
	require.Len(t, h.runRollupCommand(nodes[0], "member", "remove", "--name", nodes[1].Name), 2)
	third := h.withdrawAtRollupNode(nodes[2])
	require.NoError(t, h.Start(h.ctx, deployment.Rollup))
	listed := h.runRollupCommand(nodes[1], "member", "add", "--name", nodes[1].Name, "--address", nodes[1].PeerAddress)
	require.True(t, listed[1].IsMember)
	h.requireRollupHistory(nodes, first, second, third)
	h.requireSettled(h.Domain.EpochOfBlock(third.BlockNumber))
}

func TestLargeBatchesDoNotExhaustTheRollupNode(t *testing.T) {
	options := newQuickOptions()
	options.Counts[deployment.Node] = 1
	options.Genesis.BlocksPerSegment = 1
	options.Rollup.EpochInterval = 0
	options.Rollup.EpochLimit = 100
	h := startHarness(t, options, deployment.Node, deployment.Rollup)
	h.waitForEvent(protocol.EventSealed, 100)
	node := h.GetProcesses(deployment.Rollup)[0]
	initialSize := node.GetUsage().PeakRSSBytes
	const call = `{"jsonrpc":"2.0","id":1,"method":"rollup_getEpochs","params":["0x1","0x400"]}`
	body := []byte("[" + strings.Repeat(call+",", protocol.MaxSegmentCount-1) + call + "]")
	var sockets []net.Conn
	for range 16 {
		socket, err := net.Dial("tcp", node.RPCAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		request, err := http.NewRequestWithContext(h.ctx, http.MethodPost, node.GetRPCURL(), bytes.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		require.NoError(t, request.Write(socket))
		sockets = append(sockets, socket)
	}
	for _, socket := range sockets {
		_, err := fmt.Fscanf(socket, "HTTP/1.1 200")
		require.NoError(t, err)
	}
	seals, err := h.rollup.GetSeals(h.ctx, 1, 100)
	require.NoError(t, err)
	require.Len(t, seals, 100)
	t.Logf("peak RSS: %d MiB", node.GetUsage().PeakRSSBytes>>20)
	require.Less(t, node.GetUsage().PeakRSSBytes-initialSize, uint64(768<<20))
}
