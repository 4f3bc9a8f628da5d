package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func newProposeCommand() *cli.Command {
	var parent protocol.Hash
	return &cli.Command{
		Name:        "propose",
		Usage:       "back a claim with an account's bond",
		Description: "A claim with any wrong checkpoint forfeits the account's whole balance.",
		Flags: cliutil.NewClientFlags(cliutil.NewKeyFlags(
			cliutil.NewTextFlag("parent", "`CLAIM_ID` to extend (default: the last resolved claim)", &parent),
			&cli.StringFlag{
				Name: "checkpoints", Usage: "`FILE` with the root after each segment, one per line or as a JSON array",
				DefaultText: "read from the rollup node", TakesFile: true,
			},
			&cli.StringFlag{Name: "rollup-url", Usage: "`URL` of a rollup node that you trust; overrides that of --network"},
		)...),
		Action: cliutil.WithSigner(func(ctx context.Context, command *cli.Command, arbiter *client.Client, signer *protocol.Signer) error {
			summary, err := arbiter.GetSummary(ctx)
			if err != nil {
				return err
			}
			propose := protocol.Propose{Parent: summary.ResolvedClaimID, Nonce: protocol.Uint64(rand.Uint64())}
			if command.IsSet("parent") {
				propose.Parent = parent
			}
			if propose.Checkpoints, err = loadCheckpoints(ctx, command, arbiter, propose.Parent); err != nil {
				return err
			}
			result, err := arbiter.SignAndSubmit(ctx, signer, &protocol.Submission{Propose: &propose})
			if err != nil {
				return err
			}
			return cliutil.Print(command, result, func(table *cliutil.Table) {
				table.AddRow("epoch", result.Epoch)
				table.AddRow("claim", result.ClaimID)
				table.AddRow("root", propose.Checkpoints[len(propose.Checkpoints)-1])
				table.AddRow("window left", getTimeLeft(result.DeadlineMs, result.TimeMs))
			})
		}),
	}
}

func loadCheckpoints(ctx context.Context, command *cli.Command, arbiter *client.Client, parentID protocol.Hash) ([]protocol.Hash, error) {
	if command.IsSet("checkpoints") {
		return config.ReadHashes(command.String("checkpoints"))
	}
	network, networkError := cliutil.LoadNetwork(command)
	domain, domainError := arbiter.GetDomain(ctx)
	parent, parentError := arbiter.GetClaim(ctx, parentID)
	url := cmp.Or(command.String("rollup-url"), network.RollupURL)
	switch err := cmp.Or(networkError, domainError, parentError); {
	case err != nil:
		return nil, err
	case url == "":
		return nil, errors.New("--checkpoints, --rollup-url or --network is required")
	case parent == nil:
		return nil, fmt.Errorf("parent claim %s is unknown", parentID)
	}
	rollup, err := opstack.NewClient(url, &domain.Genesis)
	if err != nil {
		return nil, err
	}
	defer rollup.Close()
	// A node of another chain would supply checkpoints that forfeit the bond.
	if root, err := rollup.GetEpochRoot(ctx, parent.Epoch); err != nil {
		return nil, err
	} else if root != parent.Root {
		return nil, fmt.Errorf("parent claim has root %s, but the rollup node has %s for epoch %d", parent.Root, root, parent.Epoch)
	}
	epochs, err := rollup.GetCheckpoints(ctx, parent.Epoch+1, 1)
	if err != nil {
		return nil, err
	}
	return epochs[0], nil
}
