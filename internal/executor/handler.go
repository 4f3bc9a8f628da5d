package executor

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/client"
	"arbiter/internal/executor/executorpb"
	"arbiter/internal/platform/tasklog"
	"arbiter/protocol"
)

// handler implements the gRPC service for authenticated callers.
type handler struct {
	executorpb.UnimplementedExecutorServer
	settings  *Config
	domain    *protocol.Domain
	rules     *ruleFollower
	system    ProofSystem
	scheduler *scheduler
	tasks     *tasklog.Log
	// instanceID is Info.InstanceID.
	instanceID uint64
	// arbiter is nil without arbiter_urls.
	arbiter *client.Client
}

// recordTask logs a task that covers its whole segment.
func (h *handler) recordTask(record tasklog.Record) {
	record.LastBlock = uint64(h.domain.SegmentEndBlock(protocol.Uint64(record.Epoch), protocol.Uint64(record.Segment)))
	record.FirstBlock = record.LastBlock - uint64(h.domain.BlocksPerSegment) + 1
	h.tasks.Add(record)
}

func (h *handler) checkReadiness() error {
	_, keyErr := h.rules.selectSigner()
	_, systemErr := h.system.CheckHealth()
	return cmp.Or(keyErr, systemErr)
}

// GetInfo implements executorpb.ExecutorServer.
func (h *handler) GetInfo(context.Context, *executorpb.GetInfoRequest) (*executorpb.GetInfoResponse, error) {
	signer, err := h.rules.selectSigner()
	err = cmp.Or(err, h.rules.keys.CheckSigner())
	if canProve, systemErr := h.system.CheckHealth(); !canProve {
		err = cmp.Or(err, systemErr)
	}
	response := &executorpb.GetInfoResponse{
		Address: signer.Address().Bytes(), GenesisHash: h.domain.GenesisHash[:], Slots: uint32(h.settings.Slots),
		ProofCostNs: int64(h.settings.ProofCost), InstanceId: h.instanceID,
	}
	if err != nil {
		response.NotReadyReason = err.Error()
	}
	return response, nil
}

// Prove implements executorpb.ExecutorServer.
func (h *handler) Prove(request *executorpb.ProveRequest, stream executorpb.Executor_ProveServer) error {
	return h.proveFor(ownProvers, request, stream)
}

func (h *handler) proveFor(
	caller protocol.Address, request *executorpb.ProveRequest, stream executorpb.Executor_ProveServer,
) error {
	job := Job{Epoch: protocol.Uint64(request.GetEpoch()), Segment: protocol.Uint64(request.GetSegment())}
	err := errors.Join(
		copyField("inputs_root", job.InputsRoot[:], request.GetInputsRoot()),
		copyField("pre_root", job.PreRoot[:], request.GetPreRoot()),
		copyField("beneficiary", job.Beneficiary[:], request.GetBeneficiary()),
	)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if request.GetBeforeSeal() {
		job = job.RemoveSeal()
	}
	receipt, err := h.computeReceipt(stream.Context(), describeCall(caller, request), job, newProgressSender(stream))
	if err != nil {
		return err
	}
	proof := &executorpb.Proof{PostRoot: receipt.PostRoot[:], Signature: receipt.Signature[:]}
	return stream.Send(&executorpb.ProveResponse{Content: &executorpb.ProveResponse_Proof{Proof: proof}})
}

func newProgressSender(stream executorpb.Executor_ProveServer) func(Progress) error {
	return func(current Progress) error {
		progress := &executorpb.Progress{Stage: current.Stage, Work: current.Work}
		return stream.Send(&executorpb.ProveResponse{Content: &executorpb.ProveResponse_Progress{Progress: progress}})
	}
}

func (h *handler) computeReceipt(
	ctx context.Context, c call, job Job, sendProgress func(Progress) error,
) (*protocol.Receipt, error) {
	maxEpoch := (math.MaxUint64 - h.domain.AnchorBlock) / h.domain.BlocksPerEpoch
	segmentCount := protocol.Uint64(h.domain.SegmentCount())
	if job.Epoch == 0 || job.Epoch > maxEpoch || job.Segment >= segmentCount {
		return nil, status.Errorf(codes.InvalidArgument,
			"job has epoch %d and segment %d, expected 1 to %d and 0 to %d",
			job.Epoch, job.Segment, maxEpoch, segmentCount-1)
	}
	transition, err := h.proveTransition(ctx, c, job, sendProgress)
	if err != nil {
		return nil, err
	}
	receipt := job.newReceipt(transition.PostRoot)
	if !job.IsBeforeSeal {
		// The key is selected at the end of the job, so a change of key loses no work. The caller may know newer rules,
		// under which the configured key is valid.
		signer, _ := h.rules.selectSigner()
		receipt.Signature, err = signer.SignDigestContext(ctx, h.domain.HashReceipt(&receipt))
		if err != nil {
			return nil, status.Errorf(codes.Unavailable, "sign the receipt: %v", err)
		}
	}
	return &receipt, nil
}

func describeCall(caller protocol.Address, request *executorpb.ProveRequest) call {
	c := call{caller: caller, priority: priorityOwn, noWait: request.GetNoWait()}
	switch {
	case caller != ownProvers:
		c.priority = priorityGuest
	case request.GetBeforeSeal() && request.GetIsBackup():
		c.priority = priorityBackup
	case request.GetBeforeSeal():
		c.priority = priorityBeforeSeal
	}
	return c
}

// proveTransition uses the task that was started for the segment before the seal, if it executed the sealed inputs.
func (h *handler) proveTransition(
	ctx context.Context, c call, job Job, sendProgress func(Progress) error,
) (Transition, error) {
	if job.IsBeforeSeal || !h.scheduler.hasTask(job.RemoveSeal()) {
		return h.runTask(ctx, c, job, sendProgress)
	}
	transition, err := h.runTask(ctx, c, job.RemoveSeal(), sendProgress)
	if err == nil {
		checkSeal := func() error { return h.system.CheckSeal(ctx, job, transition) }
		err = runCheck(ctx, StageFetching, checkSeal, sendProgress)
	}
	if status.Code(err) == codes.InvalidArgument {
		return h.runTask(ctx, c, job, sendProgress)
	}
	return transition, err
}

func (h *handler) runTask(ctx context.Context, c call, job Job, sendProgress func(Progress) error) (Transition, error) {
	joined, err := h.scheduler.joinTask(job, c)
	if err != nil {
		return Transition{}, err
	}
	defer h.scheduler.leaveTask(joined, c)
	if err := waitForTask(ctx, joined, sendProgress); err != nil {
		return Transition{}, err
	}
	return joined.transition, nil
}

// runCheck runs check as a task without a slot, so that the caller gets heartbeats while another service is slow.
// After an error, check may still be running.
func runCheck(ctx context.Context, stage Stage, check func() error, sendProgress func(Progress) error) error {
	running := &task{finished: make(chan struct{})}
	running.stage.Store(int32(stage))
	go func() {
		running.err = check()
		close(running.finished)
	}()
	return waitForTask(ctx, running, sendProgress)
}

// waitForTask sends heartbeats until the task has finished, and returns its error.
func waitForTask(ctx context.Context, t *task, sendProgress func(Progress) error) error {
	for {
		select {
		case <-t.finished:
			return t.err
		case <-time.After(heartbeatInterval):
			if err := sendProgress(t.getProgress()); err != nil {
				return err
			}
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}
