package geth

import (
	"bufio"
	"context"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/time/rate"
)

const (
	mainPackage      = "github.com/ethereum/go-ethereum/cmd/geth"
	progressInterval = 5 * time.Second
	lockInterval     = 100 * time.Millisecond
)

// geth has a module of its own, which keeps its many dependencies out of the arbiter's.
var (
	//go:embed geth.mod
	moduleFile []byte
	//go:embed geth.sum
	checksumFile []byte
)

// Module is a Go module that pins geth or one of its forks.
type Module struct {
	// Name is the file name of the binary.
	Name                     string
	ModuleFile, ChecksumFile []byte
}

// BuildBinary is Module.BuildBinary for the pinned, unmodified geth.
func BuildBinary(ctx context.Context, progress io.Writer) (string, error) {
	return Module{Name: "geth", ModuleFile: moduleFile, ChecksumFile: checksumFile}.BuildBinary(ctx, progress)
}

// BuildBinary returns the path of the module's binary in the user's cache directory. The first call builds it
// there, which needs Go, and writes a line of progress every few seconds.
func (m Module) BuildBinary(ctx context.Context, progress io.Writer) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(cacheDirectory, "arbiter", fmt.Sprintf("%s-%.6x", m.Name, sha256.Sum256(m.ModuleFile)))
	path := filepath.Join(directory, m.Name)
	if isPresent(path) {
		return path, nil
	}
	fmt.Fprintf(progress, "Building %s once, which takes a few minutes.\n", path)
	err = os.MkdirAll(directory, 0o700)
	if err != nil {
		return "", err
	}
	lock := flock.New(path + ".lock")
	defer lock.Close()
	_, err = lock.TryLockContext(ctx, lockInterval)
	if err != nil || isPresent(path) {
		return path, err
	}
	err = m.runBuild(ctx, path+".tmp", progress)
	if err != nil {
		return "", fmt.Errorf("build %s: %w", m.Name, err)
	}
	return path, os.Rename(path+".tmp", path)
}

func (m Module) runBuild(ctx context.Context, outputPath string, progress io.Writer) error {
	build := exec.CommandContext(ctx, "go", "build", "-v", "-buildvcs=false", "-o", outputPath, mainPackage)
	build.Dir = filepath.Dir(outputPath)
	output, err := build.StderrPipe()
	err = errors.Join(err,
		os.WriteFile(filepath.Join(build.Dir, "go.mod"), m.ModuleFile, 0o600),
		os.WriteFile(filepath.Join(build.Dir, "go.sum"), m.ChecksumFile, 0o600))
	if err == nil {
		err = build.Start()
	}
	if err != nil {
		return err
	}
	var lines []string
	reporter := rate.Sometimes{Interval: progressInterval}
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		lines = append(lines, scanner.Text())
		reporter.Do(func() { fmt.Fprintf(progress, "  step %d: %s\n", len(lines), scanner.Text()) })
	}
	err = build.Wait()
	if err != nil {
		const tailLength = 10
		return fmt.Errorf("%w\n%s", err, strings.Join(lines[max(0, len(lines)-tailLength):], "\n"))
	}
	return nil
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
