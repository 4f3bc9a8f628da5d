package executor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"arbiter/internal/executor/workerpb"
	"arbiter/internal/fleet/plan"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/transport"
)

// inventoryTimeout is the longest time by which a silent executor delays ListWorkers.
const inventoryTimeout = 3 * time.Second

// WorkerInfo describes a connected worker. Its ID and its slots are its own claims.
type WorkerInfo struct {
	ID            string `json:"id"`
	SlotCount     int    `json:"slots"`
	BusySlotCount int    `json:"busySlots"`
	// Address is the source of its connection.
	Address string `json:"address"`
	// Speed is the share of a core that its tasks have recently got.
	Speed float64     `json:"speed"`
	State WorkerState `json:"state"`
	// ExecutorCount is the number of executors that list it.
	ExecutorCount int `json:"executors"`
}

// WorkerState says whether a worker gets tasks.
type WorkerState string

// The states.
const (
	WorkerActive WorkerState = "active"
	// WorkerSilent has stopped reporting.
	WorkerSilent WorkerState = "silent"
	// WorkerPenalized gets no task for a while, because of a failure or a wrong result.
	WorkerPenalized WorkerState = "penalized"
)

// inventoryService serves the operators.
type inventoryService struct {
	workerpb.UnimplementedInventoryServer
	queue *queue
}

// ListWorkers implements workerpb.InventoryServer.
func (s inventoryService) ListWorkers(
	context.Context, *workerpb.ListWorkersRequest,
) (*workerpb.ListWorkersResponse, error) {
	encoded, err := json.Marshal(s.queue.describeWorkers())
	return &workerpb.ListWorkersResponse{Json: encoded}, err
}

func (q *queue) describeWorkers() (workers []WorkerInfo) {
	for _, w := range q.listWorkers() {
		workers = append(workers, WorkerInfo{
			ID: w.ID, SlotCount: w.SlotCount, BusySlotCount: w.BusySlotCount, Address: w.Address, Speed: w.Speed,
			State: getWorkerState(w), ExecutorCount: 1,
		})
	}
	return workers
}

func getWorkerState(w plan.WorkerStatus) WorkerState {
	switch {
	case w.IsPenalized:
		return WorkerPenalized
	case w.IsSilent:
		return WorkerSilent
	}
	return WorkerActive
}

func addWorkerGauges(runtime *service.Runtime, q *queue) {
	addGauge(runtime, "arbiter_executor_workers", "Connected workers.", func() int { return len(q.listWorkers()) })
	addGauge(runtime, "arbiter_executor_penalized_workers", "Workers paused after a failure or a wrong result.",
		func() int {
			return len(slices.DeleteFunc(q.listWorkers(), func(w plan.WorkerStatus) bool { return !w.IsPenalized }))
		})
}

// ListWorkers returns the workers of the executors that listen at addresses, ordered by ID. failures has an error for
// each executor that did not answer, and err is set if none did.
func ListWorkers(
	ctx context.Context, operator *pki.Identity, addresses []string,
) (_ []WorkerInfo, failures []error, err error) {
	ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	lists, failures := make([][]WorkerInfo, len(addresses)), make([]error, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			var err error
			if lists[index], err = fetchWorkers(ctx, operator, address); err != nil {
				failures[index] = fmt.Errorf("executor %s: %w", address, err)
			}
		})
	}
	group.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if len(failures) == len(addresses) {
		return nil, failures, fmt.Errorf("no executor answers: %w", errors.Join(failures...))
	}
	return mergeWorkers(lists), failures, nil
}

func fetchWorkers(ctx context.Context, operator *pki.Identity, address string) (workers []WorkerInfo, _ error) {
	connection, err := transport.Dial(address, operator.NewClientConfig(pki.RoleExecutor, ""))
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	response, err := workerpb.NewInventoryClient(connection).ListWorkers(ctx, &workerpb.ListWorkersRequest{})
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(response.GetJson(), &workers); err != nil {
		return nil, err
	}
	return workers, nil
}

// mergeWorkers shows the worst that any executor says of a worker, because only the planning one measures it. Workers
// that one executor lists under the same ID stay apart.
func mergeWorkers(lists [][]WorkerInfo) []WorkerInfo {
	type key struct {
		id         string
		occurrence int
	}
	merged := map[key]WorkerInfo{}
	for _, list := range lists {
		occurrences := map[string]int{}
		for _, info := range list {
			k := key{info.ID, occurrences[info.ID]}
			occurrences[info.ID]++
			if other, exists := merged[k]; exists {
				info.BusySlotCount = max(info.BusySlotCount, other.BusySlotCount)
				info.Speed = min(info.Speed, other.Speed)
				info.ExecutorCount += other.ExecutorCount
				if info.State == WorkerActive {
					info.State = other.State
				}
			}
			merged[k] = info
		}
	}
	workers := slices.AppendSeq([]WorkerInfo{}, maps.Values(merged))
	slices.SortFunc(workers, func(a, b WorkerInfo) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Address, b.Address))
	})
	return workers
}
