package datadir

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestOpenLocksAndPinsTheDirectory(t *testing.T) {
	path, pin := filepath.Join(t.TempDir(), "new", "data"), Pin{"prover", 1, protocol.Hash{1}}
	lock, err := Open(path, pin)
	require.NoError(t, err)
	_, err = Open(path, pin)
	assert.ErrorIs(t, err, ErrLocked)
	require.NoError(t, lock.Close())

	otherPins := []Pin{
		{"bridge", 1, protocol.Hash{1}}, {"prover", 2, protocol.Hash{1}}, {"prover", 1, protocol.Hash{2}},
	}
	for _, other := range otherPins {
		_, err = Open(path, other)
		assert.ErrorIs(t, err, ErrMismatch, "%+v", other)
	}

	lock, err = Open(path, pin)
	require.NoError(t, err, "a rejected Open changed the pin or kept the lock")
	assert.NoError(t, lock.Close())
}
