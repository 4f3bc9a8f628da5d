package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

// A payer applies the hold and the denial by the release's epoch, so the root must be that of the same epoch.
func TestVerifyReleaseRefusesTheRootOfAnotherEpoch(t *testing.T) {
	root, releases := protocoltest.NewReleases(1, 2, protocol.Address{1}, protocol.NewAmount(7))
	require.NoError(t, client.VerifyRelease(protocol.Root{Epoch: 1, Root: root}, releases[0]))
	err := client.VerifyRelease(protocol.Root{Epoch: 239, Root: root}, releases[0])
	require.Equal(t, protocol.ReasonInvalidProof, protocol.GetReason(err))
}
