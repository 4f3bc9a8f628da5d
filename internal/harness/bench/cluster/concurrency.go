package cluster

import (
	"context"
	"errors"
	"sync"
	"time"

	"arbiter/internal/platform/service"
)

const pollInterval = 5 * time.Millisecond

var errConditionUnmet = errors.New("the condition does not hold")

// WaitUntil polls condition until it holds, it fails or ctx ends.
func WaitUntil(ctx context.Context, condition func() (bool, error)) error {
	return service.WaitUntil(ctx, pollInterval, func() error {
		isMet, err := condition()
		if err != nil {
			return service.MarkPermanent(err)
		}
		if !isMet {
			return errConditionUnmet
		}
		return nil
	})
}

// Background is a group of goroutines that are stopped together.
type Background struct {
	lifetime context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup
}

// NewBackground returns an empty group whose context ends with ctx at the latest.
func NewBackground(ctx context.Context) *Background {
	b := new(Background)
	b.lifetime, b.cancel = context.WithCancel(ctx)
	return b
}

// Go starts a goroutine with the group's context.
func (b *Background) Go(work func(context.Context)) { b.workers.Go(func() { work(b.lifetime) }) }

// Stop cancels the context and waits for the goroutines. It may be called repeatedly.
func (b *Background) Stop() {
	b.cancel()
	b.workers.Wait()
}
