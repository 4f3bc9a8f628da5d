package e2e

import (
	"bytes"
	"errors"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/protocol"
)

func TestL1FinalizeContinuesAfterAReorganizationHasRemovedItsGame(t *testing.T) {
	h := startSingleReplicaL1Harness(t, deployment.Rollup, deployment.Proposer)
	target := protocol.Address{0xaa}
	hash := h.startOneWeiWithdrawal(target)
	included, err := h.rollup.GetWithdrawal(h.ctx, hash)
	require.NoError(t, err)
	h.requireSettled(h.Domain.EpochOfBlock(included.BlockNumber))

	h.L1.SetSchedule(geth.Schedule{})
	blockBeforeGames, err := h.L1.Client.BlockNumber(h.ctx)
	require.NoError(t, err)
	relayer := h.GetProcesses(deployment.Relayer)[0]
	require.NoError(t, relayer.Start())
	h.waitUntilNoError(func() error {
		h.waitForPendingTransaction(relayer.Signer)
		_, blockError := h.L1.BuildBlock(h.ctx)
		_, gameError := h.contracts.FindGame(h.ctx, included.BlockNumber)
		return errors.Join(blockError, gameError)
	})

	proveSelector := []byte(hexutil.Encode(bindings.Portal.GetABI().Methods["proveWithdrawalTransaction"].ID))
	var once sync.Once
	url := l1test.StartProxy(t, h.L1.URL, func(request []byte, forward l1test.Handler) (response []byte) {
		if bytes.Contains(request, proveSelector) {
			once.Do(func() {
				assert.NoError(t, h.L1.RewindToBlock(h.ctx, blockBeforeGames))
				response = forward(request)
				_, err := h.L1.BuildBlockWith(h.ctx)
				assert.NoError(t, err)
				h.L1.SetSchedule(quickL1Schedule)
			})
		}
		if response == nil {
			response = forward(request)
		}
		return response
	})
	h.requireCommandLine(url, "l1 finalize --network . --keystore admin/user.json %s", hash)
	require.EqualValues(t, 1, h.getL1Balance(target).Int64())
}
