// Command prebuild builds geth, op-geth and the previous version into the user's cache directory, unless they are
// there, and links them into the directory that its argument names. The tests then need neither the time nor the
// network for those builds.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/ops/devnet/opgeth"
)

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: prebuild LINK_DIRECTORY")
		os.Exit(2)
	}
	if err := buildPrograms(context.Background(), os.Args[1]); err != nil {
		fmt.Fprintln(os.Stderr, "prebuild:", err)
		os.Exit(1)
	}
}

func buildPrograms(ctx context.Context, linkDirectory string) error {
	var group errgroup.Group
	startBuild := func(name string, build func(context.Context, io.Writer) (string, error)) {
		group.Go(func() error {
			path, err := build(ctx, os.Stderr)
			if err != nil {
				return err
			}
			linkPath := filepath.Join(linkDirectory, name)
			if target, _ := os.Readlink(linkPath); target == path {
				return nil // A running test may be using the link.
			}
			_ = os.Remove(linkPath) // Symlink fails if the path still exists.
			return os.Symlink(path, linkPath)
		})
	}
	startBuild("geth", geth.BuildBinary)
	startBuild("op-geth", opgeth.BuildBinary)
	startBuild("arbiter-previous", devnettest.BuildPreviousBinary)
	return group.Wait()
}
