package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/ops/reconcile"
	"arbiter/protocol"
)

// installL1Deployment follows "Deploy with an L1" in docs/runbooks/l1.md.
func installL1Deployment(t *testing.T) (*operator, *l1.Contracts) {
	gethBinary := l1test.GetGethBinary(t)
	o, initCommand := newOperator(t)
	return o, o.installOnNewL1(gethBinary, func(flags string) {
		o.runCommand(initCommand + flags)
		o.reloadManifest()
	})
}

// installOnNewL1 passes the L1's flags to runInit.
func (o *operator) installOnNewL1(gethBinary string, runInit func(flags string)) *l1.Contracts {
	t := o.t
	funder := protocol.GenerateSigner()
	chain, err := devnet.StartL1Chain(o.ctx, geth.Node{Binary: gethBinary, Directory: t.TempDir()}, funder.Address())
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, chain.Close()) })
	chain.SetSchedule(quickL1Schedule)
	o.environment = []string{"ARBITER_L1_URL=" + chain.URL}

	runInit(fmt.Sprint(" --l1-chain-id ", geth.ChainID))
	owner, err := o.GetAdminKey(deployment.L1OwnerKey).Open(o.ctx, nil)
	require.NoError(t, err)
	supply, err := o.GetRollupSupply()
	require.NoError(t, err)
	funds, _ := supply.Add(protocol.NewAmount(15 * params.Ether))
	_, err = chain.Client.NewWallet(funder).Send(o.ctx, l1.Call{To: owner.Address(), Value: funds})
	require.NoError(t, err)

	o.startInstances(func(instance *deployment.Instance) bool { return instance.Service == deployment.Node })
	o.waitUntilReady()
	o.runCommand(fmt.Sprintf("l1 deploy --network . --keystore admin/l1-owner.json --portal-balance %swei",
		l1.ToWei(supply)))
	o.startInstances(func(*deployment.Instance) bool { return true })
	o.runCommand("apply --network .")
	o.waitUntilReady()
	contracts, err := chain.Client.FindContracts(o.ctx, o.Domain, protocol.Address{})
	require.NoError(t, err)
	return contracts
}

// The compromised host keeps running throughout. It has a prover, a monitor and a relayer.
func TestCompromisedHostIsReplacedOnL1InTenCommands(t *testing.T) {
	o, contracts := installL1Deployment(t)
	o.requireSettled(1)
	o.runCommand("audit --network . --strict")
	stolenMonitor := o.running["monitor-2"].Signer

	steps := o.runCommand("init --dir . --replace-host 127.0.0.3=127.0.0.5 --compromised")
	subjects := map[reconcile.Subject]bool{}
	for _, found := range o.listDifferences() {
		subjects[found.Subject] = true
	}
	for _, subject := range []reconcile.Subject{"signers", "roles", "certificates", "gas"} {
		assert.True(t, subjects[subject], subject)
	}
	require.LessOrEqual(t, 1+o.followSteps(steps), 10, steps)
	o.reloadManifest()

	current, err := o.Client.GetConfig(o.ctx)
	require.NoError(t, err)
	assert.EqualValues(t, 1, current.GovernanceCount)
	assert.Subset(t, current.RevokedKeys, []protocol.Address{o.Domain.Sequencer, stolenMonitor})
	pausers, err := contracts.GetPausers(o.ctx)
	require.NoError(t, err)
	assert.NotContains(t, pausers, stolenMonitor)
	assert.Contains(t, pausers, o.running["monitor-3"].Signer)
	assert.Empty(t, o.runCommand("apply --network ."), "a second run pays nothing")

	// The successor's signature and its rollup node's vote are now necessary.
	o.destroyHost("127.0.0.4")
	lastEpoch := o.getSummary().SealedEpoch + 1
	o.requireSettled(lastEpoch)
	o.waitUntil(func() bool {
		progress, err := contracts.GetProgress(o.ctx, nil)
		return err == nil && progress.NextEpoch > uint64(lastEpoch)
	})

	owner, err := o.GetAdminKey(deployment.L1OwnerKey).Load()
	require.NoError(t, err)
	call, err := contracts.NewSetPausersCall(o.ctx, append(pausers, stolenMonitor))
	require.NoError(t, err)
	_, err = contracts.Client.NewWallet(owner).Send(o.ctx, call.Call)
	require.NoError(t, err)
	differences := o.listDifferences()
	require.Len(t, differences, 1)
	assert.Contains(t, differences[0].Detail, stolenMonitor.Hex()+" can pause the portal")
}

func (o *operator) listDifferences() reconcile.Differences {
	var report struct {
		Differences reconcile.Differences `json:"differences"`
	}
	// While the files pin signers that the cluster lacks, some certificates are violations, so the exit status varies.
	output, err := o.newCommand("audit --network . --no-rollup --json").Output()
	require.NoError(o.t, json.Unmarshal(output, &report), "%s: %v", output, err)
	return report.Differences
}
