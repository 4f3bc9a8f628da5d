package history

import (
	"maps"
	"slices"
	"time"

	"arbiter/protocol"
)

// Withdrawal is a rollup node's statement that a withdrawal is in its chain. Each withdrawal has a target of its own,
// which receives nothing else.
type Withdrawal struct {
	Node string `json:"node"`
	// Start is the first sending of the transaction, and End its acknowledgement. Both are zero if IsFinal is set.
	Start time.Duration `json:"start,omitzero"`
	End   time.Duration `json:"end,omitzero"`
	// IsFinal marks a look-up after the last fault. Hash and Block are then zero if the node lacks the withdrawal.
	IsFinal     bool             `json:"isFinal,omitzero"`
	Transaction protocol.Hash    `json:"transaction"`
	Target      protocol.Address `json:"target"`
	Value       protocol.Amount  `json:"value"`
	Hash        protocol.Hash    `json:"hash,omitzero"`
	Block       protocol.Uint64  `json:"block,omitzero"`
}

// BridgeClaim is one call of bridge_claimWithdrawal.
type BridgeClaim struct {
	Bridge string           `json:"bridge"`
	Start  time.Duration    `json:"start"`
	End    time.Duration    `json:"end"`
	Target protocol.Address `json:"target"`
	// ReleaseNumber is zero if the call failed.
	ReleaseNumber protocol.Uint64 `json:"releaseNumber,omitzero"`
	Error         string          `json:"error,omitzero"`
}

// BridgeBalance is the sum that a bridge has paid to the target of a withdrawal.
type BridgeBalance struct {
	Bridge  string           `json:"bridge"`
	Time    time.Duration    `json:"time"`
	Target  protocol.Address `json:"target"`
	Balance protocol.Amount  `json:"balance"`
	// IsFinal marks a read after the last fault and the last claim.
	IsFinal bool `json:"isFinal,omitzero"`
}

// withdrawalTrace holds the records of one target.
type withdrawalTrace struct {
	acknowledgement *Withdrawal
	inclusions      []*Withdrawal
	// releases holds the claims that succeeded.
	releases []*BridgeClaim
	balances []*BridgeBalance
}

func (c *checker) getTrace(target protocol.Address) *withdrawalTrace {
	if c.traces[target] == nil {
		c.traces[target] = new(withdrawalTrace)
	}
	return c.traces[target]
}

func (c *checker) indexWithdrawalRecord(record Record) {
	switch {
	case record.Withdrawal != nil && record.Withdrawal.IsFinal:
		trace := c.getTrace(record.Withdrawal.Target)
		trace.inclusions = append(trace.inclusions, record.Withdrawal)
	case record.Withdrawal != nil:
		c.getTrace(record.Withdrawal.Target).acknowledgement = record.Withdrawal
	case record.BridgeClaim != nil && record.BridgeClaim.ReleaseNumber != 0:
		trace := c.getTrace(record.BridgeClaim.Target)
		trace.releases = append(trace.releases, record.BridgeClaim)
	case record.BridgeBalance != nil:
		trace := c.getTrace(record.BridgeBalance.Target)
		trace.balances = append(trace.balances, record.BridgeBalance)
	}
}

// checkWithdrawals requires that each acknowledged withdrawal stays in the rollup and is paid exactly once, and that
// nothing else is paid.
func (c *checker) checkWithdrawals() {
	for _, target := range slices.SortedFunc(maps.Keys(c.traces), protocol.Address.Cmp) {
		trace := c.traces[target]
		if trace.acknowledgement != nil {
			c.checkInclusion(trace)
			c.checkPayment(trace)
			c.checkHold(trace)
		} else if len(trace.releases) > 0 {
			c.reportViolation(PromiseReleasedOnce, "no withdrawal was made for %s", formatJSON(trace.releases[0]))
		}
	}
}

func (c *checker) checkInclusion(trace *withdrawalTrace) {
	acknowledged := trace.acknowledgement
	for _, period := range c.periods[PeriodIsolated] {
		isWithinPeriod := period.Start <= acknowledged.Start && acknowledged.End <= period.End
		if isWithinPeriod && slices.Contains(period.Targets, acknowledged.Node) {
			c.reportViolation(PromiseRollupDurability, "%s was acknowledged by a node with no majority from %s to %s",
				formatJSON(acknowledged), period.Start, period.End)
		}
	}
	if len(trace.inclusions) == 0 {
		c.reportViolation(PromiseCompleteHistory, "no rollup node was asked again for %s", formatJSON(acknowledged))
	}
	for _, inclusion := range trace.inclusions {
		first := trace.inclusions[0]
		if inclusion.Block == 0 || inclusion.Value != acknowledged.Value {
			c.reportViolation(PromiseRollupDurability, "%s has lost %s", inclusion.Node, formatJSON(acknowledged))
		} else if inclusion.Block != first.Block || inclusion.Hash != first.Hash {
			c.reportViolation(PromiseRollupDurability, "%s differs from %s", formatJSON(inclusion), formatJSON(first))
		}
	}
}

func (c *checker) checkPayment(trace *withdrawalTrace) {
	value := trace.acknowledgement.Value
	if len(trace.releases) > 1 {
		c.reportViolation(PromiseReleasedOnce, "one withdrawal was released by each of %s", formatJSON(trace.releases))
	}
	hasFinalBalance := false
	for _, read := range trace.balances {
		hasFinalBalance = hasFinalBalance || read.IsFinal
		if read.Balance != value && (read.IsFinal || !read.Balance.IsZero()) {
			c.reportViolation(
				PromiseReleasedOnce,
				"the balance is %s, expected %s: %s",
				read.Balance,
				value,
				formatJSON(read),
			)
		}
	}
	if hasFinalBalance {
		c.report.ReleasedWithdrawals++
	} else {
		c.reportViolation(PromiseCompleteHistory, "no final balance was read for %s", formatJSON(trace.acknowledgement))
	}
}

// checkHold requires that no claim succeeds and no balance shows a payment before the hold has passed since any client
// first saw the earliest root that contains the withdrawal.
func (c *checker) checkHold(trace *withdrawalTrace) {
	if c.header.Hold == 0 || len(trace.inclusions) == 0 {
		return
	}
	epoch := c.domain.EpochOfBlock(trace.inclusions[0].Block)
	root, isSeen := c.roots.items[epoch]
	checkTime := func(paidAt time.Duration, record any) {
		if !isSeen || paidAt < root.firstSeen+c.header.Hold {
			c.reportViolation(PromiseHold, "%s shows a payment, but the root of epoch %d was first seen at %s",
				formatJSON(record), epoch, root.firstSeen)
		}
	}
	for _, claim := range trace.releases {
		checkTime(claim.End, claim)
	}
	for _, read := range trace.balances {
		if !read.Balance.IsZero() {
			checkTime(read.Time, read)
		}
	}
}
