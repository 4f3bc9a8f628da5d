// Command mutation shows that arbiter-bench chaos catches known defects. It builds each defect with go build -overlay,
// so none is in the source tree or in any released binary. Run it in the root of a checkout:
//
//	go run ./internal/harness/chaos/mutation [DEFECT...]
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/chaos/faultyhost"
	"arbiter/internal/harness/history"
	"arbiter/internal/platform/cliutil"
)

// maxSeed limits the runs per defect. Whether a fault exposes a defect can depend on timing.
const maxSeed = 3

func main() {
	cliutil.Main(
		&cli.Command{
			Name:      "mutation",
			Usage:     "check that chaos catches each planted defect",
			ArgsUsage: "[DEFECT...]",
			Action:    checkDefects,
		},
	)
}

func checkDefects(ctx context.Context, command *cli.Command) (err error) {
	var selected []defect
	var names []string
	for _, candidate := range defects {
		names = append(names, candidate.name)
		if command.NArg() == 0 || slices.Contains(command.Args().Slice(), candidate.name) {
			selected = append(selected, candidate)
		}
	}
	if len(selected) < command.NArg() {
		return fmt.Errorf("the arguments are %q, expected distinct names from %v", command.Args().Slice(), names)
	}
	directory, err := os.MkdirTemp("", "arbiter-planted-")
	if err != nil {
		return err
	}
	for _, planted := range selected {
		if failure := planted.check(ctx, directory); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", planted.name, failure))
		}
	}
	return errors.Join(err, os.RemoveAll(directory))
}

func (d defect) check(ctx context.Context, directory string) error {
	if err := d.build(ctx, directory); err != nil {
		return err
	}
	for seed := 1; seed <= maxSeed; seed++ {
		violations, err := d.runChaos(ctx, directory, seed)
		if err != nil {
			return err
		}
		for _, violation := range violations {
			if violation.Promise == d.expected {
				fmt.Printf("%s: caught by seed %d: %s: %s\n", d.name, seed, violation.Promise, violation.Detail)
				return nil
			}
		}
		fmt.Printf("%s: not caught by seed %d; other violations: %v\n", d.name, seed, violations)
	}
	return fmt.Errorf("no seed reported a violation of %s", d.expected)
}

// applySubstitutions returns the changed content of each file, by its path from the root of the checkout.
func (d defect) applySubstitutions() (map[string]string, error) {
	sources := map[string]string{}
	for _, change := range d.substitutions {
		if sources[change.path] == "" {
			content, err := os.ReadFile(change.path)
			if err != nil {
				return nil, err
			}
			sources[change.path] = string(content)
		}
		if count := strings.Count(sources[change.path], change.old); count != 1 {
			return nil, fmt.Errorf(
				"%s contains %q %d times, expected once: update internal/harness/chaos/mutation/defects.go",
				change.path,
				change.old,
				count,
			)
		}
		sources[change.path] = strings.Replace(
			sources[change.path],
			change.old,
			strings.ReplaceAll(change.replacement, "$0", change.old),
			1,
		)
	}
	return sources, nil
}

func (d defect) build(ctx context.Context, directory string) error {
	sources, err := d.applySubstitutions()
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(directory, strings.ReplaceAll(path, "/", "-"))
		err = errors.Join(err, os.WriteFile(replacements[path], []byte(source), 0o600))
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	overlay, encodeErr := json.Marshal(map[string]any{"Replace": replacements})
	if err := errors.Join(err, encodeErr, os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return err
	}
	build := exec.CommandContext(
		ctx,
		"go",
		"build",
		"-overlay",
		overlayPath,
		"-o",
		directory,
		"./cmd/arbiter",
		"./cmd/arbiter-bench",
	)
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
}

func (d defect) runChaos(ctx context.Context, directory string, seed int) ([]history.Violation, error) {
	var log strings.Builder
	run := exec.CommandContext(
		ctx,
		filepath.Join(directory, "arbiter-bench"),
		"--json",
		"--arbiter",
		filepath.Join(directory, "arbiter"),
		"chaos",
		"--seed",
		strconv.Itoa(seed),
		"--faults",
		d.faultKind,
	)
	if slices.Contains(faultyhost.ListFaultKinds(), d.faultKind) {
		run.Args = append(run.Args, "--faulty-host")
	} else {
		run.Args = append(run.Args, "--duration", "8s")
	}
	if strings.HasPrefix(d.faultKind, "worker_") {
		run.Args = append(run.Args, "--workers", "2")
	}
	run.Stderr = &log
	output, runErr := run.Output()
	var report history.Report
	if err := json.Unmarshal(output, &report); err != nil {
		return nil, fmt.Errorf("chaos printed no report: %w\n%s", errors.Join(runErr, err), &log)
	}
	return report.Violations, nil
}
