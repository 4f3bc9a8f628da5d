package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/l1"
	"arbiter/internal/ops/l1admin"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

func newL1Command() *cli.Command {
	return &cli.Command{
		Name:        "l1",
		Usage:       "deploy and use the L1 contracts: the bond vault, the root relay and the portal",
		Description: "docs/runbooks/l1.md has the procedures.",
		Commands: []*cli.Command{
			newL1StatusCommand(), newL1DepositCommand(), newL1ClaimCommand(), newL1FinalizeCommand(),
			newL1DeployCommand(), newL1PauseCommand(), newL1UnpauseCommand(), newL1DeputyCommand(),
			newL1SignersCommand(), newL1CompareCommand(),
		},
	}
}

// l1Session is what a subcommand of `arbiter l1` works with.
type l1Session struct {
	// Arbiter is nil until connectArbiter, and Wallet unless the command has a --keystore flag.
	l1admin.Session
	command *cli.Command
}

func newL1URLFlag() cli.Flag {
	return &cli.StringFlag{
		Name: "l1-url", Usage: "`URL` of an L1 node that you trust",
		Config: cli.StringConfig{TrimSpace: true},
	}
}

// newL1Flags returns the flags that withL1Session reads, after the command's own.
func newL1Flags(timeout time.Duration, ownFlags ...cli.Flag) []cli.Flag {
	return setDefaultTimeout(cliutil.NewClientFlags(append(ownFlags,
		newL1URLFlag(),
		cliutil.NewTextFlag("portal", "`ADDRESS` of an existing portal; overrides that of --network",
			new(protocol.Address)),
		&cli.StringFlag{
			Name: "genesis", Usage: "genesis `FILE`, for use while the replicas are down",
			DefaultText: "ask a replica", TakesFile: true,
		},
	)...), timeout)
}

// withL1Session returns an action that calls action with a context that ends after --timeout.
func withL1Session(action func(context.Context, *l1Session) error) cli.ActionFunc {
	return func(ctx context.Context, command *cli.Command) error {
		s, err := newL1Session(ctx, command)
		if err != nil {
			return err
		}
		defer s.close()
		ctx, cancel := context.WithTimeout(ctx, command.Duration("timeout"))
		defer cancel()
		err = s.loadDomain(ctx)
		if err != nil {
			return err
		}
		err = action(ctx, s)
		if slices.Contains(getFlagNames(command.Flags), "nonce") {
			return err
		}
		return adviseRepetition(err)
	}
}

// adviseRepetition completes the error of a command that derives its transactions from the state on L1.
func adviseRepetition(err error) error {
	if _, isUnconfirmed := errors.AsType[*l1.UnconfirmedError](err); isUnconfirmed || errors.Is(err, l1.ErrNonceTaken) {
		return fmt.Errorf("%w; it is safe to run this command again with the same key", err)
	}
	return err
}

// withContracts is withL1Session for a command that needs the deployed contracts and a current node.
func withContracts(action func(context.Context, *l1Session, *l1.Contracts) error) cli.ActionFunc {
	return withL1Session(func(ctx context.Context, s *l1Session) error {
		contracts, err := s.Client.FindCurrentContracts(ctx, s.Domain, s.Portal)
		if err != nil {
			return err
		}
		return action(ctx, s, contracts)
	})
}

func newL1Session(ctx context.Context, command *cli.Command) (*l1Session, error) {
	network, err := cliutil.LoadNetwork(command)
	if err != nil {
		return nil, err
	}
	s := &l1Session{Session: l1admin.Session{Network: network}, command: command}
	s.Portal = cmp.Or(*command.Generic("portal").Get().(*protocol.Address), network.Portal)
	s.Client, err = newL1Client(command, network)
	if err != nil || !slices.Contains(getFlagNames(command.Flags), "keystore") {
		return s, err
	}
	signer, err := cliutil.OpenSigner(ctx, command)
	if err != nil {
		return nil, err
	}
	s.Wallet = s.Client.NewWallet(signer)
	warningsOnly := &slog.HandlerOptions{Level: slog.LevelWarn}
	s.Wallet.Logger = slog.New(slog.NewTextHandler(command.Root().ErrWriter, warningsOnly))
	return s, nil
}

func newL1Client(command *cli.Command, network config.Network) (*l1.Client, error) {
	url := cmp.Or(command.String("l1-url"), network.L1URL)
	if err := l1.CheckURL("--l1-url", url); err != nil {
		return nil, err
	}
	client, err := l1.NewClient(url)
	if err != nil {
		return nil, err
	}
	if directory, err := os.UserCacheDir(); err == nil {
		client.CheckpointDirectory = filepath.Join(directory, "arbiter")
	}
	return client, nil
}

func (s *l1Session) loadDomain(ctx context.Context) (err error) {
	if path := s.command.String("genesis"); path != "" {
		s.Domain, err = config.LoadGenesis(config.Path(path))
		if err == nil && cmp.Or(s.Network.GenesisHash, s.Domain.GenesisHash) != s.Domain.GenesisHash {
			return fmt.Errorf("--genesis has hash %s, but --network has %s", s.Domain.GenesisHash,
				s.Network.GenesisHash)
		}
		return err
	}
	if s.command.Name == "pause" { // It is urgent, and needs nothing else from a replica.
		if s.Domain = findLocalDomain(s.command.String("network"), s.Network.GenesisHash); s.Domain != nil {
			return nil
		}
		s.printProgress("Reading the genesis from a replica. If all are down, pass --genesis.")
	}
	err = s.connectArbiter(ctx)
	if err == nil {
		s.Domain, err = s.Arbiter.GetDomain(ctx)
	}
	return err
}

// findLocalDomain returns the genesis beside the network file, or nil if there is none with genesisHash.
func findLocalDomain(networkPath string, genesisHash protocol.Hash) *protocol.Domain {
	for _, directory := range []string{networkPath, filepath.Dir(networkPath)} {
		domain, err := config.LoadGenesis(config.Path(filepath.Join(directory, "genesis.toml")))
		if err == nil && domain.GenesisHash == genesisHash {
			return domain
		}
	}
	return nil
}

func (s *l1Session) connectArbiter(ctx context.Context) (err error) {
	if s.Arbiter == nil {
		s.Arbiter, err = cliutil.Connect(ctx, s.command)
	}
	return err
}

func (s *l1Session) newRollupClient() (*opstack.Client, error) {
	network, err := loadNetworkWithOverrides(s.command)
	if err != nil {
		return nil, err
	}
	return connect.NewRollupClient(findRollupURLs(s.command, network), network.ArbiterCA, &s.Domain.Genesis)
}

func (s *l1Session) close() {
	s.Client.Close()
	if s.Arbiter != nil {
		s.Arbiter.Close()
	}
}

func (s *l1Session) printProgress(format string, arguments ...any) {
	fmt.Fprintf(s.command.Root().ErrWriter, format+"\n", arguments...)
}

func (s *l1Session) printCall(call l1.Call, transactionHash protocol.Hash) error {
	return cliutil.Print(s.command, map[string]any{"transactionHash": transactionHash}, func(table *cliutil.Table) {
		table.AddRow("called", call.Description)
		table.AddRow("transaction", transactionHash)
	})
}

// findVault returns the contracts of a deployment that has a vault or a portal, for a command with newL1URLFlag.
func findVault(
	ctx context.Context, command *cli.Command, network config.Network, domain *protocol.Domain,
) (*l1.Contracts, error) {
	client, err := newL1Client(command, network)
	if err != nil {
		return nil, fmt.Errorf("the deployment has L1 contracts: %w", err)
	}
	return client.FindCurrentContracts(ctx, domain, network.Portal)
}
