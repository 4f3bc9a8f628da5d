package chaos

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func listDependencies(t *testing.T, importPath string) []string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", importPath).Output()
	require.NoError(t, err)
	dependencies := strings.Fields(string(output))
	require.Contains(t, dependencies, "arbiter/protocol")
	return dependencies
}

func TestProductionBinaryHasNoFaultInjection(t *testing.T) {
	dependencies := listDependencies(t, "arbiter/cmd/arbiter")
	for _, name := range []string{"chaos", "faultfs", "tcpproxy"} {
		require.NotContains(t, dependencies, "arbiter/internal/harness/"+name)
	}
}

func TestCheckerDoesNotImportTheStateMachine(t *testing.T) {
	require.NotContains(t, listDependencies(t, "arbiter/internal/harness/history"), "arbiter/internal/tournament")
}

func TestInvalidOptionsCreateNothing(t *testing.T) {
	for _, options := range []Options{{ReplicaCount: 4}, {ReplicaCount: 3, FaultKinds: []string{"kill", "unknown"}}} {
		options.Directory = filepath.Join(t.TempDir(), "run")
		_, err := Run(t.Context(), options)
		require.Error(t, err)
		require.NoDirExists(t, options.Directory)
	}
}

func listSelectedKinds(t *testing.T, options Options) []string {
	schedules, err := selectSchedules(&options)
	require.NoError(t, err)
	return listKinds(slices.Concat(schedules...))
}

func TestSlowMemberFaultsRunOnlyOnRequest(t *testing.T) {
	require.NotContains(t, listSelectedKinds(t, Options{}), "high_latency")
	require.Subset(t, listSelectedKinds(t, Options{HasSlowMembers: true}), []string{"kill", "high_latency"})
	require.Equal(t, []string{"high_latency"}, listSelectedKinds(t, Options{FaultKinds: []string{"high_latency"}}))
}

func TestSkippedFaultsDoNotRun(t *testing.T) {
	options := Options{HasSlowMembers: true, SkippedFaultKinds: []string{"cpu_starvation"}}
	require.NotContains(t, listSelectedKinds(t, options), "cpu_starvation")
	require.Contains(t, listSelectedKinds(t, options), "high_latency")
	_, err := selectSchedules(&Options{SkippedFaultKinds: []string{"starvation"}})
	require.ErrorContains(t, err, `"starvation" is unknown`)
}

func TestArchiveFaultsRunOnlyOnRequest(t *testing.T) {
	require.NotContains(t, listSelectedKinds(t, Options{HasSlowMembers: true}), restoreKind)
	require.Subset(t, listSelectedKinds(t, Options{HasRestores: true}),
		[]string{"kill", restoreKind, archiveOutageKind})
	require.Equal(t, []string{restoreKind}, listSelectedKinds(t, Options{FaultKinds: []string{restoreKind}}))
}

func TestDamageAlwaysChangesUsedBytes(t *testing.T) {
	used := []byte("used")
	for seed := range uint64(50) {
		directory := t.TempDir()
		path := filepath.Join(directory, "segment")
		require.NoError(t, os.WriteFile(path, slices.Concat(used, make([]byte, 4096)), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "marker"), nil, 0o600))
		description, err := damageRandomFile(directory, rand.New(rand.NewPCG(seed, 0)))
		require.NoError(t, err)
		damaged, _ := os.ReadFile(path)
		require.NotEqual(t, used, damaged[:min(len(used), len(damaged))], description)
	}
}
