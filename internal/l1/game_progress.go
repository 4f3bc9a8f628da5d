package l1

import (
	"encoding/json"
	"maps"
	"math"

	"arbiter/protocol"
)

// GameProgress is what a GameWatcher has verified. Its size does not grow with the number of games.
type GameProgress struct {
	Factory protocol.Address `json:"factory"`
	// The first FinalizedCount games of Factory are final, and have been verified unless they are in Unverified.
	FinalizedCount uint64   `json:"finalizedCount"`
	Unverified     indexSet `json:"unverified"`
	// LastVerifiedBlock is the highest L2 block of any verified game.
	LastVerifiedBlock protocol.Uint64 `json:"lastVerifiedBlock"`
	// Roots maps an L2 block to a verified root whose game the other fields do not cover.
	Roots map[protocol.Uint64]protocol.Hash `json:"roots"`
}

// UnmarshalJSON also accepts the record of arbiter 4, which is Roots alone.
func (p *GameProgress) UnmarshalJSON(data []byte) error {
	var roots map[protocol.Uint64]protocol.Hash
	if json.Unmarshal(data, &roots) == nil {
		*p = GameProgress{Roots: roots}
		return nil
	}
	type fields GameProgress
	return json.Unmarshal(data, (*fields)(p))
}

// Resume continues from a result of GetProgress. Call it before FindProblem.
func (w *GameWatcher) Resume(progress GameProgress) {
	w.games = gameCursors{
		factory: progress.Factory, finalizedCount: progress.FinalizedCount, oldCount: progress.FinalizedCount,
		unread: progress.Unverified,
	}
	w.games.verifiedEarlier = w.games.verifiedEarlier.addRanges(indexRange{End: progress.FinalizedCount})
	for _, unverified := range progress.Unverified {
		w.games.verifiedEarlier = w.games.verifiedEarlier.removeRange(unverified)
	}
	w.lastVerifiedBlock, w.games.lastEarlierBlock = progress.LastVerifiedBlock, progress.LastVerifiedBlock
	maps.Copy(w.verifiedRoots, progress.Roots)
}

// GetProgress returns a snapshot. A game that is wrong or undecided counts as unverified in it.
func (w *GameWatcher) GetProgress() GameProgress {
	var undecided []indexRange
	for claim := range w.undecided {
		undecided = append(undecided, indexRange{claim.Index, min(claim.Index+1, w.games.finalizedCount)})
	}
	return GameProgress{
		Factory: w.games.factory, FinalizedCount: w.games.finalizedCount, LastVerifiedBlock: w.lastVerifiedBlock,
		Unverified: w.games.unread.addRanges(undecided...), Roots: maps.Clone(w.verifiedRoots),
	}
}

// gameCursors tells which entries of a factory's list a watcher has yet to read.
type gameCursors struct {
	factory protocol.Address
	// A reorganization can replace any game but the first finalizedCount.
	finalizedCount uint64
	// oldCount is the number of games that were final before the watcher's first round.
	oldCount uint64
	// unfinalized is the rest of the current pass over the games that can still be replaced.
	unfinalized indexRange
	// unread is the final games that have not been read since they became final.
	unread indexSet
	// verifiedEarlier is the final games that only an earlier process has verified. Its sources can have had a defect.
	verifiedEarlier indexSet
	// lastEarlierBlock is the LastVerifiedBlock of that process. A later game in verifiedEarlier is one that it has
	// never seen, because its L1 node followed another chain.
	lastEarlierBlock protocol.Uint64
}

// applyCounts returns the games that are new or can have changed since its last call.
func (c *gameCursors) applyCounts(counts listLengths) indexRange {
	// A shorter list means that this node lags or that an earlier one has lied. The games beyond it are read again.
	missing := indexRange{counts.latest, math.MaxUint64}
	c.unread = c.unread.removeRange(missing)
	c.verifiedEarlier = c.verifiedEarlier.removeRange(missing)
	changed := indexRange{min(c.finalizedCount, counts.latest), counts.latest}

	c.finalizedCount = max(changed.Start, counts.finalized)
	c.unread = c.unread.addRanges(indexRange{changed.Start, c.finalizedCount})
	c.unfinalized = indexRange{c.finalizedCount, min(c.unfinalized.End, counts.latest)}
	return changed
}
