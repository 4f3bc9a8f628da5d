package main

import (
	"cmp"
	"context"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/agent/prover"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/cliutil"
	"arbiter/protocol"
)

func newJoinCommand() *cli.Command {
	c := prover.DefaultConfig()
	return &cli.Command{
		Name:  "join",
		Usage: "write the configuration of an outside prover, from a deployment's network.toml",
		Description: "The prover stakes its bond on its rollup nodes' roots, so list only nodes that you trust.\n" +
			"Bond the key with `arbiter l1 deposit`, or through the custodian if there is no vault.\n" +
			"Then run `arbiter prover --config DIR/config.toml`.",
		Flags: cliutil.NewClientFlags(cliutil.NewKeyFlags(
			&cli.StringFlag{Name: "dir", Usage: "new `DIR` for the prover", Required: true, TakesFile: true},
			cliutil.NewTextFlag("reward-address",
				"`ADDRESS` that receives the rewards (default: that of --keystore)", &c.RewardAddress),
			newRollupURLFlag(),
		)...),
		Action: cliutil.WithSigner(
			func(
				ctx context.Context, command *cli.Command, arbiter *client.Client, signer protocol.DigestSigner,
			) error {
				c.RewardAddress = cmp.Or(c.RewardAddress, signer.Address())
				domain, err := arbiter.GetDomain(ctx)
				if err == nil {
					err = configureOutsideProver(command, &c)
				}
				if err == nil {
					err = governance.CheckSignersVote(ctx, arbiter, c.Signers)
				}
				if err != nil {
					return err
				}
				return saveOutsideProver(command, domain, &c)
			}),
	}
}

func configureOutsideProver(command *cli.Command, c *prover.Config) error {
	network, err := loadNetworkWithOverrides(command)
	if err != nil {
		return err
	}
	if c.Key, err = cliutil.SelectKey(command); err != nil {
		return err
	}
	return deployment.ConfigureOutsideProver(c, network)
}

func saveOutsideProver(command *cli.Command, domain *protocol.Domain, c *prover.Config) error {
	path, err := deployment.SaveOutsideProver(command.String("dir"), domain, c)
	if err != nil {
		return err
	}
	return cliutil.Print(command, map[string]string{"config": path}, func(table *cliutil.Table) {
		table.AddRow("configuration", path)
		table.AddRow("reward address", c.RewardAddress)
	})
}
