package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/agent/prover"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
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
	if len(network.Executors) == 0 {
		return errors.New("--network lists no executors, so its operator has opened none to outside provers")
	}
	c.Genesis = "genesis.toml"
	c.DataDir = "data"
	c.ArbiterURLs = network.ArbiterURLs
	c.ArbiterCA = network.ArbiterCA
	c.Signers = network.Signers
	c.RollupURLs = network.GetRollupURLs()
	c.Executors = network.Executors
	if c.Key, err = cliutil.SelectKey(command); err != nil {
		return err
	}
	if _, err := os.Stat(string(c.Key.PasswordFile)); err != nil && !c.Key.IsExternal() {
		return errors.Join(errors.New("a prover starts unattended, so it needs a --password-file"), err)
	}
	for _, path := range []*config.Path{&c.ArbiterCA, &c.Key.Keystore, &c.Key.PasswordFile} {
		if *path == "" {
			continue
		}
		absolute, err := filepath.Abs(string(*path))
		if err != nil {
			return err
		}
		*path = config.Path(absolute)
	}
	return c.Validate()
}

func saveOutsideProver(command *cli.Command, domain *protocol.Domain, c *prover.Config) error {
	directory := command.String("dir")
	path := filepath.Join(directory, "config.toml")
	err := os.Mkdir(directory, 0o700)
	if err != nil {
		return err
	}
	err = errors.Join(
		config.SaveGenesis(filepath.Join(directory, string(c.Genesis)), domain.Genesis),
		config.Save(path, "Run with: arbiter prover --config FILE.", c),
	)
	if err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	return cliutil.Print(command, map[string]string{"config": path}, func(table *cliutil.Table) {
		table.AddRow("configuration", path)
		table.AddRow("reward address", c.RewardAddress)
	})
}
