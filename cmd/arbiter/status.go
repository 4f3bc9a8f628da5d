package main

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/platform/cliutil"
	"arbiter/protocol"
)

// replicaStatusTimeout bounds the wait for a replica that accepts connections and does not answer.
const replicaStatusTimeout = 2 * time.Second

type clusterStatus struct {
	Replicas []replicaStatus `json:"replicas"`
	// Summary is nil unless a replica is ready.
	Summary *protocol.Summary `json:"summary"`
}

type replicaStatus struct {
	RPCURL string `json:"rpcUrl"`
	// Either Status or Error is set.
	*protocol.Status
	Error   string `json:"error,omitzero"`
	summary *protocol.Summary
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
	ctx, cancel := context.WithTimeout(ctx, replicaStatusTimeout)
	defer cancel()
	status := clusterStatus{Replicas: make([]replicaStatus, len(urls))}
	var group sync.WaitGroup
	for index, url := range urls {
		group.Go(func() { status.Replicas[index] = getReplicaStatus(ctx, arbiter.SingleAttempt(index), url) })
	}
	group.Wait()
	for _, replica := range status.Replicas {
		status.Summary = cmp.Or(status.Summary, replica.summary)
	}
	return status
}

func getReplicaStatus(ctx context.Context, replica *client.Client, url string) replicaStatus {
	status, err := replica.GetStatus(ctx)
	if err != nil {
		return replicaStatus{RPCURL: url, Error: err.Error()}
	}
	result := replicaStatus{RPCURL: url, Status: &status}
	if summary, err := replica.GetSummary(ctx); err == nil {
		result.summary = &summary
	}
	return result
}

func (s clusterStatus) addRows(table *cliutil.Table) {
	table.AddRow("URL", "NAME", "TERM", "APPLIED INDEX", "VERSION", "STATE")
	for _, replica := range s.Replicas {
		if replica.Status == nil {
			table.AddRow(replica.RPCURL, "-", "-", "-", "-", replica.Error)
		} else {
			table.AddRow(replica.RPCURL, replica.Name, replica.Term, replica.AppliedIndex, replica.Version, replica.describeState())
		}
	}
	if s.Summary != nil {
		table.AddRow()
		table.AddRow("sealed epoch", s.Summary.SealedEpoch)
		table.AddRow("resolved epoch", s.Summary.ResolvedEpoch)
		table.AddRow("resolved root", s.Summary.ResolvedRoot)
		table.AddRow("pending claims", s.Summary.PendingClaimCount)
	}
}

func (s replicaStatus) describeState() string {
	switch {
	case !s.Ready:
		return "not ready: " + s.Detail
	case s.Leader == s.Name:
		return "leader"
	}
	return "follower"
}
