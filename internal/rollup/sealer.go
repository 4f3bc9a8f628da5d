package rollup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/client"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// pollInterval is the time between checks of the arbiter's resolved epoch.
	pollInterval = 250 * time.Millisecond
	// sealTimeout is the time without an answer from the arbiter after which the node reports that it is not ready.
	sealTimeout = 5 * time.Second
	// maxSealsInFlight bounds one pipelined submission of a backlog of seals.
	maxSealsInFlight = 64
)

// sealer sends the seal of each completed epoch, and limits production to the epochs that the store can retain.
// It has no state of its own: the arbiter says which epoch is next.
type sealer struct {
	config   *Config
	domain   *protocol.Domain
	signer   *protocol.Signer
	arbiter  *client.Client
	store    *store
	producer *producer
	// sealedEpoch is the arbiter's last sealed epoch at its last answer.
	sealedEpoch protocol.Uint64
	// isChecked is whether the store is known to hold the seal of sealedEpoch.
	isChecked bool
}

func newSealer(config *Config, domain *protocol.Domain, producer *producer) (*sealer, error) {
	signer, err := config.Sequencer.Key.Load()
	if err != nil {
		return nil, err
	}
	if signer.Address() != domain.Sequencer {
		return nil, fmt.Errorf("%w: sequencer.key has address %s, the genesis's sequencer is %s", ErrChainMismatch, signer, domain.Sequencer)
	}
	tlsConfig, err := pki.LoadPublicClientConfig(config.Sequencer.CA)
	if err != nil {
		return nil, err
	}
	arbiter, err := client.New(client.Options{Endpoints: config.Sequencer.Endpoints, GenesisHash: domain.GenesisHash, Identity: signer, TLS: tlsConfig})
	if err != nil {
		return nil, err
	}
	return &sealer{config: config, domain: domain, signer: signer, arbiter: arbiter, store: producer.writer.store, producer: producer}, nil
}

func (s *sealer) run(ctx context.Context, runtime *service.Runtime) error {
	defer s.arbiter.Close()
	for {
		err := s.sealEpochs(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, ErrChainMismatch) {
			return err
		}
		runtime.SetReadiness(func() error { return err })
		if err != nil {
			s.isChecked = false
			runtime.Logger.Warn("sealing failed and will be retried", "epoch", uint64(s.sealedEpoch+1), "error", err)
		} else if s.sealedEpoch < s.store.getCompletedEpoch() {
			continue
		}
		select {
		case <-s.producer.completions:
		case <-time.After(pollInterval):
		case <-ctx.Done():
		}
	}
}

func (s *sealer) sealEpochs(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sealTimeout)
	defer cancel()
	if s.isChecked {
		if err := s.sendSeals(ctx); err != nil {
			return err
		}
	}
	summary, err := s.arbiter.GetSummary(ctx)
	if err != nil {
		return err
	}
	if !s.isChecked || summary.SealedEpoch != s.sealedEpoch {
		if err := s.checkSeal(ctx, summary.SealedEpoch); err != nil {
			return err
		}
	}
	s.sealedEpoch, s.isChecked = summary.SealedEpoch, true
	limit := uint64(summary.ResolvedEpoch) + s.config.RetainedEpochs
	if s.config.EpochLimit > 0 {
		limit = min(limit, s.config.EpochLimit)
	}
	s.producer.epochLimit.Store(limit)
	return nil
}

// checkSeal detects a data directory that was wiped, rolled back or written by another node.
// Such a node would produce different blocks for epochs that are already sealed.
func (s *sealer) checkSeal(ctx context.Context, epoch protocol.Uint64) error {
	if epoch == 0 {
		return nil
	}
	seal, err := s.store.getSeal(epoch)
	if err != nil {
		return fmt.Errorf("%w: the arbiter has sealed epoch %d, data_dir has %d completed epochs: %w",
			ErrChainMismatch, epoch, s.store.getCompletedEpoch(), err)
	}
	sealed, err := s.arbiter.GetEpoch(ctx, epoch)
	if err != nil {
		return err
	}
	// A restored arbiter can have an epoch's root without its seal.
	if sealed.InputsRoot != nil && *sealed.InputsRoot != seal.InputsRoot {
		return fmt.Errorf("%w: epoch %d is sealed with inputs root %s, data_dir has %s", ErrChainMismatch, epoch, sealed.InputsRoot, seal.InputsRoot)
	}
	block, err := s.store.getBlock(s.domain.EpochEndBlock(epoch))
	if err == nil && sealed.InputsRoot == nil && sealed.Root != nil && *sealed.Root != block.ComputeOutputRoot() {
		return fmt.Errorf("%w: epoch %d resolved to %s, data_dir has %s", ErrChainMismatch, epoch, sealed.Root, block.ComputeOutputRoot())
	}
	return err
}

func (s *sealer) sendSeals(ctx context.Context) error {
	submissions := make([]*protocol.Submission, min(s.store.getCompletedEpoch()-s.sealedEpoch, maxSealsInFlight))
	for index := range submissions {
		seal, err := s.store.getSeal(s.sealedEpoch + 1 + protocol.Uint64(index))
		if err != nil {
			return err
		}
		submissions[index] = &protocol.Submission{Seal: &seal}
		if _, err := s.domain.Sign(submissions[index], s.signer); err != nil {
			return err
		}
	}
	for _, outcome := range s.arbiter.SubmitAll(ctx, submissions) {
		if outcome.Err != nil {
			return outcome.Err
		}
		s.sealedEpoch++
	}
	return nil
}
