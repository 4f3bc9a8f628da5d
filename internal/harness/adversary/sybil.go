package adversary

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	defaultIdentitiesPerEpoch = 3
	defaultRootsPerIdentity   = 2
	sybilPollInterval         = 100 * time.Millisecond
	sybilAttemptTimeout       = 10 * time.Second
)

// SybilOptions configures RunSybil.
type SybilOptions struct {
	Arbiter Arbiter
	// Custodian signs the deposits of the attackers' bonds.
	Custodian *protocol.Signer
	// BondEpoch, if set, replaces the custodian. It returns once an epoch's ListSybilAddresses are bonded.
	BondEpoch func(ctx context.Context, epoch protocol.Uint64) error
	// GetCheckpoints returns the correct checkpoints of a sealed epoch. A failed call is retried.
	GetCheckpoints func(ctx context.Context, epoch protocol.Uint64) ([]protocol.Hash, error)
	Seed           uint64
	// IdentitiesPerEpoch defaults to 3, and RootsPerIdentity to 2.
	IdentitiesPerEpoch, RootsPerIdentity int
	// Logger, if set, receives the failed attempts.
	Logger *slog.Logger
}

// RunSybil attacks each sealed, unresolved epoch with newly bonded identities, until ctx ends. It retries after any
// failure. Its submissions depend only on the seed and the epoch, so a restarted attack repeats none of their effects.
func RunSybil(ctx context.Context, options SybilOptions) {
	attack := sybilAttack{SybilOptions: options}
	for service.Sleep(ctx, sybilPollInterval) {
		if err := attack.attackNewEpochs(ctx); err != nil && ctx.Err() == nil && options.Logger != nil {
			options.Logger.Warn("Sybil attack failed and will be retried", "error", err)
		}
	}
}

type sybilAttack struct {
	SybilOptions
	// chain ends at the last epoch that has been attacked or has resolved.
	chain agent.Chain
}

func (s *sybilAttack) attackNewEpochs(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sybilAttemptTimeout)
	defer cancel()
	domain, err := s.Arbiter.GetDomain(ctx)
	if err != nil {
		return err
	}
	summary, err := s.Arbiter.GetSummary(ctx)
	if err != nil {
		return err
	}
	if s.chain.LastEpoch <= summary.ResolvedEpoch {
		s.chain = agent.NewChain(summary)
	}
	for s.chain.LastEpoch < summary.SealedEpoch {
		if err := s.attackNextEpoch(ctx, domain); err != nil {
			return fmt.Errorf("epoch %d: %w", s.chain.LastEpoch+1, err)
		}
	}
	return nil
}

func (s *sybilAttack) attackNextEpoch(ctx context.Context, domain *protocol.Domain) error {
	checkpoints, err := s.GetCheckpoints(ctx, s.chain.LastEpoch+1)
	if err != nil {
		return err
	}
	if len(checkpoints) != domain.SegmentCount() {
		return fmt.Errorf(
			"GetCheckpoints returned %d checkpoints, expected %d",
			len(checkpoints),
			domain.SegmentCount(),
		)
	}
	extended := s.chain
	extended.Claims = nil
	extended.AppendEpoch(checkpoints)
	identityCount := cmp.Or(s.IdentitiesPerEpoch, defaultIdentitiesPerEpoch)
	rootCounts := slices.Repeat([]int{cmp.Or(s.RootsPerIdentity, defaultRootsPerIdentity)}, identityCount)
	attackers := Plan{Seed: NewSeed(s.Seed), Correct: extended.Claims[0], RootCounts: rootCounts}.SignAttackers(domain)
	if s.BondEpoch != nil {
		err = s.BondEpoch(ctx, extended.LastEpoch)
	} else {
		err = BondIdentities(ctx, s.Arbiter, s.Custodian, ListIdentities(attackers)...)
	}
	if err != nil {
		return err
	}
	reason := sendProposals(ctx, s.Arbiter, attackers...)
	if reason == protocol.ReasonInvalidParent || reason.IsRetryable() {
		return protocol.Errorf(reason, "the first wrong child of claim %s was not accepted", s.chain.LastID)
	}
	if ctx.Err() == nil {
		s.chain = extended
	}
	return ctx.Err()
}
