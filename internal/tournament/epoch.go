package tournament

import (
	"math"

	"arbiter/protocol"
)

// GetEpoch describes an epoch, sealed or not.
func (m *Machine) GetEpoch(epoch protocol.Uint64) protocol.Epoch {
	return m.describeEpoch(epoch, &resolutionEstimate{epoch: m.header.resolvedEpoch})
}

// GetEpochs describes consecutive epochs, up to the last sealed one.
func (m *Machine) GetEpochs(from protocol.Uint64, limit int) protocol.Page[protocol.Epoch] {
	return collectPage(func(yield func(protocol.Uint64, protocol.Epoch) bool) {
		shared := resolutionEstimate{epoch: m.header.resolvedEpoch}
		for epoch := from; epoch <= m.header.sealedEpoch; epoch++ {
			if !yield(epoch, m.describeEpoch(epoch, &shared)) {
				return
			}
		}
	}, limit)
}

// resolutionEstimate accumulates what delays the unresolved epochs up to epoch, so that a page visits each epoch once.
type resolutionEstimate struct {
	epoch             protocol.Uint64
	resolutionMs      protocol.Uint64
	isBlocked         bool
	awaitsEndorsement bool
}

func (m *Machine) extendEstimate(estimate *resolutionEstimate, epoch protocol.Uint64) {
	for ; estimate.epoch < epoch && !estimate.isBlocked; estimate.epoch++ {
		c := m.findOpenEpoch(estimate.epoch + 1).claims.getOnlyClaim()
		if c == nil {
			estimate.isBlocked = true
			return
		}
		estimate.resolutionMs = max(estimate.resolutionMs, m.getResolutionMs(c))
		if !c.isEndorsed && !c.isProven && c.fallbackDeadlineMs > c.deadlineMs {
			estimate.awaitsEndorsement = true
		}
	}
}

func (m *Machine) describeEpoch(epoch protocol.Uint64, estimate *resolutionEstimate) protocol.Epoch {
	description := protocol.Epoch{
		Epoch: epoch, State: protocol.EpochUnsealed, L2BlockNumber: math.MaxUint64, Claims: []protocol.Claim{},
	}
	if epoch <= (math.MaxUint64-m.domain.AnchorBlock)/m.domain.BlocksPerEpoch {
		description.L2BlockNumber = m.domain.EpochEndBlock(epoch)
	}
	if epoch > m.header.sealedEpoch {
		return description
	}
	description.InputsRoot = m.findSeal(epoch)
	if epoch <= m.header.resolvedEpoch {
		description.State = protocol.EpochResolved
		description.Root = &m.archive.GetRoot(epoch).Root
		return description
	}
	claims := &m.findOpenEpoch(epoch).claims
	description.ClaimCount = protocol.Uint64(claims.count)
	description.Claims = m.describeClaims(claims, 0, protocol.MaxListedClaims).Items
	m.extendEstimate(estimate, epoch)
	switch {
	case claims.count == 0:
		description.State = protocol.EpochSealed
	case claims.count > 1:
		description.State = protocol.EpochDisputed
	case estimate.isBlocked:
		description.State = protocol.EpochBlocked
	default:
		description.State = protocol.EpochPending
		description.TimeLeftMs = new(max(estimate.resolutionMs, m.nowMs) - m.nowMs)
		description.AwaitsEndorsement = estimate.awaitsEndorsement
	}
	return description
}
