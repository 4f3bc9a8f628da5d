package main

import (
	"context"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/finalizer"
	"arbiter/internal/l1"
	"arbiter/internal/ops/l1admin"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

func newL1FinalizeCommand() *cli.Command {
	return &cli.Command{
		Name:      "finalize",
		Usage:     "prove a rollup withdrawal at the portal, wait for the portal's delay, and have it paid",
		ArgsUsage: "HASH",
		Description: "HASH is that of the L2 transaction. --keystore pays the gas, and the portal pays the\n" +
			"withdrawal's target. Running the command again with the same key continues where it stopped.",
		Flags:  newL1Flags(24*time.Hour, cliutil.NewKeyFlags(newRollupURLFlag(), newIndexFlag())...),
		Action: withContracts(finalizeWithdrawal),
	}
}

func finalizeWithdrawal(ctx context.Context, s *l1Session, contracts *l1.Contracts) error {
	var hash protocol.Hash
	if err := cliutil.ParseArgument(s.command, &hash); err != nil {
		return err
	}
	network, err := loadNetworkWithOverrides(s.command)
	if err != nil {
		return err
	}
	rollup, err := connect.NewRollupClient(network.GetL2URLs(), network.ArbiterCA, &s.Domain.Genesis)
	if err != nil {
		return err
	}
	defer rollup.Close()
	included, err := rollup.SelectWithdrawal(ctx, hash, readIndexFlag(s.command))
	if err != nil {
		return err
	} else if included == nil {
		return fmt.Errorf("the rollup has no withdrawal or transaction %s", hash)
	}
	withdrawal := finalizer.SingleWithdrawal{
		IncludedWithdrawal: included, Contracts: contracts, Rollup: rollup, Wallet: s.Wallet,
		PollInterval: l1admin.PollInterval, ReportProgress: s.printProgress,
	}
	payment, err := withdrawal.Finalize(ctx)
	if err != nil {
		return err
	}
	return s.printCall(l1.Call{Description: payment.Description}, payment.TransactionHash)
}
