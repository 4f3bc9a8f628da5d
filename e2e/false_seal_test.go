package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

// The steps are those of docs/runbooks/stolen-keys.md, for the sequencer key. No process restarts.
func TestDrillStolenSequencerKeySealsFalseInputs(t *testing.T) {
	d := drill{startHarness(t, newQuickOptions(), deployment.Services...)}
	stolen := d.loadKey(deployment.Rollup)
	d.requireSettled(1)
	var lastFalseEpoch protocol.Uint64
	for range 3 {
		d.waitUntil("a false seal is accepted", func() bool {
			lastFalseEpoch = d.getSummary().SealedEpoch + 1
			seal := &protocol.Seal{Epoch: lastFalseEpoch, InputsRoot: protocol.Hash{1}}
			_, err := d.Client.SignAndSubmit(d.ctx, stolen, &protocol.Submission{Seal: seal})
			return err == nil
		})
	}

	successor := d.createKey(d.GetProcesses(deployment.Rollup)[0], "key-2.json")
	d.submitFile(d.draftAndSign(
		"draft", "--revoke", stolen.Address().Hex(), "--compromised", "--sequencer", successor.Hex()))
	d.startSybilAttack(d.Domain.Bond)
	d.requireCorrectHistory(lastFalseEpoch + 1)
	resealed, err := d.Client.GetEpoch(d.ctx, lastFalseEpoch)
	require.NoError(t, err)
	require.NotEqual(t, protocol.Hash{1}, *resealed.InputsRoot)
	eliminations, err := d.Client.GetEliminations(d.ctx, 1, 1)
	require.NoError(t, err)
	require.Len(t, eliminations.Items, 1)
	require.LessOrEqual(t, eliminations.Items[0].Epoch, lastFalseEpoch, "a receipt has the new seal")
	require.False(t, d.getSummary().Bridge.Paused)
	for _, process := range d.Processes {
		require.NoError(t, process.WaitUntilReady(d.ctx))
	}
}
