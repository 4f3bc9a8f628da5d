package devnet

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
)

// BuildBinary builds the checkout's arbiter program in directory, with the race detector if the caller has it.
func BuildBinary(ctx context.Context, directory string) (path string, err error) {
	info, _ := debug.ReadBuildInfo()
	hasRaceDetector := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	raceFlag := fmt.Sprint("-race=", hasRaceDetector)
	path = filepath.Join(directory, "arbiter")
	output, err := exec.CommandContext(ctx, "go", "build", raceFlag, "-o", path, "arbiter/cmd/arbiter").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build the arbiter binary: %w\n%s", err, output)
	}
	return path, nil
}
