package witness

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"

	"arbiter/internal/fleet/placement"
	"arbiter/internal/platform/programtest"
)

func openTestStore(t *testing.T, url string) *blob.Bucket {
	bucket, err := OpenStore(t.Context(), url)
	require.NoError(t, err)
	return bucket
}

func TestWorkersWithoutPeersExchangeDataThroughAStore(t *testing.T) {
	store := programtest.StartObjectStore(t)
	url := store.URL
	f := startTestFleet(t)
	// addSource returns the bytes that the new source has received from the rollup node.
	addSource := func() int64 {
		source, _ := f.addSource(t, func(options *Options) {
			require.NoError(t, options.PeerListener.Close())
			options.PeerListener, options.Store = nil, openTestStore(t, url)
		})
		f.waitForPlacement(t, len(f.sources))
		require.GreaterOrEqual(t, f.requireProofs(t, source), testSegmentCount)
		return source.receivedSizes[placement.SourceRollup].Load()
	}
	require.Positive(t, addSource())
	require.Positive(t, f.sources[0].sentSize.Load())
	require.Less(t, addSource(), int64(testEpochCount*testSegmentCount*testSegmentSize/2), "only ledgers can be absent")
	require.Positive(t, f.sumReceivedBytes(placement.SourceStore))

	bucket := openTestStore(t, url)
	defer bucket.Close()
	for objects := bucket.List(nil); ; {
		stored, err := objects.Next(t.Context())
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		require.NoError(t, bucket.WriteAll(t.Context(), stored.Key, make([]byte, stored.Size), nil))
	}
	require.Positive(t, addSource(), "the store has only wrong data")
	store.Stop()
	require.Positive(t, addSource(), "the store is lost")
}
