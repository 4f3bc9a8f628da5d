package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/ops/status"
	"arbiter/internal/platform/cliutil"
	"arbiter/protocol"
)

const endorsementNotice = "an endorsement by a vanguard, or a validity proof; without either, the fallback window"

func newStatusCommand() *cli.Command {
	return &cli.Command{
		Name:  "status",
		Usage: "show each replica's health and the progress of settlement; fail if no replica is ready",
		Flags: cliutil.NewClientFlags(),
		Action: cliutil.WithClient(func(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
			network, err := cliutil.LoadNetwork(command)
			if err != nil {
				return err
			}
			cluster := status.ReadCluster(ctx, arbiter, network.ArbiterURLs)
			if cluster.Summary == nil {
				err = errors.New("no replica is ready")
			}
			addRows := func(table *cliutil.Table) { addClusterRows(table, cluster) }
			return errors.Join(cliutil.Print(command, cluster, addRows), err)
		}),
	}
}

func addSettlementRows(table *cliutil.Table, s *status.Settlement) {
	summary := s.Summary
	table.AddRow("rule version", s.Rules.RuleVersion)
	table.AddRow("window", s.Rules.Parameters.Window())
	table.AddRow("bond", s.Rules.Parameters.Bond)
	table.AddRow("vanguards", len(s.Rules.Parameters.Vanguards))
	table.AddRow("sealed epoch", summary.SealedEpoch)
	table.AddRow("resolved epoch", summary.ResolvedEpoch)
	table.AddRow("resolved root", summary.ResolvedRoot)
	table.AddRow("pending claims", summary.PendingClaimCount)
	if s.NextEpoch.AwaitsEndorsement {
		table.AddRow(fmt.Sprintf("epoch %d waits for", s.NextEpoch.Epoch), endorsementNotice)
	}
	for _, change := range s.Rules.PendingChanges {
		timeLeft := getTimeLeft(change.EffectiveMs, summary.NowMs)
		table.AddRow("pending change",
			fmt.Sprintf("number %d takes effect in %s; see arbiter governance list", change.Number, timeLeft))
	}
	if summary.NowMs < summary.FrozenUntilMs {
		timeLeft := getTimeLeft(summary.FrozenUntilMs, summary.NowMs)
		table.AddRow("frozen", fmt.Sprintf("an executor key was compromised, so nothing resolves for %s", timeLeft))
	}
	if summary.Bridge.Paused {
		table.AddRow("bridge paused by", summary.Bridge.PausedBy, summary.Bridge.Note)
	}
	if summary.Bridge.DeniedEpoch > 0 {
		table.AddRow("first denied epoch", summary.Bridge.DeniedEpoch)
	}
}

func addClusterRows(table *cliutil.Table, s status.Cluster) {
	table.AddRow("URL", "NAME", "TERM", "APPLIED INDEX", "VERSION", "STATE")
	for _, replica := range s.Replicas {
		if replica.Status == nil {
			table.AddRow(replica.RPCURL, "-", "-", "-", "-", replica.Error)
		} else {
			state := describeReplicaState(replica)
			table.AddRow(replica.RPCURL, replica.Name, replica.Term, replica.AppliedIndex, replica.Version, state)
		}
	}
	if s.Summary != nil {
		table.AddRow()
		addSettlementRows(table, s.Settlement)
		addL1Rows(table, s.L1)
	}
	for _, replica := range s.Replicas {
		if replica.Status != nil && replica.RootCheck.Problem != "" {
			check := replica.RootCheck
			table.AddRow(fmt.Sprintf("%s signs up to epoch %d", replica.Name, check.ConfirmedEpoch), check.Problem)
		}
	}
}

func describeReplicaState(s status.Replica) string {
	switch {
	case !s.Ready:
		return "not ready: " + s.Detail
	case s.Leader == s.Name:
		return "leader"
	case slices.ContainsFunc(s.Members, func(m protocol.Member) bool { return m.Name == s.Name && m.NonVoting }):
		return "non-voting"
	}
	return "follower"
}
