package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

func TestJoinRefusesOutdatedSigners(t *testing.T) {
	server := nodetest.Start(t, nodetest.NewDeployment(t).Domain)
	current := server.Replica.GetSigners()
	require.NoError(t, checkSignersVote(t.Context(), server.Client, current))
	require.NoError(t, checkSignersVote(t.Context(), server.Client, nil))
	outdated := []protocol.Address{{1}, {2}, current[0]}
	require.ErrorContains(t, checkSignersVote(t.Context(), server.Client, outdated), "only 1 of the 3 signers")
}
