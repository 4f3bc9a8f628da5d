package rollup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func TestProductionLimitCoversTheFallbackWindowWhileThatApplies(t *testing.T) {
	s := &sealer{settings: &Config{RetainedEpochs: 2, EpochInterval: config.Duration(time.Second)}}
	s.rules.Parameters = protocol.Parameters{WindowMs: 2000, FallbackWindowMs: 100_000}
	require.EqualValues(t, 4, s.computeMaxUnresolvedEpochs())
	s.rules.AwaitsVanguards = true
	require.EqualValues(t, 150, s.computeMaxUnresolvedEpochs(), "after the removal of the last vanguard")
	s.rules.AwaitsVanguards, s.rules.Parameters.Vanguards = false, []protocol.Address{{1}}
	require.EqualValues(t, 150, s.computeMaxUnresolvedEpochs())
}
