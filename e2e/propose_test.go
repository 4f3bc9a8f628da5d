package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
)

func TestRepeatedProposeCommandDoesNotReuseItsFileForALaterEpoch(t *testing.T) {
	d := startDispute(t, func(options *deployment.Options) { options.Vanguards = config.NewAddressList() })
	d.sealEpoch()
	d.sealEpoch()
	require.NoError(t, d.DepositBond(d.ctx, d.prover.Signer))
	encoded, err := json.Marshal(d.chain.FindClaim(1).Checkpoints)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "checkpoints.json")
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	arguments := []string{
		"propose", "--network", d.Directory, "--keystore", string(d.prover.GetKey().Keystore), "--checkpoints", path,
	}
	runArbiter(t, arguments...)
	d.waitUntil(func() bool { return d.getSummary().ResolvedEpoch == 1 })
	require.Contains(t, runFailingArbiter(t, arguments...), "epoch 1 has resolved")
	require.EqualValues(t, 1, d.getSummary().ResolvedEpoch)
	require.Zero(t, d.getSummary().PendingClaimCount)
}
