package api

import (
	"cmp"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

func (s *server) getConfig() (protocol.Config, error) {
	return protocol.Config{
		Genesis: s.domain.Genesis, GenesisHash: s.domain.GenesisHash,
		Signers: append([]protocol.Address{}, s.replica.GetSigners()...), Rules: *s.admission.GetRules(),
	}, nil
}

func getRootForBlock(c *call, params *struct{ Block protocol.Uint64 }) error {
	answerLookup(c, Replica.ViewMachine, (*tournament.Machine).GetEpoch, c.server.domain.EpochOfBlock(params.Block))
	return nil
}

func getEvents(c *call, params *pageParams) error {
	answerPage(c, *params, func(cursor protocol.Uint64, limit int) (protocol.Page[protocol.Event], error) {
		return readEvents(c.server.replica, cursor, limit)
	})
	return nil
}

func readEvents(replica Replica, from protocol.Uint64, limit int) (page protocol.Page[protocol.Event], pageErr error) {
	err := replica.ReadArchive(func(archive tournament.Archive) { page, pageErr = archive.GetEvents(from, limit) })
	return page, cmp.Or(err, pageErr)
}

type claimsParams struct {
	Cursor, Limit protocol.Uint64
	ParentID      *protocol.Hash
}

func getClaims(c *call, params *claimsParams) error {
	if params.ParentID == nil { // A prover needs only the children of correct claims.
		c.work = admission.KindPage
	}
	getPage := func(machine *tournament.Machine, cursor protocol.Uint64, limit int) protocol.Page[protocol.Claim] {
		return machine.GetClaims(params.ParentID, cursor, limit)
	}
	answerPage(c, pageParams{params.Cursor, params.Limit}, newChunkReader(c, Replica.ViewMachine, getPage))
	return nil
}

type backersParams struct {
	ClaimID       protocol.Hash
	Cursor, Limit protocol.Uint64
}

func getBackers(c *call, params *backersParams) error {
	getPage := func(machine *tournament.Machine, cursor protocol.Uint64, limit int) protocol.Page[protocol.Address] {
		return machine.GetBackers(params.ClaimID, cursor, limit)
	}
	answerPage(c, pageParams{params.Cursor, params.Limit}, newChunkReader(c, Replica.ViewMachine, getPage))
	return nil
}

type divergencesParams struct {
	ReferenceID protocol.Hash
	ClaimIDs    []protocol.Hash
}

// getDivergences compares one chunk of the claims per job, since all of them can hold over 100 MB.
func getDivergences(c *call, params *divergencesParams) error {
	remaining := params.ClaimIDs
	if len(remaining) > protocol.MaxTargets {
		return protocol.Errorf(protocol.ReasonMalformed, "claimIds has %d entries, limit %d",
			len(remaining), protocol.MaxTargets)
	}
	claimCost := cost.EstimateClaimRead(c.server.domain.SegmentCount())
	claimsPerJob := min(len(remaining), 1+int(cost.MaxJob/4/claimCost))
	estimate := lookupCost + cost.Multiply(1+claimsPerJob, claimCost)
	divergences := []protocol.Divergence{}
	var compareChunk func()
	compareChunk = func() {
		claimIDs := remaining[:min(len(remaining), claimsPerJob)]
		remaining = remaining[len(claimIDs):]
		var chunk []protocol.Divergence
		err := c.server.replica.ReadArchive(func(archive tournament.Archive) {
			chunk = archive.GetDivergences(params.ReferenceID, claimIDs)
		})
		divergences = append(divergences, chunk...)
		switch {
		case err != nil || chunk == nil:
			c.completeCall(nil, err)
		case len(remaining) > 0:
			c.session.Schedule(c.work, estimate, compareChunk)
		default:
			c.finishQuery(func() (any, error) { return divergences, nil })
		}
	}
	c.scheduleAfterBarrier(admission.ScopeState, estimate, compareChunk)
	return nil
}
