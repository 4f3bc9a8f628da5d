package history

import (
	"slices"

	"arbiter/protocol"
)

// checkRoots compares the roots that clients saw with the model's, and the model's claims with the rollup's.
func (c *checker) checkRoots() {
	var expected []protocol.Root
	for _, resolved := range c.model.resolved {
		expected = append(expected, protocol.Root{
			Epoch: resolved.epoch, Root: resolved.getRoot(), ClaimID: resolved.id, L2BlockNumber: c.domain.EpochEndBlock(resolved.epoch),
		})
		if correct := c.references[resolved.epoch]; resolved.epoch > 0 && !slices.Equal(resolved.checkpoints, correct) {
			c.reportViolation(PromiseCorrectRoot, "epoch %d resolved with checkpoints %v, but the rollup has %v", resolved.epoch, resolved.checkpoints, correct)
		}
	}
	compareMultisets(c, PromiseOneRoot, c.roots.listValues(), expected)
}

// checkLedgerLists compares the deposits, payouts and eliminations with the model's. The rules do not order the
// entries that one submission causes, nor choose among an identity's faulty claims.
func (c *checker) checkLedgerLists() {
	compareMultisets(c, PromiseConservation, c.deposits.listValues(), c.model.deposits)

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
		eliminations[index].Number, eliminations[index].ClaimID = 0, protocol.Hash{}
	}
	compareMultisets(c, PromisePayouts, eliminations, c.model.eliminations)
}
