package executor

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"arbiter/internal/executor/executorpb"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

func (f *fixture) connectBondedGuest(t *testing.T, server *nodetest.Server, address string) *Client {
	outsider := protocol.GenerateSigner()
	deposit := &protocol.Submission{Deposit: &protocol.Deposit{Account: outsider.Address(), Amount: f.node.Domain.Bond}}
	_, err := server.Client.SignAndSubmit(t.Context(), f.node.User, deposit)
	require.NoError(t, err)
	guest, err := NewGuestClient(address, f.node.Domain.GenesisHash, outsider)
	require.NoError(t, err)
	waitForExecutor(t, keepClient(t, guest))
	return guest
}

func TestConnectionFloodDisplacesNeitherProversNorAnIdleGuest(t *testing.T) {
	f, server := startWithArbiter(t)
	guest := f.connectBondedGuest(t, server, f.config.PublicListen)
	getLocalAddress := func() string {
		var connection peer.Peer
		_, err := executorpb.NewExecutorClient(guest.connection).
			GetInfo(t.Context(), &executorpb.GetInfoRequest{}, grpc.Peer(&connection))
		require.NoError(t, err)
		return connection.LocalAddr.String()
	}
	expectedAddress := getLocalAddress()

	ctx, cancel := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel()
	var handshakeCount atomic.Int64
	dialer := tls.Dialer{
		NetDialer: new(net.Dialer), Config: &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}},
	}
	for range 16 {
		senders.Go(func() {
			for ctx.Err() == nil {
				connection, err := dialer.DialContext(ctx, "tcp", f.config.PublicListen)
				if err == nil {
					handshakeCount.Add(1)
					context.AfterFunc(ctx, func() { _ = connection.Close() })
				}
			}
		})
	}
	require.Eventually(t, func() bool { return handshakeCount.Load() > maxGuestConnections*3/2 },
		rolluptest.Timeout, rolluptest.PollInterval)
	f.requireProof(t, 0)
	require.Equal(t, expectedAddress, getLocalAddress())
	f.client = guest
	f.requireProof(t, 1)
}

func TestGuestGetsHeartbeatsWhileItsAccountIsRead(t *testing.T) {
	t.Parallel()
	f := attachFixture(t, rolluptest.NewGovernedNode(t))
	server := nodetest.Start(t, f.node.Domain)
	address, err := url.Parse(server.URL)
	require.NoError(t, err)
	proxy, err := tcpproxy.Listen("127.0.0.1:0", address.Host)
	require.NoError(t, err)
	defer proxy.Close()
	f.config.ArbiterURLs = []string{strings.Replace(server.URL, address.Host, proxy.Address(), 1)}
	f.config.PublicListen = rolluptest.FindFreeAddress(t)
	guest := f.startExecutor(t).connectBondedGuest(t, server, f.config.PublicListen)

	proxy.SetBlocked(true)
	options := ProveOptions{OnProgress: func(Progress) { proxy.SetBlocked(false) }}
	receipt, err := guest.ProveWithOptions(t.Context(), f.newJob(0), options)
	require.NoError(t, err)
	require.Equal(t, f.roots[1], receipt.PostRoot)
}

// startLossyRelay relays connections to target. After silenceConnections, the established ones deliver no response
// but stay open, and new ones work.
func startLossyRelay(t *testing.T, target string) (address string, silenceConnections func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var upstreams sync.Map
	relayConnection := func(downstream net.Conn) {
		defer downstream.Close()
		upstream, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer upstream.Close()
		upstreams.Store(upstream, nil)
		go func() { _, _ = io.Copy(downstream, upstream) }()
		_, _ = io.Copy(upstream, downstream)
	}
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			go relayConnection(downstream)
		}
	}()
	return listener.Addr().String(), func() {
		for upstream := range upstreams.Range {
			_ = upstream.(net.Conn).SetReadDeadline(time.Unix(1, 0))
		}
	}
}

func TestGuestReplacesASilentConnection(t *testing.T) {
	f, server := startWithArbiter(t)
	address, silenceConnections := startLossyRelay(t, f.config.PublicListen)
	f.client = f.connectBondedGuest(t, server, address)
	silenceConnections()
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := f.client.GetInfo(ctx)
		return err == nil
	}, 90*time.Second, rolluptest.PollInterval)
	f.requireProof(t, 0)
}

// saturatedConnection fills the buffer of every read.
type saturatedConnection struct {
	net.Conn
	address net.Addr
}

func (saturatedConnection) Read(buffer []byte) (int, error) { return len(buffer), nil }

func (c saturatedConnection) RemoteAddr() net.Addr { return c.address }

// measureReadDuringFlood returns the duration of a guest's read while anonymous callers saturate all other connections.
func measureReadDuringFlood(t *testing.T, isAuthenticated bool) (duration time.Duration) {
	clocktest.RunTest(t, func(*testing.T) {
		listener := newThrottledListener(nil, func(address net.Addr) bool { return isAuthenticated && address != nil })
		readFrom := func(address net.Addr) {
			connection := throttledConnection{saturatedConnection{address: address}, listener}
			_, _ = connection.Read(make([]byte, guestReadSize))
		}
		start := time.Now().Add(5 * time.Second)
		var callers sync.WaitGroup
		defer callers.Wait()
		for range maxGuestConnections - 1 {
			callers.Go(func() {
				for time.Now().Before(start) {
					readFrom(nil)
				}
			})
		}
		time.Sleep(time.Until(start))
		readFrom(&net.TCPAddr{})
		duration = time.Since(start)
	})
	return duration
}

func TestAnonymousFloodDoesNotDelayAnAuthenticatedGuest(t *testing.T) {
	require.Zero(t, measureReadDuringFlood(t, true))
}
