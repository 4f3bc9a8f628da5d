package witness

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"

	"arbiter/internal/fleet/placement"
	"arbiter/internal/platform/programtest"
	"arbiter/internal/rollup/rolluptest"
)

func openTestStore(t *testing.T, url string) *blob.Bucket {
	bucket, err := OpenStore(t.Context(), url)
	require.NoError(t, err)
	return bucket
}

// startStore returns the URL of an empty bucket in a SeaweedFS.
func startStore(t *testing.T) (url string, stop func()) {
	host, _, err := net.SplitHostPort(rolluptest.FindFreeAddress(t))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	_, weedErr := exec.LookPath("weed")
	if _, err := exec.LookPath("micromamba"); err != nil && weedErr != nil {
		t.Skip("weed is not on PATH, and scripts/test needs micromamba to install it")
	}
	server := exec.CommandContext(ctx, programtest.FindProgram(t, "weed"), "server", "-s3",
		"-ip", host, "-ip.bind", host,
		"-dir", t.TempDir(), "-master.volumeSizeLimitMB", "64", "-volume.minFreeSpace", "0", "-master.telemetry=false",
		"-s3.port.iceberg", "0")
	require.NoError(t, server.Start())
	stop = func() {
		cancel()
		_ = server.Wait()
	}
	t.Cleanup(stop)
	url = fmt.Sprintf("s3://segments?endpoint=http://%s:8333&use_path_style=true&region=us-east-1", host)
	bucket := openTestStore(t, url)
	defer bucket.Close()
	var client *s3.Client
	require.True(t, bucket.As(&client))
	waitUntil(t, func() bool {
		_, _ = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("segments")})
		return bucket.WriteAll(ctx, "probe", make([]byte, 1<<20), nil) == nil
	})
	return url, stop
}

func TestWorkersWithoutPeersExchangeDataThroughAStore(t *testing.T) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": t.TempDir() + "/config", "AWS_MAX_ATTEMPTS": "1",
	} {
		t.Setenv(name, value)
	}
	url, stopStore := startStore(t)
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
	stopStore()
	require.Positive(t, addSource(), "the store is lost")
}
