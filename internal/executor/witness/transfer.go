package witness

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"arbiter/internal/fleet/placement"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

const (
	// maxCatchUpDelay is the time for which a node that lacks the newest blocks is asked again. Otherwise all downloads
	// would go to the node that executes blocks first.
	maxCatchUpDelay = 500 * time.Millisecond
	catchUpInterval = 10 * time.Millisecond
	// nodePenalty is the time for which a node whose transfer has failed is asked last.
	nodePenalty = time.Minute
	// nodeQueueTimeout covers the transfers that a placer orders from one node at a time.
	nodeQueueTimeout = 10 * time.Second
	// maxSlowCount limits the doublings of a transfer's timeouts.
	maxSlowCount = 8
)

var errWrongChunk = errors.New("a chunk does not match the manifest")

// copyOrder is a transfer, and the manifest that its data must match.
type copyOrder struct {
	placement.Transfer
	manifest *chain.Manifest
	// addWork receives the size of each read.
	addWork func(size int)
}

// runTransfer copies an object into the cache. It keeps the chunks that have arrived before a failure.
func (s *Source) runTransfer(ctx context.Context, ordered placement.Transfer, addWork func(int)) error {
	manifest, err := s.readManifest(ctx, ordered.Segment, ordered.BlockCount)
	if err != nil {
		return err
	}
	if cached := s.cache.getSegment(ordered.Segment); len(cached.chunks) > 0 && cached.parent != manifest.Parent {
		s.dropWrongEpoch(ordered.Epoch)
	}
	order := copyOrder{Transfer: ordered, manifest: manifest, addWork: addWork}
	if _, size := s.describeRemainder(order); size == 0 {
		return nil
	} else if err := s.cache.checkSpace(order.Epoch, size); err != nil {
		return err
	}
	if order.Source == placement.SourcePeer {
		peer := &downloader{client: s.peerClient, urls: []string{"https://" + order.PeerAddress}}
		return s.copyFromServer(ctx, order, peer)
	}
	if s.options.Store != nil {
		return s.copyThroughStore(ctx, order)
	}
	return s.copyFromNodes(ctx, order)
}

// describeRemainder returns the index of the first missing chunk, and the number of missing bytes.
func (s *Source) describeRemainder(order copyOrder) (start, size int) {
	if order.IsLedger {
		return 0, int(order.manifest.LedgerSize)
	}
	start = min(len(s.cache.getSegment(order.Segment).chunks), order.BlockCount)
	for _, chunk := range order.manifest.Chunks[start:] {
		size += int(chunk.Size)
	}
	return start, size
}

// copyFromNodes asks one rollup node after another, starting with the local or else the ordered one.
func (s *Source) copyFromNodes(ctx context.Context, order copyOrder) error {
	order.Source = placement.SourceRollup
	first := order.NodeIndex % len(s.sortedNodes)
	nodes := slices.Concat(s.sortedNodes[first:], s.sortedNodes[:first])
	if s.hasLocalNode() {
		nodes = slices.Clone(s.nodes)
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return a.getPenalty() - b.getPenalty() })
	var errs []error
	for index, n := range nodes {
		err := s.copyFromServer(ctx, order, n.downloader)
		for deadline := time.Now().Add(maxCatchUpDelay); index == 0 && errors.Is(err, errNotFound) &&
			time.Now().Before(deadline) && service.Sleep(ctx, catchUpInterval); {
			err = s.copyFromServer(ctx, order, n.downloader)
		}
		if err == nil || errors.Is(err, errFull) || ctx.Err() != nil {
			return err
		}
		if !errors.Is(err, errNotFound) {
			n.failureTime.Store(new(time.Now()))
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// copyFromServer reads from a peer or from one rollup node.
func (s *Source) copyFromServer(ctx context.Context, order copyOrder, server *downloader) error {
	start, size := s.describeRemainder(order)
	path := chain.FormatChunksPath(order.Epoch, order.Index, start, order.BlockCount)
	if order.IsLedger {
		path = chain.FormatLedgerPath(order.Epoch, order.Index)
	}
	header := http.Header{}
	if order.Source == placement.SourceRollup && !s.hasLocalNode() {
		header.Set("Accept-Encoding", chain.ContentEncoding)
	}
	return s.limitTransfer(ctx, order, size, func(ctx context.Context, observe func(int)) error {
		response, err := server.openResponse(ctx, server.urls[0], path, header)
		if err != nil {
			return server.describeError(0, err)
		}
		defer response.Body.Close()
		var body io.Reader = &observedReader{source: response.Body, observe: observe}
		if response.Header.Get("Content-Encoding") == chain.ContentEncoding {
			decoder, _ := zstd.NewReader(body, // The options are valid.
				zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(chain.CompressionWindowSize))
			defer decoder.Close()
			body = decoder
		}
		if err := s.storeBody(order, start, body); err != nil {
			return server.describeError(0, err)
		}
		_, _ = body.Read(make([]byte, 1)) // The connection is reused only after the end of the body.
		return nil
	})
}

func (s *Source) getTransferTimeout(size int) time.Duration {
	return (overdueDelay + time.Duration(size)*time.Second/expectedBytesPerSecond) << s.slowCount.Load()
}

// limitTransfer cancels copyData when it stalls, or is slower than expectedBytesPerSecond. A rollup node may queue a
// request, so its first byte may take longer. The timeouts double each time that they expire, so that a slow link gets
// its data too.
func (s *Source) limitTransfer(
	ctx context.Context, order copyOrder, size int, copyData func(ctx context.Context, observe func(int)) error,
) error {
	slowCount := s.slowCount.Load()
	stallTimeout := overdueDelay << slowCount
	timeout := s.getTransferTimeout(size)
	if order.Source == placement.SourceStore {
		stallTimeout, timeout = storeTimeoutFactor*stallTimeout, storeTimeoutFactor*timeout
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer timer.Stop()
	if order.Source == placement.SourceRollup {
		timer.Reset(nodeQueueTimeout << slowCount)
	}
	// The deadline counts from the first read.
	getDeadline := sync.OnceValue(func() time.Time { return time.Now().Add(timeout) })
	err := copyData(ctx, func(size int) {
		timer.Reset(min(stallTimeout, time.Until(getDeadline())))
		s.receivedSizes[order.Source].Add(int64(size))
		order.addWork(size)
	})
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		s.slowCount.Store(min(slowCount+1, maxSlowCount))
	} else if err == nil && time.Until(getDeadline()) > timeout*3/4 {
		s.slowCount.Store(max(slowCount-1, 0))
	}
	return err
}

// storeBody checks and stores a ledger, or the chunks from index start.
func (s *Source) storeBody(order copyOrder, start int, body io.Reader) error {
	if order.IsLedger {
		ledger := chain.Ledger(chain.MakeBuffer(int(order.manifest.LedgerSize)))
		if _, err := io.ReadFull(body, ledger); err != nil {
			return err
		}
		if err := ledger.CheckRoot(order.manifest.Parent.LedgerRoot); err != nil {
			return err
		}
		return s.cache.addLedger(order.Segment, ledger)
	}
	var chunk []byte
	for index := start; index < order.BlockCount; index++ {
		expected := order.manifest.Chunks[index]
		chunk = slices.Grow(chunk[:0], int(expected.Size))[:expected.Size]
		if _, err := io.ReadFull(body, chunk); err != nil {
			return err
		}
		if chain.DescribeChunk(chunk) != expected {
			return fmt.Errorf("%w: block index %d", errWrongChunk, index)
		}
		if err := checkValueCount(chunk, chunkListDepth, maxValuesPerBlock); err != nil {
			return err
		}
		if err := s.cache.addChunk(order.Segment, order.manifest.Parent, index, chunk); err != nil {
			return err
		}
	}
	return nil
}

// dropWrongEpoch deletes data that an earlier manifest had described, but that is not the chain's.
func (s *Source) dropWrongEpoch(epoch protocol.Uint64) {
	s.options.Logger.Warn("the cached data of an epoch is wrong, and is obtained again", "epoch", uint64(epoch))
	s.cache.dropEpochs(func(other protocol.Uint64) bool { return other == epoch })
	s.updateMember(func(*member) {})
}
