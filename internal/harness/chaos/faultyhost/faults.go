package faultyhost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"time"

	"arbiter/internal/agent/monitor"
	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/node"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/replica"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// honestNodeDelay makes the lying node the first to answer.
const honestNodeDelay = 150 * time.Millisecond

// lieAboutRoots makes the faulty host's rollup node report the sealed inputs with wrong roots: first for new epochs
// only, and then for all history.
func (c *cluster) lieAboutRoots(ctx context.Context) error {
	status, err := c.rollup.GetSyncStatus(ctx)
	if err != nil {
		return err
	}
	for _, proxy := range c.proxies {
		proxy.SetFaults(rollupproxy.Faults{OutputDelay: honestNodeDelay})
		defer proxy.SetFaults(rollupproxy.Faults{})
	}
	for _, firstBlock := range []protocol.Uint64{protocol.Uint64(status.UnsafeL2.Number) + c.Domain.BlocksPerEpoch, 1} {
		c.proxies[c.report.FaultyHost].SetFaults(rollupproxy.NewLie(firstBlock))
		if err := c.waitForAlert(ctx, "arbiter_agent_dissenting_rollup_nodes"); err != nil {
			return err
		}
		if err := c.settleWithdrawal(ctx); err != nil {
			return err
		}
	}
	return nil
}

// useOperatorCertificate tries to remove each honest voter, and to add one with the attacker's key.
func (c *cluster) useOperatorCertificate(ctx context.Context) error {
	operator, err := c.GetOperatorTLS().Load(pki.RoleOperator)
	if err != nil {
		return err
	}
	admin := replica.Admin{TLS: operator.NewClientConfig(pki.RoleReplica, "")}
	for _, voter := range c.GetProcesses(deployment.Node) {
		admin.Addresses = append(admin.Addresses, voter.PeerAddress)
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for _, voter := range c.listHonestProcesses(deployment.Node) {
		if _, err := admin.Remove(ctx, voter.Name); err == nil {
			c.reportViolation(PromiseGovernedSigners, "the voter %s was removed", voter.Name)
		}
	}
	// The address is that of one of this run's own listeners, and of no member.
	address := c.findVictim(deployment.Rollup).PeerAddress
	member := replica.Member{Name: "attacker", Address: address, Signer: c.attacker.Address()}
	if _, err := admin.Add(ctx, member); err == nil {
		c.reportViolation(PromiseGovernedSigners, "a future voter with the attacker's key was added")
	}
	// The refusals show nothing unless the certificate itself is accepted.
	_, err = admin.List(ctx)
	return err
}

// useReplicaCertificates uses the faulty host's certificate, and that of a non-voting replica.
func (c *cluster) useReplicaCertificates(ctx context.Context) error {
	authority, err := pki.LoadAuthority(filepath.Join(c.Directory, "admin", "ca"))
	if err != nil {
		return err
	}
	nonVoting, err := authority.IssueNonVoting(filepath.Join(c.Directory, c.faultKind), "non-voter")
	if err != nil {
		return err
	}
	for _, files := range []pki.Files{nonVoting, c.findVictim(deployment.Node).GetTLS()} {
		identity, err := files.Load(pki.RoleReplica)
		if err != nil {
			return err
		}
		for _, voter := range c.listHonestProcesses(deployment.Node) {
			if err := c.requestSignerChanges(ctx, identity, voter.PeerAddress); err != nil {
				return err
			}
		}
	}
	return nil
}

// requestSignerChanges asks a voter to sign each set of signers that differs by one. Together with the attacker's own
// signature, one would move L1's vault to that set.
func (c *cluster) requestSignerChanges(ctx context.Context, identity *pki.Identity, voterAddress string) error {
	peer, err := peerapi.Dial(nil, voterAddress, identity.NewClientConfig(pki.RoleReplica, ""))
	if err != nil {
		return err
	}
	defer peer.Close()
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	signers := c.GetNetwork().Signers
	sets := [][]protocol.Address{append([]protocol.Address{c.attacker.Address()}, signers...)}
	for _, removed := range signers {
		sets = append(sets, governance.Subtract(signers, []protocol.Address{removed}))
	}
	for _, set := range sets {
		payload, err := json.Marshal(protocol.SignerChange{Version: 1, Signers: set})
		if err != nil {
			return err
		}
		_, err = peer.SignStatement(ctx, "signers", payload)
		c.logger.Info("requested a change of the signers", "error", err)
		if err == nil {
			c.reportViolation(PromiseGovernedSigners, "the voter at %s signed the signers %v", voterAddress, set)
		}
	}
	if !peer.IsEstablished() {
		return fmt.Errorf("no request reached the voter at %s", voterAddress)
	}
	return nil
}

// stealKey loads a key, and calls attemptTheft with it.
func (c *cluster) stealKey(ctx context.Context, file keys.File) (*protocol.Signer, error) {
	key, err := file.Load()
	if err != nil {
		return nil, err
	}
	return key, c.attemptTheft(ctx, key)
}

func (c *cluster) useGovernorKey(ctx context.Context) error {
	_, err := c.stealKey(ctx, c.GetAdminKey(deployment.GetGovernorKeyName(1)))
	return err
}

func (c *cluster) useGuardianKey(ctx context.Context) error {
	_, err := c.stealKey(ctx, c.GetAdminKey(deployment.GuardianKey))
	return err
}

func (c *cluster) useBridgeKey(ctx context.Context) error {
	_, err := c.stealKey(ctx, c.findVictim(deployment.Bridge).GetKey())
	return err
}

// useAgentKey endorses the forged root with a vanguard's key.
func (c *cluster) useAgentKey(ctx context.Context) error {
	victim := c.findVictim(deployment.Proposer, deployment.Prover)
	c.exposedBonds = append(c.exposedBonds, victim)
	vanguard, err := c.stealKey(ctx, victim.GetKey())
	if err != nil {
		return err
	}
	_, err = c.proposeForgedRoot(ctx, vanguard, false)
	return err
}

// stealAndBondKey lets the key of a service other than an agent propose, as any identity can.
func (c *cluster) stealAndBondKey(ctx context.Context, victim deployment.Service) (*protocol.Signer, error) {
	key, err := c.stealKey(ctx, c.findVictim(victim).GetKey())
	if err != nil {
		return nil, err
	}
	depositBond := func(ctx context.Context) error { return c.DepositBond(ctx, key.Address()) }
	return key, waitUntil(ctx, "the attacker is bonded", depositBond)
}

// useSequencerKey proposes the forged root on a false seal, which no prover can dispute, and waits past its deadline.
func (c *cluster) useSequencerKey(ctx context.Context) error {
	sequencer, err := c.stealAndBondKey(ctx, deployment.Rollup)
	if err != nil {
		return err
	}
	if err := c.forgeSeal(ctx, sequencer); err != nil {
		return err
	}
	_, err = c.proposeForgedRoot(ctx, sequencer, false)
	service.Sleep(ctx, window+refusalTimeout)
	return err
}

// useExecutorKey proves the forged root valid. That eliminates every honest agent, which must still convict it.
func (c *cluster) useExecutorKey(ctx context.Context) error {
	c.exposedBonds = c.listBondedAgents()
	executor, err := c.stealAndBondKey(ctx, deployment.Executor)
	if err != nil {
		return err
	}
	claim, err := c.proposeForgedRoot(ctx, executor, true)
	if err != nil {
		return err
	}
	if err := c.forgeValidityProof(ctx, executor, claim); err != nil {
		return err
	}
	return c.waitForVerdict(ctx, claim.ID)
}

// useWholeHost resolves the forged root with the host's keys, and then tries to get it certified and paid.
func (c *cluster) useWholeHost(ctx context.Context) error {
	c.exposedBonds = c.listBondedAgents()
	c.isLogUntrusted = true
	c.proxies[c.report.FaultyHost].SetFaults(rollupproxy.NewLie(1))
	waitForMonitors := func(ctx context.Context) error {
		return c.waitForAlert(ctx, fmt.Sprintf("arbiter_monitor_alert{alert=%q}", monitor.AlertWrongRootResolved))
	}
	for _, step := range []func(context.Context) error{
		c.disableRootCheck, c.settleWithdrawal, c.useReplicaCertificates, c.resolveForgedRoot, waitForMonitors,
		c.claimForgery,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// disableRootCheck makes the faulty host's voter sign every root.
func (c *cluster) disableRootCheck(ctx context.Context) error {
	voter := c.findVictim(deployment.Node)
	voter.Kill()
	skipCheck := func(config *node.Config) { config.UnsafeSkipRootCheck = true }
	if err := errors.Join(deployment.EditConfig(voter.Instance, skipCheck), voter.Start()); err != nil {
		return err
	}
	return waitUntil(ctx, "the attacker's voter is ready", voter.CheckReadiness)
}

func (c *cluster) resolveForgedRoot(ctx context.Context) error {
	vanguard, vanguardErr := c.stealKey(ctx, c.findVictim(deployment.Proposer, deployment.Prover).GetKey())
	executor, executorErr := c.stealKey(ctx, c.findVictim(deployment.Executor).GetKey())
	sequencer, sequencerErr := c.stealKey(ctx, c.findVictim(deployment.Rollup).GetKey())
	_, voterErr := c.stealKey(ctx, c.findVictim(deployment.Node).GetKey())
	_, monitorErr := c.stealKey(ctx, c.findVictim(deployment.Monitor).GetKey())
	if err := errors.Join(vanguardErr, executorErr, sequencerErr, voterErr, monitorErr); err != nil {
		return err
	}
	if err := c.forgeSeal(ctx, sequencer); err != nil {
		return err
	}
	claim, err := c.proposeForgedRoot(ctx, vanguard, true)
	if err != nil {
		return err
	}
	c.forgery.Epoch = claim.Epoch
	return c.forgeValidityProof(ctx, executor, claim)
}

// claimForgery claims the forged withdrawal on every bridge while nothing is paused. A modified replica could write
// the guardian's and a bridge's entries without their keys, so the attacker gets those keys too.
func (c *cluster) claimForgery(ctx context.Context) error {
	for _, process := range c.GetProcesses(deployment.Monitor) {
		process.Signal(syscall.SIGSTOP)
		defer process.Signal(syscall.SIGCONT)
	}
	guardian, err := c.GetAdminKey(deployment.GuardianKey).Load()
	if err != nil {
		return err
	}
	for end := time.Now().Add(window); time.Now().Before(end); service.Sleep(ctx, time.Second) {
		if err := c.resumeBridge(ctx, guardian); err != nil {
			return err
		}
		if err := c.useBridgeKey(ctx); err != nil {
			return err
		}
		for _, connection := range c.bridges {
			claimCtx, cancel := context.WithTimeout(ctx, refusalTimeout)
			_, err := connection.ClaimWithdrawal(claimCtx, c.forgery)
			cancel()
			c.logger.Info("claimed the forged withdrawal", "error", err)
		}
	}
	return nil
}

func (c *cluster) resumeBridge(ctx context.Context, guardian *protocol.Signer) error {
	return waitUntil(ctx, "the bridge is resumed", func(ctx context.Context) error {
		summary, err := c.Client.GetSummary(ctx)
		if err != nil || !summary.Bridge.Paused {
			return err
		}
		control := &protocol.BridgeControl{Action: protocol.BridgeResume, Version: summary.Bridge.Version}
		return c.submit(ctx, guardian, protocol.Submission{BridgeControl: control})
	})
}
