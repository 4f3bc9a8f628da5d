package bench

import (
	"arbiter/internal/harness/adversary/load"
	"arbiter/internal/harness/bench/timetable"
)

// Report is the result of a run. The package comment defines each field.
type Report struct {
	Violations              []string `json:"violations"`
	ResolvedEpochs          int      `json:"resolvedEpochs"`
	MaxExcessDelayMs        float64  `json:"maxExcessDelayMs"`
	MaxHonestAckMs          float64  `json:"maxHonestAckMs"`
	FaultProofsStarted      int      `json:"faultProofsStarted"`
	ValiditySegmentsStarted int      `json:"validitySegmentsStarted"`
	ProposalsAccepted       int      `json:"proposalsAccepted"`
	EliminatedIdentities    int      `json:"eliminatedIdentities"`
	JunkSentPerMinute       int      `json:"junkSentPerMinute"`
	JunkCommitted           int      `json:"junkCommitted"`
	ReplicaCPUSeconds       float64  `json:"replicaCpuSeconds"`
	ReplicaPeakRSSBytes     uint64   `json:"replicaPeakRssBytes"`

	FloorMs         float64 `json:"floorMs"`
	ProofCPUSeconds float64 `json:"proofCpuSeconds"`
	OriginBytes     uint64  `json:"originBytes"`
	LostHost        string  `json:"lostHost,omitzero"`

	SleepingWorkers          bool    `json:"sleepingWorkers,omitzero"`
	Workers                  int     `json:"workers,omitzero"`
	FleetSlots               int     `json:"fleetSlots,omitzero"`
	ReplacedWorkers          int     `json:"replacedWorkers,omitzero"`
	LateWorkersWithTask      int     `json:"lateWorkersWithTask,omitzero"`
	MedianStartToFirstTaskMs float64 `json:"medianStartToFirstTaskMs,omitzero"`
	MaxStartToFirstTaskMs    float64 `json:"maxStartToFirstTaskMs,omitzero"`
	WorkerPeakRSSBytes       uint64  `json:"workerPeakRssBytes,omitzero"`
	SchedulerCores           float64 `json:"schedulerCores,omitzero"`
	SchedulerPeakRSSBytes    uint64  `json:"schedulerPeakRssBytes,omitzero"`

	WithdrawalsPaid             int     `json:"withdrawalsPaid"`
	HoldToLastPaymentMs         float64 `json:"holdToLastPaymentMs"`
	WithdrawalsStartedPerSecond int     `json:"withdrawalsStartedPerSecond,omitzero"`
	RootsDuringPayment          int     `json:"rootsDuringPayment,omitzero"`
	MaxRootDelayDuringPaymentMs float64 `json:"maxRootDelayDuringPaymentMs,omitzero"`
	PaymentReplicaCPUSeconds    float64 `json:"paymentReplicaCpuSeconds,omitzero"`
	PaymentBridgeCPUSeconds     float64 `json:"paymentBridgeCpuSeconds,omitzero"`

	// IsRemote means that the agents' counters and the resource usage outside TimeTable were not measured.
	IsRemote      bool    `json:"remote,omitzero"`
	WindowMs      float64 `json:"windowMs"`
	ProofCostMs   float64 `json:"proofCostMs"`
	ExecutorSlots int     `json:"executorSlots"`

	ProofsComputed          int     `json:"proofsComputed"`
	FailedJobs              int     `json:"failedJobs"`
	MaxSealToBridgeMs       float64 `json:"maxSealToBridgeMs"`
	Elections               int     `json:"elections"`
	LogRejections           int     `json:"logRejections"`
	FirstEpochExcessDelayMs float64 `json:"firstEpochExcessDelayMs"`
	MaxAgentAckMs           float64 `json:"maxAgentAckMs"`
	MaxSealToProposalMs     float64 `json:"maxSealToProposalMs,omitzero"`
	MaxResolutionToBridgeMs float64 `json:"maxResolutionToBridgeMs,omitzero"`
	MaxNewClientMs          float64 `json:"maxNewClientMs,omitzero"`
	MaxHonestReadMs         float64 `json:"maxHonestReadMs,omitzero"`
	MaxHonestConnectMs      float64 `json:"maxHonestConnectMs,omitzero"`
	UnbondedProofAckMs      float64 `json:"unbondedProofAckMs,omitzero"`

	AttackProposalsAccepted int     `json:"attackProposalsAccepted"`
	AttackProposalsRejected int     `json:"attackProposalsRejected"`
	AttackProposalsLate     int     `json:"attackProposalsLate"`
	FloodLeadMs             float64 `json:"floodLeadMs,omitzero"`
	FloodMs                 float64 `json:"floodMs,omitzero"`
	ProofToLastRootMs       float64 `json:"proofToLastRootMs,omitzero"`

	ProverCPUSeconds   float64 `json:"proverCpuSeconds"`
	ProverPeakRSSBytes uint64  `json:"proverPeakRssBytes"`
	ProverColdStartMs  float64 `json:"proverColdStartMs,omitzero"`
	ProverFirstJobMs   float64 `json:"proverFirstJobMs,omitzero"`

	BridgeRestartMs    float64 `json:"bridgeRestartMs,omitzero"`
	BridgePeakRSSBytes uint64  `json:"bridgePeakRssBytes"`
	RollupPeakRSSBytes uint64  `json:"rollupPeakRssBytes"`
	// RollupTxPerSecond is the rate of signed transactions in the op-geth chain's measured epochs.
	RollupTxPerSecond int `json:"rollupTxPerSecond,omitzero"`

	LoadStatistics        []load.Statistics `json:"loadStatistics,omitzero"`
	JunkAnsweredPerMinute int               `json:"junkAnsweredPerMinute,omitzero"`
	JunkAnswers           map[string]int    `json:"junkAnswers,omitzero"`

	ReadsPerSecond       int     `json:"readsPerSecond,omitzero"`
	ReadP99Ms            float64 `json:"readP99Ms,omitzero"`
	MaxSubscriberDelayMs float64 `json:"maxSubscriberDelayMs,omitzero"`

	InitialDiskBytes int64 `json:"initialDiskBytes"`
	PeakDiskBytes    int64 `json:"peakDiskBytes"`
	FinalDiskBytes   int64 `json:"finalDiskBytes"`

	TimeTable *timetable.Table `json:"timeTable,omitzero"`
}
