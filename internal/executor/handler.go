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
	"arbiter/internal/executor/witness"
	"arbiter/protocol"
)

// handler implements the gRPC service for authenticated callers.
type handler struct {
	executorpb.UnimplementedExecutorServer
	settings  *Config
	domain    *protocol.Domain
	rules     *ruleFollower
	source    *witness.Source
	scheduler *scheduler
	// arbiter is nil without arbiter_urls.
	arbiter *client.Client
}

func (h *handler) checkReadiness() error {
	_, keyErr := h.rules.selectSigner()
	return cmp.Or(keyErr, h.source.CheckReadiness())
}

func (h *handler) describeExecutor() Info {
	signer, err := h.rules.selectSigner()
	if err == nil && h.source.CountCachedSegments() == 0 {
		err = h.source.CheckReadiness() // Cached segments stay provable without any rollup node.
	}
	info := Info{
		Address: signer.Address(), GenesisHash: h.domain.GenesisHash,
		Slots: h.settings.Slots, ProofCost: time.Duration(h.settings.ProofCost),
	}
	if err != nil {
		info.NotReadyReason = err.Error()
	}
	return info
}

// GetInfo implements executorpb.ExecutorServer.
func (h *handler) GetInfo(context.Context, *executorpb.GetInfoRequest) (*executorpb.GetInfoResponse, error) {
	info := h.describeExecutor()
	return &executorpb.GetInfoResponse{
		Address: info.Address[:], GenesisHash: info.GenesisHash[:], Slots: uint32(info.Slots),
		ProofCostNs: int64(info.ProofCost), NotReadyReason: info.NotReadyReason,
	}, nil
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
	sendProgress := func(current Progress) error {
		progress := &executorpb.Progress{Stage: current.Stage, Work: current.Work}
		return stream.Send(&executorpb.ProveResponse{Content: &executorpb.ProveResponse_Progress{Progress: progress}})
	}
	receipt, err := h.computeReceipt(stream.Context(), caller, job, request.GetNoWait(), sendProgress)
	if err != nil {
		return err
	}
	proof := &executorpb.Proof{PostRoot: receipt.PostRoot[:], Signature: receipt.Signature[:]}
	return stream.Send(&executorpb.ProveResponse{Content: &executorpb.ProveResponse_Proof{Proof: proof}})
}

func (h *handler) computeReceipt(
	ctx context.Context, caller protocol.Address, job Job, noWait bool, sendProgress func(Progress) error,
) (*protocol.Receipt, error) {
	maxEpoch := (math.MaxUint64 - h.domain.AnchorBlock) / h.domain.BlocksPerEpoch
	segmentCount := protocol.Uint64(h.domain.SegmentCount())
	if job.Epoch == 0 || job.Epoch > maxEpoch || job.Segment >= segmentCount {
		return nil, status.Errorf(codes.InvalidArgument, "job has epoch %d and segment %d, expected 1 to %d and 0 to %d",
			job.Epoch, job.Segment, maxEpoch, segmentCount-1)
	}
	task, err := h.scheduler.joinTask(job, caller, noWait)
	if err != nil {
		return nil, err
	}
	defer h.scheduler.leaveTask(task, caller)
	for {
		select {
		case <-task.finished:
			return h.signResult(task)
		case <-time.After(heartbeatInterval):
			if err := sendProgress(task.getProgress()); err != nil {
				return nil, err
			}
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

// signResult uses the key in force at the end of the job, so a change of key loses no work.
func (h *handler) signResult(task *task) (*protocol.Receipt, error) {
	if task.err != nil {
		return nil, task.err
	}
	signer, _ := h.rules.selectSigner() // The caller may know newer rules, under which the configured key is valid.
	receipt := task.job.newReceipt(task.postRoot)
	receipt.Signature = signer.SignDigest(h.domain.HashReceipt(&receipt))
	return &receipt, nil
}
