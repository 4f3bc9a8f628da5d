package tournament

import (
	"math"

	"arbiter/protocol"
)

// GetEpoch describes an epoch, sealed or not.
func (m *Machine) GetEpoch(epoch protocol.Uint64) protocol.Epoch {
	return m.describeEpoch(epoch, &forecast{epoch: m.header.resolvedEpoch})
}

// GetEpochs describes consecutive epochs, up to the last sealed one.
func (m *Machine) GetEpochs(from protocol.Uint64, limit int) protocol.Page[protocol.Epoch] {
	return collectPage(func(yield func(protocol.Uint64, protocol.Epoch) bool) {
		shared := forecast{epoch: m.header.resolvedEpoch}
		for epoch := from; epoch <= m.header.sealedEpoch; epoch++ {
			if !yield(epoch, m.describeEpoch(epoch, &shared)) {
				return
			}
		}
	}, limit)
}

// forecast accumulates what delays the unresolved epochs up to epoch, so that a page visits each epoch once.
type forecast struct {
	epoch         protocol.Uint64
	maxDeadlineMs protocol.Uint64
	isBlocked     bool
}

func (m *Machine) extendForecast(f *forecast, epoch protocol.Uint64) {
	for ; f.epoch < epoch && !f.isBlocked; f.epoch++ {
		c := m.findOpenEpoch(f.epoch + 1).claims.getOnlyClaim()
		if f.isBlocked = c == nil; c != nil && !c.isProven {
			f.maxDeadlineMs = max(f.maxDeadlineMs, c.deadlineMs)
		}
	}
}

func (m *Machine) describeEpoch(epoch protocol.Uint64, f *forecast) protocol.Epoch {
	description := protocol.Epoch{Epoch: epoch, State: protocol.EpochUnsealed, L2BlockNumber: math.MaxUint64, Claims: []protocol.Claim{}}
	if epoch <= math.MaxUint64/m.domain.BlocksPerEpoch {
		description.L2BlockNumber = m.domain.EpochEndBlock(epoch)
	}
	if epoch > m.header.sealedEpoch {
		return description
	}
	description.InputsRoot = m.findSeal(epoch)
	if epoch <= m.header.resolvedEpoch {
		description.State, description.Root = protocol.EpochResolved, &m.archive.GetRoot(epoch).Root
		return description
	}
	claims := &m.findOpenEpoch(epoch).claims
	description.ClaimCount, description.Claims = protocol.Uint64(claims.count), describeClaims(claims, 0, protocol.MaxListedClaims).Items
	switch m.extendForecast(f, epoch); {
	case claims.count == 0:
		description.State = protocol.EpochSealed
	case claims.count > 1:
		description.State = protocol.EpochDisputed
	case f.isBlocked:
		description.State = protocol.EpochBlocked
	default:
		description.State, description.TimeLeftMs = protocol.EpochPending, new(max(f.maxDeadlineMs, m.nowMs)-m.nowMs)
	}
	return description
}
