package bridge

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/protocol"
)

func newForks() (first, second *fakeArbiter) {
	first, second = newArbiter(), newArbiter()
	for epoch := range byte(3) {
		first.appendRoot(protocol.Hash{1, epoch})
		second.appendRoot(protocol.Hash{2, epoch})
	}
	return first, second
}

func TestCertifiedRootOfAnotherForkIsRefused(t *testing.T) {
	arbiter, fork := newForks()
	copy(arbiter.roots[1:], fork.roots[1:])
	f := newTestFollower(arbiter, openTestStore(t, vfs.NewMem()))
	require.ErrorIs(t, f.acceptRoots(t.Context(), arbiter, arbiter.roots), client.ErrInvalidResponse)
	require.EqualValues(t, 1, f.store.getHeader().Epoch)

	// Another replica's link was verified while the record was still empty.
	require.NoError(t, f.saveRoots(fork.roots[1:2], [][]protocol.Hash{{fork.roots[1].Root}}))
	require.EqualValues(t, 1, f.store.getHeader().Epoch)
}

func TestRootWithoutCheckpointsNeedsTheTrustedHistory(t *testing.T) {
	arbiter, fork := newForks()
	arbiter.unlinkedEpoch = 2
	acceptRoots := func(trusted, served []protocol.Root) (protocol.Uint64, error) {
		options := newTestFollower(arbiter, openTestStore(t, vfs.NewMem())).followerOptions
		options.trusted.Roots = trusted
		err := newFollower(options).acceptRoots(t.Context(), arbiter, served)
		return options.store.getHeader().Epoch, err
	}
	epoch, err := acceptRoots(arbiter.roots[1:2], arbiter.roots)
	require.ErrorIs(t, err, client.ErrInvalidResponse)
	require.EqualValues(t, 1, epoch)

	epoch, err = acceptRoots(arbiter.roots[:2], arbiter.roots)
	require.NoError(t, err)
	require.EqualValues(t, 3, epoch)

	epoch, err = acceptRoots(arbiter.roots[:2], []protocol.Root{fork.roots[0], arbiter.roots[1]})
	require.ErrorIs(t, err, ErrContradiction)
	require.Zero(t, epoch)
}
