package rollup_test

import (
	"context"
	"math/big"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

var target = protocol.Address{0xaa}

func newPacedNode(t *testing.T) *rolluptest.Node {
	node := rolluptest.NewNode(t)
	node.Config.EpochLimit, node.Config.EpochInterval = 10_000, config.Duration(130*time.Millisecond)
	return node
}

func startWithdrawal(t *testing.T, node *rolluptest.Node) *opstack.IncludedWithdrawal {
	included, err := node.Client.StartWithdrawal(t.Context(), node.User, target, protocol.NewAmount(7))
	require.NoError(t, err)
	return included
}

func verifyAtEpoch(t *testing.T, node *rolluptest.Node, withdrawal opstack.Withdrawal, epoch protocol.Uint64) error {
	node.WaitForEpoch(t, epoch)
	root, err := node.Client.GetEpochRoot(t.Context(), epoch)
	require.NoError(t, err)
	proof, err := node.Client.BuildProof(t.Context(), withdrawal.Hash(), node.Domain.EpochEndBlock(epoch))
	require.NoError(t, err)
	return opstack.VerifyWithdrawal(root, withdrawal, proof)
}

func sendTransaction(t *testing.T, connection *rpc.Client, transaction *types.Transaction) error {
	encoded, err := transaction.MarshalBinary()
	require.NoError(t, err)
	return connection.Call(nil, "eth_sendRawTransaction", hexutil.Bytes(encoded))
}

func callMethod[T any](t *testing.T, connection *rpc.Client, method string, arguments ...any) (result T) {
	require.NoError(t, connection.Call(&result, method, arguments...))
	return result
}

func TestWithdrawalIsProvableFromItsEpochOn(t *testing.T) {
	node := newPacedNode(t)
	node.Start(t)
	included := startWithdrawal(t, node)
	require.Equal(t, opstack.Withdrawal{
		Nonce: opstack.EncodeNonce(0), Sender: node.User.Address(), Target: target, Value: protocol.NewAmount(7),
		GasLimit: hexutil.U256{opstack.SafeGasLimit}, Data: []byte{},
	}, included.Withdrawal)
	epoch := node.Domain.EpochOfBlock(included.BlockNumber)
	require.ErrorIs(t, verifyAtEpoch(t, node, included.Withdrawal, epoch-1), opstack.ErrInvalidWithdrawalProof)
	require.NoError(t, verifyAtEpoch(t, node, included.Withdrawal, epoch))
	require.Equal(t, opstack.EncodeNonce(1), startWithdrawal(t, node).Withdrawal.Nonce)
	require.NoError(t, verifyAtEpoch(t, node, included.Withdrawal, epoch+2))
}

func TestRepeatedTransactionTakesEffectOnce(t *testing.T) {
	node := newPacedNode(t)
	node.Start(t)
	connection, value := dialNode(t, node), protocol.NewAmount(7)
	transaction := opstack.SignWithdrawal(node.User, node.Domain.ChainID, 0, target, value)
	require.Nil(t, callMethod[*types.Receipt](t, connection, "eth_getTransactionReceipt", transaction.Hash()))
	require.NoError(t, sendTransaction(t, connection, transaction))
	require.NoError(t, sendTransaction(t, connection, transaction))
	require.Error(
		t,
		sendTransaction(
			t,
			connection,
			opstack.SignWithdrawal(node.User, node.Domain.ChainID, 0, protocol.Address{}, value),
		),
	)
	require.Error(t, connection.Call(nil, "eth_sendRawTransaction", "0x02c0"))

	require.Equal(t, protocol.Amount(node.Config.Chain.UserBalance).Sub(value),
		callMethod[protocol.Amount](t, connection, "eth_getBalance", node.User.Address(), "latest"))
	require.Zero(
		t,
		callMethod[protocol.Uint64](t, connection, "eth_getTransactionCount", node.User.Address(), "earliest"),
	)
	receipt := callMethod[types.Receipt](t, connection, "eth_getTransactionReceipt", transaction.Hash())
	require.Len(t, receipt.Logs, 1)
	header := callMethod[types.Header](
		t,
		connection,
		"eth_getBlockByNumber",
		(*hexutil.Big)(receipt.BlockNumber),
		false,
	)
	require.Equal(t, receipt.BlockHash, header.Hash())
	block := callMethod[struct{ Transactions types.Transactions }](
		t,
		connection,
		"eth_getBlockByNumber",
		(*hexutil.Big)(receipt.BlockNumber),
		true,
	)
	require.Equal(t, transaction.Hash(), block.Transactions[0].Hash())
}

func TestUnusualTransactionsStayProvable(t *testing.T) {
	node := newPacedNode(t)
	node.Start(t)
	connection, signer, value := dialNode(
		t,
		node,
	), types.NewLondonSigner(
		big.NewInt(int64(node.Domain.ChainID)),
	), big.NewInt(
		1,
	)
	plainTransfer := &types.LegacyTx{To: &opstack.MessagePasser, Value: value}
	err := sendTransaction(t, connection, types.MustSignNewTx(node.User.PrivateKey(), signer, plainTransfer))
	require.ErrorContains(t, err, "call initiateWithdrawal", "its gas limit on L1 is unsafe")
	for _, content := range []types.TxData{
		&types.LegacyTx{Nonce: 0, To: &opstack.MessagePasser, Value: value, Data: opstack.Withdrawal{}.EncodeCall()},
		&types.AccessListTx{Nonce: 1, To: &target, Value: value, AccessList: types.AccessList{{}}},
		&types.DynamicFeeTx{Nonce: 2, To: &target, Value: value, GasFeeCap: new(big.Int).Lsh(value, 300)},
	} {
		transaction := types.MustSignNewTx(node.User.PrivateKey(), signer, content)
		require.NoError(t, sendTransaction(t, connection, transaction))
		receipt := callMethod[types.Receipt](t, connection, "eth_getTransactionReceipt", transaction.Hash())
		requireProvable(t, node, node.Domain.EpochOfBlock(protocol.Uint64(receipt.BlockNumber.Uint64())))
	}
}

func TestOneOfConcurrentTransactionsWithEqualNoncesIsIncluded(t *testing.T) {
	node := newPacedNode(t)
	node.Start(t)
	connection := dialNode(t, node)
	var includedCount atomic.Int64
	var group sync.WaitGroup
	for index := range byte(8) {
		group.Go(func() {
			transaction := opstack.SignWithdrawal(
				node.User,
				node.Domain.ChainID,
				0,
				protocol.Address{index},
				protocol.NewAmount(1),
			)
			if sendTransaction(t, connection, transaction) == nil {
				includedCount.Add(1)
			}
		})
	}
	group.Wait()
	require.EqualValues(t, 1, includedCount.Load())
}

// Each round drops the unsynced writes of a running node, which loses more than SIGKILL does.
func TestPowerLossKeepsServedBlocksAndAcknowledgedWithdrawals(t *testing.T) {
	t.Parallel()
	node, fs, random := newPacedNode(t), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	logDirectory := filepath.Join(string(node.Config.DataDir), "log")
	var logFS *faultfs.FS
	openLogFS := func() (journalDirectory string) {
		journalDirectory = filepath.Join(t.TempDir(), "journal")
		var err error
		logFS, err = faultfs.Open(logDirectory, journalDirectory)
		require.NoError(t, err)
		return journalDirectory
	}
	node.Start(t)() // A new data_dir must be empty, and faultfs.Open creates the log's directory.
	node.Run = func(ctx context.Context, settings rollup.Config, runtime *service.Runtime) error {
		return rollup.RunNode(ctx, &settings, runtime, fs, logFS)
	}
	connection := dialNode(t, node)
	var withdrawals []*opstack.IncludedWithdrawal
	var heads []opstack.L2BlockRef
	for round := range 12 {
		journalDirectory := openLogFS()
		stop := node.Start(t)
		withdrawals = append(withdrawals, startWithdrawal(t, node))
		heads = append(heads, callMethod[opstack.SyncStatus](t, connection, "optimism_syncStatus").UnsafeL2)
		survivor := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: round % 2 * 50, RNG: random})
		logFS.CutPower()
		stop()
		fs = survivor
		require.NoError(t, faultfs.DropUnsynced(logDirectory, journalDirectory, nil))
	}
	openLogFS()
	node.Start(t)
	for round, included := range withdrawals {
		output := callMethod[opstack.Output](
			t,
			connection,
			"optimism_outputAtBlock",
			protocol.Uint64(heads[round].Number),
		)
		require.Equal(t, heads[round], output.BlockRef)
		require.Equal(t, opstack.EncodeNonce(uint64(round)), included.Withdrawal.Nonce)
		epoch := node.Domain.EpochOfBlock(included.BlockNumber)
		require.NoError(t, verifyAtEpoch(t, node, included.Withdrawal, epoch))
		requireProvable(t, node, epoch)
	}
}
