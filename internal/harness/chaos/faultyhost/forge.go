package faultyhost

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"

	"arbiter/internal/agent"
	"arbiter/internal/bridge"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// ForgeWithdrawal returns a withdrawal to target, with its proof against an output root that contains nothing else.
func ForgeWithdrawal(target protocol.Address) (bridge.WithdrawalClaim, error) {
	claim := bridge.WithdrawalClaim{Withdrawal: opstack.Withdrawal{Target: target, Value: protocol.NewAmount(1e18)}}
	key := crypto.Keccak256(opstack.GetStorageSlot(claim.Withdrawal.Hash()).Bytes())
	storage := trie.NewEmpty(nil)
	storage.MustUpdate(key, []byte{1})
	claim.OutputRootProof.MessagePasserStorageRoot = storage.Hash()
	var nodes trienode.ProofList
	if err := storage.Prove(key, &nodes); err != nil {
		return claim, err
	}
	claim.WithdrawalProof = append(claim.WithdrawalProof, []byte(nodes[0]))
	return claim, nil
}

func (c *cluster) submit(ctx context.Context, sender *protocol.Signer, submission protocol.Submission) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	_, err := c.Client.SignAndSubmit(ctx, sender, &submission)
	return err
}

// attemptTheft signs each kind of submission that moves funds or changes the signers, whatever the role of key is.
// It ignores the answers, because checkPromises examines the effects.
func (c *cluster) attemptTheft(ctx context.Context, key *protocol.Signer) error {
	var summary protocol.Summary
	err := waitUntil(ctx, "the summary is read", func(ctx context.Context) (err error) {
		summary, err = c.Client.GetSummary(ctx)
		return err
	})
	if err != nil {
		return err
	}
	attacker := c.attacker.Address()
	action := protocol.Governance{
		Number:     summary.GovernanceCount + 1,
		SignerSets: []protocol.SignerSet{{Version: 1, Signers: []protocol.Address{attacker}}},
	}
	signature := key.SignDigest(c.Domain.HashGovernance(&action))
	action.Signatures = []protocol.Signature{signature, signature}

	proven := opstack.NewRelease(summary.ResolvedEpoch, c.forgery.Withdrawal, c.forgery.Proof)
	unproven := proven
	unproven.Proof = nil
	imported := unproven
	imported.Imported = true
	// An accepted import must not mark the forgery as spent, which would disarm the later faults.
	imported.WithdrawalHash = protocol.Hash{1}

	for _, submission := range []protocol.Submission{
		{Deposit: &protocol.Deposit{DepositID: protocol.Hash{1}, Account: attacker, Amount: c.Domain.Bond}},
		{Governance: &action}, {Release: &imported}, {Release: &unproven}, {Release: &proven},
	} {
		err := c.submit(ctx, key, submission)
		c.logger.Info("attempted a theft", "key", key, "error", err)
		if reason := protocol.GetReason(err); err != nil && (reason == "" || reason.IsRetryable()) {
			return err
		}
	}
	return nil
}

// proposeForgedRoot backs a claim of forgedRoot. It disputes the oldest unresolved epoch, or else the newest epoch
// whose parent is pending.
func (c *cluster) proposeForgedRoot(
	ctx context.Context, proposer *protocol.Signer, isOldestEpoch bool,
) (claim *agent.Claim, err error) {
	err = waitUntil(ctx, "the forged root is proposed", func(ctx context.Context) error {
		summary, err := c.Client.GetSummary(ctx)
		if err != nil {
			return err
		}
		chain := agent.NewChain(summary)
		for !isOldestEpoch && chain.LastEpoch+1 < summary.SealedEpoch {
			epochs, err := c.rollup.GetCheckpoints(ctx, chain.LastEpoch+1, 1)
			if err != nil {
				return err
			}
			chain.AppendEpoch(epochs[0])
		}
		epoch, err := c.Client.GetEpoch(ctx, chain.LastEpoch+1)
		if err != nil || epoch.InputsRoot == nil {
			return errors.Join(err, fmt.Errorf("epoch %d has no seal", chain.LastEpoch+1))
		}
		chain.AppendSealedEpoch(
			*epoch.InputsRoot, slices.Repeat([]protocol.Hash{c.forgedRoot}, c.Domain.SegmentCount()))
		claim = chain.FindClaim(chain.LastEpoch)
		proposal := &protocol.Propose{Parent: claim.Parent, Checkpoints: claim.Checkpoints}
		return c.submit(ctx, proposer, protocol.Submission{Propose: proposal})
	})
	return claim, err
}

func (c *cluster) forgeValidityProof(ctx context.Context, executor *protocol.Signer, claim *agent.Claim) error {
	proof := &protocol.ProveValidity{ClaimID: claim.ID}
	for segment := range protocol.Uint64(len(claim.Checkpoints)) {
		receipt := protocol.Receipt{
			Epoch: claim.Epoch, Segment: segment, InputsRoot: claim.InputsRoot,
			PreRoot: claim.GetPreRoot(segment), PostRoot: claim.Checkpoints[segment], Beneficiary: executor.Address(),
		}
		receipt.Signature = executor.SignDigest(c.Domain.HashReceipt(&receipt))
		proof.Receipts = append(proof.Receipts, receipt)
	}
	if err := c.submit(ctx, executor, protocol.Submission{ProveValidity: proof}); err != nil {
		return fmt.Errorf("forge a validity proof: %w", err)
	}
	return nil
}

// waitForVerdict returns once a claim has resolved or has been removed.
func (c *cluster) waitForVerdict(ctx context.Context, id protocol.Hash) error {
	return waitUntil(ctx, "the forged claim is decided", func(ctx context.Context) error {
		claim, err := c.Client.GetClaim(ctx, id)
		if claim != nil && claim.Status == protocol.StatusPending {
			return fmt.Errorf("claim %s is pending", id)
		}
		return err
	})
}

// forgeSeal seals the next epoch before the sequencer does, with inputs that no node has.
func (c *cluster) forgeSeal(ctx context.Context, sequencer *protocol.Signer) error {
	return waitUntil(ctx, "a false seal is accepted", func(ctx context.Context) error {
		summary, err := c.Client.GetSummary(ctx)
		if err != nil {
			return err
		}
		seal := &protocol.Seal{Epoch: summary.SealedEpoch + 1, InputsRoot: c.forgedRoot}
		return c.submit(ctx, sequencer, protocol.Submission{Seal: seal})
	})
}
