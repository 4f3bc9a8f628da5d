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
	"arbiter/internal/platform/connect"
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
	nodes   *opstack.Client
	logger  *slog.Logger
	arbiter *connect.Sequencer
}

// Run seals until ctx ends.
func Run(ctx context.Context, c Config, runtime *service.Runtime) error {
	domain, genesisError := config.LoadGenesis(c.Genesis)
	ring, keyError := keys.OpenRing(ctx, c.Key, runtime)
	if err := errors.Join(genesisError, keyError); err != nil {
		return err
	}
	nodes, err := opstack.NewFailoverClient(c.RollupURLs, &domain.Genesis)
	if err != nil {
		return err
	}
	defer nodes.Close()
	newClient := func(identity protocol.DigestSigner) (*client.Client, error) {
		return c.NewClient(client.Options{GenesisHash: domain.GenesisHash, Identity: identity})
	}
	arbiter, err := connect.NewSequencer(ring, runtime.Logger, newClient)
	if err != nil {
		return err
	}
	defer arbiter.Close()
	s := &sealer{nodes: nodes, logger: runtime.Logger, arbiter: arbiter}
	poller := service.NewPoller(service.PollerOptions{
		Task: "sealing", Logger: runtime.Logger, Interval: time.Duration(c.PollInterval), Timeout: roundTimeout,
	}, s.runRound)
	runtime.SetReadiness(poller.CheckReadiness)
	return poller.Run(ctx)
}

func (s *sealer) runRound(ctx context.Context) error {
	// The summary comes first, because only that read leaves a replica that is out of service.
	summary, err := s.arbiter.GetSummary(ctx)
	if err != nil {
		return err
	}
	if err := s.followSequencerKey(ctx); err != nil {
		return err
	}
	seals, err := s.nodes.ListFinalizedSeals(ctx, summary.SealedEpoch, maxSealsPerRound)
	if err != nil || len(seals) == 0 {
		return err
	}
	for _, seal := range seals {
		_, err := s.arbiter.SignAndSubmit(ctx, s.arbiter.Signer, &protocol.Submission{Seal: &seal})
		if client.GetRejection(err) == protocol.ReasonSealOutOfOrder {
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
	return s.arbiter.SelectKey(current.Parameters.Sequencer)
}
