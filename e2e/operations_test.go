package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/bridge"
	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// operator follows docs/runbooks/set-up.md, with a loopback address for each host. Its harness reflects the current
// manifest.
type operator struct {
	harness
	directory string
	running   map[string]*devnet.Process
	// environment holds the variables that the operator has exported.
	environment []string
	// sendPrintedCall, if set, lets the owner of another key complete a failed command, which then runs again.
	sendPrintedCall func(output string) bool
	// withdrawals were acknowledged by the rollup. Each pays one wei to operatorPayee.
	withdrawals []protocol.Hash
}

var operatorPayee = protocol.Address{0xee}

func TestEachHostIsLostAndReplacedUnderAttack(t *testing.T) {
	o := installDeployment(t)
	assert.Contains(t, o.runCommand("status --network ."), "https://127.0.0.4:")
	assert.Contains(t, runFailingArbiter(t, "status", "--rpc-url", o.GetNetwork().ArbiterURLs[0]), "x509")

	for lost, successor := range [3]string{"127.0.0.5", "127.0.0.3", "127.0.0.6"} {
		host := fmt.Sprint("127.0.0.", lost+2)
		stopAttack := o.startAttack()
		o.claimWithdrawal(o.startWithdrawal())
		acknowledged := o.startWithdrawal()
		o.destroyHost(host)
		o.waitForAutomaticRelease(acknowledged)
		o.claimWithdrawal(o.startWithdrawal())
		o.followSteps(o.runCommand("init --dir . --replace-host " + host + "=" + successor))
		stopAttack()
		o.reloadManifest()
	}

	o.claimWithdrawal(o.startWithdrawal())
	summary := o.getSummary()
	o.requireSettled(summary.SealedEpoch)
	assert.Positive(t, summary.Ledger.EliminatedCount)
	o.requireEachReleasedOnce()
	o.runCommand("audit --network .")
}

func TestDeploymentGrows(t *testing.T) {
	o := installDeployment(t)
	for _, flag := range []string{"--add-executor", "--add-prover", "--add-non-voting-node", "--add-node"} {
		o.followSteps(o.runCommand("init --dir . " + flag + " 127.0.0.5"))
	}
	o.followSteps(o.runCommand("init --dir . --remove node-1"))
	o.reloadManifest()
	for _, process := range o.running {
		isReplaced := slices.Contains(
			[]deployment.Service{deployment.Executor, deployment.Prover, deployment.Proposer}, process.Service)
		if isReplaced && process.Host != "127.0.0.5" {
			require.NoError(t, process.Stop())
		}
	}
	defer o.startAttack()()
	o.waitUntil(func() bool { return o.getSummary().Ledger.EliminatedCount > 0 })
	o.requireSettled(o.getSummary().SealedEpoch)
	o.runCommand("roots latest --network . --rpc-url " + o.running["node-4"].GetRPCURL())
	assert.Contains(t, o.runCommand("status --network . --rpc-url "+o.running["node-4"].GetRPCURL()), "non-voting")

	// Without the governors' action and with a rollup node down, apply still revokes the certificate.
	require.NoError(t, o.running["rollup-1"].Stop())
	o.runCommand("init --dir . --remove executor-1")
	output := runFailingArbiter(t, "apply", "--network", o.directory)
	assert.Contains(t, output, "revoked certificate")
	assert.Contains(t, output, "of the retired executor-1 has a role")
}

func TestInitRefusesWhatItWouldIgnoreOrMisread(t *testing.T) {
	t.Parallel()
	const mistyped = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef2BeAed"
	for arguments, expected := range map[string]string{
		"--hosts a,b":                            "no majority",
		"--add-node d --provers 3":               "--provers cannot be used with --add-node",
		"--treasury " + mistyped:                 "checksum",
		"--vanguards " + mistyped:                "checksum",
		"--treasury " + protocol.Address{}.Hex(): "zero address",
		"--anchor-block 3600":                    "--anchor-root",
		"--window 7d --fallback-window 1d":       "fallback_window",
		"--governor-threshold 4":                 "governor_threshold",
	} {
		output := runFailingArbiter(t, strings.Fields("init --dir prod "+arguments)...)
		assert.Contains(t, output, expected)
	}
}

// operatorSlots gives each deployment on three hosts four cores. It has over 20 processes with the race detector.
var operatorSlots = make(chan struct{}, max(1, runtime.NumCPU()/4))

// newOperator marks the test as parallel. It also returns the command that creates its deployment.
func newOperator(t *testing.T) (*operator, string) {
	t.Parallel()
	operatorSlots <- struct{}{}
	t.Cleanup(func() { <-operatorSlots })
	return newSerialOperator(t)
}

// newSerialOperator is for a test that runs alone, or whose timeouts are already running, so that it can't wait.
func newSerialOperator(t *testing.T) (*operator, string) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux routes all of 127.0.0.0/8")
	}
	devnettest.GetBinary(t) // The build does not count against the timeout.
	portOwner := devnettest.OpenDevnet(t, newQuickOptions())
	ctx, cancel := context.WithTimeout(t.Context(), 3*hangTimeout)
	t.Cleanup(cancel)
	o := &operator{harness: harness{t: t, ctx: ctx}, directory: t.TempDir(), running: map[string]*devnet.Process{}}
	return o, fmt.Sprint("init --dir . --hosts 127.0.0.2,127.0.0.3,127.0.0.4 --base-port ", portOwner.BasePort,
		" --window 1s --epoch-interval 2s --blocks-per-epoch 20 --blocks-per-segment 5 --proof-cost 10ms --hold 0s")
}

func installDeployment(t *testing.T) *operator {
	o, initCommand := newOperator(t)
	o.runCommand(initCommand)
	o.reloadManifest()
	o.startInstances(func(instance *deployment.Instance) bool { return !isAgentInstance(instance) })
	require.NoError(t, o.running["node-1"].WaitUntilReady(o.ctx))
	o.runCommand("apply --network .")
	o.startInstances(isAgentInstance)
	o.waitUntilReady()
	return o
}

func isAgentInstance(instance *deployment.Instance) bool {
	return instance.Service == deployment.Proposer || instance.Service == deployment.Prover
}

func (o *operator) newCommand(line string) *exec.Cmd {
	command := newArbiterCommand(o.t, strings.Fields(line)...)
	command.Dir = o.directory
	command.Env = append(os.Environ(), fmt.Sprint("ARBITER_TIMEOUT=", hangTimeout))
	command.Env = append(command.Env, o.environment...)
	return command
}

// runCommand runs arbiter in the deployment's directory, and returns its standard output and standard error.
func (o *operator) runCommand(line string) string {
	o.t.Helper()
	output, err := o.newCommand(line).CombinedOutput()
	if err != nil && o.sendPrintedCall != nil && o.sendPrintedCall(string(output)) {
		output, err = o.newCommand(line).CombinedOutput()
	}
	require.NoError(o.t, err, "arbiter %s: %s", line, output)
	return string(output)
}

func (o *operator) reloadManifest() {
	attached, err := devnet.Attach(o.directory)
	require.NoError(o.t, err)
	o.t.Cleanup(attached.Client.Close)
	o.Devnet = attached
	if o.Chain != nil {
		return // network.toml does not publish the nodes of an existing chain.
	}
	o.rollup, err = connect.NewRollupClient(
		o.GetNetwork().GetRollupURLs(), o.GetEndpoints().ArbiterCA, &o.Domain.Genesis)
	require.NoError(o.t, err)
	o.t.Cleanup(o.rollup.Close)
}

// startInstances starts the selected instances that have never run.
func (o *operator) startInstances(isSelected func(*deployment.Instance) bool) {
	manifest, err := deployment.Load(o.directory)
	require.NoError(o.t, err)
	for _, instance := range manifest.Instances {
		if o.running[instance.Name] == nil && isSelected(instance) {
			o.running[instance.Name] = startInstance(o.t, instance)
		}
	}
}

func startInstance(t *testing.T, instance *deployment.Instance) *devnet.Process {
	binary := devnettest.GetBinary(t)
	process := devnet.NewProcess(instance, binary, string(instance.Service), "--config", instance.GetConfigPath())
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		devnettest.CheckLogs(t, process)
		assert.NoError(t, process.Stop())
	})
	return process
}

func (o *operator) waitUntil(condition func() bool) {
	o.t.Helper()
	require.NoError(o.t, service.WaitUntil(o.ctx, 100*time.Millisecond, func() error {
		if !condition() {
			return errors.New("the condition does not hold")
		}
		return nil
	}))
}

func (o *operator) waitUntilReady() {
	manifest, err := deployment.Load(o.directory)
	require.NoError(o.t, err)
	for _, instance := range manifest.Instances {
		process := o.running[instance.Name]
		if process == nil {
			continue
		}
		if isAgentInstance(instance) {
			o.restartUntilBonded(process)
		}
		require.NoError(o.t, process.WaitUntilReady(o.ctx))
	}
}

// restartUntilBonded does what systemd does for an agent that exits for lack of a bond.
func (o *operator) restartUntilBonded(agent *devnet.Process) {
	o.waitUntil(func() bool {
		account, err := o.Client.GetAccount(o.ctx, agent.Signer)
		return err == nil && !account.Balance.IsZero()
	})
	if agent.WaitUntilReady(o.ctx) != nil && !agent.IsRunning() {
		require.NoError(o.t, agent.Start())
	}
}

func (o *operator) destroyHost(host string) {
	for name, process := range o.running {
		if process.Host == host {
			process.Kill()
			devnettest.CheckLogs(o.t, process)
			require.NoError(o.t, os.RemoveAll(process.GetDataDirectory()))
			delete(o.running, name)
		}
	}
}

// followSteps runs the commands in the output of arbiter init, and returns their number.
func (o *operator) followSteps(output string) (commandCount int) {
	commandCount = o.runSteps(output)
	o.waitUntilReady()
	return commandCount
}

// runSteps is followSteps without the wait for readiness.
func (o *operator) runSteps(output string) (commandCount int) {
	for line := range strings.Lines(output) {
		switch program, arguments, _ := strings.Cut(strings.TrimSpace(line), " "); program {
		case "arbiter":
			o.runCommand(arguments)
		case "install_host":
			o.installHost(arguments, output)
		default:
			continue
		}
		commandCount++
	}
	return commandCount
}

// installHost does what deploy/systemd/install does. output is that of arbiter init, which lists the updated files.
func (o *operator) installHost(host, output string) {
	for _, process := range o.running {
		if process.Host != host || !strings.Contains(output, "/"+process.Name+"/") {
			continue
		}
		require.NoError(o.t, process.Stop())
		require.NoError(o.t, process.Start())
		if process.Service == deployment.Node {
			require.NoError(o.t, process.WaitUntilReady(o.ctx))
		}
	}
	o.startInstances(func(instance *deployment.Instance) bool { return instance.Host == host })
}

func (o *operator) startAttack() (stop func()) {
	ctx, cancel := context.WithCancel(o.ctx)
	rollup := o.rollup
	options := adversary.SybilOptions{Arbiter: o.Client, Custodian: o.Custodian}
	options.GetCheckpoints = func(ctx context.Context, epoch protocol.Uint64) ([]protocol.Hash, error) {
		epochs, err := rollup.GetCheckpoints(ctx, epoch, 1)
		return slices.Concat(epochs...), err
	}
	var attack sync.WaitGroup
	attack.Go(func() { adversary.RunSybil(ctx, options) })
	return func() {
		cancel()
		attack.Wait()
	}
}

func (o *operator) connectUser() *withdrawal.Client {
	network, err := config.LoadNetwork(o.directory)
	require.NoError(o.t, err)
	user, err := withdrawal.Connect(o.ctx, network)
	require.NoError(o.t, err)
	o.t.Cleanup(user.Close)
	return user
}

func (o *operator) startWithdrawal() protocol.Hash {
	o.t.Helper()
	signer, err := o.GetAdminKey(deployment.UserKey).Load()
	require.NoError(o.t, err)
	status, err := o.connectUser().Start(o.ctx, signer,
		withdrawal.StartOptions{Target: operatorPayee, Value: protocol.NewAmount(1)})
	require.NoError(o.t, err)
	require.NotContains(o.t, o.withdrawals, status.Hash)
	o.withdrawals = append(o.withdrawals, status.Hash)
	return status.Hash
}

func (o *operator) claimWithdrawal(hash protocol.Hash) {
	o.t.Helper()
	o.runCommand("withdrawal claim --network . --wait " + hash.Hex())
}

func (o *operator) waitForAutomaticRelease(hash protocol.Hash) {
	o.t.Helper()
	o.waitUntil(func() bool {
		release, err := o.Client.GetRelease(o.ctx, hash)
		return err == nil && release != nil
	})
}

func (o *operator) requireEachReleasedOnce() {
	releases, err := client.CollectItems(o.ctx, o.Client.GetReleases, 0)
	require.NoError(o.t, err)
	var releasedHashes []protocol.Hash
	for _, release := range releases {
		releasedHashes = append(releasedHashes, release.WithdrawalHash)
	}
	require.ElementsMatch(o.t, o.withdrawals, releasedHashes)
	for _, hash := range o.withdrawals {
		_, err := o.connectUser().Claim(o.ctx, hash)
		assert.Equal(o.t, protocol.ReasonAlreadyReleased, protocol.GetReason(err), "%v", err)
	}
	for _, url := range o.GetNetwork().GetBridgeURLs() {
		connection, err := bridge.NewClient(url)
		require.NoError(o.t, err)
		o.waitUntil(func() bool {
			balance, err := connection.GetBalance(o.ctx, operatorPayee)
			return err == nil && balance == protocol.NewAmount(uint64(len(o.withdrawals)))
		})
	}
}
