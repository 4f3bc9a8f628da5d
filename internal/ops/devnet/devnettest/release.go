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

// release1Commit is the last commit with only rule version 1.
const release1Commit = "41e94065d2bcac246f1d788608aeee897b72df12"

// GetRelease1Binary returns the arbiter binary of the first release. Unless ARBITER_RELEASE_1_BINARY names it, it is
// built from the repository's history, once, into the user's cache directory.
func GetRelease1Binary(t testing.TB) string {
	t.Helper()
	if path := os.Getenv("ARBITER_RELEASE_1_BINARY"); path != "" {
		return path
	}
	path, err := buildRelease(t.Context(), release1Commit)
	require.NoError(t, err, "this test needs a clone with the full history, or ARBITER_RELEASE_1_BINARY")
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
