package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/bridge"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

func newBridgeImportCommand() *cli.Command {
	flags := newGuardianFlags(
		&cli.StringFlag{
			Name:      "from-network",
			Usage:     "`PATH` of the replaced deployment's network.toml",
			TakesFile: true,
		},
		&cli.StringSliceFlag{
			Name:      "from-bridge",
			Usage:     "configuration `FILE` of a stopped bridge; with --from-network, one for each stopped bridge",
			TakesFile: true,
		},
		&cli.StringFlag{
			Name:      "from-file",
			Usage:     "JSON `FILE` with [{withdrawalHash, target, value}]",
			TakesFile: true,
		},
		&cli.BoolFlag{Name: "none", Usage: "state that the chain has released no withdrawal"},
	)
	return &cli.Command{
		Name:  "import",
		Usage: "record the withdrawals that were paid earlier, with a guardian's key",
		Description: "An anchored deployment releases nothing until this command has succeeded. " +
			"A withdrawal that the source omits can be paid again.",
		Flags:  setDefaultTimeout(flags, time.Hour),
		Action: cliutil.WithSigner(importReleases),
	}
}

func setDefaultTimeout(flags []cli.Flag, timeout time.Duration) []cli.Flag {
	for _, flag := range flags {
		if durationFlag, ok := flag.(*cli.DurationFlag); ok {
			durationFlag.Value = timeout
		}
	}
	return flags
}

func importReleases(
	ctx context.Context, command *cli.Command, arbiter *client.Client, signer protocol.DigestSigner,
) error {
	isUnset := func(name string) bool { return command.String(name) == "" && !command.Bool(name) }
	selected := slices.DeleteFunc([]string{"from-network", "from-file", "none"}, isUnset)
	var settings bridge.Config
	var dataDirs []string
	for _, path := range command.StringSlice("from-bridge") {
		if isUnset("from-network") {
			selected = append(selected, "from-bridge")
		}
		settings = bridge.DefaultConfig()
		if err := config.Load(path, &settings); err != nil {
			return fmt.Errorf("--from-bridge: %w", err)
		}
		dataDirs = append(dataDirs, string(settings.DataDir))
	}
	if len(selected) != 1 {
		return errors.New("give exactly one of --from-network, --from-bridge, --from-file and --none, " +
			"or --from-network with --from-bridge")
	}
	path := command.String(selected[0])
	source := bridge.VisitNoReleases
	switch selected[0] {
	case "from-network":
		previous, network, err := openPreviousDeployment(path)
		if err != nil {
			return fmt.Errorf("--from-network: %w", err)
		}
		defer previous.Close()
		source = bridge.NewDeploymentSource(previous, network, dataDirs...)
	case "from-bridge":
		source = bridge.NewBridgeSource(settings)
	case "from-file":
		source = bridge.NewFileSource(path)
	}
	network, err := cliutil.LoadNetwork(command)
	if err == nil {
		err = bridge.CheckMayOpenList(ctx, arbiter, network)
	}
	if err != nil {
		return err
	}
	releaseCount, err := bridge.ImportReleases(ctx, arbiter, signer, source)
	if err == nil && selected[0] == "from-bridge" {
		err = bridge.ReconcileRestore(ctx, arbiter, signer, settings)
	}
	if err != nil {
		return err
	}
	return cliutil.Print(command, map[string]int{"releaseCount": releaseCount}, func(table *cliutil.Table) {
		table.AddRow("imported releases", releaseCount)
	})
}

func openPreviousDeployment(path string) (*client.Client, config.Network, error) {
	network, err := config.LoadNetwork(path)
	if err == nil { // A release that the import omits can be paid again.
		err = errors.Join(config.CheckRequired("signers", len(network.Signers)),
			config.CheckProtectedURLs("arbiter_urls", network.ArbiterURLs...))
	}
	if err != nil {
		return nil, network, err
	}
	previous, err := connect.NewNetworkClient(network, nil)
	return previous, network, err
}
