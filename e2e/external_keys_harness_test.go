package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
)

// signerLatency is the time of one signature by a remote signer.
const signerLatency = 50 * time.Millisecond

// initWithExternalKeys runs initCommand with the URL that createKey returns for each key that it would generate.
func (o *operator) initWithExternalKeys(initCommand string, createKey func(name string) string) {
	trialDirectory := o.t.TempDir()
	o.runCommand(strings.Replace(initCommand, "--dir .", "--dir "+trialDirectory, 1))
	trial, err := deployment.Load(trialDirectory)
	require.NoError(o.t, err)
	paths, err := filepath.Glob(filepath.Join(trialDirectory, "admin", "*.password"))
	require.NoError(o.t, err)
	var names []string
	for _, path := range paths {
		names = append(names, strings.TrimSuffix(filepath.Base(path), ".password"))
	}
	for _, instance := range trial.Instances {
		if instance.Service != deployment.Rollup && instance.Service != deployment.Sealer {
			names = append(names, instance.Name)
		}
	}
	o.runCommand(initCommand + formatExternalKeys(names, createKey))
	o.reloadManifest()
}

func formatExternalKeys(names []string, createKey func(name string) string) (flags string) {
	for _, name := range names {
		flags += fmt.Sprintf(" --external-key %s=%s", name, createKey(name))
	}
	return flags
}

// requireNoKeyOnDisk fails if a file below directory is a keystore or a password.
func requireNoKeyOnDisk(t *testing.T, directory string) {
	referenceCount := 0
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		require.NotEqual(t, ".password", filepath.Ext(path), path)
		content, _ := os.ReadFile(path) // A running service can have removed it.
		require.False(t, bytes.Contains(content, []byte(`"ciphertext"`)), "%s is a keystore", path)
		if filepath.Base(path) == "key.json" {
			referenceCount++
		}
		return nil
	}))
	require.Positive(t, referenceCount)
}
