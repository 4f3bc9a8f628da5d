package junk

import (
	"math"
	"runtime"
	"slices"

	"arbiter/internal/harness/adversary"
	"arbiter/protocol"
)

// Target is the public state from which junk is derived.
type Target struct {
	// Receipts signs the receipts that an attacker could copy from accepted proofs.
	Receipts *adversary.ReceiptSigner
	// Prover is the honest prover, which forged submissions name as their sender.
	Prover protocol.Address
	// Attackers supply pending claims for target lists and queries.
	Attackers []*adversary.Attacker
	// Accepted holds at least one submission that has already taken effect.
	Accepted []*protocol.Submission
}

// builder creates junk that passes as many checks as possible before the one that it fails.
type builder struct {
	Target
	domain *protocol.Domain
	// receipts holds the true receipt of each segment.
	receipts []protocol.Receipt
	// paddedTargets has MaxTargets claims, pending ones if there are enough, none of which the last receipt convicts.
	paddedTargets []protocol.Hash
	// coreCount is the number of goroutines that build a corpus.
	coreCount int
}

func newBuilder(target Target, seed adversary.Seed) *builder {
	b := &builder{
		coreCount: runtime.GOMAXPROCS(0),
		Target:    target,
		domain:    target.Receipts.Domain,
		receipts:  target.Receipts.SignAllReceipts(target.Prover),
	}
	unconvicted := []protocol.Hash{target.Receipts.Correct.ID}
	for _, attacker := range target.Attackers {
		for index := range attacker.Proposals {
			if proposal := &attacker.Proposals[index]; proposal.GetFaultSegment() != len(b.receipts)-1 {
				unconvicted = append(unconvicted, proposal.ClaimID)
			}
		}
	}
	b.paddedTargets = seed.NewHashes(protocol.MaxTargets)
	copy(b.paddedTargets, unconvicted)
	return b
}

// BuildSubmissions returns one submission of each kind of junk that an unbonded key can sign.
func BuildSubmissions(target Target, seed adversary.Seed) (submissions []*protocol.Submission) {
	b := newBuilder(target, seed)
	for index, build := range []func(*protocol.Signer, adversary.Seed) *protocol.Submission{
		b.buildForgedProof, b.buildForgedReceipt, b.buildForgedSeal, b.buildForgedDeposit, b.buildUnbondedProposal,
		b.buildCopiedReceipt, b.buildPaddedProof, b.buildBadValidityProof, b.buildStaleWithdrawal,
		b.buildForgedGovernance, b.buildForgedRelease, b.buildForgedPause,
	} {
		submissions = append(submissions, build(seed.Derive(index).NewIdentity(), seed.Derive(index)))
	}
	return submissions
}

// buildForgedGovernance has the largest number of signatures, none of which is a governor's.
func (b *builder) buildForgedGovernance(sender *protocol.Signer, seed adversary.Seed) *protocol.Submission {
	action := &protocol.Governance{Number: 1, Change: new(b.domain.GetInitialParameters())}
	for _, signer := range seed.NewIdentities(protocol.MaxRoleSize) {
		action.Signatures = append(action.Signatures, signer.SignDigest(b.domain.HashGovernance(action)))
	}
	return b.signAs(sender, protocol.Submission{Governance: action})
}

func (b *builder) buildForgedRelease(sender *protocol.Signer, seed adversary.Seed) *protocol.Submission {
	release := &protocol.Release{WithdrawalHash: protocol.Hash(seed), Epoch: 1, Target: sender.Address()}
	return b.signAs(sender, protocol.Submission{Release: release})
}

func (b *builder) buildForgedPause(sender *protocol.Signer, _ adversary.Seed) *protocol.Submission {
	return b.signAs(sender, protocol.Submission{BridgeControl: &protocol.BridgeControl{Action: protocol.BridgePause}})
}

func (b *builder) getLastReceipt() protocol.Receipt { return b.receipts[len(b.receipts)-1] }

func (b *builder) signAs(sender *protocol.Signer, submission protocol.Submission) *protocol.Submission {
	return adversary.MustSign(b.domain, sender, submission).Submission
}

// forgeSender returns a submission whose signature is well-formed, so that only a key recovery exposes it.
func (b *builder) forgeSender(
	claimedSender protocol.Address, sender *protocol.Signer, submission protocol.Submission,
) *protocol.Submission {
	forged := b.signAs(sender, submission)
	forged.Sender = claimedSender
	return forged
}

func (b *builder) buildForgedProof(sender *protocol.Signer, seed adversary.Seed) *protocol.Submission {
	return b.forgeSender(b.Prover, sender, *b.buildForgedReceipt(sender, seed))
}

func (b *builder) buildForgedSeal(sender *protocol.Signer, seed adversary.Seed) *protocol.Submission {
	seal := &protocol.Seal{Epoch: b.Receipts.Correct.Epoch + 1, InputsRoot: protocol.Hash(seed)}
	return b.forgeSender(b.domain.Sequencer, sender, protocol.Submission{Seal: seal})
}

func (b *builder) buildForgedDeposit(sender *protocol.Signer, _ adversary.Seed) *protocol.Submission {
	return b.forgeSender(b.domain.Custodian, sender, *adversary.SignBond(b.domain, sender, sender.Address()))
}

// buildForgedReceipt would convict the correct claim if an executor had signed its receipt.
func (b *builder) buildForgedReceipt(sender *protocol.Signer, seed adversary.Seed) *protocol.Submission {
	receipt := b.getLastReceipt()
	receipt.PostRoot = protocol.Hash(seed)
	return b.signFaultProof(sender, receipt, b.Receipts.Correct.ID)
}

func (b *builder) buildCopiedReceipt(sender *protocol.Signer, _ adversary.Seed) *protocol.Submission {
	return b.signFaultProof(sender, b.getLastReceipt(), b.Receipts.Correct.ID)
}

func (b *builder) buildPaddedProof(sender *protocol.Signer, _ adversary.Seed) *protocol.Submission {
	return b.signFaultProof(sender, b.getLastReceipt(), b.paddedTargets...)
}

func (b *builder) signFaultProof(
	sender *protocol.Signer, receipt protocol.Receipt, targets ...protocol.Hash,
) *protocol.Submission {
	return b.signAs(sender, protocol.Submission{ProveFault: &protocol.ProveFault{Receipt: receipt, Targets: targets}})
}

// buildBadValidityProof proves the correct claim, except for the signature of the last receipt.
func (b *builder) buildBadValidityProof(sender *protocol.Signer, seed adversary.Seed) *protocol.Submission {
	receipts := slices.Clone(b.receipts)
	receipts[len(receipts)-1].Signature = sender.SignDigest(protocol.Hash(seed))
	return b.signAs(
		sender,
		protocol.Submission{ProveValidity: &protocol.ProveValidity{ClaimID: b.Receipts.Correct.ID, Receipts: receipts}},
	)
}

func (b *builder) buildUnbondedProposal(sender *protocol.Signer, seed adversary.Seed) *protocol.Submission {
	return b.signProposal(sender, seed, b.Receipts.Correct.Parent)
}

func (b *builder) buildOrphanProposal(sender *protocol.Signer, seed adversary.Seed) *protocol.Submission {
	return b.signProposal(sender, seed, protocol.Hash(seed))
}

func (b *builder) signProposal(
	sender *protocol.Signer, seed adversary.Seed, parent protocol.Hash,
) *protocol.Submission {
	return b.signAs(
		sender,
		protocol.Submission{Propose: &protocol.Propose{Parent: parent, Checkpoints: seed.NewHashes(len(b.receipts))}},
	)
}

func (b *builder) buildStaleWithdrawal(sender *protocol.Signer, seed adversary.Seed) *protocol.Submission {
	return b.signAs(
		sender,
		protocol.Submission{Withdraw: &protocol.Withdraw{Version: math.MaxUint64 - protocol.Uint64(seed[0])}},
	)
}

func (b *builder) buildReplay(_ *protocol.Signer, seed adversary.Seed) *protocol.Submission {
	return b.Accepted[seed.NewRandom().IntN(len(b.Accepted))]
}
