package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/bridge"
	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func newWithdrawalCommand() *cli.Command {
	return &cli.Command{
		Name:  "withdrawal",
		Usage: "move funds out of the rollup",
		Commands: []*cli.Command{
			newWithdrawalStartCommand(),
			{
				Name: "status", Usage: "show what a withdrawal is waiting for, and for how long", ArgsUsage: "HASH",
				Flags: newWithdrawalFlags(newIndexFlag()), Action: withWithdrawalHash(showWithdrawal),
			},
			newWithdrawalListCommand(),
			{
				Name: "claim", Usage: "prove a withdrawal to the bridge, which pays its target", ArgsUsage: "HASH",
				Flags: newWithdrawalFlags(&cli.BoolFlag{
					Name: "wait", Usage: "wait until it is claimable, without a time limit unless --timeout is given",
				}),
				Action: withWithdrawalHash(claimWithdrawal),
			},
		},
	}
}

func newWithdrawalStartCommand() *cli.Command {
	var amount config.Amount
	var target protocol.Address
	return &cli.Command{
		Name:  "start",
		Usage: "send a withdrawal transaction to the rollup",
		Flags: newWithdrawalFlags(cliutil.NewKeyFlags(
			cliutil.NewRequiredTextFlag("amount", "`AMOUNT` with a unit, such as 0.5ETH", &amount),
			cliutil.NewTextFlag("target", "`ADDRESS` to pay (default: the sender)", &target),
			&cli.Uint64Flag{
				Name:        "gas-limit",
				Usage:       "`GAS` that the target is guaranteed on L1; with too little, it may not be paid",
				DefaultText: fmt.Sprintf("%d, or twice what the target needs", opstack.SafeGasLimit),
			},
			newNonceFlag(),
		)...),
		Action: withWithdrawalClient(func(ctx context.Context, command *cli.Command,
			withdrawals *withdrawal.Client) error {
			signer, err := cliutil.OpenSigner(ctx, command)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, command.Duration("timeout"))
			defer cancel()
			return startWithdrawal(ctx, command, withdrawals, signer, withdrawal.StartOptions{
				Target: cmp.Or(target, signer.Address()), Value: protocol.Amount(amount),
				GasLimit: command.Uint64("gas-limit"), Nonce: readOptionalUint(command, "nonce"),
			})
		}),
	}
}

func startWithdrawal(
	ctx context.Context, command *cli.Command, withdrawals *withdrawal.Client, signer protocol.DigestSigner,
	options withdrawal.StartOptions,
) error {
	var retryAdvice string
	options.ReportTransaction = func(hash protocol.Hash, nonce uint64) {
		// A claim needs the hash, also if this process is killed.
		fmt.Fprintf(command.Root().ErrWriter, "sending transaction %s with nonce %d\n", hash, nonce)
		retryAdvice = fmt.Sprintf("Run `arbiter withdrawal status %s`. To retry without a second withdrawal, "+
			"add --nonce %d", hash, nonce)
	}
	status, err := withdrawals.Start(ctx, signer, options)
	switch {
	case err == nil:
		return addRetryAdvice(printWithdrawal(command, status), "%s", retryAdvice)
	case protocol.GetReason(err) == protocol.ReasonOutcomeUnknown:
		return fmt.Errorf("%w\n%s", err, retryAdvice)
	case options.Nonce != nil:
		return fmt.Errorf("%w. This run: %w", protocol.Errorf(protocol.ReasonOutcomeUnknown,
			"the earlier run with nonce %d may have withdrawn: pass its hash to `arbiter withdrawal status`",
			*options.Nonce), err)
	}
	return err
}

func newNonceFlag() cli.Flag {
	return &cli.Uint64Flag{
		Name: "nonce", Usage: "`NONCE` of a run that ended with outcome_unknown, so that at most one of the two acts",
		HideDefault: true,
	}
}

// readOptionalUint returns the value of a cli.Uint64Flag, or nil if it is not set.
func readOptionalUint(command *cli.Command, name string) *uint64 {
	if !command.IsSet(name) {
		return nil
	}
	return new(command.Uint64(name))
}

func newWithdrawalFlags(ownFlags ...cli.Flag) []cli.Flag {
	return append(cliutil.NewClientFlags(ownFlags...),
		newRollupURLFlag(), newL1URLFlag(),
		&cli.StringSliceFlag{Name: "bridge-url", Usage: "`URL` of a bridge; overrides the URLs of --network"},
	)
}

func newRollupURLFlag() cli.Flag {
	return &cli.StringSliceFlag{Name: "rollup-url", Usage: "`URL` of a rollup node; overrides the URLs of --network"}
}

func newIndexFlag() cli.Flag {
	return &cli.UintFlag{
		Name: "index", Usage: "`INDEX` of the withdrawal, from 0, if the transaction has several", HideDefault: true,
	}
}

func readIndexFlag(command *cli.Command) *uint {
	if !command.IsSet("index") {
		return nil
	}
	return new(command.Uint("index"))
}

// loadNetworkWithOverrides is cliutil.LoadNetwork for a command that has --rollup-url or --bridge-url.
func loadNetworkWithOverrides(command *cli.Command) (config.Network, error) {
	network, err := cliutil.LoadNetwork(command)
	if urls := command.StringSlice("rollup-url"); len(urls) > 0 {
		network.RollupURL = ""
		network.RollupURLs = urls
		network.L2URLs = nil
		err = cmp.Or(err, config.CheckURLs("--rollup-url", urls...))
	}
	if urls := command.StringSlice("bridge-url"); len(urls) > 0 {
		network.BridgeURL = ""
		network.BridgeURLs = urls
		err = cmp.Or(err, config.CheckURLs("--bridge-url", urls...))
	}
	return network, err
}

func withWithdrawalClient(action func(context.Context, *cli.Command, *withdrawal.Client) error) cli.ActionFunc {
	return func(ctx context.Context, command *cli.Command) error {
		network, err := loadNetworkWithOverrides(command)
		if err != nil {
			return err
		}
		if len(network.ArbiterURLs) == 0 || len(network.GetL2URLs()) == 0 {
			return errors.New("give --network, or both --rpc-url and --rollup-url")
		}
		network.L1URL = cmp.Or(command.String("l1-url"), network.L1URL)
		connectContext, cancel := context.WithTimeout(ctx, command.Duration("timeout"))
		defer cancel()
		withdrawals, err := withdrawal.Connect(connectContext, network)
		if err != nil {
			return err
		}
		defer withdrawals.Close()
		withdrawals.Index = readIndexFlag(command)
		return action(ctx, command, withdrawals)
	}
}

func withWithdrawalHash(
	action func(context.Context, *cli.Command, *withdrawal.Client, protocol.Hash) error,
) cli.ActionFunc {
	return func(ctx context.Context, command *cli.Command) error {
		var hash protocol.Hash
		if err := cliutil.ParseArgument(command, &hash); err != nil {
			return err
		}
		if command.IsSet("timeout") || !command.Bool("wait") {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, command.Duration("timeout"))
			defer cancel()
		}
		return withWithdrawalClient(func(ctx context.Context, command *cli.Command,
			withdrawals *withdrawal.Client) error {
			return action(ctx, command, withdrawals, hash)
		})(ctx, command)
	}
}

func showWithdrawal(
	ctx context.Context, command *cli.Command, withdrawals *withdrawal.Client, hash protocol.Hash,
) error {
	status, err := withdrawals.GetStatus(ctx, hash)
	if err != nil {
		return err
	}
	return printWithdrawal(command, status)
}

func claimWithdrawal(
	ctx context.Context, command *cli.Command, withdrawals *withdrawal.Client, hash protocol.Hash,
) (err error) {
	var release bridge.Release
	if command.Bool("wait") {
		release, err = withdrawals.WaitAndClaim(ctx, hash, func(progress withdrawal.Progress) {
			fmt.Fprintf(command.Root().ErrWriter, "%s, time left: %s (%s)\n",
				progress.State, formatWithdrawalTimeLeft(progress), progress.Detail)
		})
	} else {
		release, err = withdrawals.Claim(ctx, hash)
	}
	if err != nil {
		return err
	}
	return cliutil.Print(command, release, func(table *cliutil.Table) {
		table.AddRow(fmt.Sprintf("Released %s to %s.", release.Value, release.Target))
	})
}

func printWithdrawal(command *cli.Command, status withdrawal.Status) error {
	return cliutil.Print(command, status, func(table *cliutil.Table) {
		table.AddRow("withdrawal", status.Hash)
		table.AddRow("transaction", status.TransactionHash)
		table.AddRow("value", formatWithdrawalValue(status))
		if status.Transfer != nil {
			table.AddRow("recipient", status.Transfer.Recipient)
		} else {
			table.AddRow("target", status.Target)
		}
		table.AddRow("L2 block", status.BlockNumber)
		table.AddRow("state", fmt.Sprintf("%s: %s", status.State, status.Detail))
		table.AddRow("time left", formatWithdrawalTimeLeft(status.Progress))
	})
}

func formatWithdrawalValue(status withdrawal.Status) string {
	if transfer := status.Transfer; transfer != nil && transfer.TokenAmount != nil {
		return fmt.Sprintf("%s base units of L1 token %s", transfer.TokenAmount.ToInt(), transfer.Token)
	}
	return status.Value.String()
}

func formatWithdrawalTimeLeft(progress withdrawal.Progress) string {
	if progress.TimeLeftMs == nil {
		return "unknown"
	}
	return (time.Duration(*progress.TimeLeftMs) * time.Millisecond).String()
}
