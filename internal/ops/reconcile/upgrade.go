package reconcile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"arbiter/client"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

// RecordTrustedHistory writes the trusted history of an upgraded deployment. It fails unless the history is complete. A
// repeated upgrade completes it.
func RecordTrustedHistory(
	ctx context.Context, output io.Writer, loaded *deployment.Deployment, change *deployment.Change,
	confirmedTotal protocol.Amount,
) error {
	domain := loaded.Domain
	history, historyError := config.LoadTrustedHistory(loaded.Directory, domain.GenesisHash)
	network, networkError := config.LoadNetwork(loaded.Directory)
	if err := errors.Join(historyError, networkError); err != nil {
		return err
	}
	previousDeposits := slices.Clone(history.Deposits)
	if err := readVotersHistory(ctx, loaded, network, &history); err != nil {
		return fmt.Errorf("the settings are upgraded, but %s is not. Without it, voters may certify nothing, and "+
			"bridges may withhold bond payouts. Start the voters and the rollup nodes, and "+
			"repeat this command. Cause: %w", config.TrustedHistoryName, err)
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
	// A faulty host may have written deposits to every voter's state.
	if len(history.Deposits) > len(previousDeposits) && total != confirmedTotal {
		history.Deposits = previousDeposits
		if err := loaded.SetTrustedHistory(history, change); err != nil {
			return err
		}
		return fmt.Errorf("the voters report new deposits without a signature, which %s omits, so bridges may "+
			"withhold bond payouts. If the custodian received %s before rule version 3, repeat this command with "+
			"that amount as --deposit-total. Otherwise a host is compromised", config.TrustedHistoryName, total)
	}
	fmt.Fprintf(output, "%s vouches for %d roots and for %d deposits, of %s in all. Install it only if the "+
		"custodian has received that much.\n",
		config.TrustedHistoryName, len(history.Roots), len(history.Deposits), total)
	return loaded.SetTrustedHistory(history, change)
}

// readVotersHistory extends history by what a majority of the voters reports.
func readVotersHistory(
	ctx context.Context, loaded *deployment.Deployment, network config.Network, history *config.TrustedHistory,
) error {
	domain := loaded.Domain
	endpoints := connect.Endpoints{ArbiterURLs: loaded.GetVoterURLs(), ArbiterCA: network.ArbiterCA}
	arbiter, err := endpoints.NewClient(client.Options{GenesisHash: domain.GenesisHash, Signers: network.Signers})
	if err != nil {
		return err
	}
	defer arbiter.Close()
	var voters []HistorySource
	for index := range endpoints.ArbiterURLs {
		voters = append(voters, arbiter.SingleAttempt(index))
	}
	dialer, err := connect.LoadRollupDialer(network.ArbiterCA)
	if err != nil {
		return err
	}
	var nodes []RootSource
	for _, url := range opstack.RemoveDuplicateURLs(append(loaded.GetChainURLs(), network.GetRollupURLs()...)) {
		node := dialer.NewNode(url, &domain.Genesis)
		defer node.Close()
		nodes = append(nodes, node)
	}
	// The first file describes an earlier version, which tolerated no faulty host, and whose epochs may be pruned.
	isFirstFile := history.Version == 0 && domain.RuleVersion < protocol.RuleVersion3
	previousRoots := slices.Clone(history.Roots)
	err = ExtendTrustedHistory(ctx, history, voters)
	if err != nil && !isFirstFile {
		err = ExtendPartlyCertifiedHistory(ctx, history, domain, voters)
	}
	switch {
	case isFirstFile && err != nil:
		return ExtendUncertifiedHistory(ctx, history, domain, voters, nodes)
	case isFirstFile:
		return CheckRetainedLinks(ctx, history.Roots, nodes)
	case err == nil:
		return CheckNewLinks(ctx, previousRoots, history.Roots, nodes)
	}
	return err
}
