package l1

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"arbiter/internal/l1/bindings"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// arbiterTimeout bounds a request to the arbiter, whose outage must not delay the comparison with the rollup.
const arbiterTimeout = 5 * time.Second

// ErrWrongGame means that a game on L1 has a root that the rollup or the arbiter contradicts.
var ErrWrongGame = errors.New("wrong root on L1")

// RootSources are what the roots on L1 are compared with. Whoever holds a majority of the replicas' keys can post a
// root to L1 that the arbiter never resolved, so checking the arbiter alone is not enough.
type RootSources struct {
	// IsPrunedOrEqual is nil or that method of opstack.Client. It decides a root for which Rollup has no majority.
	IsPrunedOrEqual func(ctx context.Context, epoch protocol.Uint64, root protocol.Hash) bool

	Rollup interface {
		GetEpochRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error)
	}
	Arbiter interface {
		GetEpoch(ctx context.Context, epoch protocol.Uint64) (protocol.Epoch, error)
	}
	// ReportPruned, unless it is nil, gets each epoch whose root is accepted only because the arbiter has it too.
	ReportPruned func(epoch protocol.Uint64)
}

// gameClaim is what one of the deployment's games asserts.
type gameClaim struct {
	l2BlockNumber protocol.Uint64
	root          protocol.Hash
	// creationTime is the timestamp of the game's L1 block.
	creationTime uint64
}

// getGameCount returns the length of the factory's list after a block, or after the latest one if block is nil.
func (c *Contracts) getGameCount(ctx context.Context, block *big.Int) (uint64, error) {
	count, err := Read(ctx, c.Factory.AtBlock(block), bindings.Factory.PackGameCount(),
		bindings.Factory.UnpackGameCount)
	if errors.Is(err, ErrNotDeployed) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return count.Uint64(), nil
}

// readGameClaim returns an entry of the factory's list, or nil if it has another game type. It reads the latest
// block: entries never change, and a node can prune the state of an earlier block during a pass over the list.
func (c *Contracts) readGameClaim(ctx context.Context, index uint64) (*gameClaim, error) {
	found, err := Read(ctx, c.Factory.AtBlock(nil),
		bindings.Factory.PackGameAtIndex(new(big.Int).SetUint64(index)), bindings.Factory.UnpackGameAtIndex)
	if err != nil || found.GameType != GetGameType(c.Domain) {
		return nil, err
	}
	game := c.Client.BindContract(gameArtifact, found.Proxy)
	root, rootError := Read(ctx, game, bindings.Game.PackRootClaim(), bindings.Game.UnpackRootClaim)
	block, blockError := Read(ctx, game, bindings.Game.PackL2BlockNumber(), bindings.Game.UnpackL2BlockNumber)
	if err := errors.Join(rootError, blockError); err != nil {
		return nil, err
	}
	return &gameClaim{l2BlockNumber: protocol.Uint64(block.Uint64()), root: root, creationTime: found.Timestamp}, nil
}

// verifyClaim returns nil for a correct claim and ErrWrongGame for a wrong one. Any other error leaves it undecided.
func (s RootSources) verifyClaim(ctx context.Context, domain *protocol.Domain, claim gameClaim) error {
	epoch := domain.EpochOfBlock(claim.l2BlockNumber)
	if domain.EpochEndBlock(epoch) != claim.l2BlockNumber {
		return fmt.Errorf("%w: a game has L2 block %d, which ends no epoch", ErrWrongGame, claim.l2BlockNumber)
	}
	if s.isPrunedAndResolved(ctx, epoch, claim.root) {
		return nil
	}
	expected, rollupError := s.Rollup.GetEpochRoot(ctx, epoch)
	if rollupError == nil && expected != claim.root {
		return fmt.Errorf("%w: epoch %d has %s, but the rollup has %s", ErrWrongGame, epoch, claim.root, expected)
	} else if rollupError == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, arbiterTimeout)
	defer cancel()
	state, err := s.Arbiter.GetEpoch(ctx, epoch)
	switch {
	case err == nil && (state.Root == nil || *state.Root != claim.root):
		return fmt.Errorf("%w: epoch %d has %s, which the arbiter has not resolved", ErrWrongGame, epoch, claim.root)
	case err == nil && errors.Is(rollupError, opstack.ErrPruned):
		if s.ReportPruned != nil {
			s.ReportPruned(epoch)
		}
		return nil // The monitor and the audit also check the arbiter's own history.
	}
	return fmt.Errorf("verify the root of epoch %d on L1: %w", epoch, errors.Join(rollupError, err))
}

func (s RootSources) isPrunedAndResolved(ctx context.Context, epoch protocol.Uint64, root protocol.Hash) bool {
	if s.IsPrunedOrEqual == nil || !s.IsPrunedOrEqual(ctx, epoch, root) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, arbiterTimeout)
	defer cancel()
	state, err := s.Arbiter.GetEpoch(ctx, epoch)
	return err == nil && state.Root != nil && *state.Root == root
}

// VerifyGames compares every game of the deployment with the sources. It returns an error for each game that is wrong
// or undecided, and err if it cannot read L1.
func (c *Contracts) VerifyGames(ctx context.Context, sources RootSources) (findings []error, err error) {
	count, err := Read(ctx, c.Factory, bindings.Factory.PackGameCount(), bindings.Factory.UnpackGameCount)
	for index := uint64(0); err == nil && index < count.Uint64(); index++ {
		var claim *gameClaim
		claim, err = c.readGameClaim(ctx, index)
		if claim == nil {
			continue
		}
		if finding := sources.verifyClaim(ctx, c.Domain, *claim); finding != nil {
			findings = append(findings, finding)
		}
	}
	return findings, err
}

// GetWithdrawalDelay returns the time from a withdrawal's proof to its earliest payment.
func (c *Contracts) GetWithdrawalDelay(ctx context.Context) (time.Duration, error) {
	seconds, err := Read(ctx, c.Portal,
		bindings.Portal.PackProofMaturityDelaySeconds(), bindings.Portal.UnpackProofMaturityDelaySeconds)
	if err != nil {
		return 0, err
	}
	return time.Duration(seconds.Int64()) * time.Second, nil
}
