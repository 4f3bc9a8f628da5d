package rollup

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"arbiter/client"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

const (
	// pollInterval is the time between checks of the arbiter's summary.
	pollInterval = 250 * time.Millisecond
	// hedgeDelay is the time after which a request also goes to the next replica, so that a slow one delays no seal.
	hedgeDelay = 250 * time.Millisecond
	// roundTimeout is the initial timeout of a round of requests.
	roundTimeout = 5 * time.Second
	// A round sends its seals in one pipelined submission and checks them in pages, to save round trips.
	maxSealsPerRound = 64
	maxChecksPerPage = 500
)

// sealer checks the store against the arbiter's seals, sends the missing seals, and limits production to the epochs
// that the store can retain. The arbiter says which epoch is next. All nodes compute equal seals,
// so a follower sends those that the sequencer has left unsent for a pollInterval.
type sealer struct {
	settings      *Config
	domain        *protocol.Domain
	keys          *keys.Ring
	store         *store
	log           *group.Log
	producer      *producer
	logger        *slog.Logger
	poller        *service.Poller
	revocations   *connect.Revocations
	disagreements *disagreements
	// confirmedEpoch is the last epoch up to which a majority of the members has computed this node's seals.
	confirmedEpoch atomic.Uint64
	// seals follows from the last summary, and is nil before the first.
	seals atomic.Pointer[group.Seals]
	// reportedBlock is the highest sealed block that watchReplicas has read.
	reportedBlock atomic.Uint64
	// reportedSerials holds the revoked certificates of the last rules, which are one replica's word.
	reportedSerials atomic.Pointer[[]protocol.Hash]
	// mismatch is the value under prefixSealMismatch.
	mismatch atomic.Pointer[sealMismatch]

	// The goroutine of the poller owns the remaining fields.
	rules protocol.Rules
	// isContinuing is set if the last round succeeded.
	isContinuing bool
	// overdueEpoch is the last epoch that was complete at the end of the last round.
	overdueEpoch protocol.Uint64
	arbiter      *connect.Sequencer
	// sealedEpoch is the arbiter's last sealed epoch at its last answer.
	sealedEpoch protocol.Uint64
	// checkedEpoch is the last epoch whose seal is known to match the store.
	checkedEpoch protocol.Uint64
}

func newSealer(n *node) (*sealer, error) {
	s := &sealer{
		settings: n.settings, domain: n.domain, keys: n.keys, store: n.store, producer: n.producer,
		logger: n.runtime.Logger, revocations: n.revocations, disagreements: n.disagreements,
		rules: n.domain.GetInitialRules(),
	}
	s.reportedSerials.Store(new([]protocol.Hash))
	var mismatch sealMismatch
	if err := n.store.readJSON([]byte{prefixSealMismatch}, &mismatch); err != nil {
		return nil, err
	}
	if mismatch.GenesisHash != n.domain.GenesisHash {
		mismatch = sealMismatch{}
	}
	s.mismatch.Store(&mismatch)
	n.disagreements.withSeals.isActive.Store(mismatch != sealMismatch{})
	options := service.PollerOptions{Task: "sealing", Logger: s.logger, Interval: pollInterval, Timeout: roundTimeout}
	s.poller = service.NewPoller(options, s.runRound)
	return s, nil
}

func (s *sealer) run(ctx context.Context) (err error) {
	s.arbiter, err = connect.NewSequencer(s.keys, s.logger, s.newClient)
	if err != nil {
		return err
	}
	defer s.arbiter.Close()
	return s.poller.Run(ctx)
}

// confirmSeals advances confirmedEpoch until ctx ends, and makes the sequencer send each seal at once. A wrong seal
// stalls its epoch until the governors void it, so no single node's computation may cause one.
func (s *sealer) confirmSeals(ctx context.Context) error {
	for {
		firstEpoch := max(s.getSealableEpoch(), s.store.getResolvedEpoch()) + 1
		if s.store.waitForBlock(ctx, s.domain.EpochEndBlock(firstEpoch)) != nil || ctx.Err() != nil {
			return nil
		}
		lastEpoch := min(s.store.getCompletedEpoch(), firstEpoch+epochsPerCall)
		var keys [][]byte
		for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
			keys = append(keys, makeKey(prefixInputsRoot, s.store.getKeyEpoch(epoch)))
		}
		if !s.log.ConfirmValues(ctx, keys) {
			service.Sleep(ctx, pollInterval)
			continue
		}
		s.confirmedEpoch.Store(uint64(lastEpoch))
		if s.log.IsSequencer() {
			s.poller.Wake()
		}
	}
}

func (s *sealer) runRound(ctx context.Context) error {
	dueEpoch := s.overdueEpoch
	isSequencer := s.log.IsSequencer()
	if isSequencer {
		dueEpoch = s.getSealableEpoch()
	}
	previousEpoch := s.sealedEpoch
	if isSequencer && s.isContinuing {
		// The seal does not wait for the summary. If this attempt fails, the next has the current key and epoch.
		_ = s.sendSeals(ctx, dueEpoch)
	}
	err := s.followArbiter(ctx)
	if err == nil {
		err = s.sendSeals(ctx, dueEpoch)
	}
	s.isContinuing = err == nil
	s.overdueEpoch = s.getSealableEpoch()
	if isSequencer && s.sealedEpoch > previousEpoch && s.overdueEpoch > s.sealedEpoch {
		s.poller.Wake()
	}
	return err
}

func (s *sealer) getSealableEpoch() protocol.Uint64 { return protocol.Uint64(s.confirmedEpoch.Load()) }

// followArbiter checks the arbiter's seals, and adopts its resolved epoch and its rules.
func (s *sealer) followArbiter(ctx context.Context) error {
	summary, err := s.arbiter.GetSummary(ctx)
	if err != nil {
		return err
	}
	if !s.isContinuing || summary.SealedEpoch < s.sealedEpoch {
		// The arbiter may have been restored: check the last common epoch again.
		s.checkedEpoch = max(min(s.checkedEpoch, summary.SealedEpoch), 1) - 1
	}
	if summary.ConfigVersion != s.rules.ConfigVersion {
		// A revocation may have voided the unresolved seals, and others may have replaced them since the last round.
		s.checkedEpoch = min(s.checkedEpoch, summary.ResolvedEpoch)
	}
	s.sealedEpoch = summary.SealedEpoch
	s.publishSeals(summary)
	// The comparison fails without a sequencer or after a mismatch, which a revoked peer can cause.
	if err := s.followRules(ctx, summary.ConfigVersion); err != nil {
		return err
	}
	if err := s.compareChain(ctx, summary); err != nil {
		return err
	}
	limit := uint64(summary.ResolvedEpoch) + s.computeMaxUnresolvedEpochs()
	if s.settings.EpochLimit > 0 {
		limit = min(limit, s.settings.EpochLimit)
	}
	s.store.resolved.Store(new(s.getResolvedOutput(summary)))
	s.producer.epochLimit.Store(limit)
	return s.arbiter.SelectKey(s.rules.Parameters.Sequencer)
}

// computeMaxUnresolvedEpochs exceeds the longest window, so that production pauses only if resolution is overdue.
func (s *sealer) computeMaxUnresolvedEpochs() uint64 {
	if s.settings.EpochInterval == 0 {
		return s.settings.RetainedEpochs
	}
	parameters := &s.rules.Parameters
	periodMs := 2 * uint64(parameters.WindowMs)
	if s.rules.RequiresEndorsement() {
		periodMs = max(periodMs, uint64(parameters.FallbackWindowMs)*3/2)
	}
	intervalMs := uint64(max(1, time.Duration(s.settings.EpochInterval).Milliseconds()))
	return max(s.settings.RetainedEpochs, periodMs/intervalMs)
}

// followRules reads the rules and their revocations, unless it has those of configVersion.
func (s *sealer) followRules(ctx context.Context, configVersion protocol.Uint64) error {
	if configVersion != s.rules.ConfigVersion {
		current, err := s.arbiter.GetConfig(ctx)
		if err != nil {
			return err
		}
		s.reportedSerials.Store(&current.RevokedCertificates)
		s.rules = current.Rules
	}
	return nil
}

// getCertifiedOutput returns the latest root that a majority of the voters has signed. Any goroutine may call it.
func (s *sealer) getCertifiedOutput(ctx context.Context) (resolvedOutput, error) {
	if len(s.settings.Sequencer.Signers) == 0 {
		return resolvedOutput{}, errors.New("sequencer.signers is not set, so no certificate can be verified")
	}
	arbiter, err := s.newClient(s.keys.FindIdentity())
	if err != nil {
		return resolvedOutput{}, err
	}
	defer arbiter.Close()
	root, err := arbiter.GetRecentRoot(ctx)
	certified := opstack.SnapshotRoot{
		GenesisHash: s.domain.GenesisHash, Epoch: root.Epoch, Root: root.Root, ClaimID: root.ClaimID,
	}
	return resolvedOutput{block: s.domain.EpochEndBlock(root.Epoch), root: root.Root, certified: certified}, err
}

func (s *sealer) newClient(signer protocol.DigestSigner) (*client.Client, error) {
	sequencer := s.settings.Sequencer
	endpoints := connect.Endpoints{ArbiterURLs: sequencer.Endpoints, ArbiterCA: sequencer.CA}
	options := client.Options{GenesisHash: s.domain.GenesisHash, Signers: sequencer.Signers, Identity: signer}
	options.GetHedgeDelay = func() time.Duration { return hedgeDelay }
	return endpoints.NewClient(options)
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
		submissions = append(submissions, &protocol.Submission{Seal: &seal})
	}
	if err := s.domain.SignAll(ctx, s.arbiter.Signer, submissions...); err != nil {
		return err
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
