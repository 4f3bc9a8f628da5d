package archive

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage/record"
	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/clocktest"
)

// serveDirectory returns the URL of an S3 bucket. interrupt runs before a write, and in the middle of a read's body.
func serveDirectory(t *testing.T, directory string, interrupt func(*http.Request)) string {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		path := filepath.Join(directory, strings.TrimPrefix(request.URL.Path, "/bucket"))
		if request.Method == http.MethodPut {
			body, _ := io.ReadAll(request.Body)
			interrupt(request)
			assert.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			assert.NoError(t, atomicfile.Write(path, body, 0o600))
			return
		}
		body, err := os.ReadFile(path)
		if os.IsNotExist(err) {
			http.Error(response, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
			return
		}
		if prefix := request.URL.Query().Get("prefix"); prefix != "" {
			files, _ := os.ReadDir(filepath.Join(directory, prefix))
			body = []byte("<ListBucketResult>")
			for _, file := range files {
				body = fmt.Appendf(body, "<Contents><Key>%s</Key><Size>1</Size>"+
					"<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>", prefix+file.Name())
			}
			body = append(body, "</ListBucketResult>"...)
		}
		response.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = response.Write(body[:len(body)/2])
		_ = http.NewResponseController(response).Flush()
		interrupt(request)
		_, _ = response.Write(body[len(body)/2:])
	}))
	t.Cleanup(server.Close)
	return "s3://bucket?anonymous=true&region=test&use_path_style=true&endpoint=" + server.URL
}

// An operator who is told of a gap or of damage discards entries that the archive has.
func TestInterruptedDownloadIsNoDamage(t *testing.T) {
	directory := t.TempDir()
	clocktest.RunTest(t, func(t *testing.T) { newTestCluster(t, directory, 1).writeArchive(time.Second, "") })
	for _, key := range []string{"no object", logDirectory, snapshotDirectory, headKey} {
		url := serveDirectory(t, directory, func(request *http.Request) {
			if strings.Contains(request.URL.Path, "/"+key) {
				panic(http.ErrAbortHandler)
			}
		})
		report, err := Read(t.Context(), ReadOptions{URL: url, GenesisHash: testGenesisHash}, loadTestMachine)
		require.Equal(t, key != "no object", err != nil, "%s: %v", key, err)
		require.NotErrorIs(t, err, ErrGap, key)
		require.NotErrorIs(t, err, record.ErrDamaged, key)
		require.Empty(t, report.DamagedObjects, key)
	}
}

func TestStalledStoreEndsARead(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, headKey), make([]byte, 4), 0o600))
	url := serveDirectory(t, directory, func(request *http.Request) { <-request.Context().Done() })
	root, err := openStore(t.Context(), url, false)
	require.NoError(t, err)
	defer root.bucket.Close()
	root.stallTimeout = 50 * time.Millisecond
	_, err = clusterStore{store: root}.readHead(t.Context())
	require.ErrorContains(t, err, "has sent nothing")
	_, err = root.selectDirectory(logDirectory).listObjects(t.Context())
	require.ErrorContains(t, err, "has sent nothing")
}

// SeaweedFS locks a key during a write, and concurrent writers of head have blocked each other for a minute.
func TestLogIsArchivedWhileWritesOfTheHeadAreBlocked(t *testing.T) {
	c := newTestCluster(t, t.TempDir(), 1)
	ctx, cancel := context.WithCancel(t.Context())
	url := serveDirectory(t, c.directory, func(request *http.Request) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, headKey) {
			<-ctx.Done()
		}
	})
	writer := NewWriter(Options{
		URL: url, GenesisHash: testGenesisHash, Logger: slog.New(slog.DiscardHandler),
		GetView: func() (View, bool) { return c.getView(0), true },
	})
	var group sync.WaitGroup
	group.Go(func() { writer.Run(ctx) })
	defer group.Wait()
	defer cancel()
	for range 3 {
		c.appendEntry("next")
		isArchived := func() bool { return writer.GetArchivedIndex() == c.getPosition().Index }
		require.Eventually(t, isArchived, 20*time.Second, pollInterval)
		c.requireComplete()
	}
}

func TestPrefixHasNoEmptyPathElement(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	for path, expected := range map[string]string{"": "", "/": "", "//a//b/": "a/b/", "/a/./b": "a/b/"} {
		root, err := openStore(t.Context(), "s3://bucket"+path+"?anonymous=true", false)
		require.NoError(t, err)
		require.NoError(t, root.bucket.Close())
		require.Equal(t, expected, root.prefix)
	}
}

func TestCheckURLRefusesMistakesAndQuotesNoSecret(t *testing.T) {
	for _, text := range []string{
		"s3://key:hunter2@bucket", "s3://key:12/hunter2@bucket", "s3://bucket?secret_access_key=hunter2",
		"s3://bucket?endpoint=https://key:hunter2@store.example", "s3://bucket?endpoint=store.example:9000",
		"s3://bucket?regoin=x", "s3://bucket?region=x;use_path_style=true", "s3://bucket/a#1", "file:///mnt/a#1",
		"s3://store.example:9000/bucket", "s3://bucket?region=x&amp;use_path_style=true",
	} {
		err := CheckURL(text)
		if err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", text, err)
		}
	}
	for _, text := range []string{"file:/mnt/a", "file:///mnt/a@b", "s3://b/p?endpoint=http://[::1]:9000&profile=x"} {
		require.NoError(t, CheckURL(text))
		require.True(t, IsURL(text), text)
	}
}
