package main

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/urfave/cli/v3"

	"arbiter/internal/platform/cliutil"
)

func TestBridgeResumePrefersAFlagToAnEnvironmentVariable(t *testing.T) {
	// Each action fails on its own missing input.
	const resumeError, haltError, conflictError = `flag\.json|network`, `flag\.toml`, "both set"
	for name, test := range map[string]struct {
		flags         []string
		expectedError string
	}{
		"keystore": {[]string{"--keystore", "flag.json"}, resumeError},
		"config":   {[]string{"--config", "flag.toml"}, haltError},
		"both":     {[]string{"--keystore", "flag.json", "--config", "flag.toml"}, conflictError},
		"neither":  {nil, conflictError},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			t.Setenv("ARBITER_NETWORK", "network.toml")
			t.Setenv("ARBITER_CONFIG", "variable.toml")
			t.Setenv("ARBITER_KEYSTORE", "variable.json")
			root := &cli.Command{Name: "arbiter", Commands: []*cli.Command{newBridgeCommand()}}
			err := cliutil.Run(t.Context(), root, append([]string{"arbiter", "bridge", "resume"}, test.flags...))
			require.Error(t, err)
			require.Regexp(t, test.expectedError, err.Error())
		})
	}
}
