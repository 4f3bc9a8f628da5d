package main

import (
	"cmp"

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
	return cmp.Or(
		config.CheckRequired("--l1-chain-id", l1ChainID),
		l1.CheckURL("--l1-url", command.String("l1-url")),
		cliutil.RejectFlags(command, "--l1-chain-id", "custodian"),
	)
}
