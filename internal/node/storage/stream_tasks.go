package storage

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sync/errgroup"
)

// streamTasks runs the goroutines of one side of a patch. The first that fails closes the stream.
type streamTasks struct {
	group  errgroup.Group
	ctx    context.Context //nolint:containedctx // It is the tasks' context.
	cancel context.CancelCauseFunc
	stream io.Closer
	// aborts receives the first error with which a task aborts.
	aborts chan error
}

func newStreamTasks(ctx context.Context, stream io.Closer) *streamTasks {
	tasks := &streamTasks{stream: stream, aborts: make(chan error, 1)}
	tasks.ctx, tasks.cancel = context.WithCancelCause(ctx)
	return tasks
}

// start runs task, which returns the errors of the stream and aborts with those of the disk.
func (t *streamTasks) start(task func(context.Context) error) {
	t.group.Go(func() (err error) {
		if abortErr := Catch(func() { err = task(t.ctx) }); abortErr != nil {
			err = abortErr
			select {
			case t.aborts <- err:
			default:
			}
		}
		if err != nil {
			t.cancel(err)
			err = errors.Join(context.Cause(t.ctx), t.stream.Close())
		}
		return err
	})
}

// wait aborts if a task has, and otherwise returns the first error.
func (t *streamTasks) wait() error {
	defer t.cancel(nil)
	err := t.group.Wait()
	close(t.aborts)
	Abort(<-t.aborts)
	return err
}
