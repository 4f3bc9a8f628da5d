package connect

import (
	"context"
	"fmt"
	"slices"

	"arbiter/client"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// RulesReader is the part of client.Client that ReadCurrentRules uses.
type RulesReader interface {
	GetSummary(ctx context.Context) (protocol.Summary, error)
	GetConfig(ctx context.Context) (protocol.Config, error)
}

// ReadCurrentRules returns rules that include every change from before the call. GetConfig alone is a local read,
// which a replica that is out of service answers too, so that the client never leaves it.
func ReadCurrentRules(ctx context.Context, arbiter RulesReader) (*protocol.Rules, error) {
	summary, err := arbiter.GetSummary(ctx) // This read is linearizable.
	if err != nil {
		return nil, err
	}
	current, err := arbiter.GetConfig(ctx)
	if err != nil {
		return nil, err
	}
	if version := current.ConfigVersion; version < summary.ConfigVersion {
		return nil, fmt.Errorf("the replica has config version %d, expected at least %d", version,
			summary.ConfigVersion)
	}
	return &current.Rules, nil
}

// ListReplicas returns a single-attempt client for each of the endpoints with which arbiter was created. Replicas
// report no node ID, so it omits repeated endpoints, each of which would be another vote in a quorum read.
func ListReplicas(arbiter *client.Client, endpoints []string) (replicas []*client.Client) {
	for _, endpoint := range opstack.RemoveDuplicateURLs(endpoints) {
		replicas = append(replicas, arbiter.SingleAttempt(slices.Index(endpoints, endpoint)))
	}
	return replicas
}
