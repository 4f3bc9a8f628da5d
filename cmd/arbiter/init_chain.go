package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const chainReadTimeout = 30 * time.Second

// referenceFlagNames describe the reference rollup.
var referenceFlagNames = []string{"rollup-nodes", "chain-config", "epoch-interval", "accounts", "tx-per-block", "seed"}

func newRollupURLsFlag() cli.Flag {
	return &cli.StringSliceFlag{
		Name: "rollup-urls", Config: cli.StringConfig{TrimSpace: true},
		Usage: "settle an existing OP Stack chain: `URLS` of each host's op-node, in the order of --hosts; " +
			"with a change, that of the new host",
	}
}

func newL2URLsFlag() cli.Flag {
	return &cli.StringSliceFlag{
		Name: "l2-urls", Config: cli.StringConfig{TrimSpace: true},
		Usage: "public eth JSON-RPC `URLS` of the chain of --rollup-urls, for network.toml and the dashboard",
	}
}

// readChainFlags completes options from the nodes of --rollup-urls, and returns the ID of their L1, or 0 without them.
func readChainFlags(ctx context.Context, command *cli.Command, options *deployment.Options) (uint64, error) {
	if !command.IsSet("rollup-urls") {
		err := cliutil.RejectFlags(command, "the reference rollup", "l2-urls")
		return 0, cmp.Or(err, checkAnchorFlags(command))
	}
	urls := command.StringSlice("rollup-urls")
	err := cmp.Or(cliutil.RejectFlags(command, "--rollup-urls", referenceFlagNames...), options.SetExistingChain(urls))
	if err == nil && command.IsSet("l2-urls") {
		options.Chain.L2URLs = command.StringSlice("l2-urls")
		err = config.CheckURLs("--l2-urls", options.Chain.L2URLs...)
	}
	if err != nil {
		return 0, err
	}
	if !command.IsSet("proof-cost") { // The default models a prover, and would only delay an attestation.
		options.Executor.ProofCost = 0
	}
	nodes, err := opstack.NewFailoverClient(urls, nil)
	if err != nil {
		return 0, err
	}
	defer nodes.Close()
	ctx, cancel := context.WithTimeout(ctx, chainReadTimeout)
	defer cancel()
	chain, err := nodes.DescribeChain(ctx)
	if err != nil {
		return 0, fmt.Errorf("--rollup-urls must name op-nodes of one chain: %w", err)
	}
	if chain.L2ChainID == 0 && !command.IsSet("chain-id") {
		return 0, errors.New("the rollup nodes report no numeric chain ID: pass --chain-id")
	}
	genesis := &options.Genesis
	chainID := cmp.Or(uint64(chain.L2ChainID), genesis.ChainID)
	if !command.IsSet("anchor-block") {
		genesis.AnchorBlock = uint64(chain.FinalizedBlock)
	}
	root, err := nodes.GetAnchorRoot(ctx, protocol.Uint64(genesis.AnchorBlock))
	if err != nil {
		return 0, fmt.Errorf("read anchor block %d: %w", genesis.AnchorBlock, err)
	}
	err = cmp.Or(
		checkFlagMatches(command, "chain-id", genesis.ChainID, chainID),
		checkFlagMatches(command, "l1-chain-id", command.Uint64("l1-chain-id"), chain.L1ChainID),
		checkFlagMatches(command, "anchor-root", genesis.GenesisRoot, root),
	)
	genesis.ChainID = chainID
	genesis.GenesisRoot = root
	options.Chain.Portal = chain.Portal
	return chain.L1ChainID, err
}

func checkFlagMatches[T comparable](command *cli.Command, name string, given, actual T) error {
	if command.IsSet(name) && given != actual {
		return fmt.Errorf("--%s is %v, but the rollup nodes have %v", name, given, actual)
	}
	return nil
}

// registerRollupNode applies --rollup-urls to the host in the value of a change flag, which is HOST or OLD=HOST.
func registerRollupNode(command *cli.Command, loaded *deployment.Deployment, flagName string) error {
	if !command.IsSet("rollup-urls") {
		return nil
	}
	if flagName != "replace-host" && flagName != "add-node" {
		return cliutil.RejectFlags(command, "--"+flagName, "rollup-urls")
	}
	urls := command.StringSlice("rollup-urls")
	if len(urls) != 1 {
		return fmt.Errorf("--rollup-urls has %d URLs, expected only the new host's with --%s", len(urls), flagName)
	}
	value := command.String(flagName)
	return loaded.RegisterRollupNode(value[strings.Index(value, "=")+1:], urls[0])
}
