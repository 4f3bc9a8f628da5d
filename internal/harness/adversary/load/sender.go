package load

import (
	"bytes"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// failureDelay keeps a refused sender from spinning.
	failureDelay = 20 * time.Millisecond
	// unreadRequestCount is the number of requests of a sender that reads slowly or never. It equals the limit of
	// subscriptions on one connection.
	unreadRequestCount = 8
)

// sender is a series of connections of one load to one instance. One goroutine runs it.
type sender struct {
	Load
	target   *url.URL
	dialer   *net.Dialer
	domain   *protocol.Domain
	counters *counters
	// tlsConfig and clientHello are used only if the target's scheme is https.
	tlsConfig   *tls.Config
	clientHello []byte
	// keyLog holds the secrets of the current connection for PatternKeyUpdate.
	keyLog   bytes.Buffer
	identity *protocol.Signer
	// requests are shared with other senders, and sent cyclically from nextIndex on.
	requests  [][]byte
	nextIndex int
}

func (s *sender) run(ctx context.Context) {
	for ctx.Err() == nil {
		if s.useConnection(ctx) != nil {
			service.Sleep(ctx, failureDelay)
		}
	}
}

func (s *sender) takeRequest() []byte {
	s.nextIndex++
	return s.requests[s.nextIndex%len(s.requests)]
}

func (s *sender) useConnection(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := s.dialTCP(ctx)
	if err != nil {
		return err
	}
	credential := credentialPlaceholder
	if s.HasCredential {
		credential = protocol.SignCredential(s.identity, s.domain.GenesisHash, time.Now())
	}
	if s.Pattern == PatternHandshake || s.Pattern == PatternAbandon {
		clientHello := bytes.Replace(s.clientHello, []byte(credentialPlaceholder), []byte(credential), 1)
		if _, err := conn.Write(clientHello); err != nil {
			return err
		}
	}
	if s.Pattern == PatternAbandon {
		service.Sleep(ctx, rand.N(2*slowInterval)) // Equal pauses would make the arrivals come in bursts.
		return nil
	}
	if s.Pattern == PatternHandshake || s.Pattern == PatternIdle {
		_, err := conn.Read(make([]byte, 1))
		return err
	}
	link, err := s.openExchanger(ctx, conn, credential)
	if err != nil {
		return err
	}
	if socket, isSocket := link.(socketExchanger); isSocket && s.Pattern.sendsOnlyFrames() {
		return s.sendFrames(socket.conn.NetConn(), conn)
	}
	conn.pattern = s.Pattern
	return s.followPattern(ctx, link, cancel)
}

func (s *sender) openExchanger(ctx context.Context, transport *meteredConn, credential string) (exchanger, error) {
	var conn net.Conn = transport
	if s.target.Scheme == "https" {
		tlsConfig := addCredential(s.tlsConfig, credential)
		if s.Pattern == PatternKeyUpdate {
			s.keyLog.Reset()
			tlsConfig.KeyLogWriter = &s.keyLog
		}
		encrypted := tls.Client(conn, tlsConfig)
		if err := encrypted.HandshakeContext(ctx); err != nil {
			return nil, err
		}
		transport.writeCount = 0
		conn = encrypted
	}
	if !s.IsWebSocket {
		return newHTTPExchanger(conn), nil
	}
	header := http.Header{protocol.CredentialHeader: {credential}}
	if s.IsForwarded {
		header.Set("X-Forwarded-For", "127.0.0.1")
	}
	socket, err := upgradeConnection(ctx, conn, header)
	if err != nil || s.Identity == IdentityAnonymous {
		return socket, err
	}
	return socket, Authenticate(socket.conn, s.domain, s.identity)
}

// followPattern returns when the pattern asks for a new connection, or this one has failed.
func (s *sender) followPattern(ctx context.Context, link exchanger, closeConnection func()) error {
	switch s.Pattern {
	case PatternReconnect:
		return s.exchangeOnce(link)
	case PatternDisconnect:
		return s.sendRequests(link, 1)
	case PatternLoop:
		return repeatUntilError(func() error { return s.exchangeOnce(link) })
	case PatternPipeline:
		var group errgroup.Group
		group.Go(func() error {
			defer closeConnection()
			return s.readAnswers(link)
		})
		group.Go(func() error {
			return repeatUntilError(func() error { return s.sendRequests(link, 1) })
		})
		return group.Wait()
	}
	requestCount := unreadRequestCount
	if s.Pattern == PatternHold {
		requestCount = 1
	}
	if err := s.sendRequests(link, requestCount); err != nil {
		return err
	}
	if s.Pattern == PatternNoRead {
		<-ctx.Done()
		return nil
	}
	return s.readAnswers(link)
}

func (s *sender) sendRequests(link exchanger, count int) error {
	for range count {
		if err := link.sendRequest(s.takeRequest()); err != nil {
			return err
		}
	}
	return nil
}

// exchangeOnce sends a request and waits for its response. It cancels a subscription that the request has created.
func (s *sender) exchangeOnce(link exchanger) error {
	response, err := s.waitForResponse(link, s.takeRequest())
	namespace, isSubscription := strings.CutSuffix(s.Request, "_subscribe")
	if err != nil || !isSubscription || !s.IsWebSocket {
		return err
	}
	subscriptionID := gjson.GetBytes(response, "result").String()
	_, err = s.waitForResponse(link, encodeCall(namespace+"_unsubscribe", subscriptionID))
	return err
}

// waitForResponse sends a request, and skips notifications until a response arrives.
func (s *sender) waitForResponse(link exchanger, request []byte) ([]byte, error) {
	answer, err := exchangeRequest(link, request)
	for err == nil {
		s.counters.answers.CountAnswer(answer)
		if !bytes.Contains(answer, []byte(`_subscription"`)) {
			break
		}
		answer, err = link.readAnswer()
	}
	return answer, err
}

func (s *sender) readAnswers(link exchanger) error {
	for {
		answer, err := link.readAnswer()
		if err != nil {
			return err
		}
		s.counters.answers.CountAnswer(answer)
	}
}

func repeatUntilError(step func() error) error {
	for {
		if err := step(); err != nil {
			return err
		}
	}
}
