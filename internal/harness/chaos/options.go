package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/config"
)

const (
	proofCost = 20 * time.Millisecond
	// proofTime is P in the delay bound. It includes fetching the segment and committing the proof.
	proofTime    = 250 * time.Millisecond
	segmentCount = 8
	bridgeHold   = 200 * time.Millisecond

	maxWorkerCount = 64
)

// Options describes one run.
type Options struct {
	Seed uint64
	// ReplicaCount is the number of voters, 3 or 5.
	ReplicaCount int
	// Duration is the least time for which faults are injected. A run also lasts until it has injected every kind.
	Duration time.Duration
	// FaultKinds is a subset of ListFaultKinds, or empty for all that apply to the other options.
	FaultKinds []string
	// Vanguards and FallbackWindow are those of deployment.Options.
	Vanguards      config.AddressList
	FallbackWindow config.Duration
	// HasCombinedAttack keeps 200 epochs pending, and adds junk and floods of wrong roots.
	HasCombinedAttack bool
	// SkippedFaultKinds are never injected.
	SkippedFaultKinds []string
	// HasSlowMembers adds the optional faults if FaultKinds is empty.
	HasSlowMembers bool
	// WorkerCount is the number of honest workers. Without any, the run has no fault of a worker.
	WorkerCount int
	// HasRestores gives the voters an archive, and adds its faults. Naming one of them in FaultKinds does too.
	HasRestores bool
	// ArchiveURL is the archive of a run with Remote voters.
	ArchiveURL string
	Remote     RemoteOptions
	// Binary is the arbiter program, which runs every service but the replicas.
	Binary string
	// OldBinary, if set, is the arbiter program of the previous version. It creates the deployment and runs every
	// process at first.
	OldBinary string
	// HostCommand, followed by "--config FILE", starts a process that calls RunHost. Its program also has the
	// command of package testworker.
	HostCommand []string
	// Directory is empty, and receives the processes' data and logs.
	Directory string
	Logger    *slog.Logger
}

// timing holds the parameters that determine how many epochs are pending.
type timing struct {
	window, epochInterval time.Duration
	blocksPerSegment      uint64
}

func (o *Options) validate() error {
	if o.ReplicaCount != 3 && o.ReplicaCount != 5 {
		return fmt.Errorf("replicas is %d, expected 3 or 5", o.ReplicaCount)
	}
	if !o.isNewDeployment() && (o.Vanguards.String() != "" || o.FallbackWindow != 0 || o.HasCombinedAttack) {
		return errors.New("an upgrade run takes no vanguards, fallback window or combined attack")
	}
	if !o.isNewDeployment() && o.hasWorkers() {
		return errors.New("an upgrade run takes no workers")
	}
	if !o.isNewDeployment() && o.hasArchive() {
		return errors.New("an upgrade run takes no restores")
	}
	if o.isRemote() && (len(o.Remote.VoterHosts) != o.ReplicaCount || len(o.FaultKinds) > 0 || o.HasSlowMembers) {
		return errors.New("voter-hosts needs one host for each of the replicas, and takes no faults")
	}
	if o.isRemote() != (o.ArchiveURL != "") || o.isRemote() != (o.Remote.Address != "") ||
		(!o.isRemote() && o.Remote.RoundTrip != 0) {
		return errors.New("voter-hosts, address, archive-url and round-trip apply only together")
	}
	return config.CheckRange("workers", o.WorkerCount, 0, maxWorkerCount)
}

func (o *Options) hasArchive() bool {
	isNamed := func(candidate string) bool { return candidate == restoreKind || candidate == archiveOutageKind }
	return o.HasRestores || o.isRemote() || slices.ContainsFunc(o.FaultKinds, isNamed)
}

func (o *Options) getArchiveDirectory() string { return filepath.Join(o.Directory, "archive") }

func (o *Options) getArchiveURL() string {
	return cmp.Or(o.ArchiveURL, "file://"+o.getArchiveDirectory())
}

func (o *Options) hasWorkers() bool { return o.WorkerCount > 0 }

func (o *Options) isNewDeployment() bool { return o.OldBinary == "" }

// provesValidity holds for only a few seeds, because validity proofs resolve each epoch before its window ends.
func (o *Options) provesValidity() bool { return o.Seed%5 == 0 && !o.HasCombinedAttack }

func (o *Options) getTiming() timing {
	if o.HasCombinedAttack {
		return timing{window: 10 * time.Second, epochInterval: 10 * time.Second / floodDepth, blocksPerSegment: 1}
	}
	return timing{window: 3 * time.Second, epochInterval: time.Second, blocksPerSegment: 4}
}

func (o *Options) newDeploymentOptions() deployment.Options {
	timing := o.getTiming()
	result := devnet.DefaultOptions()
	result.Counts = map[deployment.Service]int{
		deployment.Node: o.ReplicaCount, deployment.Rollup: 3, deployment.Executor: 2, deployment.Proposer: 1,
		deployment.Prover: 2, deployment.Monitor: 1, deployment.Bridge: 2,
	}
	result.Vanguards = o.Vanguards
	result.Genesis.FallbackWindow = o.FallbackWindow
	result.Genesis.Window = config.Duration(timing.window)
	result.Genesis.BlocksPerEpoch = segmentCount * timing.blocksPerSegment
	result.Genesis.BlocksPerSegment = timing.blocksPerSegment
	result.Rollup.EpochInterval = config.Duration(timing.epochInterval)
	result.Rollup.Chain.Seed = o.Seed
	result.Executor.ProofCost = config.Duration(proofCost)
	result.Prover.Validity = o.provesValidity()
	result.Bridge.Hold = config.Duration(bridgeHold)
	if o.hasArchive() {
		result.Node.ArchiveURL = o.getArchiveURL()
		result.Node.ArchiveSnapshotInterval = config.Duration(archiveSnapshotInterval)
	}
	return result
}
