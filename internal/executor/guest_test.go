package executor

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"arbiter/internal/executor/executorpb"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

func TestConnectionFloodDisplacesNeitherProversNorAnIdleGuest(t *testing.T) {
	f, server := startWithArbiter(t)
	outsider := protocol.GenerateSigner()
	deposit := &protocol.Submission{Deposit: &protocol.Deposit{Account: outsider.Address(), Amount: f.node.Domain.Bond}}
	_, err := server.Client.SignAndSubmit(t.Context(), f.node.User, deposit)
	require.NoError(t, err)
	guest, err := NewGuestClient(f.config.PublicListen, f.node.Domain.GenesisHash, outsider)
	require.NoError(t, err)
	waitForExecutor(t, keepClient(t, guest))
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
