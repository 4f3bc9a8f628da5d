package rollup

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"arbiter/client"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/inputlog"
	"arbiter/protocol"
)

const (
	// pollInterval is the time between checks of the arbiter's summary.
	pollInterval = 250 * time.Millisecond
	// A round that exceeds its timeout makes the node report that it is not ready, and doubles the next timeout.
	minRoundTimeout = 5 * time.Second
	maxRoundTimeout = time.Hour
	// A round sends its seals in one pipelined submission and checks one page, so its round trips don't grow with them.
	maxSealsPerRound  = 64
	maxChecksPerRound = 500
)

// sealer checks the store against the arbiter's seals, sends the missing seals, and limits production to the epochs
// that the store can retain. It stores nothing: the arbiter says which epoch is next. All nodes compute equal seals,
// so a follower sends those that the sequencer has left unsent for a pollInterval.
type sealer struct {
	settings  *Config
	domain    *protocol.Domain
	keys      *keys.Ring
	store     *store
	log       *inputlog.Log
	producer  *producer
	logger    *slog.Logger
	withSeals *disagreement
	// Other goroutines read rules and lastErr. The goroutine of run owns the remaining fields.
	rules   atomic.Pointer[protocol.Rules]
	lastErr atomic.Pointer[error]

	// arbiter is authenticated with signer.
	arbiter *client.Client
	signer  *protocol.Signer
	// sealedEpoch is the arbiter's last sealed epoch at its last answer.
	sealedEpoch protocol.Uint64
	// checkedEpoch is the last epoch whose seal is known to match the store.
	checkedEpoch protocol.Uint64
}

func newSealer(settings *Config, domain *protocol.Domain, producer *producer, logger *slog.Logger) (*sealer, error) {
	ring, err := keys.LoadRing(settings.Sequencer.Key)
	if err != nil {
		return nil, err
	}
	s := &sealer{
		settings: settings, domain: domain, keys: ring, store: producer.store, log: producer.log, producer: producer,
		logger: logger, checkedEpoch: producer.store.getCompletedEpoch(),
		withSeals: &disagreement{party: "seals", logger: logger},
	}
	s.rules.Store(new(domain.GetInitialRules()))
	s.lastErr.Store(&service.ErrStarting)
	return s, nil
}

func (s *sealer) run(ctx context.Context) error {
	if err := s.connectWith(s.keys.Configured); err != nil {
		return err
	}
	defer func() { s.arbiter.Close() }()
	timeout := minRoundTimeout
	var dueEpoch protocol.Uint64
	for ctx.Err() == nil {
		roundContext, cancel := context.WithTimeout(ctx, timeout)
		err := s.runRound(roundContext, dueEpoch)
		if roundContext.Err() != nil {
			timeout = min(2*timeout, maxRoundTimeout)
		} else {
			timeout = max(timeout*9/10, minRoundTimeout)
		}
		cancel()
		s.lastErr.Store(&err)
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("sealing failed and will be retried", "epoch", uint64(s.sealedEpoch+1), "error", err)
		}
		dueEpoch = s.waitForRound(ctx, err == nil)
	}
	return nil
}

// waitForRound returns the last epoch that the next round may seal.
func (s *sealer) waitForRound(ctx context.Context, hasSucceeded bool) protocol.Uint64 {
	completedEpoch := s.store.getCompletedEpoch()
	if !hasSucceeded || !s.log.GetStatus().IsLeader {
		service.Sleep(ctx, pollInterval)
		return completedEpoch
	}
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	_ = s.store.waitForBlock(ctx, s.domain.EpochEndBlock(s.sealedEpoch+1))
	return s.store.getCompletedEpoch()
}

func (s *sealer) runRound(ctx context.Context, dueEpoch protocol.Uint64) error {
	isContinuing := *s.lastErr.Load() == nil
	if isContinuing && s.log.GetStatus().IsLeader {
		// The seal does not wait for the summary. If this attempt fails, the next one below has the current key and epoch.
		_ = s.sendSeals(ctx, dueEpoch)
	}
	summary, err := s.arbiter.GetSummary(ctx)
	if err != nil {
		return err
	}
	if !isContinuing || summary.SealedEpoch < s.sealedEpoch {
		// The node has just started, or the arbiter may have been restored: check the last common epoch again.
		s.checkedEpoch = max(min(s.checkedEpoch, summary.SealedEpoch), 1) - 1
	}
	if summary.ConfigVersion != s.rules.Load().ConfigVersion {
		// A revocation may have voided the unresolved seals, and others may have replaced them since the last round.
		s.checkedEpoch = min(s.checkedEpoch, summary.ResolvedEpoch)
	}
	s.sealedEpoch = summary.SealedEpoch
	if err := s.withSeals.recordResult(s.checkSeals(ctx)); err != nil {
		return err
	}
	limit := uint64(summary.ResolvedEpoch) + s.settings.RetainedEpochs
	if s.settings.EpochLimit > 0 {
		limit = min(limit, s.settings.EpochLimit)
	}
	resolved := resolvedOutput{block: s.domain.EpochEndBlock(summary.ResolvedEpoch), root: summary.ResolvedRoot}
	s.store.resolved.Store(&resolved)
	s.producer.epochLimit.Store(limit)
	if err := s.followRules(ctx, summary.ConfigVersion); err != nil {
		return err
	}
	return s.sendSeals(ctx, dueEpoch)
}

// followRules selects the key of the sequencer in force.
func (s *sealer) followRules(ctx context.Context, configVersion protocol.Uint64) error {
	if configVersion != s.rules.Load().ConfigVersion {
		current, err := s.arbiter.GetConfig(ctx)
		if err != nil {
			return err
		}
		s.rules.Store(&current.Rules)
	}
	if err := s.keys.Refresh(); err != nil {
		s.logger.Warn("a keystore beside sequencer.key is unreadable", "error", err)
	}
	sequencer := s.rules.Load().Parameters.Sequencer
	switch signer := s.keys.FindSigner(sequencer); signer {
	case nil:
		return fmt.Errorf("the sequencer is %s, and no keystore in the directory of sequencer.key has that key", sequencer)
	case s.signer:
		return nil
	default:
		s.logger.Info("the sequencer key has changed", "address", sequencer)
		return s.connectWith(signer)
	}
}

// getCertifiedOutput returns the latest root that a majority of the voters has signed. Any goroutine may call it.
func (s *sealer) getCertifiedOutput(ctx context.Context) (resolvedOutput, error) {
	arbiter, err := s.newClient(s.keys.Configured)
	if err != nil {
		return resolvedOutput{}, err
	}
	defer arbiter.Close()
	root, err := arbiter.GetRecentRoot(ctx)
	return resolvedOutput{block: s.domain.EpochEndBlock(root.Epoch), root: root.Root}, err
}

func (s *sealer) newClient(signer *protocol.Signer) (*client.Client, error) {
	sequencer := s.settings.Sequencer
	endpoints := connect.Endpoints{ArbiterURLs: sequencer.Endpoints, ArbiterCA: sequencer.CA}
	options := client.Options{GenesisHash: s.domain.GenesisHash, Signers: sequencer.Signers, Identity: signer}
	return endpoints.NewClient(options)
}

func (s *sealer) connectWith(signer *protocol.Signer) error {
	arbiter, err := s.newClient(signer)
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

// sendSeals extends the arbiter's seals toward lastEpoch, if they are known to match the store.
func (s *sealer) sendSeals(ctx context.Context, lastEpoch protocol.Uint64) error {
	if s.checkedEpoch != s.sealedEpoch {
		return nil
	}
	var submissions []*protocol.Submission
	for epoch := s.sealedEpoch + 1; epoch <= min(lastEpoch, s.sealedEpoch+maxSealsPerRound); epoch++ {
		seal, err := s.store.getSeal(epoch)
		if err != nil {
			return err
		}
		submission := &protocol.Submission{Seal: &seal}
		if _, err := s.domain.Sign(submission, s.signer); err != nil {
			return err
		}
		submissions = append(submissions, submission)
	}
	for _, outcome := range s.arbiter.SubmitAll(ctx, submissions) {
		if outcome.Err != nil {
			return outcome.Err
		}
		s.sealedEpoch++
		s.checkedEpoch++
	}
	return nil
}
