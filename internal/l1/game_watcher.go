package l1

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"arbiter/protocol"
)

const (
	// watcherPageSize is so small that the verification of a page of old games never delays a new one for long.
	watcherPageSize = 128
	// newGameTimeout ends a read of the newest games that hangs. It outlasts the period of a request quota.
	newGameTimeout = 2 * time.Minute
	// minVerificationTimeout keeps a brief lag of the rollup node from pausing a portal with a very short delay.
	minVerificationTimeout = time.Minute
)

// GameWatcher compares each of the deployment's games with its sources. Each round verifies the newest games, and only
// then reads any older ones. It is not safe for concurrent use.
type GameWatcher struct {
	locator *Locator
	sources RootSources
	// verificationTimeout is how long a claim may stay undecided at most. It is 0 until the portal has been read.
	verificationTimeout time.Duration
	games               gameCursors
	// Old games have a scanner of their own, so that their rejections never shrink the page of the newest ones.
	newScanner, oldScanner scanner[gameClaim]
	// undecided holds the time at which each claim is overdue.
	undecided map[gameClaim]time.Time
	// verifiedUnfinalized holds the claims that need no verification when they are read again.
	verifiedUnfinalized map[gameClaim]bool
	// verifiedRoots is GameProgress.Roots. It decides only a claim that the sources can't decide.
	verifiedRoots map[protocol.Uint64]protocol.Hash
	// lastVerifiedBlock is GameProgress.LastVerifiedBlock.
	lastVerifiedBlock protocol.Uint64
	// wrong describes wrongClaim, or is empty. Only a confirmation of that claim clears it: a restored arbiter lacks
	// correct roots until it has resolved their epochs again.
	wrong      string
	wrongClaim gameClaim
}

// NewGameWatcher takes ownership of locator.
func NewGameWatcher(locator *Locator, sources RootSources) *GameWatcher {
	games := scanner[gameClaim]{pageSize: watcherPageSize, maxPageSize: watcherPageSize}
	return &GameWatcher{
		locator: locator, sources: sources, newScanner: games, oldScanner: games, undecided: map[gameClaim]time.Time{},
		verifiedUnfinalized: map[gameClaim]bool{}, verifiedRoots: map[protocol.Uint64]protocol.Hash{},
	}
}

// FindProblem runs one round, and returns a reason to pause the portal, or "": a game is wrong, or has been undecided
// for half of the withdrawal delay. It keeps its progress after an error, and can return a reason together with one.
func (w *GameWatcher) FindProblem(ctx context.Context) (string, error) {
	if w.wrong != "" && !w.isWrongClaimConfirmed(ctx) {
		return w.wrong, nil
	}
	w.wrong = ""
	contracts, readError := w.readNewestGames(ctx)
	err := w.verifyClaims(ctx, slices.SortedFunc(maps.Keys(w.undecided), compareNewestFirst))
	if contracts != nil && w.wrong == "" && w.findOverdueClaim() == "" {
		err = cmp.Or(err, w.checkOlderGames(ctx, contracts))
	}
	if w.wrong != "" {
		return w.wrong, nil
	}
	return w.findOverdueClaim(), cmp.Or(readError, err)
}

func (w *GameWatcher) isWrongClaimConfirmed(ctx context.Context) (isConfirmed bool) {
	for _, finding := range w.querySources(ctx, []gameClaim{w.wrongClaim}) {
		isConfirmed = finding == nil
	}
	return isConfirmed
}

// readNewestGames adds the claims of the last page of the factory's list to undecided, if they can have changed.
func (w *GameWatcher) readNewestGames(ctx context.Context) (*Contracts, error) {
	ctx, cancel := context.WithTimeout(WithQuotaWait(ctx), newGameTimeout)
	defer cancel()
	contracts, err := w.locator.RefreshContracts(ctx)
	if err != nil {
		if contracts = w.locator.contracts.Load(); contracts == nil {
			return nil, err
		}
	}
	refreshError := err
	if w.verificationTimeout == 0 || len(w.undecided) > 0 {
		refreshError = cmp.Or(w.updateVerificationTimeout(ctx, contracts), refreshError)
	}
	if w.verificationTimeout == 0 {
		return nil, refreshError
	}
	counts, err := contracts.readGameCounts(ctx)
	if err != nil {
		return nil, err
	}
	if w.games.factory != contracts.Factory.Address {
		w.games = gameCursors{factory: contracts.Factory.Address, oldCount: counts.finalized}
	}

	changed := w.games.applyCounts(counts)
	if changed.isEmpty() {
		return contracts, refreshError
	}
	newest, err := w.newScanner.readPage(ctx, changed, contracts.readGameClaims)
	if err != nil {
		return nil, err
	}
	w.addPage(newest)
	if w.games.unfinalized.isEmpty() {
		w.games.unfinalized.End = newest.Start
	}
	return contracts, refreshError
}

// updateVerificationTimeout follows the portal's delay, which its governance can change. A shorter delay also applies
// to existing games, so their claims become overdue earlier.
func (w *GameWatcher) updateVerificationTimeout(ctx context.Context, contracts *Contracts) error {
	delay, err := contracts.GetWithdrawalDelay(ctx)
	if err != nil {
		return err
	}
	previous := w.verificationTimeout
	w.verificationTimeout = max(delay/2, minVerificationTimeout)
	if w.verificationTimeout >= previous {
		return nil
	}
	for claim, dueTime := range w.undecided {
		age := max(time.Since(time.Unix(int64(claim.CreationTime), 0)), 0)
		if limit := time.Now().Add(w.verificationTimeout - age); limit.Before(dueTime) {
			w.undecided[claim] = limit
		}
	}
	return nil
}

// checkOlderGames verifies one page of each of the cursors.
func (w *GameWatcher) checkOlderGames(ctx context.Context, contracts *Contracts) error {
	unfinalized, unfinalizedError := w.readOlderPage(ctx, contracts, w.games.unfinalized)
	if unfinalizedError == nil && !unfinalized.isEmpty() {
		w.games.unfinalized.End = unfinalized.Start
		unfinalizedError = w.verifyClaims(ctx, w.addPage(unfinalized))
	}

	// While the sources fail, old games would only lengthen each round. The undecided ones cause the pause anyway.
	var unreadError error
	if next := w.games.unread.getLastRange(); next.End > w.games.oldCount || len(w.undecided) < watcherPageSize {
		unread, err := w.readOlderPage(ctx, contracts, next)
		unreadError = cmp.Or(err, w.verifyClaims(ctx, w.addPage(unread)))
	}
	if err := cmp.Or(unfinalizedError, unreadError); err != nil {
		return err
	}
	return w.repeatVerification(ctx, contracts)
}

// readOlderPage returns an empty page if indexes is empty, or if the round has already found a wrong game.
func (w *GameWatcher) readOlderPage(
	ctx context.Context, contracts *Contracts, indexes indexRange,
) (page[gameClaim], error) {
	if indexes.isEmpty() || w.wrong != "" {
		return page[gameClaim]{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, RoundTimeout)
	defer cancel()
	return w.oldScanner.readPage(ctx, indexes, contracts.readGameClaims)
}

// repeatVerification checks one page of verifiedEarlier. Only a contradiction counts there. It repeats a page of which
// the sources confirm nothing, because they can still be starting.
func (w *GameWatcher) repeatVerification(ctx context.Context, contracts *Contracts) error {
	earlier, err := w.readOlderPage(ctx, contracts, w.games.verifiedEarlier.getLastRange())
	for _, claim := range earlier.items {
		if claim.L2BlockNumber > w.games.lastEarlierBlock {
			w.addClaim(claim)
		}
	}
	isAnswered := len(earlier.items) == 0
	for claim, finding := range w.querySources(ctx, earlier.items) {
		if errors.Is(finding, ErrWrongGame) {
			w.reportWrongClaim(claim, finding)
			return nil
		}
		isAnswered = isAnswered || finding == nil
	}
	if isAnswered {
		w.games.verifiedEarlier = w.games.verifiedEarlier.removeRange(earlier.indexRange)
	}
	return err
}

// querySources is RootSources.verifyClaims with timeouts. A source that hangs must not keep a claim from becoming
// overdue, nor a new game from being read.
func (w *GameWatcher) querySources(ctx context.Context, claims []gameClaim) iter.Seq2[gameClaim, error] {
	return func(yield func(gameClaim, error) bool) {
		ctx, cancel := context.WithTimeout(ctx, minVerificationTimeout)
		defer cancel()
		sources := w.sources
		sources.Arbiter = &failFastArbiter{next: sources.Arbiter}
		sources.verifyClaims(ctx, w.locator.domain, claims)(yield)
	}
}

// addPage marks a page as read, and returns the claims that it has added to undecided.
func (w *GameWatcher) addPage(read page[gameClaim]) (added []gameClaim) {
	w.games.unread = w.games.unread.removeRange(read.indexRange)
	for _, claim := range read.items {
		if w.verifiedUnfinalized[claim] {
			w.markVerified(claim)
		} else if w.addClaim(claim) {
			added = append(added, claim)
		}
	}
	return added
}

// addClaim adds a claim to undecided. It returns false, and keeps the due time, if the claim is there already.
func (w *GameWatcher) addClaim(claim gameClaim) bool {
	_, exists := w.undecided[claim]
	if !exists {
		w.undecided[claim] = time.Now().Add(w.getTimeout(claim))
	}
	return !exists
}

// verifyClaims decides undecided claims until one is wrong. It returns the error of the first one that stays undecided.
func (w *GameWatcher) verifyClaims(ctx context.Context, claims []gameClaim) (err error) {
	for claim, finding := range w.querySources(ctx, claims) {
		switch root, wasVerified := w.verifiedRoots[claim.L2BlockNumber]; {
		case errors.Is(finding, ErrWrongGame):
			w.reportWrongClaim(claim, finding)
			return nil
		case finding == nil || (wasVerified && root == claim.Root):
			w.markVerified(claim)
		default:
			err = cmp.Or(err, finding)
		}
	}
	return err
}

func (w *GameWatcher) markVerified(claim gameClaim) {
	delete(w.undecided, claim)
	w.lastVerifiedBlock = max(w.lastVerifiedBlock, claim.L2BlockNumber)
	if claim.Index < w.games.finalizedCount {
		delete(w.verifiedUnfinalized, claim)
		delete(w.verifiedRoots, claim.L2BlockNumber)
	} else {
		w.verifiedUnfinalized[claim] = true
		w.verifiedRoots[claim.L2BlockNumber] = claim.Root
	}
}

func (w *GameWatcher) reportWrongClaim(claim gameClaim, finding error) {
	w.wrong = finding.Error()
	w.wrongClaim = claim
	w.undecided[claim] = time.Now().Add(w.getTimeout(claim))
	if w.verifiedRoots[claim.L2BlockNumber] == claim.Root {
		delete(w.verifiedRoots, claim.L2BlockNumber)
	}
}

func (w *GameWatcher) findOverdueClaim() string {
	for _, claim := range slices.SortedFunc(maps.Keys(w.undecided), compareNewestFirst) {
		if time.Now().After(w.undecided[claim]) {
			return fmt.Sprintf("the root of L2 block %d on L1 cannot be verified", claim.L2BlockNumber)
		}
	}
	return ""
}

// getTimeout returns half of the time until the portal can first pay against a claim. That time counts from the game's
// creation, so no number of restarts postpones a pause beyond it. A claim against which the portal could already pay
// gets the whole verificationTimeout: after a restart, those are all the old and correct ones.
func (w *GameWatcher) getTimeout(claim gameClaim) time.Duration {
	timeLeft := time.Until(time.Unix(int64(claim.CreationTime), 0).Add(2 * w.verificationTimeout))
	if timeLeft <= 0 || w.verificationTimeout == minVerificationTimeout {
		return w.verificationTimeout
	}
	return min(timeLeft/2, w.verificationTimeout)
}
