package main

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/urfave/cli/v3"

	"arbiter/internal/ops/deployment"
)

func TestInitGivesNoHostsTheL1NodeOfTheEnvironment(t *testing.T) {
	const remoteURL = "http://l1.example:8545"
	readFlags := func(variable, arguments string) error {
		t.Setenv("ARBITER_L1_URL", variable)
		flags := newVaultFlags()
		flags[1].(*cli.StringFlag).Sources = cli.EnvVars("ARBITER_L1_URL")
		action := func(_ context.Context, command *cli.Command) error {
			options := deployment.DefaultOptions()
			options.SetHosts([]string{"a.example", "b.example", "c.example"})
			return readVaultFlags(command, &options, 1)
		}
		root := &cli.Command{Commands: []*cli.Command{{Name: "init", Flags: flags, Action: action}}}
		return root.Run(t.Context(), strings.Fields("arbiter init --l1-chain-id 1 "+arguments))
	}
	require.ErrorContains(t, readFlags(remoteURL, ""), "pass --l1-url")
	require.NoError(t, readFlags(remoteURL, "--l1-url "+remoteURL))
	require.NoError(t, readFlags(remoteURL, "--l1-url="+remoteURL))
	require.NoError(t, readFlags("http://127.0.0.1:8545", ""))
}
