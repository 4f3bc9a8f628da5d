// Package withdrawal is the user's side of a rollup withdrawal: it combines the answers of the rollup nodes, the
// arbiter and the bridges into one status, and submits the proof.
package withdrawal

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"arbiter/client"
	"arbiter/internal/bridge"
	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

// ErrNotFound means that the rollup node has no withdrawal with the given hash.
var ErrNotFound = errors.New("the rollup node has no withdrawal with this hash, " +
	"which on an OP Stack chain must be the L2 transaction hash")

// Client starts, tracks and claims withdrawals. It is safe for concurrent use.
type Client struct {
	// Index, if set before the first call, selects one of a transaction's several withdrawals.
	Index *uint

	genesis protocol.Genesis
	arbiter *client.Client
	bridges []*bridge.Client
	rollup  *opstack.Client
	// replicas has a single-attempt client for each endpoint of arbiter.
	replicas []*client.Client
	// paysOnL1 means that a portal pays, and no bridge. locator is nil unless the network also names an L1 node.
	paysOnL1 bool
	locator  *l1.Locator
	// pageCache is set only in the copy that describePage makes.
	pageCache *sync.Map
}

// Connect returns a client for a deployment. Either a bridge or a replica must answer.
func Connect(ctx context.Context, network config.Network) (_ *Client, err error) {
	c := &Client{}
	for _, url := range network.GetBridgeURLs() {
		connection, err := bridge.NewClient(url)
		if err != nil {
			return nil, err
		}
		c.bridges = append(c.bridges, connection)
	}
	c.arbiter, err = connect.NewNetworkClient(network, nil)
	if err != nil {
		return nil, err
	}
	c.replicas = connect.ListReplicas(c.arbiter, network.ArbiterURLs)
	c.genesis, err = c.fetchGenesis(ctx, network.GenesisHash)
	if err == nil {
		err = c.locatePortal(network)
	}
	if err == nil {
		c.rollup, err = connect.NewRollupClient(network.GetL2URLs(), network.ArbiterCA, &c.genesis)
	}
	if err != nil {
		c.arbiter.Close()
		return nil, err
	}
	return c, nil
}

// Close releases the connections.
func (c *Client) Close() {
	c.arbiter.Close()
	c.rollup.Close()
}

func (c *Client) locatePortal(network config.Network) error {
	c.paysOnL1 = c.genesis.Vault != nil || network.Portal != (protocol.Address{})
	if !c.paysOnL1 || network.L1URL == "" {
		return nil
	}
	domain, err := protocol.NewDomain(c.genesis)
	if err == nil {
		c.locator, err = l1.Location{L1URL: network.L1URL, Portal: network.Portal}.NewLocator(domain)
	}
	return err
}

func (c *Client) fetchGenesis(ctx context.Context, expectedHash protocol.Hash) (protocol.Genesis, error) {
	readStatus := func(ctx context.Context, connection *bridge.Client) (bridge.Status, error) {
		return fetchStatus(ctx, connection, expectedHash)
	}
	statuses, bridgeError := queryBridges(ctx, c.bridges, readStatus, func(bridge.Status) bool { return true })
	if bridgeError == nil {
		return statuses[0].Genesis, nil
	}
	if errors.Is(bridgeError, client.ErrGenesisMismatch) {
		return protocol.Genesis{}, bridgeError
	}
	ctx, cancel := withTimeShare(ctx, 2)
	defer cancel()
	settings, err := c.arbiter.GetConfig(ctx)
	if err != nil {
		err = fmt.Errorf("neither a bridge nor the arbiter answers:\n%w\n%w", bridgeError, err)
	}
	return settings.Genesis, err
}

// StartOptions describes a new withdrawal.
type StartOptions struct {
	Target protocol.Address
	Value  protocol.Amount
	// GasLimit is the target's gas on L1. 0 selects a safe limit.
	GasLimit uint64
	// Nonce is that of an earlier attempt, so that at most one of the two withdraws. Nil selects the next nonce.
	Nonce *uint64
	// ReportTransaction, unless it is nil, is called before the transaction is sent.
	ReportTransaction func(hash protocol.Hash, nonce uint64)
}

// Start withdraws from the signer's rollup account. Unless the error's reason is outcome_unknown, it withdraws nothing.
func (c *Client) Start(ctx context.Context, signer protocol.DigestSigner, options StartOptions) (Status, error) {
	gasLimit, err := c.selectGasLimit(ctx, options.Target, options.Value, options.GasLimit)
	if err != nil {
		return Status{}, err
	}
	withdrawal := opstack.NewWithdrawal(options.Target, options.Value, gasLimit)
	transaction, err := c.rollup.PrepareWithdrawal(ctx, signer, withdrawal, options.Nonce)
	if err != nil {
		return Status{}, err
	}
	if options.ReportTransaction != nil {
		options.ReportTransaction(transaction.Hash(), transaction.Nonce())
	}
	included, err := c.rollup.SendWithdrawal(ctx, signer.Address(), transaction)
	if err != nil {
		return Status{}, err
	}
	return c.describeWithdrawal(ctx, included), nil
}

// GetStatus describes the withdrawal with a withdrawal hash or transaction hash.
func (c *Client) GetStatus(ctx context.Context, hash protocol.Hash) (Status, error) {
	included, err := c.findWithdrawal(ctx, hash, c.rollup.ConfirmWithdrawal)
	if err != nil {
		return Status{}, err
	}
	return c.describeWithdrawal(ctx, included), nil
}

func (c *Client) findWithdrawal(
	ctx context.Context, hash protocol.Hash,
	readWithdrawal func(context.Context, protocol.Hash, *uint) (*opstack.IncludedWithdrawal, error),
) (*opstack.IncludedWithdrawal, error) {
	included, err := readWithdrawal(ctx, hash, c.Index)
	if err == nil && included == nil {
		err = fmt.Errorf("%w: %s", ErrNotFound, hash)
	}
	return included, err
}

// getFirstEpoch returns the first epoch whose root proves a withdrawal. That is 1 for one before the anchor block.
func (c *Client) getFirstEpoch(included *opstack.IncludedWithdrawal) protocol.Uint64 {
	return max(1, c.genesis.EpochOfBlock(included.BlockNumber))
}

func (c *Client) describeWithdrawal(ctx context.Context, included *opstack.IncludedWithdrawal) Status {
	status := Status{
		Hash: included.Withdrawal.Hash(), Target: included.Withdrawal.Target, Value: included.Withdrawal.Value,
		BlockNumber: included.BlockNumber, Epoch: c.getFirstEpoch(included), TransactionHash: included.TransactionHash,
		Transfer: included.Withdrawal.DecodeTransfer(),
	}
	if c.paysOnL1 {
		status.Progress = c.readPortalProgress(ctx, status)
	} else {
		status.Progress, _ = c.readProgress(ctx, status.Hash, status.Epoch)
	}
	return status
}
