package history

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"arbiter/protocol"
)

// The methods that both the checker and the recording proxy interpret.
const (
	methodSubmit  = "arbiter_submit"
	methodGetRoot = "arbiter_getRoot"
)

func (call *Call) String() string {
	return fmt.Sprintf(
		"%s%.200s on %s from %s to %s, answered %.600s%s",
		call.Method,
		call.Params,
		call.Replica,
		call.Start,
		call.End,
		call.Result,
		call.Reason,
	)
}

// decodeParams decodes the positional parameters, and leaves the targets of missing ones unchanged.
func (call *Call) decodeParams(targets ...any) error {
	if call.Params == nil {
		return nil
	}
	return json.Unmarshal(call.Params, &targets)
}

type indexFunc func(*checker, *Call) error

// readIndexers holds the queries that the checker interprets. The others are only recorded.
var readIndexers = map[string]indexFunc{
	methodGetRoot:               decodeAndIndex((*checker).indexRoot),
	"arbiter_getStatus":         decodeAndIndex((*checker).indexStatus),
	"arbiter_getLedger":         decodeAndIndex((*checker).indexLedger),
	"arbiter_getSummary":        decodeAndIndex((*checker).indexSummary),
	"arbiter_getAccount":        decodeAndIndex((*checker).indexAccount),
	"arbiter_getClaim":          decodeAndIndex((*checker).indexClaim),
	"arbiter_getSubmission":     decodeAndIndex((*checker).indexSubmission),
	"arbiter_getRoots":          decodeAndIndex((*checker).indexRoots),
	"arbiter_getConfig":         decodeAndIndex((*checker).indexConfig),
	"arbiter_getReleases":       (*checker).indexReleases,
	"arbiter_getPackedReleases": (*checker).indexPackedReleases,
	"arbiter_getEvents": func(c *checker, call *Call) error {
		return c.events.indexPage(c, call, func(item protocol.Event) protocol.Uint64 { return item.Number }, nil)
	},
	"arbiter_getSubmissions": func(c *checker, call *Call) error {
		return c.results.indexPage(c, call, func(item protocol.Result) protocol.Uint64 { return item.Sequence },
			func() int { return int(c.model.sequence) })
	},
	"arbiter_getDeposits": func(c *checker, call *Call) error {
		return c.deposits.indexPage(c, call, func(item protocol.DepositRecord) protocol.Uint64 { return item.Number },
			func() int { return len(c.model.deposits) })
	},
	"arbiter_getPayouts": func(c *checker, call *Call) error {
		return c.payouts.indexPage(c, call, func(item protocol.Payout) protocol.Uint64 { return item.Number },
			func() int { return len(c.model.payouts) })
	},
	"arbiter_getEliminations": func(c *checker, call *Call) error {
		return c.eliminations.indexPage(c, call, func(item protocol.Elimination) protocol.Uint64 { return item.Number },
			func() int { return len(c.model.eliminations) })
	},
}

func decodeAndIndex[T any](index func(*checker, *Call, T) error) indexFunc {
	return func(c *checker, call *Call) error {
		var result T
		if err := json.Unmarshal(call.Result, &result); err != nil {
			return err
		}
		return index(c, call, result)
	}
}

func (c *checker) indexCall(call *Call) error {
	if call.Method == methodSubmit {
		return c.indexSubmit(call)
	}
	if index := readIndexers[call.Method]; index != nil && call.Result != nil {
		return index(c, call)
	}
	return nil
}

func (c *checker) addRead(call *Call, matchesModel func() bool) {
	c.addOperation(call, PromiseLinearizability, matchesModel)
}

func (c *checker) indexRoot(call *Call, root *protocol.Root) error {
	var selector string
	var seenEpoch *protocol.Uint64
	if err := call.decodeParams(&selector, &seenEpoch); err != nil {
		return err
	}
	if root != nil {
		c.observeRoot(*root, call.Replica, call.End)
	}
	switch {
	case selector != "latest":
		var epoch protocol.Uint64
		if err := epoch.UnmarshalText([]byte(selector)); err != nil {
			return err
		}
		c.addRead(call, func() bool {
			if root == nil {
				return epoch > c.model.getResolvedEpoch()
			}
			return root.Epoch == epoch && epoch <= c.model.getResolvedEpoch()
		})
	case seenEpoch == nil:
		c.addRead(call, func() bool { return root != nil && root.Epoch == c.model.getResolvedEpoch() })
	case root == nil || root.Epoch < *seenEpoch:
		c.reportViolation(PromiseMonotonicReads, "%s is older than the epoch that the client had seen", call)
	}
	return nil
}

func (c *checker) indexRoots(call *Call, page protocol.Page[protocol.Root]) error {
	var cursor protocol.Uint64
	err := call.decodeParams(&cursor)
	for index, root := range page.Items {
		if expected := cursor + protocol.Uint64(index); root.Epoch != expected {
			c.reportViolation(PromiseOneRoot, "%s has epoch %d, expected %d", call, root.Epoch, expected)
		}
		c.observeRoot(root, call.Replica, call.End)
	}
	return err
}

func (c *checker) indexStatus(call *Call, status protocol.Status) error {
	// A restored cluster counts its entries from 1.
	index := protocol.Uint64(c.countRestoresBefore(call.End))<<48 + status.AppliedIndex
	c.stateHashes.observeItem(c, index, status.StateHash, call.Replica, call.End)
	return nil
}

func (c *checker) checkConservation(call *Call, ledger protocol.Ledger) {
	if total, overflow := ledger.Held.Add(ledger.Paid); overflow || total != ledger.Deposited {
		c.reportViolation(PromiseConservation, "deposited is not held plus paid in %s", call)
	}
}

func (c *checker) indexLedger(call *Call, ledger protocol.Ledger) error {
	c.checkConservation(call, ledger)
	c.addRead(call, func() bool { return ledger == c.model.ledger })
	return nil
}

func (c *checker) indexSummary(call *Call, summary protocol.Summary) error {
	c.checkConservation(call, summary.Ledger)
	c.lastSummary = summary
	c.lastSummaryStart = call.Start
	c.addRead(call, func() bool {
		// Clients treat a configuration as current if it has the summary's version.
		rules, wasRead := c.rules.items[summary.ConfigVersion]
		if wasRead && !c.model.hasRules(rules.value) {
			return false
		}
		return summary == c.model.describeSummary(summary) && c.model.isCurrentAt(summary.NowMs)
	})
	return nil
}

// indexConfig records a local read, which may be old.
func (c *checker) indexConfig(call *Call, config protocol.Config) error {
	c.rules.observeItem(c, config.ConfigVersion, config.Rules, call.Replica, call.End)
	return nil
}

func (m *model) hasRules(rules protocol.Rules) bool {
	isEqualChange := func(actual protocol.GovernanceRecord, expected pendingChange) bool {
		return actual.Number == expected.number && actual.EffectiveMs == expected.effectiveMs
	}
	return rules.RuleVersion == m.ruleVersion && rules.GovernanceCount == m.governanceCount &&
		rules.RequiresEndorsement() == m.hasTwoWindows() &&
		slices.EqualFunc(rules.PendingChanges, m.pendingChanges, isEqualChange) &&
		slices.Equal(rules.RevokedKeys, m.revokedKeys) && rules.Parameters.Hash() == m.parameters.Hash()
}

func (c *checker) indexAccount(call *Call, actual protocol.Account) error {
	var address protocol.Address
	c.addRead(call, func() bool { return actual == c.model.describeAccount(address, actual) })
	return call.decodeParams(&address)
}

// indexClaim checks only whether a claim is pending, and a pending claim's state. Other records can be deleted.
func (c *checker) indexClaim(call *Call, actual *protocol.Claim) error {
	var id protocol.Hash
	c.addRead(call, func() bool {
		expected := c.model.claims[id]
		if actual == nil || actual.Status != protocol.StatusPending {
			return !expected.isPending()
		}
		return expected.isPending() && reflect.DeepEqual(*actual, expected.describePending(*actual))
	})
	return call.decodeParams(&id)
}

func (c *checker) indexSubmission(call *Call, result *protocol.Result) error {
	var id protocol.Hash
	if result != nil {
		c.results.observeItem(c, result.Sequence, *result, call.Replica, call.End)
	}
	c.addRead(call, func() bool { return (result != nil) == (c.model.results[id].Sequence != 0) })
	return call.decodeParams(&id)
}

// indexPage requires consecutive numbers from the cursor. If getModelLength is set, the end of the list is a
// linearizable read of its length.
func (l observedList[T]) indexPage(
	c *checker,
	call *Call,
	getNumber func(T) protocol.Uint64,
	getModelLength func() int,
) error {
	var cursor protocol.Uint64
	var page protocol.Page[T]
	if err := call.decodeParams(&cursor); err != nil {
		return err
	}
	if err := json.Unmarshal(call.Result, &page); err != nil {
		return err
	}
	next := max(cursor, 1)
	for _, item := range page.Items {
		if next < getNumber(item) && getNumber(item) <= l.skipGap(next) {
			next = getNumber(item)
		}
		if getNumber(item) != next {
			c.reportViolation(l.promise, "%s has %s %d, expected %d", call, l.itemName, getNumber(item), next)
		}
		l.observeItem(c, getNumber(item), item, call.Replica, call.End)
		l.paged[getNumber(item)] = true
		next++
	}
	if page.Next == nil && getModelLength != nil {
		c.addRead(call, func() bool {
			length := protocol.Uint64(getModelLength())
			return length >= next-1 && length < l.skipGap(next) || length < next && len(page.Items) == 0
		})
	}
	return nil
}
