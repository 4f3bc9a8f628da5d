package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"gocloud.dev/blob"
)

// download is the content of an object. Only the object's end is io.EOF: a failed transfer must not pass for a
// truncated object, because the remedy for that discards entries.
type download struct {
	content *blob.Reader
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// timer runs while a call waits for the store.
	timer        *time.Timer
	stallTimeout time.Duration
}

func (s store) openObject(ctx context.Context, key string) (io.ReadCloser, error) {
	d := &download{stallTimeout: s.stallTimeout}
	d.ctx, d.cancel = context.WithCancelCause(ctx)
	d.timer = time.AfterFunc(s.stallTimeout, func() { d.cancel(s.newStallError()) })
	defer d.timer.Stop()
	var err error
	if d.content, err = s.bucket.NewReader(d.ctx, s.prefix+key, nil); err != nil {
		defer d.cancel(nil)
		return nil, cmp.Or(context.Cause(d.ctx), err)
	}
	return d, nil
}

func (s store) newStallError() error {
	return fmt.Errorf("the store has sent nothing for %s", s.stallTimeout)
}

func (d *download) Read(buffer []byte) (int, error) {
	d.timer.Reset(d.stallTimeout)
	defer d.timer.Stop()
	size, err := d.content.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a closed connection.
		err = cmp.Or(context.Cause(d.ctx), fmt.Errorf("the download was interrupted: %s", err.Error()))
	}
	return size, err
}

func (d *download) Close() error {
	defer d.cancel(nil)
	return d.content.Close()
}
