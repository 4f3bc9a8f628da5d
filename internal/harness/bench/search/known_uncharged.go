package search

import "arbiter/internal/harness/adversary/load"

// loadBuilder derives a load from another. Its methods return copies.
type loadBuilder struct{ load.Load }

func newSocketLoad(request string, pattern load.Pattern, connectionCount int) loadBuilder {
	return loadBuilder{load.Load{
		Service: load.ServiceReplica, Request: request, Identity: load.IdentityAnonymous, IsWebSocket: true,
		Size: load.SizeMinimal, Pattern: pattern, ConnectionCount: connectionCount,
	}}
}

func newHTTPLoad(service load.Service, request string, pattern load.Pattern, connectionCount int) loadBuilder {
	b := newSocketLoad(request, pattern, connectionCount)
	b.Service = service
	b.IsWebSocket = false
	return b
}

func (b loadBuilder) withSize(size load.Size, length int) loadBuilder {
	b.Size = size
	b.Length = length
	return b
}

func (b loadBuilder) withVariant(variant string) loadBuilder {
	b.Variant = variant
	return b
}

func (b loadBuilder) withBonds() loadBuilder {
	b.Identity = load.IdentityBonded
	b.HasCredential = true
	return b
}

func (b loadBuilder) withGetMethod() loadBuilder {
	b.HTTPMethod = "GET"
	return b
}

func newMix(name string, replicaCount int, builders ...loadBuilder) Mix {
	mix := Mix{Name: name, Replicas: replicaCount}
	for _, builder := range builders {
		mix.Loads = append(mix.Loads, builder.Load)
	}
	return mix
}

// listUnchargedMixes returns the mixes that look for work or memory beyond what a server charges for their bytes.
// With one replica, no agent can avoid the load by failing over.
func listUnchargedMixes() []Mix {
	submissions := newSocketLoad("arbiter_submit", load.PatternPipeline, 200)
	emptyReceipts := submissions.withVariant(load.VariantJunk).withSize(load.SizeEmptyItems, 188_000)
	authentications := newSocketLoad("arbiter_authenticate", load.PatternReconnect, 3000).withSize(load.SizeBatch, 100)
	idle := newSocketLoad("arbiter_ping", load.PatternIdle, 9000)
	abandoned := newSocketLoad("arbiter_ping", load.PatternAbandon, 3000)
	return []Mix{
		newMix("empty-receipts", 1, emptyReceipts, emptyReceipts.withBonds()),
		newMix("binary-junk", 1, submissions.withVariant(load.VariantBinaryJunk).withBonds()),
		newMix("key-updates", 1, newSocketLoad("arbiter_ping", load.PatternKeyUpdate, 200)),
		newMix("empty-frames", 1,
			newSocketLoad("arbiter_ping", load.PatternFragments, 200),
			newSocketLoad("arbiter_ping", load.PatternFragments, 200).withBonds(),
			newSocketLoad("arbiter_ping", load.PatternPing, 200)),
		newMix("authentications", 1, authentications, authentications.withBonds()),
		newMix("connection-limit", 1, idle, newSocketLoad("arbiter_ping", load.PatternHold, 9000).withBonds()),
		newMix("abandoned-bonded-handshakes", 1, abandoned.withBonds()),
		newMix("abandoned-handshakes", 1, abandoned),
		newMix("many-headers", 1,
			newHTTPLoad(load.ServiceReplica, "arbiter_getAccounts", load.PatternLoop, 7000).
				withSize(load.SizeManyHeaders, 0),
			newHTTPLoad(load.ServiceRollup, "eth_chainId", load.PatternSlowWrite, 2000).
				withSize(load.SizeManyHeaders, 0)),
		newMix("get-bodies", 1,
			newHTTPLoad(load.ServiceBridge, "bridge_getStatus", load.PatternSlowWrite, 16).withGetMethod(),
			newHTTPLoad(load.ServiceRollup, "rollup_getEpochs", load.PatternLoop, 16).
				withSize(load.SizeBatch, 10_000).withGetMethod()),
		newMix("large-long-polls", 1,
			newHTTPLoad(load.ServiceBridge, "bridge_waitForRoot", load.PatternPipeline, 80).
				withVariant(load.VariantFuture).withSize(load.SizePadded, 1_000_000)),
	}
}
