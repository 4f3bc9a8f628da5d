package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/urfave/cli/v3"

	"arbiter/internal/ops/devnet"
)

// workspace is what a command needs to start clusters.
type workspace struct {
	// binary is the absolute path of the arbiter program.
	binary string
	// directory is absolute and empty.
	directory string
	// logger writes progress to stderr.
	logger *slog.Logger
}

// withWorkspace returns an action that runs in a workspace prepared from --arbiter and --work-dir.
func withWorkspace(action func(context.Context, *cli.Command, workspace) error) cli.ActionFunc {
	return func(ctx context.Context, command *cli.Command) (err error) {
		logger := slog.New(slog.NewTextHandler(command.Root().ErrWriter, nil))
		parent := command.String("work-dir")
		root, err := createDirectory(parent)
		if err != nil {
			return fmt.Errorf("create the work directory: %w", err)
		}
		if parent == "" {
			defer func() { err = errors.Join(err, os.RemoveAll(root)) }()
		} else {
			logger.Info("keeping data and logs", "directory", root)
		}
		binary, err := resolveBinary(ctx, command.String("arbiter"), root)
		if err != nil {
			return err
		}
		directory := filepath.Join(root, "data")
		if err := os.Mkdir(directory, 0o700); err != nil {
			return err
		}
		return action(ctx, command, workspace{binary: binary, directory: directory, logger: logger})
	}
}

// createDirectory returns the absolute path of a new directory under parent, or under the temporary directory.
func createDirectory(parent string) (string, error) {
	parent, err := filepath.Abs(cmp.Or(parent, os.TempDir()))
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "arbiter-bench-")
}

// resolveBinary returns the absolute path of the arbiter program. If path is empty, it builds one in directory.
func resolveBinary(ctx context.Context, path, directory string) (string, error) {
	if path != "" {
		return findProgram("arbiter", path)
	}
	binary, err := devnet.BuildBinary(ctx, directory)
	if err != nil {
		return "", fmt.Errorf("run inside a checkout, or pass --arbiter: %w", err)
	}
	return binary, nil
}

// findProgram returns the absolute path of the executable that a flag names.
func findProgram(flag, path string) (string, error) {
	path, err := exec.LookPath(path)
	if err != nil {
		return "", fmt.Errorf("--%s: %w", flag, err)
	}
	return filepath.Abs(path)
}
