package history

import (
	"slices"

	"arbiter/protocol"
)

func (c *checker) indexReference(reference *Reference) {
	if earlier := c.references[reference.Epoch]; earlier != nil && !slices.Equal(earlier, reference.Checkpoints) {
		c.reportViolation(PromiseRollupDurability, "the rollup served %s after the checkpoints %v",
			formatJSON(reference), earlier)
	}
	c.references[reference.Epoch] = reference.Checkpoints
}

// checkRoots compares the roots that clients saw with the model's, and the model's claims with the rollup's.
func (c *checker) checkRoots() {
	var expected []protocol.Root
	for _, resolved := range c.model.resolved {
		expected = append(expected, protocol.Root{
			Epoch:         resolved.epoch,
			Root:          resolved.getRoot(),
			ClaimID:       resolved.id,
			L2BlockNumber: c.domain.EpochEndBlock(resolved.epoch),
		})
		switch correct := c.references[resolved.epoch]; {
		case resolved.epoch == 0:
		case correct == nil:
			c.reportViolation(
				PromiseCompleteHistory,
				"the rollup's checkpoints of epoch %d were not read",
				resolved.epoch,
			)
		case !slices.Equal(resolved.checkpoints, correct):
			c.reportViolation(PromiseCorrectRoot, "epoch %d resolved with checkpoints %v, but the rollup has %v",
				resolved.epoch, resolved.checkpoints, correct)
		}
	}
	compareMultisets(c, PromiseOneRoot, c.roots.listValues(), expected)
}

// checkServedRoots compares the roots that clients saw with the rollup's, also if the model could not replay them.
func (c *checker) checkServedRoots() {
	for _, root := range c.roots.listValues() {
		if correct := c.references[root.Epoch]; len(correct) > 0 && root.Root != correct[len(correct)-1] {
			c.reportViolation(PromiseCorrectRoot, "a client got %s, but the rollup's root is %s",
				formatJSON(root), correct[len(correct)-1])
		}
	}
}

// checkReceipts compares what the executors have signed with the rollup's checkpoints, whatever became of it.
func (c *checker) checkReceipts() {
	c.report.Receipts = len(c.receipts)
	for _, receipt := range c.receipts {
		if correct := c.references[receipt.Epoch]; receipt.Segment >= protocol.Uint64(len(correct)) {
			c.reportViolation(PromiseCompleteHistory, "the checkpoint for %s was not read", formatJSON(receipt))
		} else if receipt.PostRoot != correct[receipt.Segment] {
			c.reportViolation(PromiseCorrectRoot, "an executor signed %s, but the rollup's checkpoint is %s",
				formatJSON(receipt), correct[receipt.Segment])
		}
	}
}

// checkReleases compares the list of releases with the model's, and requires that only a guardian pauses the bridge.
// The monitors and the bridges pause it for a wrong root or a lost entry, each of which is a violation too.
func (c *checker) checkReleases() {
	compareMultisets(c, PromiseReleasedOnce, c.releases.listValues(), c.model.releases)
	releasedTargets := map[protocol.Address]bool{}
	for _, release := range c.model.releases {
		withdrawal := c.getTrace(release.Target).acknowledgement
		if withdrawal == nil || withdrawal.Value != release.Value || releasedTargets[release.Target] {
			c.reportViolation(PromiseReleasedOnce, "%s matches no unreleased withdrawal", formatJSON(release))
		}
		releasedTargets[release.Target] = true
	}
	for _, result := range c.results.listValues() {
		control := c.writes[result.ID].BridgeControl
		if control != nil && control.Action == protocol.BridgePause &&
			!slices.Contains(c.domain.Guardians, result.Sender) {
			c.reportViolation(PromiseNoFalsePause, "%s paused the bridge: %s", result.Sender, formatJSON(control))
		}
	}
}

// checkRuleVersion requires that no client sees the rule version rise while a member lacks the next one.
func (c *checker) checkRuleVersion() {
	for _, period := range c.periods[PeriodOldReplica] {
		for _, event := range c.events.items {
			if event.value.RuleVersion > max(1, c.domain.RuleVersion) && event.firstSeen < period.End {
				c.reportViolation(PromiseRuleVersion, "%s was seen at %s, but a member lacked that version until %s",
					formatJSON(event.value), event.firstSeen, period.End)
			}
		}
	}
}

// checkLedgerLists compares the deposits, payouts and eliminations with the model's. The rules do not order the
// entries that one submission causes, nor choose among an identity's faulty claims.
func (c *checker) checkLedgerLists() {
	deposits := c.deposits.listValues()
	for index, deposit := range deposits {
		deposits[index] = deposit.WithoutSignature()
	}
	compareMultisets(c, PromiseConservation, deposits, c.model.deposits)

	payouts := c.payouts.listValues()
	for index := range payouts {
		payouts[index].Number = 0
	}
	compareMultisets(c, PromisePayouts, payouts, c.model.payouts)

	eliminations := c.eliminations.listValues()
	for index, elimination := range eliminations {
		if slices.Contains(c.header.HonestAccounts, elimination.Account) {
			c.reportViolation(PromiseHonestBond, "an honest account was eliminated: %s", formatJSON(elimination))
		}
		eliminations[index].Number = 0
		eliminations[index].ClaimID = protocol.Hash{}
	}
	compareMultisets(c, PromisePayouts, eliminations, c.model.eliminations)
}
