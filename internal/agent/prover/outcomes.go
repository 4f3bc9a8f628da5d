package prover

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/executor"
	"arbiter/protocol"
)

var errWrongReceipt = errors.New("the receipt does not state the job's transition")

// ObserveOutcomes implements executor.Observer.
func (m *member) ObserveOutcomes(outcomes []executor.Outcome) {
	p := m.pool
	attempts := make([]*attempt, len(outcomes))
	p.mutex.Lock()
	for index, outcome := range outcomes {
		attempts[index] = m.attempts[outcome.ID]
	}
	p.mutex.Unlock()

	receipts := make([]*protocol.Receipt, len(outcomes))
	runInParallel(len(outcomes), func(index int) {
		if a, outcome := attempts[index], &outcomes[index]; a != nil && outcome.Err == nil {
			receipts[index] = new(executor.NewReceipt(a.job.Job, outcome.Proof))
			outcome.Err = p.verifyReceipt(a.job, receipts[index])
		}
	})

	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, outcome := range outcomes {
		a := m.attempts[outcome.ID]
		switch {
		case a == nil || a != attempts[index]:
		case outcome.Err == nil:
			m.progressTime = time.Now()
			if !a.job.IsBeforeSeal {
				m.jobDuration = max(outcome.Duration, m.jobDuration-m.jobDuration/8)
			}
			a.release()
			p.removeJob(a.job)
			a.job.onEnd(receipts[index], nil)
		default:
			p.failAttempt(a, outcome.Err)
			if p.jobs[a.job] && !slices.ContainsFunc(a.job.attempts, (*attempt).isReliable) {
				p.offerJob(a.job)
			}
		}
	}
	p.sendRequests()
}

// runInParallel calls run with each index below count, on all cores.
func runInParallel(count int, run func(index int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error {
			run(index)
			return nil
		})
	}
	_ = group.Wait() // No function fails.
}

// verifyReceipt reports a signed contradiction, because either the executor or the prover's view is wrong then.
func (p *pool) verifyReceipt(j *poolJob, receipt *protocol.Receipt) error {
	if !j.IsBeforeSeal {
		if err := p.verifySigner(receipt); err != nil {
			return err
		}
	}
	if j.postRoot == nil || receipt.PostRoot == *j.postRoot {
		return nil
	}
	if !j.IsBeforeSeal {
		p.reportContradiction(j.Epoch)
	}
	return fmt.Errorf("%w: it has postRoot %s, expected %s", errWrongReceipt, receipt.PostRoot, *j.postRoot)
}

// verifySigner returns an error unless an executor of the parameters in force has signed the receipt.
func (p *pool) verifySigner(receipt *protocol.Receipt) error {
	signer, err := p.domain.RecoverReceiptSigner(receipt)
	if err != nil {
		return err
	}
	return p.checkKey(signer)
}

// isReceiptUsable reports whether a stored receipt would be accepted and names the prover's beneficiary.
func (p *pool) isReceiptUsable(receipt *protocol.Receipt) bool {
	return receipt.Beneficiary == p.config.RewardAddress && p.verifySigner(receipt) == nil
}
