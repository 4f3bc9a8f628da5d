package schedule_test

import (
	"context"
	"fmt"

	"arbiter/protocol"
)

// pageSize is the size to which a congested replica cuts a page.
const pageSize = 16

// reader implements schedule.Reader on the state machine of a simulation, with the API's limits on each list.
type reader struct{ sim *simulation }

func (r reader) GetSummary(context.Context) (protocol.Summary, error) {
	return r.sim.Machine.Summary(), nil
}

func (r reader) GetClaim(_ context.Context, id protocol.Hash) (*protocol.Claim, error) {
	return r.sim.Machine.GetClaim(id), nil
}

func (r reader) GetChildClaims(
	_ context.Context, parent protocol.Hash, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.Claim], error) {
	if r.sim.hasSmallPages {
		limit = pageSize
	}
	page := r.sim.Machine.GetClaims(&parent, cursor, limit)
	r.sim.listedClaimCount += len(page.Items)
	return page, nil
}

func (r reader) GetBackers(
	_ context.Context, id protocol.Hash, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.Address], error) {
	if r.sim.hasSmallPages {
		limit = pageSize
	}
	return r.sim.Machine.GetBackers(id, cursor, limit), nil
}

func (r reader) GetCheckpoints(_ context.Context, id protocol.Hash) ([]protocol.Hash, error) {
	return r.sim.Archive.GetCheckpoints(id), nil
}

func (r reader) GetDivergences(
	_ context.Context, id protocol.Hash, ids []protocol.Hash,
) ([]protocol.Divergence, error) {
	if len(ids) > protocol.MaxPageSize {
		return nil, fmt.Errorf("%d claim IDs, limit %d", len(ids), protocol.MaxPageSize)
	}
	return r.sim.Archive.GetDivergences(id, ids), nil
}
