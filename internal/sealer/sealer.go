// Package sealer is `arbiter sealer`, which seals each epoch of an OP Stack chain once a majority of the chain's rollup
// nodes has finalized it.
//
// A seal's inputs root is the hash of a finalized L1 block whose history holds the epoch's batches. It records when the
// epoch became final, and nothing computes a root or a receipt from it. So sealers need not agree: the first seal of an
// epoch counts. A sealer stores nothing, because the arbiter says which epoch is next, and any number can run.
package sealer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"arbiter/client"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	roundTimeout     = 10 * time.Second
	maxSealsPerRound = 64
)

// sealer belongs to the goroutine of its poller.
type sealer struct {
	config Config
	domain *protocol.Domain
	keys   *keys.Ring
	nodes  *opstack.Client
	logger *slog.Logger
	// arbiter is authenticated with signer, which gives it the sequencer's priority under congestion.
	arbiter *client.Client
	signer  *protocol.Signer
}

// Run seals until ctx ends.
func Run(ctx context.Context, c Config, runtime *service.Runtime) error {
	domain, genesisError := config.LoadGenesis(c.Genesis)
	ring, keyError := keys.LoadRing(c.Key)
	if err := errors.Join(genesisError, keyError); err != nil {
		return err
	}
	nodes, err := opstack.NewFailoverClient(c.RollupURLs, &domain.Genesis)
	if err != nil {
		return err
	}
	defer nodes.Close()
	s := &sealer{config: c, domain: domain, keys: ring, nodes: nodes, logger: runtime.Logger}
	if err := s.setSigner(ring.Configured); err != nil {
		return err
	}
	defer func() { s.arbiter.Close() }()
	poller := service.NewPoller(service.PollerOptions{
		Task: "sealing", Logger: runtime.Logger, Interval: time.Duration(c.PollInterval), Timeout: roundTimeout,
	}, s.runRound)
	runtime.SetReadiness(poller.CheckReadiness)
	return poller.Run(ctx)
}

func (s *sealer) runRound(ctx context.Context) error {
	if err := s.followSequencerKey(ctx); err != nil {
		return err
	}
	summary, err := s.arbiter.GetSummary(ctx)
	if err != nil {
		return err
	}
	seals, err := s.nodes.ListFinalizedSeals(ctx, summary.SealedEpoch, maxSealsPerRound)
	if err != nil || len(seals) == 0 {
		return err
	}
	// A finalized head is only a number. That of a longer chain would seal epochs that no honest agent can judge.
	if err := s.nodes.CheckAnchor(ctx); err != nil {
		return err
	}
	for _, seal := range seals {
		_, err := s.arbiter.SignAndSubmit(ctx, s.signer, &protocol.Submission{Seal: &seal})
		if protocol.GetReason(err) == protocol.ReasonSealOutOfOrder {
			return nil // Another sealer was first, or the governors have voided seals.
		}
		if err != nil {
			return fmt.Errorf("seal epoch %d: %w", seal.Epoch, err)
		}
		s.logger.Info("sealed an epoch", "epoch", uint64(seal.Epoch), "l1_block_hash", seal.InputsRoot)
	}
	return nil
}

func (s *sealer) followSequencerKey(ctx context.Context) error {
	current, err := s.arbiter.GetConfig(ctx)
	if err != nil {
		return err
	}
	if err := s.keys.Refresh(); err != nil {
		s.logger.Warn("a keystore beside key.keystore is unreadable", "error", err)
	}
	address := current.Parameters.Sequencer
	switch signer := s.keys.FindSigner(address); signer {
	case nil:
		return fmt.Errorf("the sequencer is %s, and no keystore beside key.keystore has that key", address)
	case s.signer:
		return nil
	default:
		return s.setSigner(signer)
	}
}

func (s *sealer) setSigner(signer *protocol.Signer) error {
	arbiter, err := s.config.NewClient(client.Options{GenesisHash: s.domain.GenesisHash, Identity: signer})
	if err != nil {
		return err
	}
	if s.arbiter != nil {
		s.arbiter.Close()
	}
	s.arbiter = arbiter
	s.signer = signer
	return nil
}
