package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func newInitCommand() *cli.Command {
	options := deployment.DefaultOptions()
	creationFlags := slices.Concat(newCreationFlags(&options), newVaultFlags(), newDeploymentFlags(&options))
	var depositTotal config.Amount
	commonFlags := []cli.Flag{
		&cli.StringFlag{Name: "dir", Usage: "`DIR` of the deployment", Required: true, TakesFile: true},
		cliutil.NewJSONFlag(),
		newRollupURLsFlag(),
		newExternalKeyFlag(),
		&cli.BoolFlag{Name: "compromised", Usage: "with --replace-host or --remove: the old keys may be stolen"},
		cliutil.NewTextFlag("deposit-total",
			"with --upgrade: `AMOUNT` that the custodian received before rule version 3", &depositTotal),
	}
	return &cli.Command{
		Name:  "init",
		Usage: "write the genesis, keys, certificates and configuration of a deployment, or change its instances",
		Description: "Each process gets one self-contained directory under DIR/hosts/HOST, " +
			"which belongs on that host.\nWithout --hosts, they are directly in DIR.\n" +
			"DIR/admin holds the secrets that no service needs: keep it off the hosts.",
		Flags: slices.Concat(commonFlags, creationFlags, newChangeFlags()),
		Action: func(ctx context.Context, command *cli.Command) error {
			changeNames := getFlagNames(newChangeFlags())
			index := cliutil.FindActiveFlag(command, changeNames...)
			if command.Bool("compromised") && !command.IsSet("replace-host") && !command.IsSet("remove") {
				return errors.New("--compromised requires --replace-host or --remove")
			}
			if command.IsSet("deposit-total") && !command.IsSet("upgrade") {
				return errors.New("--deposit-total requires --upgrade")
			}
			if index < 0 {
				return createDeployment(ctx, command, &options)
			}
			selected := changeNames[index]
			excluded := slices.Concat(changeNames[index+1:], getFlagNames(creationFlags))
			// The printed steps need ARBITER_L1_URL, so it is usually exported already.
			excluded = slices.DeleteFunc(excluded, func(name string) bool {
				return name == "l1-url" && command.String(name) == strings.TrimSpace(os.Getenv("ARBITER_L1_URL"))
			})
			if err := cliutil.RejectFlags(command, "--"+selected, excluded...); err != nil {
				return err
			}
			return changeDeployment(ctx, command, selected, protocol.Amount(depositTotal))
		},
	}
}

func getFlagNames(flags []cli.Flag) (names []string) {
	for _, flag := range flags {
		names = append(names, flag.Names()[0])
	}
	return names
}

// newCreationFlags returns the flags of a new deployment that devnet lacks.
func newCreationFlags(options *deployment.Options) []cli.Flag {
	genesis := &options.Genesis
	newHostsFlag := func(name, usage string, target *[]string) cli.Flag {
		trimmed := cli.StringConfig{TrimSpace: true}
		return &cli.StringSliceFlag{Name: name, Usage: usage, Value: *target, Destination: target, Config: trimmed}
	}
	return []cli.Flag{
		newHostsFlag("hosts", "comma-separated DNS `NAMES` or IP addresses: one, or three to seven", &options.Hosts),
		newHostsFlag("executor-hosts", "`NAMES` of machines that run the executors instead", &options.ExecutorHosts),
		newL2URLsFlag(),
		newIntFlag("base-port", "first `PORT` on each host", &options.BasePort),
		cliutil.NewTextFlag("custodian", "`ADDRESS` that reports deposits (default: a new key)", &genesis.Custodian),
		cliutil.NewTextFlag("treasury",
			"`ADDRESS` that receives the rest of each forfeit (default: a new key)", &genesis.Treasury),
		cliutil.NewTextFlag("reward-address",
			"`ADDRESS` that receives the provers' share (default: a new key)", &options.RewardAddress),
		cliutil.NewTextFlag("governors",
			"`ADDRESSES` that sign parameter changes (default: three new keys)", &options.Governors),
		&cli.Uint64Flag{
			Name: "governor-threshold", Usage: "`COUNT` of governors that must sign a change",
			DefaultText: "a majority", Destination: &genesis.GovernorThreshold,
			Validator: func(count uint64) error { return config.CheckRequired("a positive count", count) },
		},
		cliutil.NewTextFlag("guardians",
			"`ADDRESSES` that pause and resume the bridge (default: a new key)", &options.Guardians),
		&cli.Uint64Flag{
			Name: "anchor-block", Usage: "`NUMBER` of the existing L2 block at which settlement starts",
			HideDefault: true, Destination: &genesis.AnchorBlock,
		},
		cliutil.NewTextFlag("anchor-root", "output `ROOT` of --anchor-block", &genesis.GenesisRoot),
		&cli.StringFlag{
			Name: "chain-config", TakesFile: true,
			Usage: "config.toml `FILE` of the reference rollup node whose chain --anchor-block continues",
		},
	}
}

func createDeployment(ctx context.Context, command *cli.Command, options *deployment.Options) error {
	options.SetHosts(options.Hosts)
	options.Counts[deployment.Executor] = cmp.Or(len(options.ExecutorHosts), options.Counts[deployment.Executor])
	readCountFlags(command, options)
	l1ChainID, err := readChainFlags(ctx, command, options)
	if err == nil {
		err = readVaultFlags(command, options, cmp.Or(l1ChainID, command.Uint64("l1-chain-id")))
	}
	if err != nil {
		return err
	}
	if command.IsSet("chain-config") {
		if err := options.ContinueChain(command.String("chain-config")); err != nil {
			return fmt.Errorf("--chain-config: %w", err)
		}
	}
	if options.ExternalKeys, err = readExternalKeys(ctx, command); err != nil {
		return err
	}
	created, err := deployment.Create(command.String("dir"), *options)
	if err != nil {
		return err
	}
	isAnchored, hasVault := options.Genesis.GenesisRoot != protocol.Hash{}, options.Genesis.Vault != nil
	if isAnchored && !hasVault && options.Chain == nil && len(created.GetInstances(deployment.Bridge)) > 0 {
		defer fmt.Fprintln(command.Root().ErrWriter,
			"\nThe bridge releases nothing until `arbiter bridge import` has recorded the withdrawals paid so far.")
	}
	return printInstances(command, created.Instances...)
}

func checkAnchorFlags(command *cli.Command) error {
	if command.IsSet("anchor-block") != command.IsSet("anchor-root") {
		return errors.New("--anchor-block and --anchor-root must be given together")
	}
	switch hasAnchor, hasConfig := command.IsSet("anchor-root"), command.IsSet("chain-config"); {
	case hasAnchor && !hasConfig:
		return errors.New("--anchor-block requires --chain-config, which shows who pays the chain's withdrawals, " +
			"or --rollup-urls")
	case hasConfig && !hasAnchor:
		return errors.New("--chain-config requires --anchor-block and --anchor-root")
	case !hasConfig:
		return nil
	}
	return cliutil.RejectFlags(command, "--chain-config", "accounts", "tx-per-block", "seed")
}

func printInstances(command *cli.Command, instances ...*deployment.Instance) error {
	return cliutil.Print(command, append([]*deployment.Instance{}, instances...), func(table *cliutil.Table) {
		if len(instances) > 0 {
			table.AddRow("NAME", "HOST", "JSON-RPC", "MUTUAL TLS", "KEY ADDRESS")
		}
		for _, instance := range instances {
			rpcAddress := cmp.Or(instance.RPCAddress, "-")
			table.AddRow(instance.Name, instance.Host, rpcAddress, cmp.Or(instance.PeerAddress, "-"), instance.Signer)
		}
	})
}
