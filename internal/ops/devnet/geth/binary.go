package geth

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

const (
	toolDirectory    = "tools/geth"
	mainPackage      = "github.com/ethereum/go-ethereum/cmd/geth"
	progressInterval = 5 * time.Second
)

// ErrNoSource means that BuildBinary did not find the arbiter's source tree, which pins geth's version.
var ErrNoSource = errors.New("building geth needs Go and the arbiter's source tree")

// BuildBinary builds the unmodified geth that tools/geth pins into the source tree's bin directory, and returns its
// path. It writes a line of progress every few seconds. With a current binary it takes under a second.
func BuildBinary(ctx context.Context, progress io.Writer) (string, error) {
	root, err := findSourceTree()
	if err != nil {
		return "", err
	}
	path := filepath.Join(root, "bin", "geth")
	// The stamp of the arbiter's commit would be wrong for geth, and would force a new link after every commit.
	build := exec.CommandContext(ctx, "go", "build", "-v", "-buildvcs=false", "-o", path, mainPackage)
	build.Dir = filepath.Join(root, toolDirectory)
	output, err := build.StderrPipe()
	if err == nil {
		err = build.Start()
	}
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrNoSource, err)
	}
	var lines []string
	reporter := rate.Sometimes{Interval: progressInterval}
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		lines = append(lines, scanner.Text())
		reporter.Do(func() {
			fmt.Fprintf(progress, "building geth once, which takes a few minutes: step %d, %s\n",
				len(lines), scanner.Text())
		})
	}
	err = build.Wait()
	if err != nil {
		const tailLength = 10
		return "", fmt.Errorf("build geth: %w\n%s", err, strings.Join(lines[max(0, len(lines)-tailLength):], "\n"))
	}
	return path, nil
}

// findSourceTree returns the nearest ancestor of the working directory, or else of the executable, with toolDirectory.
func findSourceTree() (string, error) {
	workingDirectory, directoryError := os.Getwd()
	executable, executableError := os.Executable()
	if err := errors.Join(directoryError, executableError); err != nil {
		return "", err
	}
	for _, directory := range []string{workingDirectory, executable} {
		for ; directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
			if _, err := os.Stat(filepath.Join(directory, toolDirectory, "go.mod")); err == nil {
				return directory, nil
			}
		}
	}
	return "", ErrNoSource
}
