package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"arbiter/client"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/reconcile"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

// recordTrustedHistory only warns if the voters do not answer, because a stopped deployment can be upgraded too.
func recordTrustedHistory(
	ctx context.Context, output io.Writer, loaded *deployment.Deployment, change *deployment.Change,
	confirmedTotal protocol.Amount,
) error {
	domain := loaded.Domain
	history, historyError := config.LoadTrustedHistory(loaded.Directory, domain.GenesisHash)
	network, networkError := config.LoadNetwork(loaded.Directory)
	if err := errors.Join(historyError, networkError); err != nil {
		return err
	}
	endpoints := connect.Endpoints{ArbiterURLs: loaded.GetVoterURLs(), ArbiterCA: network.ArbiterCA}
	arbiter, err := endpoints.NewClient(client.Options{GenesisHash: domain.GenesisHash, Signers: network.Signers})
	if err != nil {
		return err
	}
	defer arbiter.Close()
	var voters []reconcile.HistorySource
	for index := range endpoints.ArbiterURLs {
		voters = append(voters, arbiter.SingleAttempt(index))
	}
	previousDeposits := slices.Clone(history.Deposits)
	previousRoots := slices.Clone(history.Roots)
	err = reconcile.ExtendTrustedHistory(ctx, &history, voters)
	// The first file describes an earlier release, which tolerated no faulty host, and whose epochs may be pruned.
	if err == nil && (history.Version > 0 || domain.RuleVersion >= protocol.RuleVersion3) {
		var nodes []reconcile.RootSource
		for _, url := range opstack.RemoveDuplicateURLs(append(loaded.GetChainURLs(), network.GetRollupURLs()...)) {
			node := opstack.NewNode(url, &domain.Genesis)
			defer node.Close()
			nodes = append(nodes, node)
		}
		err = reconcile.CheckNewLinks(ctx, previousRoots, history.Roots, nodes)
	}
	if err != nil {
		fmt.Fprintf(output, "Warning: %s was not updated. Without it, voters may certify nothing, and bridges may "+
			"withhold bond payouts. Repeat this command while the earlier release runs. Cause: %v\n",
			config.TrustedHistoryName, err)
		return nil
	}
	// A vault checks its own deposits, and under a genesis of rule version 3 only a forged deposit lacks a signature.
	if domain.Vault != nil || domain.RuleVersion >= protocol.RuleVersion3 {
		history.Deposits = nil
	}
	history.Governors = network.Governors
	history.GovernorThreshold = protocol.Uint64(network.GovernorThreshold)
	var total protocol.Amount
	for _, deposit := range history.Deposits {
		var overflow bool
		if total, overflow = total.Add(deposit.Amount); overflow {
			return errors.New("the voters report deposits whose sum overflows uint256")
		}
	}
	// Once this release may have run, a faulty host may have written deposits to every voter's state.
	precedesUpgrade := history.Version == 0 && len(change.Updated) > 0
	if !precedesUpgrade && len(history.Deposits) > len(previousDeposits) && total != confirmedTotal {
		fmt.Fprintf(output, "Warning: the voters report new deposits without a signature, which were not recorded, so "+
			"bridges may withhold bond payouts. If the custodian received %s before rule version 3, repeat this "+
			"command with that amount as --deposit-total. Otherwise a host is compromised.\n", total)
		history.Deposits = previousDeposits
		return loaded.SetTrustedHistory(history, change)
	}
	fmt.Fprintf(output, "%s vouches for %d roots and for %d deposits, of %s in all. Install it only if the "+
		"custodian has received that much.\n",
		config.TrustedHistoryName, len(history.Roots), len(history.Deposits), total)
	return loaded.SetTrustedHistory(history, change)
}
