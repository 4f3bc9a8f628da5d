package api

import (
	"cmp"

	"arbiter/internal/node/admission"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// viewPageSize is the number of items read under one lock of the state machine.
const viewPageSize = 100

// handleLocally handles a method that has no parameters and needs no read barrier.
func handleLocally(query func(*call) (any, error)) handler {
	return func(c *call) error {
		if err := c.DecodeParams(0); err != nil {
			return err
		}
		c.finishQuery(func() (any, error) { return query(c) })
		return nil
	}
}

func (s *server) getConfig(*call) (any, error) {
	signers := append([]protocol.Address{}, s.replica.GetSigners()...)
	return protocol.Config{Genesis: s.domain.Genesis, GenesisHash: s.domain.GenesisHash, Signers: signers}, nil
}

func handleSummary(selectResult func(protocol.Summary) any) handler {
	return func(c *call) error {
		return c.answerLinearizably(func() (any, error) {
			summary, _ := c.server.replica.Watch()
			return selectResult(summary), nil
		}, 0)
	}
}

// handleLookup handles a method with one parameter. access is Replica.ViewMachine or Replica.ReadArchive.
func handleLookup[Source, Key, Result any](access func(func(Source)) error, lookUp func(Source, Key) Result) handler {
	return func(c *call) error {
		var key Key
		return c.answerLinearizably(func() (result any, err error) {
			err = access(func(source Source) { result = lookUp(source, key) })
			return result, err
		}, 1, &key)
	}
}

func (s *server) getEpochOfBlock(machine *tournament.Machine, block protocol.Uint64) protocol.Epoch {
	return machine.GetEpoch(s.domain.EpochOfBlock(block))
}

// pageParams are the optional parameters of a paged query.
type pageParams struct{ cursor, limit protocol.Uint64 }

func (p *pageParams) getLimit() int {
	return int(min(cmp.Or(p.limit, protocol.MaxPageSize), protocol.MaxPageSize))
}

func handleArchivePage[T any](getPage func(tournament.Archive, protocol.Uint64, int) protocol.Page[T]) handler {
	return func(c *call) error {
		return answerFromArchive(c, func(archive tournament.Archive, cursor protocol.Uint64, limit int) (protocol.Page[T], error) {
			return getPage(archive, cursor, limit), nil
		})
	}
}

func (s *server) getEvents(c *call) error { return answerFromArchive(c, tournament.Archive.GetEvents) }

func answerFromArchive[T any](c *call, getPage func(tournament.Archive, protocol.Uint64, int) (protocol.Page[T], error)) error {
	var params pageParams
	return c.answerLinearizably(func() (page any, pageErr error) {
		err := c.server.replica.ReadArchive(func(archive tournament.Archive) { page, pageErr = getPage(archive, params.cursor, params.getLimit()) })
		return page, cmp.Or(err, pageErr)
	}, 0, &params.cursor, &params.limit)
}

type machinePageFunc[T any] func(machine *tournament.Machine, cursor protocol.Uint64, limit int) protocol.Page[T]

// newPageQuery returns a query that assembles one page from several short views.
func newPageQuery[T any](c *call, params *pageParams, getPage machinePageFunc[T]) func() (any, error) {
	return func() (any, error) {
		page := protocol.Page[T]{Items: []T{}, Next: &params.cursor}
		for remaining := params.getLimit(); remaining > 0 && page.Next != nil; remaining -= viewPageSize {
			var part protocol.Page[T]
			limit := min(remaining, viewPageSize)
			if err := c.server.replica.ViewMachine(func(machine *tournament.Machine) { part = getPage(machine, *page.Next, limit) }); err != nil {
				return nil, err
			}
			page.Items, page.Next = append(page.Items, part.Items...), part.Next
			if len(part.Items) < limit && part.Next != nil { // The view ended at its bound on scanned claims.
				c.session.Charge(admission.MaxJobCost)
				break
			}
		}
		return page, nil
	}
}

func handleMachinePage[T any](getPage machinePageFunc[T]) handler {
	return func(c *call) error {
		var params pageParams
		return c.answerLinearizably(newPageQuery(c, &params, getPage), 0, &params.cursor, &params.limit)
	}
}

func (s *server) getClaims(c *call) error {
	var params pageParams
	var parent *protocol.Hash
	query := newPageQuery(c, &params, func(machine *tournament.Machine, cursor protocol.Uint64, limit int) protocol.Page[protocol.Claim] {
		return machine.GetClaims(parent, cursor, limit)
	})
	return c.answerLinearizably(query, 0, &params.cursor, &params.limit, &parent)
}

func (s *server) getBackers(c *call) error {
	var params pageParams
	var claimID protocol.Hash
	query := newPageQuery(c, &params, func(machine *tournament.Machine, cursor protocol.Uint64, limit int) protocol.Page[protocol.Address] {
		return machine.GetBackers(claimID, cursor, limit)
	})
	return c.answerLinearizably(query, 1, &claimID, &params.cursor, &params.limit)
}

func (s *server) getDivergences(c *call) error {
	var reference protocol.Hash
	var claimIDs []protocol.Hash
	if err := c.DecodeParams(2, &reference, &claimIDs); err != nil {
		return err
	}
	if len(claimIDs) > protocol.MaxTargets {
		return protocol.Errorf(protocol.ReasonMalformed, "claimIds has %d entries, limit %d", len(claimIDs), protocol.MaxTargets)
	}
	c.scheduleAfterBarrier(func() { s.compareClaims(c, reference, claimIDs, []protocol.Divergence{}) })
	return nil
}

// compareClaims appends to divergences in one job per chunk of claims, since all of them can hold over 100 MB.
func (s *server) compareClaims(c *call, reference protocol.Hash, claimIDs []protocol.Hash, divergences []protocol.Divergence) {
	claimCost := admission.EstimateClaimRead(s.domain.SegmentCount())
	chunkLength := min(len(claimIDs), 1+int(admission.MaxJobCost/claimCost))
	var chunk []protocol.Divergence
	err := s.replica.ReadArchive(func(archive tournament.Archive) { chunk = archive.GetDivergences(reference, claimIDs[:chunkLength]) })
	c.session.Charge(admission.Cost(1+chunkLength) * claimCost)
	switch divergences = append(divergences, chunk...); {
	case err != nil || chunk == nil:
		c.finish(nil, err)
	case chunkLength < len(claimIDs):
		c.session.Schedule(admission.CostRequest, func() { s.compareClaims(c, reference, claimIDs[chunkLength:], divergences) })
	default:
		c.finishQuery(func() (any, error) { return divergences, nil })
	}
}
