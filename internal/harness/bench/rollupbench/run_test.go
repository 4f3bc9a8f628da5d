package rollupbench

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
)

func TestMain(m *testing.M) { devnettest.RunTests(m) }

func TestRunProvesSegmentsAfterSIGKILL(t *testing.T) {
	options := Options{
		Binary: devnettest.GetBinary(t), Directory: t.TempDir(), Deployment: devnet.DefaultOptions(),
		Logger: slog.New(slog.DiscardHandler),
	}
	_, err := Run(t.Context(), options)
	require.Error(t, err, "BlockCount is 0")

	options.BlockCount, options.Deployment.Genesis.BlocksPerEpoch = 250, 100
	options.Deployment.Rollup.Chain.Accounts = 20_000
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.EqualValues(t, 300, report.Blocks)
	require.Positive(t, report.TxPerSecond)
	require.Positive(t, report.PeakRSSBytes)
	require.Positive(t, report.AllSlotsPrefetched.ElapsedMs)
}
