package main

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
)

// newVaultFlags returns the flags with which init creates a deployment that settles to L1.
func newVaultFlags() []cli.Flag {
	return []cli.Flag{
		&cli.Uint64Flag{
			Name: "l1-chain-id", HideDefault: true,
			Usage: "keep the bonds in a vault on the L1 with this chain `ID`, and add relayers",
		},
		&cli.StringFlag{
			Name: "l1-url", Config: cli.StringConfig{TrimSpace: true},
			Usage: "`URL` at which each host reaches an L1 node of its own; required with --l1-chain-id",
		},
	}
}

func readVaultFlags(command *cli.Command, options *deployment.Options, l1ChainID uint64) error {
	if !command.IsSet("l1-chain-id") && !command.IsSet("l1-url") {
		return nil
	}
	options.SetL1(l1ChainID, command.String("l1-url"))
	// The workstation's commands need the variable for an L1 node of their own.
	isURLFlag := func(argument string) bool { return strings.HasPrefix(strings.TrimLeft(argument, "-"), "l1-url") }
	if options.MayShareL1Node() && !slices.ContainsFunc(command.Root().Args().Slice(), isURLFlag) {
		return errors.New("ARBITER_L1_URL would give all hosts one L1 node: " +
			"pass --l1-url with the URL at which each host reaches its own")
	}
	return cmp.Or(
		config.CheckRequired("--l1-chain-id", l1ChainID),
		l1.CheckURL("--l1-url", command.String("l1-url")),
		cliutil.RejectFlags(command, "--l1-chain-id", "custodian"),
	)
}
