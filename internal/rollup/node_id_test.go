package rollup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/opstack"
	"arbiter/internal/rollup/rolluptest"
)

func TestNodeUnderTwoAddressesCountsOnce(t *testing.T) {
	t.Parallel()
	first := rolluptest.NewNode(t)
	second := first.Clone(t)
	first.Start(t)
	proxy, err := tcpproxy.Listen("127.0.0.1:0", first.Config.RPCListen)
	require.NoError(t, err)
	defer proxy.Close()
	readRoot := func(alias string) error {
		nodes, err := opstack.NewFailoverClient([]string{first.URL, alias, second.URL}, &first.Domain.Genesis)
		require.NoError(t, err)
		defer nodes.Close()
		_, err = nodes.GetEpochRoot(t.Context(), 0)
		return err
	}
	require.ErrorIs(t, readRoot(first.URL+"/priority/token"), opstack.ErrNoMajority)
	require.ErrorContains(t, readRoot("http://"+proxy.Address()), "reach the same node")
	second.Start(t)
	require.NoError(t, readRoot("http://"+proxy.Address()))
}
