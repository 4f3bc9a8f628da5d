package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/platform/cliutil"
	"arbiter/protocol"
)

// replicaStatusTimeout bounds the wait for the other replicas once one has answered.
const replicaStatusTimeout = 2 * time.Second

const endorsementNotice = "an endorsement by a vanguard, or a validity proof; without either, the fallback window"

type clusterStatus struct {
	Replicas []replicaStatus `json:"replicas"`
	// Summary is nil unless a replica is ready.
	*settlementStatus
}

// settlementStatus is the replicated part of the status.
type settlementStatus struct {
	Summary *protocol.Summary `json:"summary"`
	Rules   protocol.Rules    `json:"rules,omitzero"`
	// NextEpoch is the oldest unresolved epoch.
	NextEpoch protocol.Epoch `json:"nextEpoch,omitzero"`
	// L1 is what the replica that answered has read from its own L1 node.
	L1 *protocol.L1Status `json:"l1,omitempty"`
}

type replicaStatus struct {
	RPCURL string `json:"rpcUrl"`
	// Either Status or Error is set.
	*protocol.Status
	Error      string `json:"error,omitzero"`
	settlement *settlementStatus
}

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
			status := getClusterStatus(ctx, arbiter, network.ArbiterURLs)
			if status.Summary == nil {
				err = errors.New("no replica is ready")
			}
			return errors.Join(cliutil.Print(command, status, status.addRows), err)
		}),
	}
}

func getClusterStatus(ctx context.Context, arbiter *client.Client, urls []string) clusterStatus {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := time.Now()
	// Slow links get a multiple of the first replica's time, so that they are not reported as silent.
	startTimeout := sync.OnceFunc(func() { time.AfterFunc(replicaStatusTimeout+4*time.Since(start), cancel) })
	status := clusterStatus{Replicas: make([]replicaStatus, len(urls)), settlementStatus: new(settlementStatus)}
	var group sync.WaitGroup
	for index, url := range urls {
		group.Go(func() {
			status.Replicas[index] = getReplicaStatus(ctx, arbiter.SingleAttempt(index), url, startTimeout)
		})
	}
	group.Wait()
	for _, replica := range status.Replicas {
		if status.L1 == nil || status.L1.HasProblem(protocol.L1Unavailable) {
			status.settlementStatus = cmp.Or(replica.settlement, status.settlementStatus)
		}
	}
	return status
}

func getReplicaStatus(ctx context.Context, replica *client.Client, url string, onAnswer func()) replicaStatus {
	var status protocol.Status
	err := replica.Connect(ctx) // A single attempt would not wait for a slow TLS handshake.
	if err == nil {
		status, err = replica.GetStatus(ctx)
	}
	if err != nil && ctx.Err() != nil {
		return replicaStatus{RPCURL: url, Error: "no answer in time"}
	}
	if err != nil {
		return replicaStatus{RPCURL: url, Error: err.Error()}
	}
	onAnswer()
	return replicaStatus{RPCURL: url, Status: &status, settlement: findSettlementStatus(ctx, replica)}
}

// findSettlementStatus returns nil if the replica is not ready. Its own status says why.
func findSettlementStatus(ctx context.Context, replica *client.Client) *settlementStatus {
	summary, err := replica.GetSummary(ctx)
	if err != nil {
		return nil
	}
	config, configError := replica.GetConfig(ctx)
	nextEpoch, epochError := replica.GetEpoch(ctx, summary.ResolvedEpoch+1)
	if configError != nil || epochError != nil {
		return nil
	}
	portal, _ := replica.GetL1Status(ctx) // The other rows do not depend on L1.
	return &settlementStatus{Summary: &summary, Rules: config.Rules, NextEpoch: nextEpoch, L1: portal}
}

func (s *settlementStatus) addSettlementRows(table *cliutil.Table) {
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

func (s clusterStatus) addRows(table *cliutil.Table) {
	table.AddRow("URL", "NAME", "TERM", "APPLIED INDEX", "VERSION", "STATE")
	for _, replica := range s.Replicas {
		if replica.Status == nil {
			table.AddRow(replica.RPCURL, "-", "-", "-", "-", replica.Error)
		} else {
			state := replica.describeState()
			table.AddRow(replica.RPCURL, replica.Name, replica.Term, replica.AppliedIndex, replica.Version, state)
		}
	}
	if s.Summary != nil {
		table.AddRow()
		s.addSettlementRows(table)
		addL1Rows(table, s.L1)
	}
	for _, replica := range s.Replicas {
		if replica.Status != nil && replica.RootCheck.Problem != "" {
			check := replica.RootCheck
			table.AddRow(fmt.Sprintf("%s signs up to epoch %d", replica.Name, check.ConfirmedEpoch), check.Problem)
		}
	}
}

func (s replicaStatus) describeState() string {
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
