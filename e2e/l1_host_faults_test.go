//go:build faults

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/finalizer"
	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

var hostFaultSeed = flag.Uint64("host-fault-seed", 1, "seed of TestL1PaysOnceWhileHostsAndWorkersFail")

// firstGroupID is the group of the first fault target's processes. A firewall rule cuts a target off by its group.
const firstGroupID = 61000

// hostFaultRun is three hosts with a portal, two finalizers, two workers and an archive.
type hostFaultRun struct {
	*upgrader
	l1      *l1Harness
	random  *rand.Rand
	targets [][]*devnet.Process
	start   time.Time

	archiveURL string
	user       *protocol.Signer

	// mutex guards record while the load runs.
	mutex  sync.Mutex
	record hostFaultRecord
	// transactions holds the signed withdrawals by nonce.
	transactions []*types.Transaction
	bondOwners   []*protocol.Signer
}

// The test needs root, nft and setpriv, and must run under scripts/isolate, because it changes the firewall.
func TestL1PaysOnceWhileHostsAndWorkersFail(t *testing.T) {
	r := startHostFaultRun(t)
	portalBalance, err := r.l1.contracts.GetPortalBalance(r.ctx)
	require.NoError(t, err)

	stopLoad := r.startLoad()
	r.injectEachFault()
	r.record.DestroyedAt = time.Since(r.start)
	r.killProcesses()
	stopLoad()
	r.restoreFromArchive()
	stopLoad = r.startLoad()
	r.injectEachFault()
	stopLoad()

	r.finishPayments()
	r.readFinalState(portalBalance)
	assert.Empty(t, r.record.listViolations())
	r.record.requireMutationsAreCaught(t)
	r.requireUnharmed()
	r.l1.waitForL1()
	violations, err := r.l1.contracts.AuditVault(r.ctx, r.Client)
	require.NoError(t, err)
	require.Empty(t, violations)
	r.runCommand("audit --network . --strict")
	summary := r.getSummary()
	t.Logf("%d reads, %d acknowledged submissions, %d withdrawals, %d bonds, %d epochs, %d eliminations",
		len(r.record.Reads), len(r.record.Writes), len(r.transactions), len(r.bondOwners), summary.ResolvedEpoch,
		summary.Ledger.EliminatedCount)
}

func startHostFaultRun(t *testing.T) *hostFaultRun {
	gethBinary := l1test.GetGethBinary(t)
	u := &upgrader{oldBinary: devnettest.GetBinary(t)}
	u.operator, u.initCommand = newSerialOperator(t)
	r := &hostFaultRun{
		upgrader: u, random: rand.New(rand.NewPCG(*hostFaultSeed, 0)), start: time.Now(),
		archiveURL: "file://" + t.TempDir(),
	}
	u.initCommand += " --archive-url " + r.archiveURL
	r.l1 = u.deployToL1(geth.Node{Binary: gethBinary, Directory: t.TempDir()}, nil)
	var err error
	r.user, err = u.GetAdminKey(deployment.UserKey).Load()
	require.NoError(t, err)
	u.runCommand("init --dir . --add-finalizer 127.0.0.2")
	u.runCommand("init --dir . --add-finalizer 127.0.0.3")
	u.killProcesses()
	chain := u.L1
	u.attachProcesses()
	u.L1 = chain
	for _, instance := range u.GetInstances(deployment.Finalizer) {
		r.l1.sendAsUser(l1.Call{To: instance.Signer, Value: protocol.NewAmount(10e18)})
		require.NoError(t, deployment.EditConfig(instance, func(c *finalizer.Config) {
			c.MinValue, c.PollInterval = config.Amount{}, config.Duration(quickL1Schedule.Interval)
		}))
	}
	for _, replica := range u.GetProcesses(deployment.Node) {
		isOther := func(process *devnet.Process) bool { return process.Host != replica.Host }
		r.targets = append(r.targets, slices.DeleteFunc(slices.Clone(u.Processes), isOther))
	}
	for range 2 {
		worker, err := u.AddWorker(4)
		require.NoError(t, err)
		worker.Command[0] = u.oldBinary
		t.Cleanup(worker.Kill)
		r.targets = append(r.targets, []*devnet.Process{worker})
	}
	for index, target := range r.targets {
		for _, process := range target {
			process.Command = slices.Insert(process.Command, 0,
				"setpriv", "--clear-groups", "--regid", fmt.Sprint(firstGroupID+index))
		}
		r.startTarget(target)
	}
	r.waitForRecovery()
	return r
}

func (r *hostFaultRun) startTarget(target []*devnet.Process) {
	for _, process := range target {
		require.NoError(r.t, process.Start())
	}
}

// waitForRecovery fails if a process has exited by itself.
func (r *hostFaultRun) waitForRecovery() {
	for _, process := range r.Processes {
		require.NoError(r.t, process.WaitUntilReady(r.ctx))
	}
	require.NoError(r.t, r.WaitForWorkers(r.ctx, r.Workers))
}

// injectEachFault applies each kind to a host and a worker at once, and requires a new root before it ends the fault.
func (r *hostFaultRun) injectEachFault() {
	kinds := []string{"kill", "pause", "slow", "cut", "wipe"}
	for _, index := range r.random.Perm(len(kinds)) {
		host, worker := r.random.IntN(3), 3+r.random.IntN(2)
		faultStart := time.Since(r.start)
		endHostFault, endWorkerFault := r.beginFault(kinds[index], host), r.beginFault(kinds[index], worker)
		time.Sleep(time.Duration(3000+r.random.IntN(3000)) * time.Millisecond)
		r.waitForRootAfter(r.getSummary().ResolvedEpoch)
		endHostFault()
		endWorkerFault()
		faultEnd := time.Since(r.start)
		r.waitForRecovery()
		r.t.Logf("%s of host %d from %.1f s to %.1f s, recovered at %.1f s", kinds[index], host,
			faultStart.Seconds(), faultEnd.Seconds(), time.Since(r.start).Seconds())
	}
}

func (r *hostFaultRun) waitForRootAfter(epoch protocol.Uint64) {
	r.waitUntil(func() bool {
		root, _ := r.Client.GetRoot(r.ctx, epoch+1)
		return root != nil
	})
}

func (r *hostFaultRun) beginFault(kind string, targetIndex int) (end func()) {
	target := r.targets[targetIndex]
	sendSignal := func(signal syscall.Signal) {
		for _, process := range target {
			process.Signal(signal)
		}
	}
	switch kind {
	case "pause":
		sendSignal(syscall.SIGSTOP)
		return func() { sendSignal(syscall.SIGCONT) }
	case "slow":
		return r.startLoops(func(context.Context) {
			sendSignal(syscall.SIGSTOP)
			time.Sleep(280 * time.Millisecond)
			sendSignal(syscall.SIGCONT)
			time.Sleep(20 * time.Millisecond)
		})
	case "cut":
		table := fmt.Sprint("ip cut", targetIndex)
		r.changeFirewall(fmt.Sprintf(
			"table %s { chain output { type filter hook output priority 0; meta skgid %d drop; }; }",
			table, firstGroupID+targetIndex))
		return func() { r.changeFirewall("delete table " + table) }
	}
	sendSignal(syscall.SIGKILL)
	for _, process := range target {
		process.Kill()
		if kind == "wipe" {
			r.wipeData(process)
		}
	}
	return func() { r.startTarget(target) }
}

func (r *hostFaultRun) changeFirewall(command string) {
	output, err := exec.CommandContext(r.ctx, "nft", command).CombinedOutput()
	require.NoError(r.t, err, "%s", output)
}

// restoreFromArchive follows the runbook of a restore with a vault. Every process is stopped.
func (r *hostFaultRun) restoreFromArchive() {
	for _, process := range r.GetProcesses(deployment.Node, deployment.Bridge) {
		r.wipeData(process)
	}
	var steps []string
	for line := range strings.Lines(r.runCommand("init --dir . --replace-signers")) {
		if arguments, isCommand := strings.CutPrefix(strings.TrimSpace(line), "arbiter "); isCommand {
			steps = append(steps, arguments)
		}
	}
	require.Len(r.t, steps, 4)
	r.runCommand(steps[0])
	r.t.Log(r.runCommand(strings.Replace(steps[1], "arbiter.backup", r.archiveURL, 1)))
	r.installRestoredDirectories()
	r.record.RestoredAt = time.Since(r.start)
	restored, err := devnet.Attach(r.directory)
	require.NoError(r.t, err)
	r.t.Cleanup(restored.Client.Close)
	r.Deployment, r.Client = restored.Deployment, restored.Client
	r.startTarget(r.Processes)
	progress, err := r.l1.contracts.GetProgress(r.ctx, nil)
	require.NoError(r.t, err)
	r.waitForRootAfter(protocol.Uint64(progress.NextEpoch))
	if isPaused, _ := r.l1.contracts.IsPaused(r.ctx); isPaused {
		r.t.Log("the portal is paused")
		r.runCommand(steps[2])
	}
	r.waitForRecovery()
}

// startLoops repeats each step in its own goroutine.
func (r *hostFaultRun) startLoops(steps ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var loops sync.WaitGroup
	for _, step := range steps {
		loops.Go(func() {
			for ctx.Err() == nil {
				step(ctx)
			}
		})
	}
	stop = func() {
		cancel()
		loops.Wait()
	}
	r.t.Cleanup(stop)
	return stop
}

func (r *hostFaultRun) addToRecord(add func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	add()
}

func (r *hostFaultRun) startLoad() (stop func()) {
	steps := []func(context.Context){r.sendWithdrawal, r.attackEpoch}
	for index := range 3 {
		wallet := r.newWallet()
		steps = append(steps, func(ctx context.Context) { r.readReplica(ctx, index) },
			func(ctx context.Context) { r.cycleBond(ctx, wallet) })
	}
	return r.startLoops(steps...)
}

func (r *hostFaultRun) newWallet() *l1.Wallet {
	wallet := r.L1.Client.NewWallet(protocol.GenerateSigner())
	r.l1.sendAsUser(l1.Call{To: wallet.Address(), Value: l1test.Ether})
	return wallet
}

func (r *hostFaultRun) readReplica(ctx context.Context, index int) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	read := summaryRead{Start: time.Since(r.start)}
	summary, err := r.Client.SingleAttempt(index).GetSummary(ctx)
	read.End, read.Summary = time.Since(r.start), summary
	if err == nil {
		r.addToRecord(func() { r.record.Reads = append(r.record.Reads, read) })
	}
	service.Sleep(ctx, 20*time.Millisecond)
}

func (r *hostFaultRun) submitAndRecord(ctx context.Context, signer *protocol.Signer, body protocol.Submission) error {
	result, err := r.Client.SignAndSubmit(ctx, signer, &body)
	if err == nil {
		write := acknowledgedWrite{End: time.Since(r.start), Result: result}
		r.addToRecord(func() { r.record.Writes = append(r.record.Writes, write) })
	}
	return err
}

// sendWithdrawal sends each transaction until a node acknowledges it. Only the finalizers take it to L1.
func (r *hostFaultRun) sendWithdrawal(ctx context.Context) {
	nonce := uint64(len(r.record.Withdrawals))
	if len(r.transactions) == len(r.record.Withdrawals) {
		r.transactions = append(r.transactions, opstack.SignWithdrawal(
			r.user, r.Domain.ChainID, protocol.Uint64(nonce), getFaultTarget(nonce), protocol.NewAmount(1000+nonce)))
	}
	_, err := r.rollup.SendWithdrawal(ctx, r.user.Address(), r.transactions[nonce])
	if err == nil {
		payment := l1Payment{Recipient: getFaultTarget(nonce), Expected: protocol.NewAmount(1000 + nonce)}
		r.record.Withdrawals = append(r.record.Withdrawals, payment)
	}
	service.Sleep(ctx, 250*time.Millisecond)
}

func getFaultTarget(nonce uint64) protocol.Address {
	return protocol.Address{0xfa, byte(nonce >> 8), byte(nonce)}
}

// attackEpoch bonds a new identity, which proposes a wrong claim.
func (r *hostFaultRun) attackEpoch(ctx context.Context) {
	attacker := protocol.GenerateSigner()
	_, err := r.L1.Client.NewWallet(r.l1.user).Send(r.ctx,
		r.l1.contracts.NewDepositCall(attacker.Address(), r.Domain.Bond))
	assert.NoError(r.t, err)
	checkpoints := make([]protocol.Hash, r.Domain.SegmentCount())
	checkpoints[0] = protocoltest.GenerateHash()
	_ = service.WaitUntil(ctx, 250*time.Millisecond, func() error {
		summary, err := r.Client.GetSummary(ctx)
		if err != nil {
			return err
		}
		proposal := &protocol.Propose{Parent: summary.ResolvedClaimID, Checkpoints: checkpoints}
		return r.submitAndRecord(ctx, attacker, protocol.Submission{Propose: proposal})
	})
	service.Sleep(ctx, time.Second)
}

func (r *hostFaultRun) cycleBond(ctx context.Context, wallet *l1.Wallet) {
	owner := protocol.GenerateSigner()
	_, err := wallet.Send(r.ctx, r.l1.contracts.NewDepositCall(owner.Address(), oneWei))
	assert.NoError(r.t, err)
	r.addToRecord(func() {
		r.bondOwners = append(r.bondOwners, owner)
		r.record.Bonds = append(r.record.Bonds, l1Payment{Recipient: owner.Address(), Expected: oneWei})
	})
	_ = r.withdrawAndClaim(ctx, wallet, owner)
}

// withdrawAndClaim withdraws every balance that the arbiter reports, so a repeated credit would be paid twice.
func (r *hostFaultRun) withdrawAndClaim(ctx context.Context, wallet *l1.Wallet, owner *protocol.Signer) error {
	return service.WaitUntil(ctx, 250*time.Millisecond, func() error {
		account, err := r.Client.GetAccount(ctx, owner.Address())
		if err != nil {
			return err
		} else if !account.Balance.IsZero() {
			withdrawal := protocol.Submission{Withdraw: &protocol.Withdraw{Version: account.Version}}
			return errors.Join(errors.New("the payout is not on L1"), r.submitAndRecord(ctx, owner, withdrawal))
		}
		_, _ = wallet.Send(r.ctx, r.l1.contracts.NewClaimCall(owner.Address()))
		balance, err := r.L1.Client.BalanceAt(ctx, owner.Address(), nil)
		if err == nil && balance.Sign() == 0 {
			return errors.New("the vault has not paid")
		}
		return err
	})
}

func (r *hostFaultRun) finishPayments() {
	for len(r.record.Withdrawals) < len(r.transactions) && r.ctx.Err() == nil {
		r.sendWithdrawal(r.ctx)
	}
	wallet := r.newWallet()
	for _, owner := range r.bondOwners {
		require.NoError(r.t, r.withdrawAndClaim(r.ctx, wallet, owner))
	}
	for _, payment := range r.record.Withdrawals {
		r.waitUntil(func() bool { return r.l1.getL1Balance(payment.Recipient).Sign() > 0 })
	}
}

func (r *hostFaultRun) readFinalState(initialPortalBalance protocol.Amount) {
	record := &r.record
	for _, payments := range [][]l1Payment{record.Withdrawals, record.Bonds} {
		for index, payment := range payments {
			payments[index].Paid = l1.ToAmount(r.l1.getL1Balance(payment.Recipient))
		}
	}
	record.PortalLoss = initialPortalBalance.Sub(l1.ToAmount(r.l1.getL1Balance(r.l1.contracts.Portal.Address)))
	results, err := client.CollectItems(r.ctx, r.Client.GetSubmissions, 1)
	require.NoError(r.t, err)
	record.Results = results
	for epoch := range r.getSummary().ResolvedEpoch {
		root, err := r.rollup.GetEpochRoot(r.ctx, epoch+1)
		require.NoError(r.t, err)
		record.RollupRoots = append(record.RollupRoots, root)
	}
	encoded, err := json.Marshal(record)
	require.NoError(r.t, err)
	require.NoError(r.t, os.WriteFile(r.t.ArtifactDir()+"/record.json", encoded, 0o600))
}
