package executor

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// growingChain is a proxy that hides a rollup node's blocks after head.
type growingChain struct {
	genesis *protocol.Genesis
	head    atomic.Uint64
	// servedPaths holds each download that has succeeded.
	servedPaths sync.Map
}

func (c *growingChain) hideBlocks(response *http.Response) io.Reader {
	body, _ := io.ReadAll(response.Body)
	path := response.Request.URL.Path
	var epoch, segment protocol.Uint64
	blockCount := c.genesis.BlocksPerSegment
	count, _ := fmt.Sscanf(strings.Replace(path, "v2/manifests", "v1/witnesses", 1), "/v1/witnesses/%d/%d/%d",
		&epoch, &segment, &blockCount)
	var message map[string]any
	switch {
	case count >= 2 &&
		uint64(c.genesis.SegmentEndBlock(epoch, segment)-c.genesis.BlocksPerSegment+blockCount) > c.head.Load():
		response.StatusCode = http.StatusNotFound
	case count >= 2:
		c.servedPaths.Store(path, true)
	case json.Unmarshal(body, &message) == nil:
		if result, _ := message["result"].(map[string]any); result["finalized_l2"] != nil {
			result["finalized_l2"].(map[string]any)["number"] = c.head.Load()
		} else if path == chain.AvailabilityPath {
			message["headBlock"] = protocol.Uint64(c.head.Load())
		}
		body, _ = json.Marshal(message)
		response.Header.Del("Content-Length")
	}
	return bytes.NewReader(body)
}

func TestBlocksAreProvedBeforeTheirSegmentIsComplete(t *testing.T) {
	const segment = 5
	for cacheEpochs, expectedPath := range map[int]string{
		0: chain.FormatPrefixPath(chain.FormatWitnessPath(2, segment), 3), 2: chain.FormatManifestPath(2, segment, 3),
	} {
		t.Run(fmt.Sprint("cache_epochs=", cacheEpochs), func(t *testing.T) {
			f := newLargeFixture(t)
			growing := &growingChain{genesis: &f.node.Domain.Genesis}
			lastBlock := uint64(f.node.Domain.SegmentEndBlock(f.seal.Epoch, segment))
			growing.head.Store(lastBlock - 4)
			f.config.RollupURL = f.startProxy(t, "", growing.hideBlocks)
			f.config.CacheEpochs, f.config.ProofCost = cacheEpochs, splitCost
			f.startExecutor(t)
			if cacheEpochs > 0 {
				f.waitForGauge(t, "arbiter_executor_cached_segments", 8+segment)
			}
			s := startSession(t, f.client, Request{Job: f.newJob(segment).RemoveSeal(), Purpose: PurposeOptional})
			growing.head.Store(lastBlock - 1)
			require.Eventually(t, func() bool {
				_, isServed := growing.servedPaths.Load(expectedPath)
				return isServed
			}, rolluptest.Timeout, rolluptest.PollInterval)
			require.Empty(t, s.outcomes)

			growing.head.Store(lastBlock)
			require.Equal(t, f.roots[segment+1], s.takeOutcome(t).PostRoot)
			f.requireProof(t, segment)
			require.Equal(t, 1, f.countProofs(t))
		})
	}
}
