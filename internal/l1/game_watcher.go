package l1

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"arbiter/protocol"
)

const (
	// historyBatchSize is the number of old games that one call reads, so that they never delay a new one for long.
	historyBatchSize = 32
	// assumedUnfinalizedCount is the number of games that each call reads again if their finality is unknown.
	assumedUnfinalizedCount = 256
	// gameReadTimeout ends a request to L1 that hangs.
	gameReadTimeout = 2 * time.Minute
	// minVerificationTimeout keeps a brief lag of the rollup node from pausing a portal with a very short delay.
	minVerificationTimeout = time.Minute
)

// GameRecord holds the roots that a watcher has verified, across restarts.
type GameRecord interface {
	HasRoot(l2BlockNumber protocol.Uint64, root protocol.Hash) bool
	AddRoot(l2BlockNumber protocol.Uint64, root protocol.Hash)
}

// GameWatcher compares each of the deployment's games with its sources, the newest first. A new watcher reads all
// history again. It is not safe for concurrent use.
type GameWatcher struct {
	// Record is optional. It decides only a claim that the sources can't decide.
	Record GameRecord

	locator *Locator
	sources RootSources
	// verificationTimeout is how long a claim may stay undecided at most. It is 0 until the cursors are set.
	verificationTimeout time.Duration
	// The games in [oldIndex, newIndex) are finalized and have been read. A reorganization can replace any later one.
	oldIndex, newIndex uint64
	// undecided holds the time at which each claim is overdue.
	undecided map[gameClaim]time.Time
	// recent holds the claims of the games from newIndex on, at the last complete read.
	recent map[gameClaim]bool
	// wrong describes wrongClaim, or is empty. Only a confirmation of that claim clears it: a restored arbiter lacks
	// correct roots until it has resolved their epochs again.
	wrong      string
	wrongClaim gameClaim
}

// NewGameWatcher takes ownership of locator.
func NewGameWatcher(locator *Locator, sources RootSources) *GameWatcher {
	return &GameWatcher{locator: locator, sources: sources, undecided: map[gameClaim]time.Time{}}
}

// FindProblem returns a reason to pause the portal, or "": a game is wrong, or has been undecided for half of the
// withdrawal delay. It keeps its progress after an error, and can return a reason together with one.
func (w *GameWatcher) FindProblem(ctx context.Context) (string, error) {
	readContext, cancelRead := context.WithTimeout(ctx, gameReadTimeout)
	defer cancelRead()
	if w.wrong != "" && w.sources.verifyClaim(readContext, w.locator.domain, w.wrongClaim) != nil {
		return w.wrong, nil
	}
	w.wrong = ""
	contracts, err := w.locator.GetContracts(readContext)
	if err != nil {
		return "", err
	}
	err = w.readGames(readContext, contracts)

	// A source that hangs must not keep a claim from becoming overdue.
	deadline := time.Now().Add(w.verificationTimeout)
	for _, dueTime := range w.undecided {
		if dueTime.Before(deadline) {
			deadline = dueTime
		}
	}
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(deadline), minVerificationTimeout))
	defer cancel()
	var overdue string
	compareNewestFirst := func(a, b gameClaim) int { return cmp.Compare(b.l2BlockNumber, a.l2BlockNumber) }
	for _, claim := range slices.SortedFunc(maps.Keys(w.undecided), compareNewestFirst) {
		finding := w.applyRecord(claim, w.sources.verifyClaim(ctx, contracts.Domain, claim))
		switch {
		case finding == nil:
			delete(w.undecided, claim)
		case errors.Is(finding, ErrWrongGame):
			w.wrong = finding.Error()
			w.wrongClaim = claim
			return w.wrong, nil
		case time.Now().After(w.undecided[claim]):
			overdue = fmt.Sprintf("the root of L2 block %d on L1 cannot be verified", claim.l2BlockNumber)
		}
		err = cmp.Or(err, finding)
	}
	return overdue, err
}

// applyRecord records a verified claim. It returns finding, or nil for an undecided claim that was verified before.
func (w *GameWatcher) applyRecord(claim gameClaim, finding error) error {
	switch {
	case w.Record == nil || errors.Is(finding, ErrWrongGame):
	case finding == nil:
		w.Record.AddRoot(claim.l2BlockNumber, claim.root)
	case w.Record.HasRoot(claim.l2BlockNumber, claim.root):
		return nil
	}
	return finding
}

// readGames adds the claims of all new games, and of some old ones, to undecided.
func (w *GameWatcher) readGames(ctx context.Context, contracts *Contracts) error {
	finalizedCount, finalizedError := contracts.getGameCount(ctx, finalizedBlock)
	count, err := contracts.getGameCount(ctx, nil)
	if err != nil {
		return err
	}
	if finalizedError != nil { // While finality stalls, a full node prunes the finalized block's state.
		finalizedCount = count - min(count, assumedUnfinalizedCount)
	}
	finalizedCount = min(finalizedCount, count) // A load balancer can send the two reads to different nodes.
	if w.verificationTimeout == 0 {
		delay, err := contracts.GetWithdrawalDelay(ctx)
		if err != nil {
			return err
		}
		w.verificationTimeout = max(delay/2, minVerificationTimeout)
		w.oldIndex = finalizedCount
		w.newIndex = finalizedCount
	}

	recent := map[gameClaim]bool{}
	for index := w.newIndex; index < count; index++ {
		claim, err := w.readGame(ctx, contracts, index)
		switch {
		case err != nil:
			return err
		case index < finalizedCount:
			w.newIndex++
		case claim != nil:
			recent[*claim] = true
		}
	}
	w.recent = recent

	for range min(historyBatchSize, w.oldIndex) {
		if len(w.undecided) >= historyBatchSize {
			break
		}
		if _, err := w.readGame(ctx, contracts, w.oldIndex-1); err != nil {
			return err
		}
		w.oldIndex--
	}
	return nil
}

func (w *GameWatcher) readGame(ctx context.Context, contracts *Contracts, index uint64) (*gameClaim, error) {
	claim, err := contracts.readGameClaim(ctx, index)
	if claim != nil && !w.recent[*claim] && w.undecided[*claim].IsZero() {
		w.undecided[*claim] = time.Now().Add(w.getTimeout(*claim))
	}
	return claim, err
}

// getTimeout returns half of the time until the portal can first pay against a claim. That time counts from the game's
// creation, so no number of restarts postpones a pause beyond it. A claim against which the portal could already pay
// gets the whole verificationTimeout: after a restart, those are all the old and correct ones.
func (w *GameWatcher) getTimeout(claim gameClaim) time.Duration {
	timeLeft := time.Until(time.Unix(int64(claim.creationTime), 0).Add(2 * w.verificationTimeout))
	if timeLeft <= 0 || w.verificationTimeout == minVerificationTimeout {
		return w.verificationTimeout
	}
	return min(timeLeft/2, w.verificationTimeout)
}
