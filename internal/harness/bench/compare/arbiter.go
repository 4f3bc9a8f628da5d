package compare

import (
	"context"
	"fmt"
	"slices"
	"time"

	"arbiter/client"
	"arbiter/internal/agent"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/ops/devnet"
	"arbiter/protocol"
)

// arbiterSystem has epoch 1 resolved, for the reads, and epoch 2 open, for the writes.
type arbiterSystem struct {
	cluster     *cluster.Cluster
	workload    *workload
	resolved    *agent.Claim
	connections []*client.Client
}

func (c *comparison) newArbiterStarter(hasPeerProxies bool) startFunc {
	return func(ctx context.Context, directory string, size workloadSize) (system, error) {
		replicas, err := cluster.Start(ctx, cluster.Options{
			Binary: c.ArbiterBinary, Directory: directory, Logger: c.Logger, HasPeerProxies: hasPeerProxies,
			Replicas: replicaCount, Segments: size.segmentCount, Window: time.Hour, MaxExtraProposals: size.writeCount,
		})
		if err != nil {
			return nil, err
		}
		s := &arbiterSystem{cluster: replicas}
		if err := s.prepareWorkload(ctx, c.Options, size); err != nil {
			s.destroy()
			return nil, err
		}
		return s, nil
	}
}

func (s *arbiterSystem) prepareWorkload(ctx context.Context, options Options, size workloadSize) error {
	chain := s.cluster.NewGenesisChain()
	if err := s.cluster.SealSyntheticEpochs(ctx, &chain, 2); err != nil {
		return err
	}
	s.resolved = chain.Claims[0]
	s.workload = newWorkload(options.Seed, s.cluster.Domain, chain.Claims[1], size.writeCount)
	identities := s.workload.identities
	if err := s.cluster.BondIdentities(ctx, identities...); err != nil {
		return err
	}
	for index := range options.Connections {
		s.connections = append(s.connections, s.cluster.NewClient(index, identities[index%len(identities)]))
		if err := s.connections[index].Connect(ctx); err != nil {
			return err
		}
	}
	if err := cluster.SubmitAll(ctx, s.cluster.Client, s.cluster.SignProposal(identities[0], s.resolved)); err != nil {
		return err
	}
	receipts := adversary.ReceiptSigner{
		Domain: s.cluster.Domain, Executor: s.cluster.Executor, Correct: s.resolved, InputsRoot: s.resolved.ID,
	}
	proof := &protocol.ProveValidity{
		ClaimID:  s.resolved.ID,
		Receipts: receipts.SignAllReceipts(identities[0].Address()),
	}
	_, err := s.cluster.Client.SignAndSubmit(ctx, identities[0], &protocol.Submission{ProveValidity: proof})
	return err
}

func (s *arbiterSystem) getWorkload() *workload { return s.workload }

func (s *arbiterSystem) sendWrite(ctx context.Context, connection int, w *write) error {
	result, err := s.connections[connection].Submit(ctx, w.buildSubmission())
	if err == nil && result.ClaimID != w.proposal.ClaimID {
		return fmt.Errorf("a proposal was acknowledged with claim %s, expected %s", result.ClaimID, w.proposal.ClaimID)
	}
	return err
}

func (s *arbiterSystem) sendRead(ctx context.Context, connection int) error {
	root, err := s.connections[connection].GetLatestRoot(ctx)
	if err == nil && root.ClaimID != s.resolved.ID {
		return fmt.Errorf("the latest root has claim %s, expected %s", root.ClaimID, s.resolved.ID)
	}
	return err
}

func (s *arbiterSystem) listKeys(ctx context.Context, connection int) (map[protocol.Hash]bool, error) {
	keys := map[protocol.Hash]bool{}
	for claim, err := range client.IterateItems(ctx, s.connections[connection].GetClaims, 0) {
		if err != nil {
			return nil, err
		}
		keys[claim.ID] = true
	}
	return keys, nil
}

func (s *arbiterSystem) readCheckpoints(
	ctx context.Context, connection int, key protocol.Hash,
) ([]protocol.Hash, error) {
	return s.connections[connection].GetCheckpoints(ctx, key)
}

func (s *arbiterSystem) getReplicas() []*devnet.Process { return s.cluster.Replicas }

func (s *arbiterSystem) listLinks(replica int) []*tcpproxy.Proxy {
	return s.cluster.ListPeerProxies(s.cluster.Replicas[replica])
}

func (s *arbiterSystem) findLeader(ctx context.Context) (int, error) {
	leader, err := s.cluster.FindLeader(ctx)
	return slices.Index(s.cluster.Replicas, leader), err
}

func (s *arbiterSystem) destroy() { s.cluster.Destroy() }
