package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/bridge"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func newBridgeCommand() *cli.Command {
	command := cliutil.NewServiceCommand("bridge", "release proven withdrawals and execute payouts",
		bridge.DefaultConfig, bridge.Run)
	// The subcommands inherit --config, and most of them don't use it.
	makeFlagsOptional(command.Flags)
	runService := command.Action
	command.Action = func(ctx context.Context, command *cli.Command) error {
		if !command.IsSet("config") {
			return errors.New("--config is required (see arbiter bridge --help)")
		}
		return runService(ctx, command)
	}
	command.Commands = []*cli.Command{
		{
			Name:  "pause",
			Usage: "stop all releases and holds on every bridge, with the key of a guardian, a monitor or a bridge",
			Flags: newGuardianFlags(
				&cli.StringFlag{Name: "note", Usage: "one line of public `TEXT` that gives the cause"},
			),
			Action: cliutil.WithSigner(pauseBridge),
		},
		newBridgeDenyCommand(),
		{
			Name: "resume",
			Usage: "end a pause, with a guardian's --keystore; " +
				"or clear the halt of a stopped bridge, with its --config",
			Flags:  makeFlagsOptional(newGuardianFlags()),
			Action: resumeBridge,
		},
		newBridgeImportCommand(),
	}
	return command
}

func newGuardianFlags(ownFlags ...cli.Flag) []cli.Flag {
	return cliutil.NewClientFlags(cliutil.NewKeyFlags(ownFlags...)...)
}

func makeFlagsOptional(flags []cli.Flag) []cli.Flag {
	for _, flag := range flags {
		if stringFlag, ok := flag.(*cli.StringFlag); ok {
			stringFlag.Required = false
		}
	}
	return flags
}

func pauseBridge(
	ctx context.Context, command *cli.Command, arbiter *client.Client, signer protocol.DigestSigner,
) error {
	control := protocol.BridgeControl{Action: protocol.BridgePause, Note: command.String("note")}
	return controlBridge(ctx, command, arbiter, signer, control)
}

func newBridgeDenyCommand() *cli.Command {
	var root protocol.Hash
	deny := func(
		ctx context.Context, command *cli.Command, arbiter *client.Client, signer protocol.DigestSigner,
	) error {
		epoch, err := selectDeniedEpoch(ctx, command, arbiter, root)
		if err != nil {
			return err
		}
		control := protocol.BridgeControl{Action: protocol.BridgeDeny, Epoch: epoch}
		return controlBridge(ctx, command, arbiter, signer, control)
	}
	return &cli.Command{
		Name:  "deny",
		Usage: "permanently refuse releases against a resolved root and all later ones, with a guardian's key",
		Flags: newGuardianFlags(
			&cli.Uint64Flag{Name: "epoch", Usage: "first denied `EPOCH`", HideDefault: true},
			cliutil.NewTextFlag(
				"root",
				"the `ROOT` to which --epoch resolved, which guards against a mistyped epoch",
				&root,
			),
			&cli.BoolFlag{Name: "all", Usage: "deny every root, so that another deployment can replace this one"},
		),
		Action: cliutil.WithSigner(deny),
	}
}

func selectDeniedEpoch(
	ctx context.Context, command *cli.Command, arbiter *client.Client, root protocol.Hash,
) (protocol.Uint64, error) {
	if command.Bool("all") {
		return 1, cliutil.RejectFlags(command, "--all", "epoch", "root")
	}
	epoch := protocol.Uint64(command.Uint64("epoch"))
	if epoch == 0 {
		return 0, errors.New("give --epoch and --root, or --all")
	}
	resolved, err := arbiter.GetEpoch(ctx, epoch) // GetRoot needs a certificate, which a wrong root lacks.
	switch {
	case err != nil:
		return 0, err
	case resolved.Root == nil:
		return 0, fmt.Errorf("epoch %d has not resolved", epoch)
	case *resolved.Root != root:
		return 0, fmt.Errorf("a denial of epoch %d and all later ones is permanent: confirm it with --root %s",
			epoch, resolved.Root)
	}
	return epoch, nil
}

func resumeBridge(ctx context.Context, command *cli.Command) error {
	clearsHalt := command.IsSet("config")
	if clearsHalt && cliutil.HasKey(command) {
		clearsHalt = cliutil.IsSetExplicitly(command, "config")
		if clearsHalt == (cliutil.IsSetExplicitly(command, "keystore") || cliutil.IsSetExplicitly(command, "key-url")) {
			return errors.New("--keystore, which ends a pause, and --config, which clears a halt, are both set: " +
				"give one of them, and unset the other's variable, ARBITER_KEYSTORE or ARBITER_CONFIG")
		}
	}
	if clearsHalt {
		return clearBridgeHalt(ctx, command)
	}
	if !cliutil.HasKey(command) {
		return errors.New(
			"give a guardian's --keystore to end a pause, or a stopped bridge's --config to clear its halt",
		)
	}
	resume := func(
		ctx context.Context, command *cli.Command, arbiter *client.Client, signer protocol.DigestSigner,
	) error {
		return controlBridge(ctx, command, arbiter, signer, protocol.BridgeControl{Action: protocol.BridgeResume})
	}
	return cliutil.WithSigner(resume)(ctx, command)
}

func clearBridgeHalt(ctx context.Context, command *cli.Command) error {
	settings := bridge.DefaultConfig()
	if err := config.Load(command.String("config"), &settings); err != nil {
		return err
	}
	if err := bridge.Resume(ctx, settings); err != nil {
		return err
	}
	_, err := fmt.Fprintln(command.Root().Writer, "The arbiter agrees with the bridge's record. Start the bridge.")
	return err
}

// controlBridge submits control and prints the resulting state.
func controlBridge(
	ctx context.Context, command *cli.Command, arbiter *client.Client, signer protocol.DigestSigner,
	control protocol.BridgeControl,
) error {
	if err := arbiter.ControlBridge(ctx, signer, control); err != nil {
		return err
	}
	summary, err := arbiter.GetSummary(ctx)
	if err != nil {
		return protocol.WrapUnknownOutcome(err, "%s has taken effect, so don't repeat it, but take a new backup, "+
			"because reading the new state failed", control.Action)
	}
	if err := recordBridgeState(ctx, command, arbiter, summary.Bridge); err != nil {
		return protocol.WrapUnknownOutcome(err, "%s has taken effect, so don't repeat it", control.Action)
	}
	return cliutil.Print(command, summary.Bridge, func(table *cliutil.Table) {
		table.AddRow("paused", summary.Bridge.Paused)
		if summary.Bridge.DeniedEpoch != 0 {
			table.AddRow("denied from epoch", summary.Bridge.DeniedEpoch)
		}
	})
}
