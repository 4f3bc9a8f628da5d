package programtest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"
	_ "gocloud.dev/blob/s3blob" // It registers the scheme s3.
)

// ObjectStore is a SeaweedFS with one empty bucket.
type ObjectStore struct {
	URL    string
	Server *exec.Cmd
}

// StartObjectStore also gives this process and its children test credentials, and turns their metadata lookup off.
func StartObjectStore(t *testing.T) *ObjectStore {
	_, weedErr := exec.LookPath("weed")
	if _, err := exec.LookPath("micromamba"); err != nil && weedErr != nil {
		t.Skip("weed is not on PATH, and scripts/test needs micromamba to install it")
	}
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_MAX_ATTEMPTS": "1",
	} {
		require.NoError(t, os.Setenv(name, value)) //nolint:usetesting // The caller can be parallel.
	}
	host := fmt.Sprintf("127.1.%d.%d", rand.N(256), 1+rand.N(254))
	arguments := []string{
		"server", "-s3", "-ip", host, "-ip.bind", host, "-dir", t.TempDir(), "-master.volumeSizeLimitMB", "64",
		"-volume.minFreeSpace", "0", "-master.telemetry=false", "-s3.port.iceberg", "0",
	}
	// The parts of a server reach each other through files in /tmp that are named by port. So two servers need
	// different ports even in different network namespaces. Each part also uses the port 10,000 above its own.
	s3Port := 11_000 + 4*rand.N(2000)
	for index, part := range []string{"s3", "master", "volume", "filer"} {
		port := s3Port + index
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", part, port))
		t.Cleanup(func() {
			_ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-%d.sock", part, port))
			_ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, port+10_000))
		})
	}
	store := &ObjectStore{
		URL:    fmt.Sprintf("s3://bucket?endpoint=http://%s:%d&use_path_style=true&region=us-east-1", host, s3Port),
		Server: exec.CommandContext(t.Context(), FindProgram(t, "weed"), arguments...),
	}
	require.NoError(t, store.Server.Start())
	t.Cleanup(store.Stop)
	bucket, err := blob.OpenBucket(t.Context(), store.URL)
	require.NoError(t, err)
	defer bucket.Close()
	var client *s3.Client
	require.True(t, bucket.As(&client))
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, _ = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("bucket")})
		return bucket.WriteAll(ctx, "probe", make([]byte, 1<<20), nil) == nil
	}, 2*time.Minute, 20*time.Millisecond)
	return store
}

// Stop kills the server. It can be called again.
func (s *ObjectStore) Stop() {
	_ = s.Server.Process.Kill()
	_ = s.Server.Wait()
}
