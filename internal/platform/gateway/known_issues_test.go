package gateway

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
)

// Known issue KJ40.
func TestStalledDownloadDoesNotDelayAnother(t *testing.T) {
	f := startServer(t, Options{})
	f.server.HandleDownload("GET /download", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		for err := error(nil); err == nil; {
			_, err = io.WriteString(writer, "a response without an end")
		}
	}))
	url := "http://" + f.address + "/download"
	stalled, err := http.Get(url)
	require.NoError(t, err)
	defer stalled.Body.Close()
	require.Equal(t, http.StatusOK, stalled.StatusCode)
	second, err := (&http.Client{Timeout: 2 * time.Second}).Get(url)
	if err == nil {
		defer second.Body.Close()
	}
	knownissue.ExpectFailure(t, err != nil, "a client that does not read holds the only public download slot")
}
