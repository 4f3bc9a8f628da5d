// Package l1test gives tests a real geth with the contracts of a deployment whose replicas' keys the test holds.
package l1test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Ether is 1 ETH.
var Ether = protocol.NewAmount(1e18)

// QuickBlocks includes a transaction within milliseconds, and finalizes each block at once.
var QuickBlocks = geth.Schedule{Interval: 20 * time.Millisecond}

var buildGeth = sync.OnceValues(func() (string, error) { return geth.BuildBinary(context.Background(), io.Discard) })

// GetGethBinary builds geth unless the source tree has a current binary, and returns its path.
func GetGethBinary(t testing.TB) string {
	t.Helper()
	path, err := buildGeth()
	require.NoError(t, err)
	return path
}

// Chain is a geth that runs until the end of a test.
type Chain struct {
	*devnet.L1Chain
	// Context ends with the test, or after a time that only a hanging test reaches.
	Context context.Context
	// Owner has ample ETH.
	Owner    *l1.Wallet
	ownerKey *protocol.Signer
	t        *testing.T
}

// StartChain marks the test as parallel, and starts a chain with QuickBlocks.
func StartChain(t *testing.T) *Chain { return StartChainWith(t, geth.Node{}, QuickBlocks) }

// StartChainWith is StartChain with the fork time of node and another schedule.
func StartChainWith(t *testing.T, node geth.Node, schedule geth.Schedule) *Chain {
	t.Parallel()
	node.Binary = GetGethBinary(t)
	node.Directory = t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	owner := protocol.GenerateSigner()
	running, err := devnet.StartL1Chain(ctx, node, owner.Address())
	require.NoError(t, err)
	t.Cleanup(func() {
		devnettest.CheckLogs(t, running.Process)
		assert.NoError(t, running.Close())
	})
	running.SetSchedule(schedule)
	chain := &Chain{L1Chain: running, Context: ctx, ownerKey: owner, t: t}
	chain.Owner = chain.NewWallet(owner)
	return chain
}

// NewWallet returns a wallet that polls quickly.
func (c *Chain) NewWallet(signer *protocol.Signer) *l1.Wallet {
	wallet := c.Client.NewWallet(signer)
	wallet.PollInterval = QuickBlocks.Interval
	return wallet
}

// NewFundedSigner returns a new key that has 1 ETH.
func (c *Chain) NewFundedSigner() *protocol.Signer {
	signer := protocol.GenerateSigner()
	c.SendCall(l1.Call{To: signer.Address(), Value: Ether})
	return signer
}

// SendCall makes a call as Owner, which must succeed.
func (c *Chain) SendCall(call l1.Call) *types.Receipt {
	c.t.Helper()
	receipt, err := c.Owner.Send(c.Context, call)
	require.NoError(c.t, err)
	return receipt
}

// Broadcast gives the node a transaction with exactly these parameters, and returns its hash.
func (c *Chain) Broadcast(wallet *l1.Wallet, call l1.Call, nonce, gas uint64, fees l1.Fees) protocol.Hash {
	c.t.Helper()
	transaction, err := wallet.SignTransaction(c.Context, call, nonce, gas, fees)
	require.NoError(c.t, err)
	require.NoError(c.t, c.Client.SendTransaction(c.Context, transaction))
	return transaction.Hash()
}

// WaitForReceipt returns once a block includes the transaction.
func (c *Chain) WaitForReceipt(hash protocol.Hash) (receipt *types.Receipt) {
	c.t.Helper()
	require.NoError(c.t, service.WaitUntil(c.Context, QuickBlocks.Interval, func() (err error) {
		receipt, err = c.Client.TransactionReceipt(c.Context, hash)
		return err
	}))
	return receipt
}

// RequireRevert requires that the node refuses a call of Owner with an error that contains name.
func (c *Chain) RequireRevert(call l1.Call, name string) {
	c.t.Helper()
	_, err := c.Owner.Send(c.Context, call)
	require.ErrorContains(c.t, err, "execution reverted")
	require.ErrorContains(c.t, err, name)
}

// ConsumeNonces appends a block with count empty transactions of signer, which invalidate its pending ones.
func ConsumeNonces(t *testing.T, chain *devnet.L1Chain, signer *protocol.Signer, count uint64) {
	t.Helper()
	nonce, err := chain.Client.NonceAt(t.Context(), signer.Address(), nil)
	require.NoError(t, err)
	var transactions []hexutil.Bytes
	for index := range count {
		content := &types.DynamicFeeTx{
			Nonce: nonce + index, Gas: params.TxGas, GasFeeCap: big.NewInt(10 * params.GWei), To: new(signer.Address()),
		}
		chainSigner := types.LatestSignerForChainID(big.NewInt(geth.ChainID))
		encoded, err := types.MustSignNewTx(signer.PrivateKey(), chainSigner, content).MarshalBinary()
		require.NoError(t, err)
		transactions = append(transactions, encoded)
	}
	_, err = chain.BuildBlockWith(t.Context(), transactions...)
	require.NoError(t, err)
}

// WaitForPool waits until geth has moved the transactions from its queue to its pending list, which is asynchronous.
func (c *Chain) WaitForPool() {
	c.t.Helper()
	require.NoError(c.t, service.WaitUntil(c.Context, time.Millisecond, func() error {
		var status struct{ Queued hexutil.Uint64 }
		err := c.Client.Client.Client().CallContext(c.Context, &status, "txpool_status")
		if status.Queued > 0 {
			return errors.New("transactions are queued")
		}
		return err
	}))
}

// IncludePending builds a block with all transactions that the node has accepted.
func (c *Chain) IncludePending() {
	c.t.Helper()
	c.WaitForPool()
	_, err := c.BuildBlock(c.Context)
	require.NoError(c.t, err)
}

// FillBlocks builds count blocks that transactions of Owner with the tip fill. Each raises the base fee by an eighth.
func (c *Chain) FillBlocks(count int, tipWei int64) {
	c.t.Helper()
	for range count {
		head, err := c.Client.GetHead(c.Context)
		require.NoError(c.t, err)
		nonce, err := c.Client.NonceAt(c.Context, c.Owner.Address(), nil)
		require.NoError(c.t, err)
		_, err = c.BuildBlockWith(c.Context, geth.SignFillers(c.ownerKey, nonce, head.GasLimit, big.NewInt(tipWei))...)
		require.NoError(c.t, err)
	}
}

// GetBalance returns the balance in the latest block.
func (c *Chain) GetBalance(address protocol.Address) protocol.Amount {
	c.t.Helper()
	balance, err := c.Client.BalanceAt(c.Context, address, nil)
	require.NoError(c.t, err)
	return l1.ToAmount(balance)
}

// Deployment is a genesis with a vault that Owner can deploy, and the keys of its replicas.
type Deployment struct {
	// Contracts is nil until Deploy.
	*l1.Contracts
	Options     l1.DeployOptions
	Replicas    []*protocol.Signer
	postedRoots map[protocol.Uint64]protocol.Hash
}

// NewDeployment returns a deployment with a unique genesis, and deploys nothing.
func (c *Chain) NewDeployment(replicas ...*protocol.Signer) *Deployment {
	role := protocol.GenerateSigner().Address()
	genesis := protocol.Genesis{
		RuleVersion: protocol.RuleVersion2, ChainID: 901, BlocksPerEpoch: 60, BlocksPerSegment: 10, WindowMs: 1000,
		Bond: Ether, Sequencer: role, Treasury: role, Executors: []protocol.Address{role},
		GenesisRoot: computeRoot(0), Vault: &protocol.Vault{L1ChainID: geth.ChainID},
	}
	genesis.Vault.Address = l1.ComputeVaultAddress(genesis, c.Owner.Address())
	domain, err := protocol.NewDomain(genesis)
	require.NoError(c.t, err)
	options := l1.DeployOptions{
		Domain: domain, Signers: protocol.SignerChange{Signers: ListAddresses(replicas...)},
		PortalBalance: Ether, WithdrawalDelay: time.Second, ReportCall: func(l1.Call) {},
	}
	return &Deployment{Replicas: replicas, Options: options, postedRoots: map[protocol.Uint64]protocol.Hash{}}
}

// Deploy deploys the contracts as Owner, which must leave no call to another key.
func (c *Chain) Deploy(d *Deployment) *Deployment {
	c.t.Helper()
	contracts, remainingCalls, err := l1.Deploy(c.Context, c.Owner, d.Options)
	require.NoError(c.t, err)
	require.Empty(c.t, remainingCalls)
	d.Contracts = contracts
	return d
}

// NewRoot returns the root of an epoch, with the signatures of signers.
func (d *Deployment) NewRoot(epoch protocol.Uint64, signers ...*protocol.Signer) protocol.Root {
	hash := computeRoot(epoch)
	root := protocol.Root{
		Epoch: epoch, L2BlockNumber: d.Domain.EpochEndBlock(epoch), Root: hash, ClaimID: crypto.Keccak256Hash(hash[:]),
	}
	root.Signatures = SignDigest(d.Domain.HashRoot(root), signers...)
	return root
}

func computeRoot(epoch protocol.Uint64) protocol.Hash {
	return crypto.Keccak256Hash(big.NewInt(int64(epoch)).Bytes())
}

// NewTransition returns the transition between two results of NewRoot, with the signatures of signers.
func (d *Deployment) NewTransition(epoch protocol.Uint64, signers ...*protocol.Signer) protocol.Transition {
	return d.SignTransition(computeRoot(epoch-1), d.NewRoot(epoch), signers...)
}

// SignTransition returns the transition from parentRoot to root, with the signatures of signers.
func (d *Deployment) SignTransition(
	parentRoot protocol.Hash, root protocol.Root, signers ...*protocol.Signer,
) protocol.Transition {
	transition := protocol.NewTransition(parentRoot, root)
	transition.Signatures = SignDigest(d.Domain.HashTransition(transition), signers...)
	return transition
}

// NewRelayCall returns the call with which the replicas post root for an epoch, on either kind of relay. Its parent is
// the root of the last call for the previous epoch, or else that of NewRoot.
func (d *Deployment) NewRelayCall(epoch protocol.Uint64, root protocol.Hash) l1.Call {
	d.postedRoots[epoch] = root
	certified := d.NewRoot(epoch)
	certified.Root = root
	if d.IsChained {
		parentRoot := cmp.Or(d.postedRoots[epoch-1], computeRoot(epoch-1))
		return d.NewTransitionsCall(d.SignTransition(parentRoot, certified, d.Replicas...))
	}
	certified.Signatures = SignDigest(d.Domain.HashRoot(certified), d.Replicas...)
	return d.NewRootsCall(certified)
}

// NewSignerChange returns the change to the set incoming, with the signatures of signers.
func (d *Deployment) NewSignerChange(
	version protocol.Uint64, incoming []protocol.Address, signers ...*protocol.Signer,
) protocol.SignerChange {
	signatures := SignDigest(d.Domain.HashSigners(version, incoming), signers...)
	return protocol.SignerChange{Version: version, Signers: incoming, Signatures: signatures}
}

// NewSigners returns count new keys.
func NewSigners(count int) []*protocol.Signer {
	signers := make([]*protocol.Signer, count)
	for index := range signers {
		signers[index] = protocol.GenerateSigner()
	}
	return signers
}

// ListAddresses returns the address of each signer.
func ListAddresses(signers ...*protocol.Signer) (addresses []protocol.Address) {
	for _, signer := range signers {
		addresses = append(addresses, signer.Address())
	}
	return addresses
}

// SignDigest returns the signature of each signer.
func SignDigest(digest protocol.Hash, signers ...*protocol.Signer) (signatures []protocol.Signature) {
	for _, signer := range signers {
		signatures = append(signatures, signer.SignDigest(digest))
	}
	return signatures
}
