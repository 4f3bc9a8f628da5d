package devnettest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

// previousCommit is arbiter 4, the only earlier version whose programs may run beside this one.
const previousCommit = "869c424e25195b976decdaa2f9e5039c3e288686"

// GetPreviousBinary returns the result of BuildPreviousBinary.
func GetPreviousBinary(t testing.TB) string {
	path, err := BuildPreviousBinary(t.Context(), io.Discard)
	require.NoError(t, err)
	return path
}

// BuildPreviousBinary returns the path in the variable ARBITER_PREVIOUS_BINARY. If that is unset, it builds the
// previous version from the repository's history, once, into the user's cache directory.
func BuildPreviousBinary(ctx context.Context, progress io.Writer) (string, error) {
	const variable = "ARBITER_PREVIOUS_BINARY"
	if path := os.Getenv(variable); path != "" {
		return path, nil
	}
	path, err := buildCommit(ctx, previousCommit, progress)
	if err != nil {
		return "", fmt.Errorf("the previous version needs a clone with the full history, or %s: %w", variable, err)
	}
	return path, nil
}

func buildCommit(ctx context.Context, commit string, progress io.Writer) (string, error) {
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
	fmt.Fprintf(progress, "Building %s once.\n", path)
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
