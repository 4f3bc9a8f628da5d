package devnet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"arbiter/internal/executor"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
)

// workersName is the directory of the workers' logs and data. The deployment's worker directory stays fit for copying.
const workersName = "workers"

// AddWorker returns a stopped worker whose ID is its Name. It may be called while processes run, but not concurrently
// with itself or Close.
func (d *Devnet) AddWorker(slotCount int) (*Process, error) {
	if !d.HasWorkerDirectory() {
		return nil, deployment.ErrNoWorkerDirectory
	}
	name := fmt.Sprint(deployment.Worker, "-", len(d.Workers)+1)
	instance := &deployment.Instance{
		Service: deployment.Worker, Name: name, Host: deployment.Loopback,
		Directory: filepath.Join(d.Directory, workersName, name),
	}
	process := NewProcess(instance, d.binary, string(deployment.Worker), "--config", d.GetWorker().GetConfigPath(),
		"--id", name, "--slots", strconv.Itoa(slotCount), "--data-dir", instance.GetDataDirectory())
	d.Workers = append(d.Workers, process)
	return process, os.MkdirAll(instance.Directory, 0o700)
}

// StartWorkers adds and starts count workers, and waits until an executor lists each.
func (d *Devnet) StartWorkers(ctx context.Context, count, slotCount int) error {
	for range count {
		process, err := d.AddWorker(slotCount)
		if err == nil {
			err = process.Start()
		}
		if err != nil {
			return err
		}
	}
	return d.WaitForWorkers(ctx, d.Workers[len(d.Workers)-count:])
}

// ListWorkers is `arbiter workers`.
func (d *Devnet) ListWorkers(ctx context.Context) ([]executor.WorkerInfo, error) {
	operator, err := d.GetOperatorTLS().Load(pki.RoleOperator)
	if err != nil {
		return nil, err
	}
	workers, _, err := executor.ListWorkers(ctx, operator, d.ListPlannerAddresses())
	return workers, err
}

// WaitForWorkers returns once an executor lists each of processes. It fails as soon as one exits.
func (d *Devnet) WaitForWorkers(ctx context.Context, processes []*Process) error {
	if len(processes) == 0 {
		return nil
	}
	return service.WaitUntil(ctx, 5*pollInterval, func() error {
		listed, err := d.ListWorkers(ctx)
		for _, process := range processes {
			if !process.IsRunning() {
				return service.MarkPermanent(process.DescribeExit())
			}
			isListed := slices.ContainsFunc(listed, func(w executor.WorkerInfo) bool {
				return w.ID == process.Name && w.SlotCount > 0 // The slots arrive with its first report.
			})
			if err == nil && !isListed {
				err = fmt.Errorf("no executor lists %s", process.Name)
			}
		}
		return err
	})
}
