package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func TestRootThatOneHostsKeysResolveIsNeverCertified(t *testing.T) {
	options := newQuickOptions()
	options.SetHosts([]string{"127.0.0.2", "127.0.0.3", "127.0.0.4"})
	options.Genesis.Window = config.Duration(time.Hour)
	options.Rollup.EpochInterval = config.Duration(time.Hour)
	d := drill{startHarness(t, options, deployment.Node, deployment.Rollup)}
	vanguard := d.loadKey(deployment.Prover)
	require.NoError(t, d.DepositBond(d.ctx, vanguard.Address()))

	wrongRoot := protocol.Hash{1}
	seal := &protocol.Seal{Epoch: 1, InputsRoot: protocol.Hash{2}}
	_, err := d.Client.SignAndSubmit(d.ctx, d.loadKey(deployment.Rollup), &protocol.Submission{Seal: seal})
	require.NoError(t, err)
	checkpoints := slices.Repeat([]protocol.Hash{wrongRoot}, d.Domain.SegmentCount())
	propose := &protocol.Propose{Parent: d.Domain.GenesisHash, Checkpoints: checkpoints}
	_, err = d.Client.SignAndSubmit(d.ctx, vanguard, &protocol.Submission{Propose: propose})
	require.NoError(t, err)
	require.NoError(t, d.forgeValidityProof(d.loadKey(deployment.Executor), wrongRoot))
	require.Equal(t, wrongRoot, d.getSummary().ResolvedRoot)

	d.waitUntil("every voter says why it does not sign", func() bool {
		status := runArbiter(t, "status", "--network", d.Directory)
		return strings.Count(status, "the rollup node gives no root for epoch 1") == 3
	})
	for index := range d.GetProcesses(deployment.Node) {
		_, err := d.Client.SingleAttempt(index).GetRoot(d.ctx, 1)
		require.Error(t, err)
	}
	page, err := d.Client.GetRoots(d.ctx, 0, 10)
	require.NoError(t, err)
	require.Len(t, page.Items, 1, "only the genesis root is served")
	runArbiter(t, "init", "--dir", d.Directory, "--upgrade")
}
