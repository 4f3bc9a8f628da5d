package main

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/urfave/cli/v3"

	"arbiter/internal/platform/cliutil"
	"arbiter/protocol"
)

func newL1DeputyCommand() *cli.Command {
	var module protocol.Address
	return &cli.Command{
		Name:  "deputy",
		Usage: "sign a key's consent to be the deputy of a DeputyPauseModule",
		Description: "Pass a monitor's or a guardian's key. The command sends no transaction.\n" +
			"The module's constructor and its setDeputy take the signature.",
		Flags: newL1Flags(time.Minute, cliutil.NewKeyFlags(
			cliutil.NewTextFlag("module", "`ADDRESS` that the module has or will have", &module),
		)...),
		Action: withL1Session(func(ctx context.Context, s *l1Session) error {
			if module == (protocol.Address{}) {
				return errors.New("--module is required")
			}
			if err := s.Client.CheckChainID(ctx, s.Domain); err != nil {
				return err
			}
			signature, err := s.Wallet.SignDeputyConsent(ctx, module)
			if err != nil {
				return err
			}
			result := map[string]any{"deputy": s.Wallet.Address(), "signature": signature}
			return cliutil.Print(s.command, result, func(table *cliutil.Table) {
				table.AddRow("deputy", s.Wallet.Address())
				table.AddRow("signature", hexutil.Encode(signature[:]))
			})
		}),
	}
}
