package api

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"arbiter/internal/node/admission"
)

const pacerBurst = 50 * time.Millisecond

// pacer bounds the CPU time of network I/O, which can block and therefore cannot run as admission jobs.
// It serves waiters in the order of their arrival.
type pacer struct{ limiter *rate.Limiter }

func newPacer(coreCount float64) *pacer {
	return &pacer{rate.NewLimiter(rate.Limit(coreCount*float64(time.Second)), int(pacerBurst))}
}

func (p *pacer) waitForBudget(ctx context.Context, cost admission.Cost) error {
	return p.limiter.WaitN(ctx, int(min(cost, pacerBurst)))
}
