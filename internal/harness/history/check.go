package history

import (
	"cmp"
	"slices"
	"time"

	"arbiter/protocol"
)

// checker holds the indexed history and the model that replays it.
type checker struct {
	header          Header
	domain          *protocol.Domain
	model           *model
	report          Report
	violationCounts map[Promise]int

	periods    map[PeriodKind][]Period
	references map[protocol.Uint64][]protocol.Hash
	receipts   []Receipt
	writes     map[protocol.Hash]*write
	// acknowledged holds the acknowledged writes in the order of their first acknowledgement.
	acknowledged []*write
	// operations holds the calls that the replay has yet to linearize.
	operations []operation
	// latestTimeMs is the arbiter time that the replay is advancing to, which the model's state can't outlast.
	latestTimeMs protocol.Uint64
	traces       map[protocol.Address]*withdrawalTrace
	lists
	// sessions holds the number of the last delivery of each session.
	sessions  map[string]protocol.Uint64
	certified map[string]bool
	// lastSummary is the final state, from a call that started at lastSummaryStart.
	lastSummary      protocol.Summary
	lastSummaryStart time.Duration
	// restores are in the order of time. The model's events start at firstEventNumber, after the last replayed one.
	restores         []*restoreState
	firstEventNumber protocol.Uint64
}

func newChecker(header Header, domain *protocol.Domain) *checker {
	return &checker{
		header: header,
		domain: domain,
		model:  newModel(domain),
		lists:  newLists(),
		report: Report{
			Violations: []Violation{}, FaultsInjected: map[string]int{}, Rejections: map[protocol.Reason]int{},
			Margins: map[TimeCheck]Margin{}, MaxResumeMsByFault: map[string]int64{},
		},
		violationCounts: map[Promise]int{},
		periods:         map[PeriodKind][]Period{},
		references:      map[protocol.Uint64][]protocol.Hash{},
		writes:          map[protocol.Hash]*write{},
		traces:          map[protocol.Address]*withdrawalTrace{},
		sessions:        map[string]protocol.Uint64{},
		certified:       map[string]bool{},
	}
}

// Check tests a history against every promise. It returns an error only if the header's genesis is invalid.
func Check(history *History) (Report, error) {
	domain, err := protocol.NewDomain(history.Header.Genesis)
	if err != nil {
		return Report{}, err
	}
	c := newChecker(history.Header, domain)
	c.indexRestores(history.Records)
	c.indexRecords(history.Records)
	c.indexInternalCommands()
	c.checkDurability()
	c.checkMinorityRefusal()
	c.checkResumption()
	if c.checkCompleteness() && c.replaySubmissions() {
		c.checkRoots()
		c.checkLedgerLists()
		c.checkEvents(c.listEvents(c.firstEventNumber, c.lastSummary.EventCount), false)
		c.checkReleases()
		c.checkBatches()
		c.checkRuleVersion()
		c.checkDelays()
	}
	c.checkServedRoots()
	c.checkReceipts()
	c.checkWithdrawals()
	c.checkLoad()
	c.checkWindows()
	c.reportRestores()
	c.report.AcknowledgedWrites = len(c.acknowledged)
	c.report.ResolvedEpochs = int(c.model.getResolvedEpoch())
	c.report.Eliminations = len(c.model.eliminations)
	c.report.RuleVersion = int(c.model.ruleVersion)
	c.report.StarvedMs = measureOverlap(c.periods[PeriodStarved], 0, never).Milliseconds()
	loadTime := max(time.Second, measureOverlap(c.periods[PeriodLoad], 0, never))
	c.report.WritesPerSecond = int(float64(len(c.acknowledged)) / loadTime.Seconds())
	return c.report, nil
}

func (c *checker) indexRecords(records []Record) {
	var calls []*Call
	for _, record := range records {
		switch {
		case record.Call != nil:
			calls = append(calls, record.Call)
		case record.Delivery != nil:
			if !c.isLostEvent(record.Delivery) {
				c.indexDelivery(record.Delivery)
			}
		case record.Period != nil:
			c.periods[record.Period.Kind] = append(c.periods[record.Period.Kind], *record.Period)
		case record.Reference != nil:
			c.indexReference(record.Reference)
		case record.Receipt != nil:
			c.receipts = append(c.receipts, *record.Receipt)
		case record.WorkerTasks != nil:
			c.report.CorrectWorkerTasks += record.WorkerTasks.CorrectCount
			c.report.WrongWorkerTasks += record.WorkerTasks.WrongCount
		case record.Failure != "":
			c.reportViolation(PromiseRecovery, "%s", record.Failure)
		case record.Junk > 0:
			c.report.JunkSentPerMinute = record.Junk
		default:
			c.indexWithdrawalRecord(record)
		}
	}
	for _, period := range c.periods[PeriodFault] {
		c.report.FaultsInjected[period.Fault]++
	}
	slices.SortStableFunc(calls, func(a, b *Call) int { return cmp.Compare(a.End, b.End) })
	for _, call := range calls {
		var err error
		if restore := c.findLossWindow(call.End); restore != nil {
			err = c.indexCallInLossWindow(call, restore)
		} else {
			err = c.indexCall(call)
		}
		if err != nil {
			c.reportViolation(PromiseCompleteHistory, "cannot decode %s: %v", call, err)
		}
	}
}
