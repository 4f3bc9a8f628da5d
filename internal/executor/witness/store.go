package witness

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"gocloud.dev/blob"
	_ "gocloud.dev/blob/s3blob" // It registers the scheme s3.
	"golang.org/x/sync/errgroup"

	"arbiter/internal/fleet/placement"
)

const (
	// storeRequestCount requests at a time fill a link of 500 Mbit/s with full-size chunks at 40 ms a request.
	storeRequestCount = 8
	// storeTimeoutFactor lengthens a transfer's timeouts, because all workers share the store's link.
	storeTimeoutFactor = 8
)

// OpenStore returns the bucket that a URL of gocloud.dev/blob names. It sends no request.
func OpenStore(ctx context.Context, url string) (*blob.Bucket, error) {
	return blob.OpenBucket(ctx, url)
}

// storedObject is a chunk or a ledger in the object store. Its key is its hash, so chains can share a bucket.
type storedObject struct {
	key  string
	size int
}

// listStoredObjects returns the ledger of an order, or its chunks from index start.
func (o copyOrder) listStoredObjects(start int) (objects []storedObject) {
	if o.IsLedger {
		return []storedObject{{"ledgers/" + o.manifest.Parent.LedgerRoot.Hex(), int(o.manifest.LedgerSize)}}
	}
	for _, chunk := range o.manifest.Chunks[start:] {
		objects = append(objects, storedObject{"chunks/" + chunk.Hash.Hex(), int(chunk.Size)})
	}
	return objects
}

// copyThroughStore reads from the store if it is ordered. Otherwise, or if that fails, it reads from the rollup nodes
// and writes to the store, which also replaces an object that has expired or is wrong.
func (s *Source) copyThroughStore(ctx context.Context, order copyOrder) error {
	start, size := s.describeRemainder(order)
	objects := order.listStoredObjects(start)
	if order.Source == placement.SourceStore {
		err := s.limitTransfer(ctx, order, size, func(ctx context.Context, observe func(int)) error {
			return s.readStore(ctx, order, start, objects, observe)
		})
		if err == nil || ctx.Err() != nil {
			return err
		}
		s.warnOfFailure(fmt.Errorf("read from object_store_url: %w", err))
	}
	if err := s.copyFromNodes(ctx, order); err != nil {
		return err
	}
	cached := s.cache.getSegment(order.Segment)
	extents := cached.chunks[min(start, len(cached.chunks)):]
	if order.IsLedger {
		extents = []extent{cached.ledger}
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeoutFactor*s.getTransferTimeout(size))
	defer cancel()
	if err := s.writeStore(ctx, objects[:min(len(objects), len(extents))], extents); err != nil {
		s.warnOfFailure(fmt.Errorf("write to object_store_url: %w", err))
	}
	return nil
}

func (s *Source) readStore(
	ctx context.Context, order copyOrder, start int, objects []storedObject, observe func(int),
) error {
	bodies := make([]io.Reader, len(objects))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(storeRequestCount)
	for index, stored := range objects {
		group.Go(func() error {
			reader, err := s.options.Store.NewReader(ctx, stored.key, nil)
			if err != nil {
				return err
			}
			defer reader.Close()
			data := make([]byte, stored.size)
			bodies[index] = bytes.NewReader(data)
			_, err = io.ReadFull(&observedReader{source: reader, observe: observe}, data)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.storeBody(order, start, io.MultiReader(bodies...))
}

func (s *Source) writeStore(ctx context.Context, objects []storedObject, extents []extent) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(storeRequestCount)
	for index, stored := range objects {
		group.Go(func() error {
			if extents[index].size != stored.size {
				return errNotCached // The epoch has been dropped.
			}
			reader := io.NewSectionReader(extents[index].file, extents[index].offset, int64(stored.size))
			err := s.options.Store.Upload(ctx, stored.key, reader,
				&blob.WriterOptions{ContentType: "application/octet-stream"})
			if err == nil {
				s.sentSize.Add(int64(stored.size))
			}
			return err
		})
	}
	return group.Wait()
}
