package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

// Seals beyond the logs of the paused and the restarted node look exactly like a rollback of the restarted one.
func TestRestartedRollupNodeGivesNoMajorityToAPausedSequencerThatLacksSeals(t *testing.T) {
	for name, stoppedReplicaCount := range map[string]int{"healthy arbiter": 0, "one replica left": 2} {
		t.Run(name, func(t *testing.T) {
			options := newQuickOptions()
			options.Counts[deployment.Node] = 3
			options.Counts[deployment.Rollup] = 3
			h := startHarness(t, options, deployment.Node, deployment.Rollup)
			waitUntil := func(condition func() bool) {
				require.Eventually(t, condition, time.Minute, 20*time.Millisecond)
			}
			nodes := h.GetProcesses(deployment.Rollup)
			h.runRollupCommand(nodes[2], "promote")
			nodes[2].Signal(syscall.SIGSTOP)
			nodes[0].Kill()
			nodes[1].Kill()
			key, err := nodes[0].GetKey().Load()
			require.NoError(t, err)
			var sealedEpoch protocol.Uint64
			for sealCount := 0; sealCount < 20; {
				sealedEpoch = h.getSummary().SealedEpoch + 1
				seal := &protocol.Seal{Epoch: sealedEpoch, InputsRoot: protocol.Hash{1}}
				if _, err := h.Client.SignAndSubmit(h.ctx, key, &protocol.Submission{Seal: seal}); err == nil {
					sealCount++
				}
			}
			waitUntil(func() bool {
				status, err := h.Client.SingleAttempt(2).GetStatus(h.ctx)
				return err == nil && status.SealedEpoch == sealedEpoch
			})
			for _, replica := range h.GetProcesses(deployment.Node)[:stoppedReplicaCount] {
				replica.Kill()
			}
			require.NoError(t, nodes[1].Start())
			connection, err := rpc.DialHTTP("http://" + nodes[1].RPCAddress)
			require.NoError(t, err)
			defer connection.Close()
			waitUntil(func() bool { return connection.CallContext(h.ctx, nil, "eth_blockNumber") == nil })
			nodes[2].Signal(syscall.SIGCONT)
			err = connection.CallContext(h.ctx, nil, "eth_getTransactionCount", key.Address(), "latest")
			require.ErrorContains(t, err, "no sequencer has a majority")
		})
	}
}
