package priority_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/wire/httpconn"
	"arbiter/internal/wire/priority"
)

func TestRequestProvesTheTokenWithoutSendingIt(t *testing.T) {
	paths := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		paths <- request.RequestURI
	}))
	defer server.Close()
	client := http.Client{Transport: httpconn.NewTransport()}
	verifier := priority.NewVerifier("secret")
	for range 2 {
		response, err := client.Get(server.URL + "/priority/secret/v1/ledgers/1")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		path := <-paths
		require.NotContains(t, path, "secret")
		ticket, remainder := priority.SplitPath(path)
		require.Equal(t, "/v1/ledgers/1", remainder)
		require.True(t, verifier.AcceptCredential(ticket))
		require.False(t, verifier.AcceptCredential(ticket), "a replay")
	}
}

func TestVerifierRefusesExpiredAndForeignTickets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		verifier := priority.NewVerifier("secret")
		expired := priority.NewTicket("secret")
		time.Sleep(3 * time.Minute)
		for _, credential := range []string{expired, priority.NewTicket("former"), "former", "00", ""} {
			require.False(t, verifier.AcceptCredential(credential), credential)
		}
		require.True(t, verifier.AcceptCredential("secret"))
		require.False(t, priority.NewVerifier("").AcceptCredential(""))
		require.False(t, priority.NewVerifier("").AcceptCredential(priority.NewTicket("")))
	})
}
