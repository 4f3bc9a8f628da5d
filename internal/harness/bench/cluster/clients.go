package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"arbiter/client"
	"arbiter/internal/agent"
	"arbiter/internal/harness/adversary"
	"arbiter/protocol"
)

// maxAttackConnections bounds the connections of a flood. Further identities share them.
const maxAttackConnections = 64

// statusTimeout bounds the wait for a replica whose machine is lost.
const statusTimeout = 10 * time.Second

// NewClient returns a client that starts at replica firstReplica, modulo their number. identity may be nil.
func (c *Cluster) NewClient(firstReplica int, identity *protocol.Signer) *client.Client {
	return c.NewClientWith(firstReplica, client.Options{Identity: identity})
}

// NewClientWith completes the options with the cluster's endpoints, genesis and signers. Close closes the client.
func (c *Cluster) NewClientWith(firstReplica int, options client.Options) *client.Client {
	firstReplica %= len(c.URLs)
	options.Endpoints = slices.Concat(c.URLs[firstReplica:], c.URLs[:firstReplica])
	options.GenesisHash = c.Domain.GenesisHash
	options.Signers = c.GetNetwork().Signers
	options.TLS = c.TLS
	created, err := client.New(options)
	if err != nil {
		panic(fmt.Sprintf("create a client of the generated URLs %v: %v", c.URLs, err))
	}
	context.AfterFunc(c.lifetime, created.Close)
	return created
}

// Connections are connected clients.
type Connections []*client.Client

// Close closes each client.
func (c Connections) Close() {
	for _, connection := range c {
		connection.Close()
	}
}

// ConnectIdentities authenticates a connection for each of the first identities, spread evenly over the replicas.
func (c *Cluster) ConnectIdentities(
	ctx context.Context, identities []*protocol.Signer,
) (connections Connections, err error) {
	for index := 0; index < min(len(identities), maxAttackConnections) && err == nil; index++ {
		connections = append(connections, c.NewClient(index, identities[index]))
		err = connections[index].Connect(ctx)
	}
	return connections, err
}

// SubmitAll returns the first failure among the submissions.
func SubmitAll(ctx context.Context, arbiter adversary.Arbiter, submissions ...*protocol.Submission) error {
	for index, outcome := range arbiter.SubmitAll(ctx, submissions) {
		if outcome.Err != nil {
			return fmt.Errorf("submit %s of %s: %w", submissions[index].Kind(), submissions[index].Sender, outcome.Err)
		}
	}
	return nil
}

// BondIdentities deposits one bond for each identity.
func (c *Cluster) BondIdentities(ctx context.Context, identities ...*protocol.Signer) error {
	return adversary.BondIdentities(ctx, c.Client, c.Custodian, identities...)
}

// SignSeal returns the sequencer's seal of an epoch.
func (c *Cluster) SignSeal(seal protocol.Seal) *protocol.Submission {
	return adversary.MustSign(c.Domain, c.Sequencer, protocol.Submission{Seal: &seal}).Submission
}

// SignProposal returns a proposal of a claim.
func (c *Cluster) SignProposal(identity *protocol.Signer, claim *agent.Claim) *protocol.Submission {
	body := &protocol.Propose{Parent: claim.Parent, Checkpoints: claim.Checkpoints}
	return adversary.MustSign(c.Domain, identity, protocol.Submission{Propose: body}).Submission
}

// NewGenesisChain returns the chain that ends at epoch 0.
func (c *Cluster) NewGenesisChain() agent.Chain {
	return agent.Chain{LastID: c.Domain.GenesisHash, LastRoot: c.Domain.GenesisRoot}
}

// SealSyntheticEpochs extends a chain with random checkpoints and seals the new epochs, for a cluster that has
// no rollup. The inputs root of each epoch is the ID of its claim.
func (c *Cluster) SealSyntheticEpochs(ctx context.Context, chain *agent.Chain, count int) error {
	seals := make([]*protocol.Submission, count)
	for index := range seals {
		chain.AppendEpoch(adversary.Seed(chain.LastID).NewHashes(c.Domain.SegmentCount()))
		seals[index] = c.SignSeal(protocol.Seal{Epoch: chain.LastEpoch, InputsRoot: chain.LastID})
	}
	return SubmitAll(ctx, c.Client, seals...)
}

// GetStatuses returns the status of each replica that answers. It fails only if none does.
func (c *Cluster) GetStatuses(ctx context.Context) (statuses []protocol.Status, err error) {
	var failures []error
	for index := range c.URLs {
		attempt, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := c.Client.SingleAttempt(index).GetStatus(attempt)
		cancel()
		if err == nil {
			statuses = append(statuses, status)
		} else {
			failures = append(failures, err)
		}
	}
	if len(statuses) == 0 {
		return nil, errors.Join(failures...)
	}
	return statuses, nil
}
