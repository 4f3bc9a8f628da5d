package finalizer_test

import (
	"context"
	"errors"
	"log/slog"
	"math/big"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"arbiter/internal/finalizer"
	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// usualValue is above the fixture's min_value, and the portal has enough for 100,000 of it.
var usualValue = protocol.NewAmount(params.Ether / 100_000)

// fixture is a real geth with the stock portal, and a rollup whose epochs the test fills. After startFixture, L1 builds
// a block only when the test says so.
type fixture struct {
	*l1test.Deployment
	t     *testing.T
	ctx   context.Context
	chain *l1test.Chain
	// keys have 1 ETH each.
	keys       []*protocol.Signer
	registries map[*finalizer.Finalizer]*prometheus.Registry

	// withdrawals are those of all epochs. epoch is the last one with a root.
	withdrawals []opstack.IncludedWithdrawal
	epoch       protocol.Uint64
	storage     *trie.Trie
	// mutex guards the tries in states, which BuildProof reads concurrently.
	mutex        sync.Mutex
	states       map[protocol.Uint64]*trie.Trie
	isRollupDown atomic.Bool
}

func startFixture(t *testing.T, prepare ...func(*fixture)) *fixture {
	chain := l1test.StartChain(t)
	f := &fixture{
		t: t, ctx: chain.Context, chain: chain, storage: trie.NewEmpty(nil), states: map[protocol.Uint64]*trie.Trie{},
		registries: map[*finalizer.Finalizer]*prometheus.Registry{},
	}
	f.Deployment = chain.Deploy(chain.NewDeployment(l1test.NewSigners(3)...))
	f.keys = []*protocol.Signer{chain.NewFundedSigner(), chain.NewFundedSigner()}
	for _, step := range prepare {
		step(f)
	}
	chain.SetSchedule(geth.Schedule{})
	return f
}

// createBatcher is for a test that counts blocks or fees.
func createBatcher(f *fixture) {
	f.t.Logf("the batcher's creation used %d gas", f.chain.SendCall(f.BindBatcher().Creation).GasUsed)
}

// createTarget deploys a contract whose runtime code has at most 32 bytes.
func (f *fixture) createTarget(runtimeCode string) protocol.Address {
	// PUSH32 code, PUSH0, MSTORE, PUSH1 32, PUSH0, RETURN
	creationCode := "7f" + runtimeCode + strings.Repeat("0", 64-len(runtimeCode)) + "5f5260205ff3"
	call, address := l1.NewCreationCall(protocol.Hash{}, &l1.Artifact{Name: "Target", Bytecode: creationCode}, nil)
	f.includeCall(f.chain.Owner, call)
	return address
}

// includeCall builds a block with the pending transactions and call, which must succeed.
func (f *fixture) includeCall(wallet *l1.Wallet, call l1.Call) *types.Receipt {
	f.t.Helper()
	hash, err := wallet.Submit(f.ctx, call)
	require.NoError(f.t, err)
	f.chain.IncludePending()
	receipt := f.chain.WaitForReceipt(hash)
	require.Equal(f.t, types.ReceiptStatusSuccessful, receipt.Status, call.Description)
	return receipt
}

// callAsGuardian has the PortalGuardian make a call.
func (f *fixture) callAsGuardian(call l1.Call) {
	guardian, err := l1.Read(f.ctx, f.Portal, bindings.Portal.PackGuardian(), bindings.Portal.UnpackGuardian)
	require.NoError(f.t, err)
	f.includeCall(f.chain.Owner, l1.Call{To: guardian, Data: bindings.Guardian.PackExecute(call.To, call.Data)})
}

// addWithdrawal appends to the next epoch.
func (f *fixture) addWithdrawal(withdrawal opstack.Withdrawal) opstack.Withdrawal {
	withdrawal.Nonce = opstack.EncodeNonce(uint64(len(f.withdrawals)))
	f.withdrawals = append(f.withdrawals,
		opstack.IncludedWithdrawal{Withdrawal: withdrawal, BlockNumber: f.Domain.EpochEndBlock(f.epoch) + 1})
	f.storage.MustUpdate(getTrieKey(withdrawal.Hash()), []byte{1})
	return withdrawal
}

// addPayments appends withdrawals of usualValue, each to a new account.
func (f *fixture) addPayments(count int) (withdrawals []opstack.Withdrawal) {
	for range count {
		target := protocol.Address(crypto.Keccak256(big.NewInt(int64(len(f.withdrawals))).Bytes()))
		withdrawals = append(withdrawals,
			f.addWithdrawal(opstack.NewWithdrawal(target, usualValue, opstack.SafeGasLimit)))
	}
	return withdrawals
}

func getTrieKey(hash protocol.Hash) []byte {
	return crypto.Keccak256(opstack.GetStorageSlot(hash).Bytes())
}

// sealEpoch returns the root of the next epoch.
func (f *fixture) sealEpoch() protocol.Hash {
	f.epoch++
	block := f.Domain.EpochEndBlock(f.epoch)
	root := getOutput(f.storage, block).Hash()
	f.states[block] = f.storage.Copy()
	return root
}

func getOutput(storage *trie.Trie, block protocol.Uint64) opstack.OutputRootProof {
	return opstack.OutputRootProof{
		MessagePasserStorageRoot: storage.Hash(), LatestBlockhash: protocol.Hash{byte(block)},
	}
}

// relayEpoch builds a block with the root of the next epoch, and returns the game.
func (f *fixture) relayEpoch() protocol.Address {
	root := f.sealEpoch()
	return f.includeCall(f.chain.Owner, f.NewRelayCall(f.epoch, root)).Logs[0].Address
}

func (f *fixture) FindCursorInLogs(
	_ context.Context, earlierBlock, _ protocol.Uint64, _ protocol.Hash,
) (opstack.WithdrawalCursor, error) {
	cursor := opstack.WithdrawalCursor{Block: earlierBlock}
	for _, included := range f.withdrawals {
		if included.BlockNumber <= earlierBlock {
			cursor.Count++
		}
	}
	return cursor, nil
}

func (f *fixture) ListWithdrawalPage(
	ctx context.Context, from opstack.PageCursor, block protocol.Uint64, root protocol.Hash,
) ([]opstack.IncludedWithdrawal, opstack.PageCursor, error) {
	if f.isRollupDown.Load() {
		return nil, from, opstack.ErrUnknown
	}
	end, err := f.FindCursorInLogs(ctx, block, block, root)
	return slices.Clone(f.withdrawals[from.Count:end.Count]), opstack.PageCursor{WithdrawalCursor: end}, err
}

func (f *fixture) BuildProof(_ context.Context, hash protocol.Hash, block protocol.Uint64) (opstack.Proof, error) {
	if f.isRollupDown.Load() {
		return opstack.Proof{}, opstack.ErrUnknown
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	proof := opstack.Proof{OutputRootProof: getOutput(f.states[block], block)}
	var nodes trienode.ProofList
	err := f.states[block].Prove(getTrieKey(hash), &nodes)
	for _, node := range nodes {
		proof.WithdrawalProof = append(proof.WithdrawalProof, hexutil.Bytes(node))
	}
	return proof, err
}

func (f *fixture) newFinalizer(key *protocol.Signer, edits ...func(*finalizer.Config)) *finalizer.Finalizer {
	c := finalizer.DefaultConfig()
	c.L1URL, c.DataDir, c.MinValue = f.chain.URL, config.Path(f.t.TempDir()), config.Amount(usualValue)
	for _, edit := range edits {
		edit(&c)
	}
	logger := slog.New(slog.NewTextHandler(f.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	runtime := service.NewRuntime(logger)
	created, err := finalizer.NewFinalizer(c, f.Domain, key, f, runtime)
	require.NoError(f.t, err)
	f.registries[created] = runtime.Registry
	return created
}

// runRounds does what the finalizers do between two blocks.
func (f *fixture) runRounds(finalizers ...*finalizer.Finalizer) (err error) {
	for _, instance := range finalizers {
		_ = instance.RunRound(f.ctx)
		err = errors.Join(err, instance.ListPages(f.ctx), instance.RunRound(f.ctx))
	}
	return err
}

// runBlocks alternates rounds, which must succeed, and blocks.
func (f *fixture) runBlocks(count int, finalizers ...*finalizer.Finalizer) {
	f.t.Helper()
	for range count {
		require.NoError(f.t, f.runRounds(finalizers...))
		f.chain.IncludePending()
	}
}

// runUntilPaid is runBlocks until the portal has finalized all of withdrawals. It returns the number of blocks.
func (f *fixture) runUntilPaid(withdrawals []opstack.Withdrawal, finalizers ...*finalizer.Finalizer) (blockCount int) {
	f.t.Helper()
	for _, withdrawal := range withdrawals {
		for ; !f.isFinalized(withdrawal); blockCount++ {
			require.Less(f.t, blockCount, 20+len(withdrawals)/4, "withdrawal %d is unpaid", withdrawal.Nonce[0])
			f.runBlocks(1, finalizers...)
		}
		if withdrawal.DecodeTransfer() == nil {
			require.Equal(f.t, withdrawal.Value, f.chain.GetBalance(withdrawal.Target))
		}
	}
	return blockCount
}

// advanceTime builds a block that is at least seconds after the head.
func (f *fixture) advanceTime(seconds uint64) {
	f.chain.WaitForPool()
	_, err := f.chain.BuildBlockAt(f.ctx, f.getHead().Time+seconds)
	require.NoError(f.t, err)
}

func (f *fixture) getHead() *types.Header {
	head, err := f.Client.GetHead(f.ctx)
	require.NoError(f.t, err)
	return head
}

func (f *fixture) isFinalized(withdrawal opstack.Withdrawal) bool {
	isFinalized, err := f.IsFinalized(f.ctx, withdrawal.Hash())
	require.NoError(f.t, err)
	return isFinalized
}

func (f *fixture) countProofs(withdrawal opstack.Withdrawal) int {
	count, err := l1.Read(f.ctx, f.Portal,
		bindings.Portal.PackNumProofSubmitters(withdrawal.Hash()), bindings.Portal.UnpackNumProofSubmitters)
	require.NoError(f.t, err)
	return int(count.Int64())
}

func (f *fixture) getNonce(key *protocol.Signer) uint64 {
	nonce, err := f.Client.NonceAt(f.ctx, key.Address(), nil)
	require.NoError(f.t, err)
	return nonce
}

// listGasByBlock returns the gas that the transactions of each block after start have paid for.
func (f *fixture) listGasByBlock(start *types.Header) (gas []uint64) {
	for number := start.Number.Int64() + 1; number <= f.getHead().Number.Int64(); number++ {
		receipts, err := f.Client.BlockReceipts(f.ctx, rpc.BlockNumberOrHashWithNumber(rpc.BlockNumber(number)))
		require.NoError(f.t, err)
		var total uint64
		for _, receipt := range receipts {
			total += receipt.GasUsed
		}
		gas = append(gas, total)
	}
	return gas
}

// buildProof returns the proof against the latest game.
func (f *fixture) buildProof(withdrawal opstack.Withdrawal) (l1.Game, opstack.Proof) {
	game, err := f.FindGame(f.ctx, 1)
	require.NoError(f.t, err)
	proof, err := finalizer.BuildProof(f.ctx, f, &withdrawal, game)
	require.NoError(f.t, err)
	return game, proof
}

// readMetric returns the value of a gauge or a counter. stage is empty for one without a label.
func (f *fixture) readMetric(instance *finalizer.Finalizer, name, stage string) float64 {
	families, err := f.registries[instance].Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "arbiter_finalizer_"+name && (stage == "" || metric.Label[0].GetValue() == stage) {
				return metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			}
		}
	}
	require.FailNow(f.t, "the metric is missing", name)
	return 0
}
