// Package status reads the health of each replica, and the progress of settlement.
package status

import (
	"cmp"
	"context"
	"sync"
	"time"

	"arbiter/client"
	"arbiter/protocol"
)

// replicaStatusTimeout bounds the wait for the other replicas once one has answered.
const replicaStatusTimeout = 2 * time.Second

// Cluster is the output of `arbiter status`.
type Cluster struct {
	Replicas []Replica `json:"replicas"`
	// Summary is nil unless a replica is ready.
	*Settlement
}

// Settlement is the replicated part of the status.
type Settlement struct {
	Summary *protocol.Summary `json:"summary"`
	Rules   protocol.Rules    `json:"rules,omitzero"`
	// NextEpoch is the oldest unresolved epoch.
	NextEpoch protocol.Epoch `json:"nextEpoch,omitzero"`
	// L1 is what the replica that answered has read from its own L1 node.
	L1 *protocol.L1Status `json:"l1,omitempty"`
}

// Replica is the answer of one endpoint.
type Replica struct {
	RPCURL string `json:"rpcUrl"`
	// Either Status or Error is set.
	*protocol.Status
	Error      string `json:"error,omitzero"`
	settlement *Settlement
}

// ReadCluster asks each replica once. urls are the endpoints of arbiter, in their order.
func ReadCluster(ctx context.Context, arbiter *client.Client, urls []string) Cluster {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := time.Now()
	// Slow links get a multiple of the first replica's time, so that they are not reported as silent.
	startTimeout := sync.OnceFunc(func() { time.AfterFunc(replicaStatusTimeout+4*time.Since(start), cancel) })
	status := Cluster{Replicas: make([]Replica, len(urls)), Settlement: new(Settlement)}
	var group sync.WaitGroup
	for index, url := range urls {
		group.Go(func() {
			status.Replicas[index] = readReplica(ctx, arbiter.SingleAttempt(index), url, startTimeout)
		})
	}
	group.Wait()
	for _, replica := range status.Replicas {
		if status.L1 == nil || status.L1.HasProblem(protocol.L1Unavailable) {
			status.Settlement = cmp.Or(replica.settlement, status.Settlement)
		}
	}
	return status
}

func readReplica(ctx context.Context, replica *client.Client, url string, onAnswer func()) Replica {
	var status protocol.Status
	err := replica.Connect(ctx) // A single attempt would not wait for a slow TLS handshake.
	if err == nil {
		status, err = replica.GetStatus(ctx)
	}
	if err != nil && ctx.Err() != nil {
		return Replica{RPCURL: url, Error: "no answer in time"}
	}
	if err != nil {
		return Replica{RPCURL: url, Error: err.Error()}
	}
	onAnswer()
	return Replica{RPCURL: url, Status: &status, settlement: findSettlement(ctx, replica)}
}

// findSettlement returns nil if the replica is not ready. Its own status says why.
func findSettlement(ctx context.Context, replica *client.Client) *Settlement {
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
	return &Settlement{Summary: &summary, Rules: config.Rules, NextEpoch: nextEpoch, L1: portal}
}
