package executor

import (
	"cmp"
	"context"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/client"
	"arbiter/internal/executor/executorpb"
	"arbiter/internal/executor/queuepb"
	"arbiter/internal/fleet"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/platform/tasklog"
	"arbiter/protocol"
)

// handler implements the gRPC service for authenticated callers.
type handler struct {
	executorpb.UnimplementedExecutorServer
	settings *Config
	domain   *protocol.Domain
	rules    *ruleFollower
	data     *segmentData
	backend  backend
	queue    *queue
	// instanceID is Info.InstanceID.
	instanceID uint64
	startTime  time.Time
	// arbiter is nil without arbiter_urls.
	arbiter *client.Client
	// records holds the executor's own tasks, and inbox those of its workers.
	records *tasklog.Log
	inbox   *tasklog.Inbox
}

func (h *handler) checkReadiness() error {
	_, keyErr := h.rules.selectSigner()
	_, systemErr := h.backend.checkHealth()
	return cmp.Or(keyErr, systemErr)
}

// GetInfo implements executorpb.ExecutorServer.
func (h *handler) GetInfo(context.Context, *executorpb.GetInfoRequest) (*executorpb.GetInfoResponse, error) {
	return h.buildInfo(), nil
}

func (h *handler) buildInfo() *executorpb.GetInfoResponse {
	signer, err := h.rules.selectSigner()
	err = cmp.Or(err, h.rules.keys.CheckSigner())
	if canProve, systemErr := h.backend.checkHealth(); !canProve {
		err = cmp.Or(err, systemErr)
	}
	response := &executorpb.GetInfoResponse{
		Address: signer.Address().Bytes(), GenesisHash: h.domain.GenesisHash[:], Slots: uint32(h.settings.Slots),
		ProofCostNs: int64(h.settings.ProofCost), InstanceId: h.instanceID,
	}
	if err != nil {
		response.NotReadyReason = strings.ToValidUTF8(err.Error(), "")
	}
	return response
}

// Prove implements executorpb.ExecutorServer.
func (h *handler) Prove(request *executorpb.ProveRequest, stream executorpb.Executor_ProveServer) error {
	return h.proveFor(ownProvers, request, stream)
}

func (h *handler) proveFor(
	caller protocol.Address, request *executorpb.ProveRequest, stream executorpb.Executor_ProveServer,
) error {
	ctx := stream.Context()
	job, err := wire.DecodeJob(&h.domain.Genesis, request)
	if err != nil {
		return err
	}
	// With that receipt, a guest could have the rewards of the deployment's proofs burned.
	if caller != ownProvers && job.Beneficiary == sharedBeneficiary {
		return status.Errorf(codes.InvalidArgument, "beneficiary %s is reserved", job.Beneficiary)
	}
	// executor.proto states no purpose, so the job has the one that trusts the least.
	c := describeCall(caller, &queuepb.Request{Job: request, Purpose: PurposeCheck})
	if err := h.queue.joinJob(job, c); err != nil {
		return err
	}
	defer h.queue.leaveJob(c)
	sendProgress := func() error { return sendHeartbeat(stream, h.queue.getProgress(c.entry)) }
	if err := waitWithHeartbeats(ctx, c.entry.finished, sendProgress); err != nil {
		return err
	}
	if err := c.entry.job.Err; err != nil {
		return err
	}
	var proof *executorpb.Proof
	err = runCheck(stream, func() (err error) {
		proof, err = h.signProof(ctx, job, c.entry.job.PostRoot)
		return err
	})
	if err != nil {
		return err
	}
	return stream.Send(&executorpb.ProveResponse{Content: &executorpb.ProveResponse_Proof{Proof: proof}})
}

// signProof leaves a job before the seal unsigned. It selects the key at the end of the job, so a change of key loses
// no work. The caller may know newer rules, under which the configured key is valid.
func (h *handler) signProof(ctx context.Context, job Job, postRoot protocol.Hash) (*executorpb.Proof, error) {
	receipt := NewReceipt(job, Proof{PostRoot: postRoot})
	if !job.IsBeforeSeal {
		signer, _ := h.rules.selectSigner()
		var err error
		if receipt.Signature, err = signer.SignDigestContext(ctx, h.domain.HashReceipt(&receipt)); err != nil {
			return nil, status.Errorf(codes.Unavailable, "sign the receipt: %v", err)
		}
	}
	return &executorpb.Proof{PostRoot: receipt.PostRoot[:], Signature: receipt.Signature[:]}, nil
}

func describeCall(caller protocol.Address, request *queuepb.Request) *call {
	purpose := request.GetPurpose()
	c := &call{
		caller: caller, noWait: request.GetJob().GetNoWait(), dueEpoch: protocol.Uint64(request.GetDueEpoch()),
		distrustsNodes: purpose != PurposeRequired && purpose != PurposeOptional,
		leadTime:       time.Duration(request.GetLeadTimeNs()),
	}
	switch {
	case caller != ownProvers:
		c.class = fleet.ClassGuest
	case request.GetJob().GetBeforeSeal():
		c.class = fleet.ClassBeforeSeal
	case purpose == PurposeOptional:
		c.class = fleet.ClassOptional
	}
	return c
}

func sendHeartbeat(stream executorpb.Executor_ProveServer, current Progress) error {
	progress := &executorpb.Progress{Stage: current.Stage, Work: current.Work}
	return stream.Send(&executorpb.ProveResponse{Content: &executorpb.ProveResponse_Progress{Progress: progress}})
}

// runCheck sends heartbeats while check waits for another service. After an error, check may still be running.
func runCheck(stream executorpb.Executor_ProveServer, check func() error) error {
	finished := make(chan struct{})
	var checkErr error
	go func() {
		checkErr = check()
		close(finished)
	}()
	sendProgress := func() error { return sendHeartbeat(stream, Progress{}) }
	if err := waitWithHeartbeats(stream.Context(), finished, sendProgress); err != nil {
		return err
	}
	return checkErr
}

func waitWithHeartbeats(ctx context.Context, finished <-chan struct{}, sendProgress func() error) error {
	for {
		select {
		case <-finished:
			return nil
		case <-time.After(heartbeatInterval):
			if err := sendProgress(); err != nil {
				return err
			}
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}
