package e2e

import (
	"fmt"
	"math/big"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/reconcile"
	"arbiter/internal/platform/keys/keystest"
	"arbiter/protocol"
)

var missingKeyName = regexp.MustCompile(`add --external-key ([\w-]+)=URL`)

// The steps are those of docs/runbooks/keys.md. oldKMS has the keys that the test replaces.
func TestExternalKeyOfEachRoleIsRotated(t *testing.T) {
	gethBinary := l1test.GetGethBinary(t)
	oldKMS, kms := keystest.StartKMS(t), keystest.StartKMS(t)
	createKey := func(string) string { return kms.CreateKey() }
	o, initCommand := newSerialOperator(t)
	oldNames := []string{
		"node-2", "executor-2", "prover-1", "monitor-2", "relayer-1", "sequencer",
		"executor-1", "proposer-1", "finalizer-1", "governor-3", "guardian",
	}
	contracts := o.installOnNewL1(gethBinary, func(flags string) {
		o.environment = append(o.environment, "ARBITER_WITHDRAWAL_DELAY=1s")
		o.initWithExternalKeys(initCommand+flags+" --finalizers 1", func(name string) string {
			if slices.Contains(oldNames, name) {
				return oldKMS.CreateKey()
			} else if name == "monitor-1" {
				return keystest.StartKMS(t).CreateKey()
			}
			return kms.CreateKey()
		})
	})
	o.requireSettled(1)

	// changeDeployment learns the names of the new keys from the error of init.
	changeDeployment := func(flags string) (steps string) {
		output, err := o.newCommand("init --dir . " + flags).CombinedOutput()
		require.Error(t, err, "%s", output)
		var names []string
		for _, match := range missingKeyName.FindAllSubmatch(output, -1) {
			names = append(names, string(match[1]))
		}
		return o.runCommand("init --dir . " + flags + formatExternalKeys(names, createKey))
	}
	o.followSteps(changeDeployment("--replace-host 127.0.0.3=127.0.0.5"))
	o.destroyHost("127.0.0.3")
	for _, service := range []string{"proposer", "finalizer"} {
		o.followSteps(changeDeployment("--add-" + service + " 127.0.0.5"))
		o.followSteps(o.runCommand("init --dir . --remove " + service + "-1"))
		require.NoError(t, o.running[service+"-1"].Stop())
	}
	o.reloadManifest()

	// An executor switches to a reference file beside its key, without a restart.
	importKey := func(path string) string {
		return strings.TrimSpace(o.runCommand("keys import --key-url " + kms.CreateKey() + " --keystore " + path))
	}
	var executors, governors []string
	for _, executor := range o.GetInstances(deployment.Executor) {
		address := executor.Signer.Hex()
		if executor.Name == "executor-1" {
			address = importKey(filepath.Join(executor.Directory, "key-2.json"))
		}
		executors = append(executors, address)
	}
	for _, name := range []string{"governor-1", "governor-2"} {
		governors = append(governors, strings.TrimSpace(o.runCommand("keys address --keystore admin/"+name+".json")))
	}
	governors = append(governors, importKey("admin/governor-4.json"))
	submitAction := func(file, flags string, signers ...string) {
		o.runCommand("governance draft --network . --output " + file + " " + flags)
		for _, signer := range signers {
			o.runCommand("governance sign --genesis genesis.toml --keystore admin/" + signer + ".json " + file)
		}
		o.runCommand("apply --network . " + file)
		o.waitUntil(func() bool { return o.getSummary().PendingChangeCount == 0 })
	}
	submitAction("rotate.toml", fmt.Sprintf("--executors %s --governors %s --guardians %s",
		strings.Join(executors, ","), strings.Join(governors, ","), importKey("admin/guardian-2.json")),
		"governor-1", "governor-3")

	oldKMS.IsSilent.Store(true)
	submitAction("later.toml", "--max-extra-proposals 7", "governor-2", "governor-4")
	o.waitUntilReady()
	differences := o.listDifferences()
	require.Len(t, differences, 1)
	require.Equal(t, reconcile.SubjectGas, differences[0].Subject, "apply does not fund the new guardian")

	// After the loss of this host, settlement needs the new voter, sequencer, relayer and finalizer.
	o.destroyHost("127.0.0.4")
	target := protocol.Address{0xaa}
	o.runCommand("withdrawal start --network . --keystore admin/user.json --amount 0.02ETH --target " + target.Hex())
	o.waitUntil(func() bool {
		balance, err := contracts.Client.BalanceAt(o.ctx, target, nil)
		return err == nil && balance.Cmp(big.NewInt(governedWithdrawalWei)) == 0
	})
	o.runCommand("bridge pause --network . --keystore admin/guardian-2.json")
	o.waitUntil(func() bool {
		isPaused, err := contracts.IsPaused(o.ctx)
		return err == nil && isPaused
	})
	requireNoKeyOnDisk(t, o.directory)
}
