package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"arbiter/protocol"
)

// errUnverifiable marks evidence in which nothing is wrong, but for which the arbiter lacks some context.
var errUnverifiable = errors.New("incomplete evidence")

func (a *auditor) checkElimination(ctx context.Context, elimination protocol.Elimination) error {
	evidence, err := a.source.GetEvidence(ctx, elimination.Number)
	if err != nil {
		return err
	}
	problem := a.verifyProposal(elimination, evidence)
	if problem == nil {
		epoch, err := a.source.GetEpoch(ctx, elimination.Epoch)
		if err != nil {
			return err
		}
		parent, err := a.source.GetClaim(ctx, evidence.Proposal.Propose.Parent)
		if err != nil {
			return err
		}
		problem = a.verifyProof(evidence, epoch.InputsRoot, parent)
	}
	if errors.Is(problem, errUnverifiable) {
		a.addFinding(&a.Unverified, SubjectElimination, elimination.Number, problem.Error())
	} else if problem != nil {
		a.addViolationf(SubjectElimination, elimination.Number, "%v", problem)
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
		return fmt.Errorf("the evidence is not a proposal of claim %s by account %s",
			elimination.ClaimID, elimination.Account)
	}
	return a.domain.VerifySignature(proposal)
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
	hasOtherSeal := inputsRoot == nil || *inputsRoot != receipts[0].InputsRoot
	isSealVoided := hasOtherSeal && a.hasVoidedSealsAfter(evidence.Sequence)
	if isSealVoided {
		inputsRoot = &receipts[0].InputsRoot
	}
	var executors []protocol.Address
	for index := range receipts {
		executor, err := a.verifyReceipt(&receipts[index], &evidence.Elimination, inputsRoot)
		if err != nil {
			return err
		}
		executors = protocol.AppendMissing(executors, executor)
	}
	parentRoot := receipts[0].PreRoot
	if parent != nil {
		parentRoot = parent.Root
		if parent.Epoch+1 != evidence.Epoch {
			return fmt.Errorf("the claim is in epoch %d, but the proof is for epoch %d", parent.Epoch+1, evidence.Epoch)
		}
	}
	if err := verifyConflict(evidence, parentRoot); err != nil {
		return err
	}
	if index := slices.IndexFunc(executors, a.isCompromised); index >= 0 {
		return fmt.Errorf("%w: executor %s was later revoked as compromised", errUnverifiable, executors[index])
	}
	if isSealVoided {
		return fmt.Errorf("%w: its receipts name a seal that a revocation has voided", errUnverifiable)
	}
	if parent == nil {
		return fmt.Errorf("%w: the epoch and the root of the removed parent %s are no longer stored",
			errUnverifiable, evidence.Proposal.Propose.Parent)
	}
	return nil
}

// verifyReceipt returns the receipt's signer, if that was an executor at the time of the elimination.
func (a *auditor) verifyReceipt(
	receipt *protocol.Receipt, elimination *protocol.Elimination, inputsRoot *protocol.Hash,
) (protocol.Address, error) {
	signer, err := a.recoverReceiptSigner(receipt)
	switch {
	case err != nil:
	case receipt.Epoch != elimination.Epoch:
		err = fmt.Errorf("a receipt is for epoch %d, expected epoch %d", receipt.Epoch, elimination.Epoch)
	case receipt.Beneficiary != elimination.Beneficiary:
		err = fmt.Errorf("a receipt names the beneficiary %s, but the reward went to %s",
			receipt.Beneficiary, elimination.Beneficiary)
	case inputsRoot == nil || receipt.InputsRoot != *inputsRoot:
		err = fmt.Errorf("a receipt has inputsRoot %s, which is not the seal of epoch %d",
			receipt.InputsRoot, receipt.Epoch)
	case !slices.Contains(a.getParameters(elimination.Sequence).Executors, signer):
		err = fmt.Errorf("a receipt is signed by %s, which was not an executor at sequence %d",
			signer, elimination.Sequence)
	}
	return signer, err
}

func (a *auditor) recoverReceiptSigner(receipt *protocol.Receipt) (protocol.Address, error) {
	if signer, isCached := a.receiptSigners.Load(*receipt); isCached {
		return signer.(protocol.Address), nil
	}
	signer, err := a.domain.RecoverReceiptSigner(receipt)
	if err == nil {
		a.receiptSigners.Store(*receipt, signer)
	}
	return signer, err
}

func verifyConflict(evidence *protocol.Evidence, parentRoot protocol.Hash) error {
	propose := evidence.Proposal.Propose
	if receipt := evidence.Receipt; receipt != nil {
		if !receipt.Contradicts(parentRoot, propose.Checkpoints) {
			return fmt.Errorf(
				"the receipt for segment %d does not contradict claim %s", receipt.Segment, evidence.ClaimID)
		}
		return nil
	}
	if evidence.Validity.ClaimID == evidence.ClaimID {
		return fmt.Errorf("the validity proof is for the convicted claim %s itself", evidence.ClaimID)
	}
	return evidence.Validity.CheckChain(evidence.Epoch, propose.Parent, parentRoot)
}
