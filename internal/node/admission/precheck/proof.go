package precheck

import (
	"slices"
	"time"

	"arbiter/internal/node/admission/cost"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// maxViewCost bounds the time for which a check of targets delays the state machine.
const maxViewCost = cost.MaxJob / 2

// verifyProof sets Cosigners, so that the state machine recovers no signature under its lock. A validity proof that
// the state already answers with its first result or with invalid_receipt gets that answer without any recovery.
// Every other rejection ranks after invalid_receipt.
func (c *candidate) verifyProof() {
	c.Cosigners = nil
	if c.ProveFault != nil {
		c.verifyReceipts([]protocol.Receipt{c.ProveFault.Receipt})
		return
	}
	isAnswered := c.answerEarly(func(machine *tournament.Machine) tournament.Outcome {
		presumed := c.Command
		presumed.Cosigners = machine.GetRules().Parameters.Executors
		if len(presumed.Cosigners) == 0 {
			return tournament.Outcome{}
		}
		return machine.Check(presumed)
	})
	if !isAnswered {
		c.verifyReceipts(c.ProveValidity.Receipts)
	}
}

// answerEarly reports whether check ends the verification with an error, a retry or invalid_receipt.
func (c *candidate) answerEarly(check func(*tournament.Machine) tournament.Outcome) bool {
	var outcome tournament.Outcome
	err := c.checker.replica.ViewMachine(func(machine *tournament.Machine) { outcome = check(machine) })
	switch {
	case err != nil:
		c.fail(err)
	case outcome.IsRetry:
		c.answerRetry(outcome, c.verifyProof)
	case protocol.GetReason(outcome.Err) == protocol.ReasonInvalidReceipt:
		c.confirmRejection(outcome.Err, c.verifyProof)
	default:
		return false
	}
	return true
}

// verifyReceipts works in short jobs and stops at the first receipt that no executor has signed. The others are
// cached, so a sender without an executor's key causes one recovery per check, however long the proof is.
func (c *candidate) verifyReceipts(receipts []protocol.Receipt) {
	var spent time.Duration
	for ; len(receipts) > 0 && spent < cost.MaxJob; receipts = receipts[1:] {
		signer, isCached := c.checker.receiptSigners.Get(receipts[0])
		var err error
		if !isCached {
			spent += cost.Signature
			c.charge(cost.Signature)
			signer, err = c.checker.domain.RecoverReceiptSigner(&receipts[0])
		}
		if err != nil {
			c.fail(err)
			return
		}
		if !c.addReceiptSigner(signer) {
			return
		}
		c.checker.receiptSigners.Add(receipts[0], signer)
	}
	if len(receipts) > 0 {
		c.schedule(cost.Request, func() { c.verifyReceipts(receipts) })
	} else {
		c.checkState()
	}
}

// addReceiptSigner returns false if the signer is no executor, in which case the verification has ended.
func (c *candidate) addReceiptSigner(signer protocol.Address) bool {
	if slices.Contains(c.Cosigners, signer) {
		return true
	}
	c.Cosigners = append(c.Cosigners, signer)
	if slices.Contains(c.checker.getRules().Parameters.Executors, signer) {
		return true // checkState repeats this check.
	}
	return !c.answerEarly(func(machine *tournament.Machine) tournament.Outcome {
		return machine.Check(c.Command) // A retry gets its first result even after its executor's revocation.
	})
}

// checkTargets looks for one target that the fault proof convicts, in one job per chunk of targets.
func (c *candidate) checkTargets(targets []protocol.Hash) {
	targetCost := cost.EstimateClaimRead(c.checker.domain.SegmentCount())
	chunkLength := min(len(targets), max(1, int(maxViewCost/targetCost)))
	c.charge(cost.Multiply(chunkLength, targetCost))
	contradicted, err := c.filterTargets(targets[:chunkLength])
	if err != nil {
		c.fail(err)
		return
	}
	chunk := c.Command
	chunk.Submission = &protocol.Submission{
		Sender: c.Sender, ProveFault: &protocol.ProveFault{Receipt: c.ProveFault.Receipt, Targets: contradicted},
	}
	switch rejection := c.tryAdmit(chunk); {
	case rejection == nil:
	case protocol.GetReason(rejection) == protocol.ReasonNoFault && chunkLength < len(targets):
		c.schedule(cost.StoreRead, func() { c.checkPendingTargets(targets[chunkLength:]) })
	default:
		c.confirmRejection(rejection, c.checkState)
	}
}

// checkPendingTargets is checkTargets for the targets that are pending claims. It finds those in memory, so a list that
// is padded with other hashes costs no reads of the store.
func (c *candidate) checkPendingTargets(targets []protocol.Hash) {
	c.charge(cost.Multiply(len(targets)*len(protocol.Hash{}), cost.RawByte))
	err := c.checker.replica.ViewMachine(func(machine *tournament.Machine) {
		targets = machine.FilterPendingClaims(c.ProveFault.Receipt.Epoch, targets)
	})
	if err != nil {
		c.fail(err)
		return
	}
	c.checkTargets(targets)
}

// comparison holds all that decides whether a receipt contradicts a claim, because a claim's ID covers its checkpoints.
type comparison struct {
	claimID, preRoot, postRoot protocol.Hash
	segment                    protocol.Uint64
}

// filterTargets drops the targets that the receipt contradicts under no parent. It reads their checkpoints outside a
// view, so a padded list does not delay the state machine.
func (c *candidate) filterTargets(targets []protocol.Hash) (contradicted []protocol.Hash, err error) {
	receipt := &c.ProveFault.Receipt
	err = c.checker.replica.ReadArchive(func(archive tournament.Archive) {
		for _, id := range targets {
			key := comparison{id, receipt.PreRoot, receipt.PostRoot, receipt.Segment}
			if c.checker.uncontradicted.Contains(key) {
				continue
			}
			if checkpoints := archive.GetCheckpoints(id); receipt.Contradicts(receipt.PreRoot, checkpoints) {
				contradicted = append(contradicted, id)
			} else if checkpoints != nil { // A claim that is absent may arrive later.
				c.checker.uncontradicted.Add(key, struct{}{})
			}
		}
	})
	return contradicted, err
}
