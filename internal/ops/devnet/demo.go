package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

// startTimeout allows for a full-size rollup, which builds its state before it is ready.
const startTimeout = 5 * time.Minute

var errEpochsResolved = errors.New("the requested epochs have resolved")

// DemoOptions configures RunDemo.
type DemoOptions struct {
	// EpochCount is the number of epochs to resolve in this run. 0 is no limit.
	EpochCount uint64
	// Sybil attacks every epoch with wrong roots that Seed determines.
	Sybil  bool
	Seed   uint64
	Output io.Writer
	// WorkerCount workers run, each with WorkerSlots.
	WorkerCount, WorkerSlots int
	// GethBinary runs the L1 of a deployment with a vault. If it is empty, RunDemo builds one.
	GethBinary string
}

type demo struct {
	*Devnet
	DemoOptions
	printer *log.Logger
	rollup  *opstack.Client
}

// RunDemo is `arbiter devnet`. It starts every process and prints each elimination and each resolved epoch, until ctx
// ends or EpochCount is reached. It fails if a root differs from the rollup's own or the ledger does not balance.
func (d *Devnet) RunDemo(ctx context.Context, options DemoOptions) error {
	rollup, err := connect.NewRollupClient(
		d.GetNetwork().GetRollupURLs(), d.GetEndpoints().ArbiterCA, &d.Domain.Genesis)
	if err != nil {
		return err
	}
	defer rollup.Close()
	switch err := (&demo{d, options, log.New(options.Output, "", 0), rollup}).run(ctx); {
	case errors.Is(err, errEpochsResolved), ctx.Err() != nil && options.EpochCount == 0:
		return nil
	case ctx.Err() != nil:
		return fmt.Errorf("stopped before %d epochs resolved: %w", options.EpochCount, context.Cause(ctx))
	default:
		return err
	}
}

func (d *demo) run(ctx context.Context) error {
	if d.Domain.Vault != nil {
		err := d.startL1(ctx)
		if err != nil {
			return err
		}
	}
	summary, err := d.startProcesses(ctx)
	if err != nil {
		return err
	}
	if d.L2 != nil {
		d.L2.StartBlocks(slog.New(slog.NewTextHandler(d.Output, nil)))
	}
	d.printBanner(summary)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.followSettlement(ctx, summary) })
	group.Go(func() error { return d.followRollup(ctx) })
	for _, process := range d.listAllProcesses() {
		group.Go(func() error { return d.watchProcess(ctx, process) })
	}
	if d.Sybil {
		group.Go(func() error {
			d.runAttack(ctx)
			return nil
		})
	}
	return group.Wait()
}

// followSettlement returns errEpochsResolved once EpochCount epochs have resolved, and have reached L1 if there is one.
func (d *demo) followSettlement(ctx context.Context, start protocol.Summary) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.followEvents(ctx, start) })
	if d.L1 != nil {
		group.Go(func() error { return d.followL1(ctx, start) })
	}
	return cmp.Or(group.Wait(), errEpochsResolved)
}

// startProcesses returns the state from before the start of the agents.
func (d *demo) startProcesses(ctx context.Context) (summary protocol.Summary, err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	// The descriptor of an earlier run would signal readiness too soon.
	if err := os.RemoveAll(d.GetDescriptorPath()); err != nil {
		return summary, err
	}
	if err := d.Start(ctx, deployment.Node); err != nil {
		return summary, err
	}
	summary, err = d.Client.GetSummary(ctx)
	if err == nil && d.L1 != nil {
		err = d.depositFirstBonds(ctx, summary)
	}
	if err != nil {
		return summary, err
	}
	if err := d.Start(ctx, deployment.Services...); err != nil {
		return summary, err
	}
	if err := d.StartWorkers(ctx, d.WorkerCount, d.WorkerSlots); err != nil {
		return summary, err
	}
	return summary, d.WriteDescriptor()
}

// watchProcess reports the exit of a process. A run with an EpochCount fails if an unreplicated process crashes,
// because it might otherwise never end.
func (d *demo) watchProcess(ctx context.Context, process *Process) error {
	select {
	case <-ctx.Done():
		return nil
	case <-process.Exited():
	}
	exitError, failed := errors.AsType[*exec.ExitError](process.GetExitError())
	switch {
	case !failed || !exitError.Exited():
		d.printer.Printf("%s has stopped; %s has the command that restarts it", process.Name, DescriptorName)
	case d.EpochCount > 0 && process.Service != deployment.Node && process.Service != deployment.Worker:
		return process.DescribeExit()
	default:
		d.printer.Print(process.DescribeExit())
	}
	return nil
}

func (d *demo) runAttack(ctx context.Context) {
	options := adversary.SybilOptions{
		Arbiter: d.Client, Custodian: d.Custodian, Seed: d.Seed,
		GetCheckpoints: func(ctx context.Context, epoch protocol.Uint64) ([]protocol.Hash, error) {
			epochs, err := d.rollup.GetCheckpoints(ctx, epoch, 1)
			if err != nil {
				return nil, err
			}
			return epochs[0], nil
		},
	}
	if d.L1 != nil {
		options.BondEpoch = d.bondSybilEpoch
	}
	adversary.RunSybil(ctx, options)
}
