package executor

import (
	"context"
	"errors"
	"sync"
	"time"

	"arbiter/internal/platform/mailbox"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// InfoInterval is the time between two calls of GetInfo.
const InfoInterval = 250 * time.Millisecond

var errRestarted = errors.New("the executor has restarted")

// ProofService is the methods of executor.proto.
type ProofService interface {
	GetInfo(ctx context.Context) (Info, error)
	ProveWithOptions(ctx context.Context, job Job, options ProveOptions) (protocol.Receipt, error)
}

// RunCalls is Client.RunSession for an executor that serves only executor.proto, which has no urgency. After a failure
// or a restart it returns as soon as no call is open, because the executor may have been upgraded.
func RunCalls(ctx context.Context, proofs ProofService, requests *mailbox.Mailbox[Request], observer Observer) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changes := make(chan error, 1)
	tasks.Go(func() { pollInfo(ctx, proofs, observer, changes) })
	cancels := map[uint64]context.CancelFunc{}
	endedCalls := mailbox.New[uint64]()
	var changeErr error
	for changeErr == nil || len(cancels) > 0 {
		select {
		case <-requests.Ready():
			for _, request := range requests.TakeAll() {
				if cancelCall := cancels[request.ID]; cancelCall != nil && request.IsWithdrawn {
					cancelCall()
				} else if cancelCall == nil && !request.IsWithdrawn {
					callCtx, cancelCall := context.WithCancel(ctx)
					cancels[request.ID] = cancelCall
					tasks.Go(func() {
						defer cancelCall()
						outcome := callProve(callCtx, proofs, request, observer)
						observer.ObserveOutcomes([]Outcome{outcome})
						endedCalls.Put(request.ID)
					})
				}
			}
		case <-endedCalls.Ready():
			for _, id := range endedCalls.TakeAll() {
				delete(cancels, id)
			}
		case changeErr = <-changes:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return changeErr
}

// pollInfo sends the first failure or restart to changes.
func pollInfo(ctx context.Context, proofs ProofService, observer Observer, changes chan<- error) {
	var first *Info
	for hasChanged := false; ; {
		info, err := proofs.GetInfo(ctx)
		if ctx.Err() != nil {
			return
		}
		observer.ObserveInfo(info, err)
		if first == nil {
			first = &info
		}
		if err == nil && info.InstanceID != first.InstanceID {
			err = errors.Join(ErrUnavailable, errRestarted)
		}
		if err != nil && !hasChanged {
			hasChanged = true
			changes <- err
		}
		service.Sleep(ctx, InfoInterval)
	}
}

func callProve(ctx context.Context, proofs ProofService, request Request, observer Observer) Outcome {
	queueTime := time.Now()
	receipt, err := proofs.ProveWithOptions(ctx, request.Job, ProveOptions{
		NoWait: request.NoWait,
		OnProgress: func(progress Progress) {
			if progress.Stage == StageQueued {
				queueTime = time.Now()
			}
			observer.ObserveProgress(request.ID, progress)
		},
	})
	proof := Proof{PostRoot: receipt.PostRoot, Signature: receipt.Signature}
	return Outcome{ID: request.ID, Proof: proof, Duration: time.Since(queueTime), Err: err}
}
