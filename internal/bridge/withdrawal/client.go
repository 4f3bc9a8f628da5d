// Package withdrawal is the user's side of a rollup withdrawal: it combines the answers of the rollup node, the arbiter
// and the bridge into one status, and submits the proof.
package withdrawal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/client"
	"arbiter/internal/bridge"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

const pollInterval = 250 * time.Millisecond

// ErrNotFound means that the rollup node has no withdrawal with the given hash.
var ErrNotFound = errors.New("the rollup node has no withdrawal with this withdrawal hash or transaction hash")

// Client starts, tracks and claims withdrawals.
type Client struct {
	genesis protocol.Genesis
	arbiter *client.Client
	bridge  *bridge.Client
	rollup  *opstack.Client
}

// Connect returns a client for a deployment. Either its bridge or its arbiter must answer.
func Connect(ctx context.Context, network config.Network) (_ *Client, err error) {
	c := &Client{}
	if c.bridge, err = bridge.NewClient(network.BridgeURL); err != nil {
		return nil, err
	}
	options := client.Options{Endpoints: network.ArbiterURLs, GenesisHash: network.GenesisHash}
	if options.TLS, err = pki.LoadPublicClientConfig(network.ArbiterCA); err != nil {
		return nil, fmt.Errorf("arbiter_ca: %w", err)
	}
	if c.arbiter, err = client.New(options); err != nil {
		return nil, err
	}
	if c.genesis, err = c.fetchGenesis(ctx, network.GenesisHash); err == nil {
		c.rollup, err = opstack.NewClient(network.RollupURL, &c.genesis)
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

func (c *Client) fetchGenesis(ctx context.Context, expectedHash protocol.Hash) (protocol.Genesis, error) {
	status, bridgeError := callWithOutageTimeout(ctx, c.bridge.GetStatus)
	if bridgeError != nil {
		settings, err := callWithOutageTimeout(ctx, c.arbiter.GetConfig)
		if err != nil {
			err = fmt.Errorf("neither the bridge nor the arbiter answers:\n%w\n%w", bridgeError, err)
		}
		return settings.Genesis, err
	}
	if hash := status.Genesis.Hash(); expectedHash != (protocol.Hash{}) && hash != expectedHash {
		return status.Genesis, fmt.Errorf("%w: the bridge has %s, expected %s", client.ErrGenesisMismatch, hash, expectedHash)
	}
	return status.Genesis, nil
}

// Start withdraws value from the signer's rollup account to target.
func (c *Client) Start(ctx context.Context, signer *protocol.Signer, target protocol.Address, value protocol.Amount) (Status, error) {
	included, err := c.rollup.StartWithdrawal(ctx, signer, target, value)
	if err != nil {
		return Status{}, err
	}
	return c.describeWithdrawal(ctx, included), nil
}

// GetStatus describes the withdrawal with a withdrawal hash or transaction hash.
func (c *Client) GetStatus(ctx context.Context, hash protocol.Hash) (Status, error) {
	included, err := c.findWithdrawal(ctx, hash)
	if err != nil {
		return Status{}, err
	}
	return c.describeWithdrawal(ctx, included), nil
}

// WaitUntilClaimable returns once the withdrawal is claimable or released. It passes each new state to report.
func (c *Client) WaitUntilClaimable(ctx context.Context, hash protocol.Hash, report func(Progress)) error {
	included, err := c.findWithdrawal(ctx, hash)
	if err != nil {
		return err
	}
	var previous Progress
	for {
		progress := c.describeWithdrawal(ctx, included).Progress
		switch {
		case progress.State == StateClaimable || progress.State == StateReleased:
			return nil
		case ctx.Err() != nil:
			return fmt.Errorf("the withdrawal is not claimable: %s: %w", cmp.Or(previous.Detail, progress.Detail), ctx.Err())
		case progress.State != previous.State:
			report(progress)
		}
		previous = progress
		time.Sleep(pollInterval)
	}
}

// Claim proves a withdrawal to the bridge against the root of its own epoch, whose hold ends first.
func (c *Client) Claim(ctx context.Context, hash protocol.Hash) (bridge.Release, error) {
	included, err := c.findWithdrawal(ctx, hash)
	if err != nil {
		return bridge.Release{}, err
	}
	status := c.describeWithdrawal(ctx, included)
	root, err := c.bridge.GetRoot(ctx, status.Epoch)
	switch {
	case err != nil:
		return bridge.Release{}, err
	case status.State == StateHalted:
		return bridge.Release{}, protocol.Errorf(bridge.ReasonHalted, "%s", status.Detail)
	case root == nil:
		return bridge.Release{}, protocol.Errorf(bridge.ReasonEpochUnresolved, "%s", status.Detail)
	}
	proof, err := c.rollup.BuildProof(ctx, status.Hash, root.L2BlockNumber)
	if err != nil {
		return bridge.Release{}, err
	}
	return c.bridge.ClaimWithdrawal(ctx, bridge.WithdrawalClaim{Epoch: status.Epoch, Withdrawal: included.Withdrawal, Proof: proof})
}

func (c *Client) findWithdrawal(ctx context.Context, hash protocol.Hash) (*opstack.IncludedWithdrawal, error) {
	included, err := c.rollup.GetWithdrawal(ctx, hash)
	if err == nil && included == nil {
		err = fmt.Errorf("%w: %s", ErrNotFound, hash)
	}
	return included, err
}

func (c *Client) describeWithdrawal(ctx context.Context, included *opstack.IncludedWithdrawal) Status {
	hash, epoch := included.Withdrawal.Hash(), c.genesis.EpochOfBlock(included.BlockNumber)
	return Status{
		Hash: hash, Target: included.Withdrawal.Target, Value: included.Withdrawal.Value,
		BlockNumber: included.BlockNumber, Epoch: epoch, Progress: c.getProgress(ctx, hash, epoch),
	}
}
