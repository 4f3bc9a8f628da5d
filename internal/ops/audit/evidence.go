package audit

import (
	"context"
	"errors"
	"fmt"

	"arbiter/protocol"
)

// errUnverifiable marks evidence in which nothing is wrong, but for which the arbiter lacks some context.
var errUnverifiable = errors.New("incomplete evidence")

func (a *auditor) checkElimination(ctx context.Context, elimination protocol.Elimination) error {
	evidence, err := a.source.GetEvidence(ctx, elimination.Number)
	if err != nil {
		return err
	}
	verdict := a.verifyProposal(elimination, evidence)
	if verdict == nil {
		epoch, err := a.source.GetEpoch(ctx, elimination.Epoch)
		if err != nil {
			return err
		}
		parent, err := a.source.GetClaim(ctx, evidence.Proposal.Propose.Parent)
		if err != nil {
			return err
		}
		verdict = a.verifyProof(evidence, epoch.InputsRoot, parent)
	}
	if errors.Is(verdict, errUnverifiable) {
		a.addFinding(&a.Unverified, SubjectElimination, elimination.Number, verdict.Error())
	} else if verdict != nil {
		a.addViolationf(SubjectElimination, elimination.Number, "%v", verdict)
	}
	return nil
}

// verifyProposal checks that the eliminated account signed the cited claim.
func (a *auditor) verifyProposal(elimination protocol.Elimination, evidence *protocol.Evidence) error {
	switch {
	case evidence == nil && elimination.ClaimID == protocol.Hash{}:
		return fmt.Errorf("%w: it cites no claim, as when a restore inferred it from executed payouts", errUnverifiable)
	case evidence == nil:
		return errors.New("the arbiter has no evidence")
	case evidence.Elimination != elimination:
		return fmt.Errorf("the evidence is for %+v, but the list has %+v", evidence.Elimination, elimination)
	}
	proposal, err := a.domain.Identify(&evidence.Proposal)
	if err != nil {
		return err
	}
	if proposal.Propose == nil || proposal.Sender != elimination.Account || proposal.ClaimID != elimination.ClaimID {
		return fmt.Errorf("the evidence is not a proposal of claim %s by account %s", elimination.ClaimID, elimination.Account)
	}
	return a.domain.VerifySender(proposal)
}

// verifyProof checks that the receipts convict the proposal. inputsRoot and parent are nil if the arbiter lacks them.
func (a *auditor) verifyProof(evidence *protocol.Evidence, inputsRoot *protocol.Hash, parent *protocol.Claim) error {
	var receipts []protocol.Receipt
	switch {
	case evidence.Receipt != nil:
		receipts = []protocol.Receipt{*evidence.Receipt}
	case evidence.Validity != nil && len(evidence.Validity.Receipts) == a.domain.SegmentCount():
		receipts = evidence.Validity.Receipts
	default:
		return errors.New("the evidence has neither a receipt nor a complete validity proof")
	}
	for index := range receipts {
		if err := a.verifyReceipt(&receipts[index], &evidence.Elimination, inputsRoot); err != nil {
			return err
		}
	}
	parentRoot := receipts[0].PreRoot
	if parent != nil {
		if parentRoot = parent.Root; parent.Epoch+1 != evidence.Epoch {
			return fmt.Errorf("the claim is in epoch %d, but the proof is for epoch %d", parent.Epoch+1, evidence.Epoch)
		}
	}
	if err := verifyConflict(evidence, parentRoot); err != nil || parent != nil {
		return err
	}
	return fmt.Errorf("%w: the epoch and the root of the removed parent %s are no longer stored", errUnverifiable, evidence.Proposal.Propose.Parent)
}

func (a *auditor) verifyReceipt(receipt *protocol.Receipt, elimination *protocol.Elimination, inputsRoot *protocol.Hash) error {
	switch {
	case receipt.Epoch != elimination.Epoch:
		return fmt.Errorf("a receipt is for epoch %d, expected epoch %d", receipt.Epoch, elimination.Epoch)
	case receipt.Beneficiary != elimination.Beneficiary:
		return fmt.Errorf("a receipt names the beneficiary %s, but the reward went to %s", receipt.Beneficiary, elimination.Beneficiary)
	case inputsRoot == nil || receipt.InputsRoot != *inputsRoot:
		return fmt.Errorf("a receipt has inputsRoot %s, which is not the seal of epoch %d", receipt.InputsRoot, receipt.Epoch)
	}
	if _, isVerified := a.verifiedReceipts.Load(*receipt); isVerified {
		return nil
	}
	err := a.domain.VerifyReceipt(receipt)
	if err == nil {
		a.verifiedReceipts.Store(*receipt, nil)
	}
	return err
}

func verifyConflict(evidence *protocol.Evidence, parentRoot protocol.Hash) error {
	propose := evidence.Proposal.Propose
	if receipt := evidence.Receipt; receipt != nil {
		if !receipt.Contradicts(parentRoot, propose.Checkpoints) {
			return fmt.Errorf("the receipt for segment %d does not contradict claim %s", receipt.Segment, evidence.ClaimID)
		}
		return nil
	}
	if evidence.Validity.ClaimID == evidence.ClaimID {
		return fmt.Errorf("the validity proof is for the convicted claim %s itself", evidence.ClaimID)
	}
	return evidence.Validity.CheckChain(evidence.Epoch, propose.Parent, parentRoot)
}
