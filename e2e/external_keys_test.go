package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/keys/keystest"
	"arbiter/protocol"
)

// startWithExternalKeys starts L1, the voters and the rollup. node-3 and the monitor have their keys in the returned
// KMS, node-1 and the executor in a token, and the others in a second KMS that takes 50 ms for a signature.
func startWithExternalKeys(t *testing.T) (*l1Harness, *keystest.KMS) {
	gethBinary := l1test.GetGethBinary(t)
	token, slowKMS, failingKMS := keystest.NewToken(t), keystest.StartKMS(t), keystest.StartKMS(t)
	urls := map[string]string{"node-3": failingKMS.CreateKey(), "monitor-1": failingKMS.CreateKey()}
	for _, name := range []string{"node-1", "executor-1"} {
		urls[name] = token.CreateKey(name, "secp256k1")
	}
	for _, name := range []string{
		"node-2", "sequencer", "proposer-1", "prover-1", "relayer-1", "bridge-1", "guardian",
	} {
		urls[name] = slowKMS.CreateKey()
	}
	options := newQuickOptions()
	devnet.EnableL1(&options)
	options.ExternalKeys = deployment.ExternalKeys{}
	for name, url := range urls {
		reference, err := keys.NewReference(t.Context(), url)
		require.NoError(t, err)
		options.ExternalKeys[name] = reference
	}
	slowKMS.Delay.Store(int64(signerLatency))
	h := &l1Harness{harness: &harness{Devnet: devnettest.OpenDevnet(t, options), t: t, ctx: newHangContext(t)}}
	var err error
	h.rollup, err = opstack.NewClient(h.GetNetwork().RollupURL, &h.Domain.Genesis)
	require.NoError(t, err)
	t.Cleanup(h.rollup.Close)
	h.startL1(gethBinary)
	require.NoError(t, h.Start(h.ctx, deployment.Node, deployment.Rollup))
	return h, failingKMS
}

func (h *l1Harness) waitForSignerGauge(process *devnet.Process, expected float64) {
	h.t.Helper()
	h.waitUntilNoError(func() error {
		actual, err := measure.ReadMetric(h.ctx, process.GetMetricsURL(), "arbiter_signer_up")
		if err == nil && actual != expected {
			return fmt.Errorf("arbiter_signer_up of %s is %v, expected %v", process.Name, actual, expected)
		}
		return err
	})
}

func TestExternalKeysSettleADisputeToL1AndSurviveASignerOutage(t *testing.T) {
	h, failingKMS := startWithExternalKeys(t)
	for _, instance := range h.Instances {
		require.True(t, instance.GetKey().IsExternal(), instance.Name)
	}
	attacker := protocol.GenerateSigner()
	require.NoError(t, h.DepositBond(h.ctx, attacker.Address()))
	h.waitForEvent(protocol.EventSealed, 1)
	checkpoints, err := h.rollup.GetCheckpoints(h.ctx, 1, 1)
	require.NoError(t, err)
	wrong := protocol.Propose{Parent: h.Domain.GenesisHash, Checkpoints: checkpoints[0]}
	wrong.Checkpoints[len(wrong.Checkpoints)-1][0]++
	_, err = h.Client.SignAndSubmit(h.ctx, attacker, &protocol.Submission{Propose: &wrong})
	require.NoError(t, err)
	require.NoError(t, h.Start(h.ctx, deployment.Executor, deployment.Proposer, deployment.Prover, deployment.Relayer,
		deployment.Monitor, deployment.Bridge))
	require.Equal(t, attacker.Address(), h.waitForEvent(protocol.EventEliminated, 1).Account)
	h.requireSettled(1)
	h.waitForL1()

	// A slow signer makes only its own voter unready.
	failingKMS.Delay.Store(int64(2 * time.Second))
	voters, monitor := h.GetProcesses(deployment.Node), h.GetProcesses(deployment.Monitor)[0]
	h.waitForSignerGauge(voters[2], 0)
	require.Error(t, voters[2].CheckReadiness(h.ctx))
	h.requireSettled(h.getSummary().SealedEpoch + 1)
	require.NoError(t, errors.Join(voters[0].WaitUntilReady(h.ctx), voters[1].WaitUntilReady(h.ctx)))

	// A voter restarts while its signer hangs, and is then part of every Raft majority.
	failingKMS.IsSilent.Store(true)
	failingKMS.Delay.Store(0)
	require.NoError(t, voters[2].Stop())
	require.NoError(t, voters[2].Start())
	h.waitForSignerGauge(voters[2], 0)
	h.waitForSignerGauge(monitor, 0)
	h.requireSettled(h.getSummary().SealedEpoch + 1)
	require.NoError(t, voters[0].Stop())
	epoch := h.getSummary().SealedEpoch + 1
	h.waitForEvent(protocol.EventResolved, epoch)
	require.NoError(t, voters[1].WaitUntilReady(h.ctx))
	h.waitForSignerGauge(voters[2], 0)

	// The certificate needs that voter's signature.
	failingKMS.IsSilent.Store(false)
	h.requireSettled(epoch)
	require.NoError(t, voters[2].WaitUntilReady(h.ctx))
	require.NoError(t, monitor.WaitUntilReady(h.ctx))
	h.waitForL1()

	guardian, _ := keys.ReadReference(h.GetAdminKey(deployment.GuardianKey).Keystore)
	runArbiter(t, "bridge", "pause", "--network", h.Directory, "--key-url", guardian.URL, "--timeout", "1m")
	require.True(t, h.getSummary().Bridge.Paused)
}

func TestCommandsTakeExternalKeys(t *testing.T) {
	kms := keystest.StartKMS(t)
	voterURL, governorURL := kms.CreateKey(), kms.CreateKey()
	directory := filepath.Join(t.TempDir(), "deployment")
	runArbiter(t, "init", "--dir", directory, "--accounts", "16",
		"--external-key", "node-1="+voterURL, "--external-key", "governor-1="+governorURL)
	created, err := deployment.Load(directory)
	require.NoError(t, err)
	expected := created.GetNetwork().Signers[0].Hex() + "\n"
	require.Equal(t, expected, runArbiter(t, "keys", "address", "--key-url", voterURL))
	path := filepath.Join(t.TempDir(), "key.json")
	require.Equal(t, expected, runArbiter(t, "keys", "import", "--key-url", voterURL, "--keystore", path))
	require.Equal(t, expected, runArbiter(t, "keys", "address", "--keystore", path))

	wrongURL := governorURL + "&address=" + strings.TrimSpace(expected)
	require.Contains(t, runFailingArbiter(t, "keys", "address", "--key-url", wrongURL), "from another key")
	require.Contains(t, runFailingArbiter(t, "keys", "address"), "--keystore or --key-url is required")
	require.Contains(t, runFailingArbiter(t, "keys", "address", "--key-url", voterURL, "--keystore", path), "both set")
	require.Contains(t, runFailingArbiter(t, "keys", "new", "--key-url", voterURL, "--keystore", path), "not accepted")
	require.Contains(t, runFailingArbiter(t, "init", "--dir", directory, "--replace-signers"), "node-1=URL")
}
