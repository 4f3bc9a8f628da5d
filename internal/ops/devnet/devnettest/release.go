package devnettest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

// GetRelease1Binary returns the arbiter binary of the first release, which has only rule version 1.
func GetRelease1Binary(t testing.TB) string {
	t.Helper()
	return getReleaseBinary(t, "41e94065d2bcac246f1d788608aeee897b72df12", "ARBITER_RELEASE_1_BINARY")
}

// GetRelease2Binary returns the arbiter binary of the second release, which has rule versions 1 and 2.
func GetRelease2Binary(t testing.TB) string {
	t.Helper()
	return getReleaseBinary(t, "dae5c980bfa0bc5af52ac4b479e18f430f5fdf2a", "ARBITER_RELEASE_2_BINARY")
}

// GetRelease3Binary returns the arbiter binary of the third release, which has rule versions 1 to 3.
func GetRelease3Binary(t testing.TB) string {
	t.Helper()
	return getReleaseBinary(t, "9c0ecdee172ef9ceb56066423afc099815951717", "ARBITER_RELEASE_3_BINARY")
}

// getReleaseBinary returns the path in the environment variable. If that is unset, it builds commit from the
// repository's history, once, into the user's cache directory.
func getReleaseBinary(t testing.TB, commit, variable string) string {
	t.Helper()
	if path := os.Getenv(variable); path != "" {
		return path
	}
	path, err := buildRelease(t.Context(), commit)
	require.NoError(t, err, "this test needs a clone with the full history, or %s", variable)
	return path
}

func buildRelease(ctx context.Context, commit string) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(cacheDirectory, "arbiter-tests", commit)
	sourceDirectory := filepath.Join(directory, "source")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	lock := flock.New(filepath.Join(directory, "lock")) // The tests of several packages run at once.
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	path := filepath.Join(directory, "arbiter")
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return path, err
	}
	defer os.RemoveAll(sourceDirectory)
	const script = `mkdir -p "$2"
		git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2"
		go build -C "$2" -buildvcs=false -o arbiter ./cmd/arbiter`
	build := exec.CommandContext(ctx, "bash", "-eo", "pipefail", "-c", script, "build", commit, sourceDirectory)
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build commit %s: %w\n%s", commit, err, output)
	}
	return path, os.Rename(filepath.Join(sourceDirectory, "arbiter"), path)
}
