package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"arbiter/internal/fleet/placement"
	"arbiter/internal/rollup/chain"
)

const (
	// minorityDelay is the time after the first answer for which a majority is awaited.
	minorityDelay = time.Second
	// voteTimeout ends a vote without any answer.
	voteTimeout = time.Minute
	// A manifest's parent block and each of its chunks take less than these many bytes.
	maxManifestHeaderSize = 512
	maxChunkInfoSize      = 64
)

var errNoManifest = errors.New("the rollup nodes do not describe the data")

// readManifest returns the manifest of a segment's first blocks.
func (s *Source) readManifest(ctx context.Context, segment placement.Segment, blockCount int) (*chain.Manifest, error) {
	path := chain.FormatManifestPath(segment.Epoch, segment.Index, blockCount)
	data, err := s.voteOnObject(ctx, object{path, maxManifestHeaderSize + blockCount*maxChunkInfoSize},
		func(data []byte) error {
			_, err := chain.DecodeManifest(data, blockCount)
			return err
		})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoManifest, err)
	}
	return chain.DecodeManifest(data, blockCount)
}

// voteOnObject asks all nodes for a small object, and returns the answer of a majority. Without one it returns the most
// frequent valid answer, or the preferred node's among those: a wrong choice costs only a download at the task's start.
func (s *Source) voteOnObject(ctx context.Context, target object, checkData func([]byte) error) ([]byte, error) {
	type answer struct {
		index int
		data  []byte
		err   error
	}
	// The slower requests continue after the return, because a cancellation would close their connections.
	requestContext, cancel := context.WithTimeout(ctx, voteTimeout)
	var requests sync.WaitGroup
	defer func() { go func() { requests.Wait(); cancel() }() }()
	nodes := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !n.mayAnswer() })
	answers := make(chan answer, len(nodes))
	for index, n := range nodes {
		requests.Go(func() {
			data, err := n.downloader.download(requestContext, target, func(int, int) {})
			if err == nil {
				err = checkData(data)
			}
			answers <- answer{index, data, err}
		})
	}
	var minorityTimeout <-chan time.Time
	var best answer
	counts, errs := map[string]int{}, []error{errNoOrigin}
	for range nodes {
		select {
		case received := <-answers:
			if received.err != nil {
				errs = append(errs, received.err)
				continue
			}
			if len(counts) == 0 {
				minorityTimeout = time.After(minorityDelay)
			}
			counts[string(received.data)]++
			count, bestCount := counts[string(received.data)], counts[string(best.data)]
			if best.data == nil || count > bestCount || (count == bestCount && received.index < best.index) {
				best = received
			}
			if 2*count > len(s.nodes) {
				return best.data, nil
			}
		case <-minorityTimeout:
			return best.data, nil
		}
	}
	if best.data == nil {
		return nil, errors.Join(errs...)
	}
	return best.data, nil
}
