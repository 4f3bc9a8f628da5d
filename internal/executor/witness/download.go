package witness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"arbiter/internal/rollup/chain"
	"arbiter/internal/wire/redact"
	"arbiter/internal/wire/retry"
)

const (
	// hedgeDelay is the time without a response after which the next node is asked too. The first request continues.
	hedgeDelay = 2 * time.Second
	// minStallTimeout is the time without data after which a download resumes at the next node. It doubles each time.
	minStallTimeout  = 2 * time.Second
	maxErrorBodySize = 512
)

var (
	errNotFound = errors.New("the server answered with HTTP status 404")
	errStalled  = errors.New("the server is too slow")
)

// downloader reads immutable objects from any of several rollup nodes. It is safe for concurrent use.
type downloader struct {
	client *http.Client
	urls   []string
	// preferred modulo len(urls) is the index of the node that is asked first.
	preferred atomic.Int64
}

// object is an immutable resource of the rollup nodes.
type object struct {
	path string
	// maxSize limits the memory that a node's response can occupy.
	maxSize int
}

// reply is an open response of the node at index.
type reply struct {
	index    int
	response *http.Response
	cancel   context.CancelCauseFunc
}

// download returns the object at path. It keeps the received bytes when a node fails or stalls, so it ends with an
// error only if no node supplies a further byte. observe receives the index in urls and the size of each read.
func (d *downloader) download(ctx context.Context, target object, observe func(urlIndex, size int)) ([]byte, error) {
	var data []byte
	stallTimeout := minStallTimeout
	failureCount := 0
	for {
		offset := len(data)
		opened, err := d.openAny(ctx, target.path, offset)
		if err != nil {
			return nil, err
		}
		data, err = readBody(opened, data, target.maxSize, stallTimeout, func(size int) { observe(opened.index, size) })
		if err == nil {
			return data, nil
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		d.preferred.Store(int64((opened.index + 1) % len(d.urls)))
		switch {
		case errors.Is(err, errStalled):
			stallTimeout *= 2
		case len(data) > offset:
			failureCount = 0
		case failureCount == len(d.urls):
			return nil, d.describeError(opened.index, err)
		default:
			failureCount++
		}
	}
}

func (d *downloader) describeError(index int, err error) error {
	return fmt.Errorf("%s: %w", redact.URL(d.urls[index]), redact.Error(err, d.urls[index]))
}

// openAny returns the first successful response of any node. The response lasts until ctx ends.
// That node becomes the preferred one, unless the preferred one works and only lacks the object.
func (d *downloader) openAny(ctx context.Context, path string, offset int) (reply, error) {
	firstIndex := int(d.preferred.Load())
	var isFirstBehind atomic.Bool
	hedge := retry.Hedge[reply]{
		TargetCount: len(d.urls), Delay: hedgeDelay, DelayFactor: 4, Discard: reply.close,
		Attempt: func(undecided context.Context, number int) (reply, error) {
			index := (firstIndex + number) % len(d.urls)
			ctx, cancel := context.WithCancelCause(ctx)
			detach := context.AfterFunc(undecided, func() { cancel(nil) })
			defer detach()
			header := http.Header{chain.StartsHeader: {"1"}}
			if offset > 0 {
				header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
			}
			response, err := d.openResponse(ctx, d.urls[index], path, header) //nolint:bodyclose // See reply.close.
			if err != nil {
				cancel(nil)
				if number == 0 && errors.Is(err, errNotFound) {
					isFirstBehind.Store(true)
				}
				return reply{}, d.describeError(index, err)
			}
			return reply{index: index, response: response, cancel: cancel}, nil
		},
	}
	opened, errs := hedge.Run(ctx)
	if errs == nil && !isFirstBehind.Load() {
		d.preferred.Store(int64(opened.index))
	}
	return opened, errors.Join(errs...)
}

func (r reply) close() {
	_ = r.response.Body.Close()
	r.cancel(nil)
}

func (d *downloader) openResponse(
	ctx context.Context, baseURL, path string, header http.Header,
) (*http.Response, error) {
	address, err := url.JoinPath(baseURL, path)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, http.NoBody)
	if err != nil {
		return nil, err
	}
	request.Header = header
	response, err := d.client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return nil, failure.Err // The wrapper quotes the URL.
	}
	if err != nil || response.StatusCode == http.StatusOK || response.StatusCode == http.StatusPartialContent {
		return response, err
	}
	defer response.Body.Close()
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodySize))
	cause := errNotFound
	if response.StatusCode != http.StatusNotFound {
		cause = fmt.Errorf("the server answered with HTTP status %d", response.StatusCode)
	}
	return nil, fmt.Errorf("%w: %q", cause, bytes.TrimSpace(message))
}

// readBody appends the rest of the object to data and closes the reply. It returns the extended data also on an error.
func readBody(opened reply, data []byte, maxSize int, stallTimeout time.Duration, addWork func(int)) ([]byte, error) {
	defer opened.close()
	timer := time.AfterFunc(stallTimeout, func() { opened.cancel(errStalled) })
	defer timer.Stop()
	response := opened.response
	body := &observedReader{source: response.Body, observe: func(int) { timer.Reset(stallTimeout) }}
	remainingSize := response.ContentLength
	if response.StatusCode == http.StatusOK { // The node or a proxy has ignored the Range header, if there was one.
		remainingSize -= int64(len(data))
		if _, err := io.CopyN(io.Discard, body, int64(len(data))); err != nil {
			return data, err
		}
	}
	sizeLimit := int64(maxSize - len(data))
	if remainingSize > sizeLimit {
		return data, fmt.Errorf("Content-Length is %d, limit %d", response.ContentLength, sizeLimit)
	}
	buffer := bytes.NewBuffer(data)
	buffer.Grow(int(max(remainingSize, 0)) + bytes.MinRead)
	limited := http.MaxBytesReader(nil, io.NopCloser(body), sizeLimit)
	_, err := buffer.ReadFrom(&observedReader{source: limited, observe: addWork})
	return buffer.Bytes(), err
}

type observedReader struct {
	source  io.Reader
	observe func(size int)
}

func (r *observedReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	r.observe(size)
	return size, err
}
