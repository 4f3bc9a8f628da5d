package priority_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/wire/httpconn"
	"arbiter/internal/wire/priority"
)

// ticketServer records the credential of each request that reaches handler. It fails the test if it gets the token.
type ticketServer struct {
	url         string
	client      http.Client
	credentials chan string
}

func startServer(t *testing.T, handler func(writer http.ResponseWriter, credential string)) *ticketServer {
	s := &ticketServer{client: http.Client{Transport: httpconn.NewTransport()}, credentials: make(chan string, 10)}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		credential, remainder := priority.SplitPath(request.RequestURI)
		body, _ := io.ReadAll(request.Body)
		assert.Equal(t, "/v1/ledgers/1 body", remainder+" "+string(body))
		assert.NotContains(t, fmt.Sprint(request.RequestURI, request.Header), "secret")
		s.credentials <- credential
		handler(writer, credential)
	}))
	t.Cleanup(server.Close)
	s.url = server.URL + "/priority/secret/v1/ledgers/1"
	return s
}

// sendRequest returns the status, and the credential of the last attempt.
func (s *ticketServer) sendRequest(t *testing.T) (status int, credential string) {
	response, err := s.client.Post(s.url, "text/plain", strings.NewReader("body"))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	for len(s.credentials) > 0 {
		credential = <-s.credentials
	}
	return response.StatusCode, credential
}

func setTimeHeader(writer http.ResponseWriter, serverTime time.Time) {
	writer.Header().Set(priority.TimeHeader, strconv.FormatInt(serverTime.Unix(), 10))
}

func TestRequestProvesTheTokenWithoutSendingIt(t *testing.T) {
	var hasHeader atomic.Bool
	hasHeader.Store(true)
	server := startServer(t, func(writer http.ResponseWriter, _ string) {
		if hasHeader.Swap(false) { // A later response without the header must cause no downgrade.
			setTimeHeader(writer, time.Now())
		}
	})
	verifier := priority.NewVerifier("secret")
	for range 3 {
		_, ticket := server.sendRequest(t)
		require.NotContains(t, ticket, "secret")
		require.True(t, verifier.AcceptCredential(ticket))
		require.False(t, verifier.AcceptCredential(ticket), "a replay")
	}
}

func TestTicketHasTheTimeOfTheServer(t *testing.T) {
	serverTime := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC) // The clock of synctest starts there.
	server := startServer(t, func(writer http.ResponseWriter, _ string) { setTimeHeader(writer, serverTime) })
	server.sendRequest(t)
	_, ticket := server.sendRequest(t)
	clocktest.RunTest(t, func(t *testing.T) {
		require.True(t, priority.NewVerifier("secret").AcceptCredential(ticket))
	})
}

func TestRedirectDoesNotRevealTheToken(t *testing.T) {
	var isRedirected atomic.Bool
	server := startServer(t, func(writer http.ResponseWriter, _ string) {
		setTimeHeader(writer, time.Now())
		if !isRedirected.Swap(true) {
			writer.Header().Set("Location", "/v1/ledgers/1")
			writer.WriteHeader(http.StatusTemporaryRedirect)
		}
	})
	status, _ := server.sendRequest(t)
	require.Equal(t, http.StatusOK, status)
}

func TestErrorOfAProxyDoesNotRevealTheToken(t *testing.T) {
	server := startServer(t, func(writer http.ResponseWriter, _ string) { writer.WriteHeader(http.StatusBadGateway) })
	for range 2 {
		_, credential := server.sendRequest(t)
		require.NotContains(t, credential, "secret")
	}
}

func TestVerifierRefusesExpiredAndForeignTickets(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		verifier := priority.NewVerifier("secret")
		expired := priority.NewTicket("secret", time.Now())
		time.Sleep(3 * time.Minute)
		for _, credential := range []string{expired, priority.NewTicket("former", time.Now()), "former", "00", ""} {
			require.False(t, verifier.AcceptCredential(credential), credential)
		}
		require.True(t, verifier.AcceptCredential("secret"))
		require.False(t, priority.NewVerifier("").AcceptCredential(""))
		require.False(t, priority.NewVerifier("").AcceptCredential(priority.NewTicket("", time.Now())))
	})
}

func TestRestartDoesNotRenewAUsedTicket(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		captured := priority.NewTicket("secret", time.Now())
		require.True(t, priority.NewVerifier("secret").AcceptCredential(captured))
		time.Sleep(1500 * time.Millisecond)
		restarted := priority.NewVerifier("secret")
		require.False(t, restarted.AcceptCredential(captured))
		require.True(t, restarted.AcceptCredential(priority.NewTicket("secret", time.Now())))
	})
}
