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

// Release is an earlier version, which has the rule versions up to its number.
type Release struct {
	Number int
	commit string
}

// Releases lists the earlier versions in order.
var Releases = []Release{
	{1, "41e94065d2bcac246f1d788608aeee897b72df12"},
	{2, "dae5c980bfa0bc5af52ac4b479e18f430f5fdf2a"},
	{3, "9c0ecdee172ef9ceb56066423afc099815951717"},
}

// GetRelease1Binary returns the arbiter binary of arbiter 1.
func GetRelease1Binary(t testing.TB) string { return Releases[0].getBinary(t) }

// GetRelease2Binary returns the arbiter binary of arbiter 2.
func GetRelease2Binary(t testing.TB) string { return Releases[1].getBinary(t) }

// GetRelease3Binary returns the arbiter binary of arbiter 3.
func GetRelease3Binary(t testing.TB) string { return Releases[2].getBinary(t) }

func (r Release) getBinary(t testing.TB) string {
	path, err := r.BuildBinary(t.Context(), io.Discard)
	require.NoError(t, err)
	return path
}

// BuildBinary returns the path in the variable ARBITER_RELEASE_<Number>_BINARY. If that is unset, it builds the release
// from the repository's history, once, into the user's cache directory.
func (r Release) BuildBinary(ctx context.Context, progress io.Writer) (string, error) {
	variable := fmt.Sprintf("ARBITER_RELEASE_%d_BINARY", r.Number)
	if path := os.Getenv(variable); path != "" {
		return path, nil
	}
	path, err := buildCommit(ctx, r.commit, progress)
	if err != nil {
		return "", fmt.Errorf("release %d needs a clone with the full history, or %s: %w", r.Number, variable, err)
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
