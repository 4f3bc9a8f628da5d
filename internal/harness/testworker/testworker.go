// Package testworker runs the product's worker around a proof system that sleeps, slows down, lies or hangs.
package testworker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/executor"
	"arbiter/internal/fleet"
	"arbiter/internal/fleet/worker"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
)

// CommandName is the hidden command of arbiter-bench that runs such a worker.
const CommandName = "worker"

// FaultSignal starts the fault of a worker with Behavior.WaitsForSignal.
const FaultSignal = syscall.SIGUSR1

// Fault is a deviation from the product's worker.
type Fault string

// The faults.
const (
	NoFault Fault = ""
	// Slow divides the speed of a sleeping worker by Behavior.Slowdown, also that of its running tasks.
	Slow Fault = "slow"
	// Lie takes the usual time for each leaf, join and wrap, and then returns a wrong root.
	Lie Fault = "lie"
	// Hang reports progress for each task, and finishes none.
	Hang Fault = "hang"
)

// Behavior says how a worker differs from the product's.
type Behavior struct {
	// Sleeps does each task's real work, and then sleeps for the rest of its cost.
	Sleeps         bool    `toml:"sleeps"`
	Fault          Fault   `toml:"fault"`
	Slowdown       float64 `toml:"slowdown"`
	WaitsForSignal bool    `toml:"waits_for_signal"`
}

// Config is the configuration file of the command.
type Config struct {
	executor.WorkerConfig
	Behavior Behavior `toml:"behavior"`
}

// DefaultConfig returns the values of omitted keys.
func DefaultConfig() Config { return Config{WorkerConfig: executor.DefaultWorkerConfig()} }

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	err := c.WorkerConfig.Validate()
	if b := c.Behavior; !slices.Contains([]Fault{NoFault, Slow, Lie, Hang}, b.Fault) {
		err = errors.Join(err, fmt.Errorf("behavior.fault is %q, expected slow, lie, hang or nothing", b.Fault))
	} else if b.Fault == Slow && (!b.Sleeps || b.Slowdown < 1) {
		err = errors.Join(err, errors.New("behavior.fault slow requires sleeps, and a slowdown of at least 1"))
	}
	return err
}

// AddWorker is devnet.Devnet.AddWorker for a worker with a behavior. Unless that is zero, the process runs benchBinary.
func AddWorker(network *devnet.Devnet, benchBinary string, slotCount int, behavior Behavior) (*devnet.Process, error) {
	process, err := network.AddWorker(slotCount)
	if err != nil || behavior == (Behavior{}) {
		return process, err
	}
	settings := DefaultConfig()
	if err := config.Load(network.GetWorker().GetConfigPath(), &settings.WorkerConfig); err != nil {
		return nil, err
	}
	settings.ID, settings.Slots, settings.Behavior = process.Name, slotCount, behavior
	settings.DataDir = config.Path(process.GetDataDirectory())
	path := filepath.Join(process.Directory, "config.toml")
	process.Command = []string{benchBinary, CommandName, "--config", path}
	if behavior.Sleeps {
		// It stands for another machine, which would take no CPU time from the scheduler.
		process.Command = append([]string{"nice"}, process.Command...)
	}
	return process, config.Save(path, "Written by arbiter-bench.", &settings)
}

// NewCommand returns the command CommandName.
func NewCommand() *cli.Command {
	command := cliutil.NewServiceCommand(CommandName, "run a sleeping or faulty worker", DefaultConfig, runWorker)
	command.Hidden, command.Category = true, ""
	return command
}

func runWorker(ctx context.Context, settings Config, runtime *service.Runtime) error {
	domain, err := config.LoadGenesis(settings.Genesis)
	if err != nil {
		return err
	}
	model := settings.GetCostModel()
	s := &system{
		startTime: time.Now(),
		behavior:  settings.Behavior, model: model, blockCount: fleet.NewLayout(&domain.Genesis, model).BlockCount,
		isFaulty: new(atomic.Bool),
	}
	s.isFaulty.Store(!settings.Behavior.WaitsForSignal)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, FaultSignal)
	go func() {
		<-signals
		s.isFaulty.Store(true)
	}()
	if settings.Behavior.Sleeps {
		settings.ProofCost = 0
	}
	wrap := func(inner worker.ProofSystem) worker.ProofSystem {
		s.ProofSystem = inner
		return s
	}
	return executor.RunWrappedWorker(ctx, settings.WorkerConfig, runtime, wrap)
}
