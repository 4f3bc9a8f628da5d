package rollup_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/rollup"
	"arbiter/internal/rollup/group"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// The keepalive would end the call later, and with another code.
func TestConnectionForSealsIsReplacedAfterAMissedPing(t *testing.T) {
	g, _ := startOldChain(t, func([]protocol.Hash) {})
	source, follower := g.members[0], g.addFollower()
	proxy, err := tcpproxy.Listen("127.0.0.1:0", source.Config.Replication.Listen)
	require.NoError(t, err)
	defer proxy.Close()
	follower.Config.Replication.Peers[source.name] = proxy.Address()
	checkReader := func(readValues group.ValueReader, _ rollup.SnapshotInstaller) {
		ctx, cancel := context.WithTimeout(t.Context(), rolluptest.Timeout)
		defer cancel()
		callSource := func() error {
			_, err := readValues(ctx, nil)
			return err
		}
		waitUntil(t, callSource)
		proxy.SetBlocked(true)
		err := callSource()
		require.Equal(t, codes.Canceled, status.Code(err), err)
		proxy.SetBlocked(false)
		waitUntil(t, callSource)
	}
	require.NoError(t, rollup.UseSnapshotInstaller(
		t.Context(), &follower.Config, follower.Domain, rolluptest.NewRuntime(), source.name, checkReader))
}
