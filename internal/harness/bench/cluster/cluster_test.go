package cluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAttachRefusesADeploymentThatMayHoldFunds(t *testing.T) {
	directory := t.TempDir()
	_, err := Attach(t.Context(), directory)
	require.ErrorContains(t, err, "create the empty file no-real-funds")

	require.NoError(t, os.WriteFile(filepath.Join(directory, "no-real-funds"), nil, 0o600))
	_, err = Attach(t.Context(), directory)
	require.ErrorContains(t, err, "deployment.json")
}
