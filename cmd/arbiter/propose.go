package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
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
			&cli.StringFlag{Name: "rollup-url", Usage: "`URL` of a rollup node that you trust; overrides --network"},
		)...),
		Action: cliutil.WithSigner(func(
			ctx context.Context, command *cli.Command, arbiter *client.Client, signer protocol.DigestSigner,
		) error {
			summary, err := arbiter.GetSummary(ctx)
			if err != nil {
				return err
			}
			propose := protocol.Propose{Parent: summary.ResolvedClaimID}
			if command.IsSet("parent") {
				propose.Parent = parent
			}
			propose.Checkpoints, err = loadCheckpoints(ctx, command, arbiter, propose.Parent)
			if err != nil {
				return err
			}
			result, err := arbiter.Propose(ctx, signer, propose.Parent, propose.Checkpoints)
			if err != nil {
				return addRetryAdvice(err, "to retry for the same epoch, add --parent %s", propose.Parent)
			}
			windowLeft := getTimeLeft(result.DeadlineMs, result.TimeMs).String()
			// The proposal is saved, so a failure to read its endorsement must not fail the command.
			claim, err := arbiter.GetClaim(ctx, result.ClaimID)
			if err == nil && claim != nil && claim.Status == protocol.StatusPending {
				windowLeft = describeWindow(claim, result.TimeMs)
			}
			return cliutil.Print(command, result, func(table *cliutil.Table) {
				table.AddRow("epoch", result.Epoch)
				table.AddRow("claim", result.ClaimID)
				table.AddRow("root", propose.Checkpoints[len(propose.Checkpoints)-1])
				table.AddRow("window left", windowLeft)
			})
		}),
	}
}

func loadCheckpoints(
	ctx context.Context, command *cli.Command, arbiter *client.Client, parentID protocol.Hash,
) ([]protocol.Hash, error) {
	if command.IsSet("checkpoints") {
		checkpoints, err := config.ReadHashes(command.String("checkpoints"))
		if err != nil || len(checkpoints) == 0 || command.IsSet("parent") {
			return checkpoints, err
		}
		return checkpoints, checkRootUnresolved(ctx, arbiter, checkpoints[len(checkpoints)-1])
	}
	network, networkError := cliutil.LoadNetwork(command)
	domain, domainError := arbiter.GetDomain(ctx)
	parent, parentError := arbiter.GetClaim(ctx, parentID)
	urls := network.GetRollupURLs()
	if url := command.String("rollup-url"); url != "" {
		urls = []string{url}
	}
	switch err := cmp.Or(networkError, domainError, parentError); {
	case err != nil:
		return nil, err
	case len(urls) == 0:
		return nil, errors.New("--checkpoints, --rollup-url or --network is required")
	case parent == nil:
		return nil, fmt.Errorf("parent claim %s is unknown", parentID)
	}
	epoch, err := arbiter.GetEpoch(ctx, parent.Epoch+1)
	if err != nil {
		return nil, err
	}
	if epoch.InputsRoot == nil {
		return nil, protocol.Errorf(protocol.ReasonEpochNotSealed, "epoch %d has no seal yet", epoch.Epoch)
	}
	rollup, err := connect.NewRollupClient(urls, network.ArbiterCA, &domain.Genesis)
	if err != nil {
		return nil, err
	}
	defer rollup.Close()
	readCheckpoints := func(ctx context.Context, node *opstack.Node) ([][]protocol.Hash, error) {
		checkpoints, err := readSealedCheckpoints(ctx, arbiter, node, parent, *epoch.InputsRoot)
		return [][]protocol.Hash{checkpoints}, err
	}
	epochs, err := opstack.QueryMajorityList(ctx, rollup, slices.Equal, readCheckpoints)
	if err != nil {
		return nil, err
	}
	return epochs[0], nil
}

// checkRootUnresolved refuses the file of an earlier epoch. The default parent moves with each resolution, so a
// repeated command would otherwise propose that file for a later epoch, and forfeit the balance.
func checkRootUnresolved(ctx context.Context, arbiter *client.Client, root protocol.Hash) error {
	for epoch, err := range client.IterateItems(ctx, arbiter.GetEpochs, 1) {
		if err != nil || epoch.Root == nil {
			return err
		}
		if *epoch.Root == root {
			return protocol.Errorf(protocol.ReasonEpochResolved,
				"--checkpoints ends with the root to which epoch %d has resolved, so this run has sent nothing; "+
					"to propose the file for another epoch, add --parent", epoch.Epoch)
		}
	}
	return nil
}

// readSealedCheckpoints refuses a node of another chain, whose checkpoints would forfeit the bond.
func readSealedCheckpoints(
	ctx context.Context, arbiter *client.Client, node *opstack.Node, parent *protocol.Claim, seal protocol.Hash,
) ([]protocol.Hash, error) {
	epochs, err := node.GetEpochs(ctx, parent.Epoch+1, 1)
	if err != nil {
		return nil, err
	}
	root, err := node.GetEpochRoot(ctx, parent.Epoch)
	if errors.Is(err, opstack.ErrPruned) {
		root, err = parent.Root, checkParentCertified(ctx, arbiter, parent)
	}
	inputsRoot := epochs[0].InputsRoot
	switch {
	case err != nil:
		return nil, err
	case root != parent.Root:
		return nil, fmt.Errorf("parent claim has root %s, but the rollup node has %s for epoch %d",
			parent.Root, root, parent.Epoch)
	case inputsRoot != nil && *inputsRoot != seal:
		return nil, fmt.Errorf("the seal has inputsRoot %s, but the rollup node has %s for epoch %d",
			seal, inputsRoot, parent.Epoch+1)
	}
	return epochs[0].Checkpoints, nil
}

// checkParentCertified returns an error unless the voters' rollup nodes have computed the root of parent.
func checkParentCertified(ctx context.Context, arbiter *client.Client, parent *protocol.Claim) error {
	certified, err := arbiter.GetRoot(ctx, parent.Epoch)
	if err == nil && certified != nil && certified.Root == parent.Root {
		return nil
	}
	if errors.Is(err, client.ErrSignersNotPinned) {
		return fmt.Errorf("the rollup node has pruned epoch %d, and %w: give --network", parent.Epoch, err)
	}
	return fmt.Errorf("the rollup node has pruned epoch %d, and no certificate confirms the parent claim's root %s",
		parent.Epoch, parent.Root)
}
