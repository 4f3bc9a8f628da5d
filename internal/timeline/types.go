// Package timeline explains where the wall-clock time of an epoch went. It has the JSON types of the public routes, and
// the analysis, which has no I/O or clock. Package node/recorder collects and serves the records.
//
// Every time is in Unix milliseconds of the recording replica's clock. Every list is non-nil in a response.
package timeline

// The routes on a replica's public port.
const (
	// TimelinesPath returns a list of Summary. With "/EPOCH" appended, it returns a Timeline.
	TimelinesPath = "/v1/timelines"
	// FleetPath returns a Fleet.
	FleetPath = "/v1/fleet"
	// OutagesPath returns a list of each Outage that has not ended.
	OutagesPath = "/v1/outages"
)

// FinalizerStatusPath is the route on a finalizer's status_listen that returns a FinalizerStatus.
const FinalizerStatusPath = "/v1/status"

// FinalizerStatus is a finalizer's answer to a replica.
type FinalizerStatus struct {
	// PaidEpoch is the last epoch up to which L1 has paid every withdrawal that the finalizer selects, apart from those
	// whose payment fails.
	PaidEpoch uint64 `json:"paidEpoch"`
	// CanPay is set while the finalizer is ready and the portal is not paused.
	CanPay bool `json:"canPay"`
}

// PhaseName identifies a phase of an epoch.
type PhaseName string

// The phases, in their order. Each starts when the previous one ends, except that PhaseProofs overlaps others.
const (
	// PhaseBlocks ends with the epoch's last block, and starts with that of the previous epoch.
	PhaseBlocks       PhaseName = "blocks"
	PhaseFinalization PhaseName = "finalization"
	PhaseSeal         PhaseName = "seal"
	// PhaseProposal ends with the first proposal.
	PhaseProposal PhaseName = "proposal"
	// PhaseWindow ends at the deadline of the claim that resolves, or with an earlier resolution.
	PhaseWindow PhaseName = "window"
	// PhaseProofs spans the epoch's tasks.
	PhaseProofs      PhaseName = "proofs"
	PhaseResolution  PhaseName = "resolution"
	PhaseCertificate PhaseName = "certificate"
	// PhaseBridge ends when a bridge accepts the root. A deployment with a portal has PhaseL1 instead.
	PhaseBridge PhaseName = "bridge"
	PhaseL1     PhaseName = "l1"
	PhaseHold   PhaseName = "hold"
	// PhasePayment ends with the last payment of the epoch's withdrawals, by a bridge or a finalizer.
	PhasePayment PhaseName = "payment"
)

// Interval is a period. One that has not ended has IsOpen, and the time of the response as its end.
type Interval struct {
	StartUnixMs int64 `json:"startUnixMs"`
	EndUnixMs   int64 `json:"endUnixMs"`
	IsOpen      bool  `json:"open,omitzero"`
}

// Phase is a phase that has started.
type Phase struct {
	Name PhaseName `json:"name"`
	Interval
	// DelayMs is the part of the phase that counts toward the epoch's delay.
	DelayMs int64 `json:"delayMs"`
}

// CauseKind is a reason for a delay.
type CauseKind string

// The causes. docs/reference/timeline.md defines each.
const (
	// CauseNone is the cause of an epoch that is not late.
	CauseNone CauseKind = "none"

	CauseRollupOutage   CauseKind = "rollup_outage"
	CauseLostMajority   CauseKind = "lost_majority"
	CauseExecutorOutage CauseKind = "executor_outage"
	CauseBridgeOutage   CauseKind = "bridge_outage"
	CauseL1Outage       CauseKind = "l1_outage"

	CauseSlowWorker  CauseKind = "slow_worker"
	CauseTooFewSlots CauseKind = "too_few_slots"
	CauseSlowData    CauseKind = "slow_data"
	CauseComputation CauseKind = "computation"
	CauseProver      CauseKind = "prover"

	CauseSlowRollup   CauseKind = "slow_rollup"
	CauseFinalization CauseKind = "finalization"
	CauseSealer       CauseKind = "sealer"
	CauseProposer     CauseKind = "proposer"
	CauseEarlierEpoch CauseKind = "earlier_epoch"
	CauseRootCheck    CauseKind = "root_check"
	CauseBridge       CauseKind = "bridge"
	CauseStuckRelayer CauseKind = "stuck_relayer"

	CauseStuckFinalizer CauseKind = "stuck_finalizer"
)

// Cause is the part of an epoch's delay that has one reason.
type Cause struct {
	Kind CauseKind `json:"kind"`
	// Machine names the responsible processes, if they are known. A worker's name is its own claim.
	Machine    string `json:"machine,omitzero"`
	DurationMs int64  `json:"durationMs"`
}

// Summary is the result of one epoch's analysis.
type Summary struct {
	Epoch uint64 `json:"epoch"`
	// DelayMs is the sum of the phases' delays.
	DelayMs int64 `json:"delayMs"`
	// Cause is the largest cause of a late epoch, and otherwise has CauseNone.
	Cause Cause `json:"cause"`
	// CriticalPath says the same in one sentence.
	CriticalPath string `json:"criticalPath"`
	// IsComplete is set once the last phase has ended, apart from a portal's hold, which can have no delay.
	IsComplete bool `json:"complete"`
}

// Timeline is everything that a replica has recorded about one epoch.
type Timeline struct {
	Summary
	// Replica is the name of the recording replica.
	Replica string  `json:"replica"`
	Phases  []Phase `json:"phases"`
	// Causes add up to DelayMs. The largest is first.
	Causes []Cause `json:"causes"`
	// Outages are those that overlap the phases.
	Outages []Outage `json:"outages"`
	Proofs  []Proof  `json:"proofs"`
	// Tasks are in the order of their ends. OmittedTaskCount counts those that were dropped at a size limit.
	Tasks            []Task `json:"tasks"`
	OmittedTaskCount int    `json:"omittedTasks"`
}

// Service is a kind of process that a replica observes.
type Service string

// The services.
const (
	// ServiceRollup is down while no rollup node answers, or the chain's head does not advance.
	ServiceRollup Service = "rollup"
	// ServiceMajority is down while the replica reaches no majority of the voters.
	ServiceMajority Service = "majority"
	// ServiceExecutors is down while no executor answers, and ServiceExecutor is each one that does not.
	ServiceExecutors Service = "executors"
	ServiceExecutor  Service = "executor"
	ServiceBridge    Service = "bridge"
	ServiceL1        Service = "l1"
	// ServiceRelayer is down while L1 has lacked a resolved root for ten blocks.
	ServiceRelayer Service = "relayer"
	// ServiceFinalizer is down while no finalizer answers with FinalizerStatus.CanPay.
	ServiceFinalizer Service = "finalizer"
	// ServiceRecorder is the recording replica itself.
	ServiceRecorder Service = "recorder"
)

// Outage is a period in which a service was down. It is a gap in the records of that service.
type Outage struct {
	Service Service `json:"service"`
	// Machine names the processes that were down, if they are known.
	Machine string `json:"machine,omitzero"`
	Interval
	// Description is a clause such as "no rollup node answered".
	Description string `json:"description"`
}

// Proof spans the tasks of one segment, from when the first was ready.
type Proof struct {
	Segment uint32 `json:"segment"`
	Interval
	TaskCount int   `json:"tasks"`
	CPUTimeMs int64 `json:"cpuMs"`
}

// Task is a tasklog.Record. A worker's tasks are its own claims.
type Task struct {
	Segment    uint32 `json:"segment"`
	Kind       string `json:"kind"`
	FirstBlock uint64 `json:"firstBlock"`
	LastBlock  uint64 `json:"lastBlock"`
	Machine    string `json:"machine"`
	// The task waited for a slot from ReadyUnixMs, and for its data from StartUnixMs until DataUnixMs.
	ReadyUnixMs int64  `json:"readyUnixMs"`
	StartUnixMs int64  `json:"startUnixMs"`
	DataUnixMs  int64  `json:"dataUnixMs"`
	EndUnixMs   int64  `json:"endUnixMs"`
	CPUTimeMs   int64  `json:"cpuMs"`
	Outcome     string `json:"outcome"`
	// IsCritical marks the chain of tasks that ended last.
	IsCritical bool `json:"critical,omitzero"`
}

// SlotCounts divides slots by their use.
type SlotCounts struct {
	SlotCount      int `json:"slots"`
	ComputingCount int `json:"computing"`
	// WaitingCount slots have a task that waits for its data or for a core.
	WaitingCount int `json:"waiting"`
	IdleCount    int `json:"idle"`
}

// Machine is an executor or a worker.
type Machine struct {
	Name       string `json:"name"`
	IsExecutor bool   `json:"executor,omitzero"`
	SlotCounts
	// Speed is the share of a core that its tasks have recently got.
	Speed float64 `json:"speed"`
	State string  `json:"state"`
}

// The values of Machine.State.
const (
	StateActive    = "active"
	StateSilent    = "silent"
	StatePenalized = "penalized"
	// StateUnreachable is that of an executor that no answering executor knows.
	StateUnreachable = "unreachable"
)

// Fleet is the latest state of the executors and their workers. ExecutorCount is 0 if the replica knows no executor.
type Fleet struct {
	TimeUnixMs int64 `json:"timeUnixMs"`
	SlotCounts
	ExecutorCount int `json:"executors"`
	WorkerCount   int `json:"workers"`
	// InactiveCount counts the machines whose state is not StateActive.
	InactiveCount int `json:"inactive"`
	// BacklogCPUMs is the CPU time that the executors' jobs still need.
	BacklogCPUMs int64 `json:"backlogCpuMs"`
	// BacklogEndUnixMs is when the active slots would finish it, or 0 without a backlog or without such slots.
	BacklogEndUnixMs int64 `json:"backlogEndUnixMs"`
	// Machines has the executors and then the workers, each in the order of their names.
	Machines []Machine `json:"machines"`
}
