package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/adversary/load"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// Entry is the time at which attackers post their roots.
type Entry string

// The entry modes.
const (
	// EntryEarly posts everything before the prover starts.
	EntryEarly Entry = "early"
	// EntrySeal posts everything right after the seal.
	EntrySeal Entry = "seal"
	// EntryLast posts everything as late as still lands before the correct claim's deadline.
	EntryLast Entry = "last"
	// EntrySerial enters one identity after another, each just before the previous one is eliminated.
	EntrySerial Entry = "serial"
)

const (
	maxCount     = 1_000_000
	maxHostCount = 7
	maxDuration  = 24 * time.Hour
	minWindow    = 2 * time.Second
	minProofCost = 200 * time.Millisecond
	// catchUpPerCheckpoint is the default window's allowance for the agents to read and propose one checkpoint.
	catchUpPerCheckpoint = 25 * time.Microsecond
	// preparationAllowance extends the default window of an epoch whose attack is prepared after its seal.
	preparationAllowance = 8 * time.Second
	// unbondedProofCost keeps the prover from winning the race against the unbonded sender.
	unbondedProofCost = 2 * time.Second
	timeoutSlack      = 30 * time.Second
)

// Scenario describes one run. `arbiter-bench run --help` explains each field under the name of its flag.
// A zero Window, ProofCost or FloodLead is derived from the size of the attack.
type Scenario struct {
	cluster.Options
	Fleet
	// Deployment, if set, is the directory of a running deployment that is attacked instead of a new cluster.
	Deployment    string
	Depth, Rounds int
	// AttackedEpochs of 0 is 1. Run raises Depth to it.
	AttackedEpochs int
	// IsUneven makes Identities the mean of the attacked epochs, and the segment of each fault random.
	IsUneven bool
	// UndisputedEpochs precede the attacked ones, and count toward Depth.
	UndisputedEpochs int
	// AttacksPending selects the oldest unresolved epochs of Deployment instead of its next ones.
	AttacksPending bool
	LateProver     bool

	Identities, RootsPerIdentity        int
	Entry                               Entry
	FloodLead                           time.Duration
	Decoys                              int
	SelfEliminate, BackClaims           bool
	JunkPerMinute                       int
	JunkURLs                            []string
	Descendants                         int
	KillLeader, RestartAgents, LoseHost bool
	LostHost                            int
	HostLossDelay                       time.Duration
	// Strategy is set by SearchStrategies.
	Strategy adversary.Strategy

	// Loads are sent by a process that runs LoadCommand, which calls load.Serve, with GOMAXPROCS set to LoadProcessors.
	Loads          []load.Load
	LoadCommand    []string
	LoadProcessors int
	// SharesAddress sends the loads from the honest clients' address, instead of from 256 other loopback networks.
	SharesAddress bool

	NoProposer, NoProbe, UnbondedProof bool
	ReadsPerSecond, Subscribers        int
	Cooldown                           time.Duration
}

// Validate returns an error that names each invalid flag.
func (s *Scenario) Validate() error {
	problems := []error{
		config.CheckRange("--segments", s.Segments, 1, protocol.MaxSegmentCount),
		config.CheckRange("--executor-slots", s.ExecutorSlots, 0, maxCount),
		s.validateHosts(),
		s.validateFleet(),
		s.validateBacklog(),
		config.CheckRange("--depth", s.Depth, 1, maxCount),
		config.CheckRange("--attacked-epochs", s.AttackedEpochs, 0, maxCount),
		config.CheckRange("--blocks-per-epoch", s.BlocksPerEpoch, 0, protocol.MaxBlocksPerEpoch),
		config.CheckRange("--rounds", s.Rounds, 1, maxCount),
		config.CheckRange("--identities", s.Identities, 0, maxCount),
		config.CheckRange("--roots-per-identity", s.RootsPerIdentity, 1, maxCount),
		config.CheckRange("--withdrawals", s.Withdrawals, 0, maxWithdrawalCount),
		config.CheckRange("--decoys", s.Decoys, 0, maxCount),
		config.CheckRange("--descendants", s.Descendants, 0, maxCount),
		config.CheckRange("--junk-per-minute", s.JunkPerMinute, 0, math.MaxInt32),
		config.CheckRange("--reads-per-second", s.ReadsPerSecond, 0, maxCount),
		config.CheckRange("--subscribers", s.Subscribers, 0, maxCount),
		config.CheckRange("--window", s.Window, 0, maxDuration),
		config.CheckRange("--proof-cost", s.ProofCost, 0, maxDuration),
		config.CheckRange("--flood-lead", s.FloodLead, 0, maxDuration),
		config.CheckRange("--replica-rtt", s.ReplicaRoundTrip, 0, maxDuration),
		config.CheckRange("--cooldown", s.Cooldown, 0, maxDuration),
	}
	if !slices.Contains([]Entry{EntryEarly, EntrySeal, EntryLast, EntrySerial}, s.Entry) {
		problems = append(problems, fmt.Errorf("--entry is %q, expected early, seal, last or serial", s.Entry))
	}
	if s.Decoys > 0 && s.Depth < 2 {
		problems = append(problems, errors.New("--decoys attacks later epochs, so it requires a --depth of at least 2"))
	}
	if s.SelfEliminate && s.Entry != EntrySerial {
		problems = append(problems, errors.New("--self-eliminate requires --entry serial"))
	}
	if s.BackClaims && (s.Entry != EntrySerial || s.Identities < 2) {
		problems = append(problems, errors.New("--back-claims requires --entry serial and at least 2 --identities"))
	}
	if s.Rounds > 1 && (s.Entry == EntryEarly || s.KillLeader) {
		problems = append(problems,
			errors.New("--entry early and --kill-leader happen once, so they require --rounds 1"))
	}
	if s.Descendants > 0 && (s.Depth < 2 || s.Identities == 0 || s.Entry == EntrySerial) {
		problems = append(problems, errors.New("--descendants requires --identities, --depth 2 and no --entry serial"))
	}
	if s.RestartAgents && s.Entry != EntryLast || s.isRemote() && s.Entry == EntryEarly {
		problems = append(problems, fmt.Errorf("--entry %s conflicts with --restart-agents or --deployment", s.Entry))
	}
	if s.Segments > 0 && s.GetBlocksPerEpoch()%s.Segments != 0 {
		problems = append(problems, fmt.Errorf("--segments must divide %d blocks", s.GetBlocksPerEpoch()))
	}
	if s.BlocksPerEpoch > 0 && s.BlocksPerEpoch != s.GetBlocksPerEpoch() {
		problems = append(problems, errors.New("--blocks-per-epoch conflicts with --full-size and --chain op-geth"))
	}
	if s.AttackedEpochs > 1 && (s.Identities == 0 || s.Entry == EntrySerial || s.NoProposer || s.RestartAgents) {
		problems = append(problems, errors.New("--attacked-epochs requires --identities, "+
			"and conflicts with --entry serial, --no-proposer and --restart-agents"))
	}
	for index, load := range s.Loads {
		if err := load.Validate(); err != nil {
			problems = append(problems, fmt.Errorf("load %d of --mix: %w", index+1, err))
		}
	}
	return errors.Join(problems...)
}

func (s *Scenario) validateBacklog() error {
	problems := []error{
		config.CheckRange("--undisputed-epochs", s.UndisputedEpochs, 0, max(0, s.Depth-max(1, s.AttackedEpochs))),
	}
	if s.UndisputedEpochs > 0 && (s.Entry == EntrySerial || s.NoProposer || s.RestartAgents) {
		problems = append(problems,
			errors.New("--undisputed-epochs conflicts with --entry serial, --no-proposer and --restart-agents"))
	}
	if s.LateProver && (s.isSelfSealing() || s.Rounds > 1 || s.NoProposer || s.RestartAgents) {
		problems = append(problems,
			errors.New("--late-prover conflicts with --hosts, --rounds, --no-proposer and --restart-agents"))
	}
	if s.AttacksPending && !s.isRemote() {
		problems = append(problems, errors.New("--pending-epochs requires --deployment"))
	}
	return errors.Join(problems...)
}

func (s *Scenario) isRemote() bool { return s.Deployment != "" }

// hasLateProver reports whether the provers start after the seal.
func (s *Scenario) hasLateProver() bool { return s.LateProver || s.Entry == EntryEarly }

// countBranchEpochs returns the number of epochs after the attacked ones, through which each attacker extends a root.
func (s *Scenario) countBranchEpochs() int { return s.Depth - s.UndisputedEpochs - s.AttackedEpochs }

// isSelfSealing reports whether the deployment seals the epochs, and not the benchmark.
func (s *Scenario) isSelfSealing() bool { return s.isRemote() || s.SealsOwnEpochs() }

func (s *Scenario) validateHosts() error {
	isUnsupported := s.Rounds > 1 || s.NoProposer || s.RestartAgents || s.Entry == EntryEarly
	switch {
	case s.SealsOwnEpochs() && (isUnsupported || len(s.Loads) > 0):
		return errors.New("--hosts and --withdrawals conflict with " +
			"--rounds, --no-proposer, --restart-agents, --mix and --entry early")
	case s.Withdrawals > 0 && (s.Depth > 1 || s.AttackedEpochs > 1 || s.LiveBlocks > 0 || s.OpGeth != nil):
		return errors.New("--withdrawals conflicts with --depth, --attacked-epochs, --live-blocks and --chain op-geth")
	case s.Hosts <= 1 && (s.LoseHost || s.HostCores > 0 || s.LiveBlocks > 0):
		return errors.New("--lose-host, --host-cores and --live-blocks require at least 3 --hosts")
	case !s.LoseHost && (s.LostHost > 0 || s.HostLossDelay > 0):
		return errors.New("--lost-host and --host-loss-delay require --lose-host")
	case s.HostLossDelay > 0 && (s.Entry != EntryLast || s.Identities == 0):
		return errors.New("--host-loss-delay requires --identities and --entry last")
	case s.Hosts > 1 && s.Executors+s.RollupNodes > 0:
		return errors.New("each of --hosts has one executor and one rollup node: omit --executors and --rollup-nodes")
	case s.ChainCache != "" && s.LiveBlocks == 0:
		return errors.New("--chain-cache requires --live-blocks")
	}
	return errors.Join(
		config.CheckRange("--hosts", s.Hosts, 0, maxHostCount),
		config.CheckRange("--lost-host", s.LostHost, 0, max(0, s.Hosts)),
		config.CheckRange("--host-loss-delay", s.HostLossDelay, 0, maxDuration),
		config.CheckRange("--live-blocks", s.LiveBlocks, 0, math.MaxInt32),
		config.CheckRange("--host-cores", s.HostCores, 0, maxCount),
		config.CheckRange("--epoch-interval", s.EpochInterval, 0, maxDuration),
	)
}

func (s *Scenario) countFloodProposals() int {
	return s.AttackedEpochs * s.Identities * (s.RootsPerIdentity + s.countBranchEpochs())
}

// getSubmitLatency is the allowance for one submission to be committed.
func (s *Scenario) getSubmitLatency() time.Duration {
	latency := 20*time.Millisecond + 2*s.ReplicaRoundTrip
	if s.JunkPerMinute > 0 {
		latency += 30 * time.Millisecond
	}
	return latency
}

// deriveDurations sets the zero durations, given the time that the flood takes on an otherwise idle cluster.
func (s *Scenario) deriveDurations(floodTime time.Duration) {
	// In the real run, the flood shares the replicas with the agents and the junk.
	floodTime += floodTime / 2
	if s.JunkPerMinute > 0 {
		floodTime *= 2
	}
	s.FloodLead = cmp.Or(s.FloodLead, (floodTime + 2*s.getSubmitLatency()).Round(time.Millisecond))
	if s.UnbondedProof {
		s.ProofCost = cmp.Or(s.ProofCost, max(unbondedProofCost, s.FloodLead))
	}
	s.ProofCost = cmp.Or(s.ProofCost, max(minProofCost, s.FloodLead+s.FloodLead/4))
	catchUp := catchUpPerCheckpoint * time.Duration(s.Depth*s.Segments)
	if s.RestartAgents { // No agent runs until the descendants are posted.
		catchUp += uncalibratedCost * time.Duration(s.Descendants)
	}
	if s.isSelfSealing() {
		catchUp += preparationAllowance
	}
	s.Window = cmp.Or(s.Window, (minWindow + s.FloodLead + catchUp).Round(time.Second))
}

// getResolutionTimeout is the time after its seal at which an epoch counts as unresolved: far beyond every bound.
func (s *Scenario) getResolutionTimeout() time.Duration {
	proofCount := s.AttackedEpochs*min(s.Identities, s.Segments) + s.Segments + s.Decoys + 1
	provingTime := s.ProofCost * time.Duration(3+proofCount/min(max(1, s.ExecutorSlots), runtime.NumCPU()))
	return s.Window + 4*(s.FloodLead+provingTime) + timeoutSlack
}
