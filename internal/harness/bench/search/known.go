package search

import (
	"arbiter/internal/harness/adversary/load"
	"arbiter/protocol"
)

// Mix is the public load and the attack of one trial.
type Mix struct {
	Name  string      `json:"name"`
	Loads []load.Load `json:"loads"`
	// Replicas, Identities and Descendants are the flags of arbiter-bench run. Zero means 3, 1 and none.
	Replicas    int `json:"replicas,omitzero"`
	Identities  int `json:"identities,omitzero"`
	Descendants int `json:"descendants,omitzero"`
}

// listKnownMixes returns the mixes that have stalled settlement or exhausted memory in an earlier version, and those
// that attack the queues of the honest agents.
func listKnownMixes() []Mix {
	newLoad := func(request, variant string, class load.IdentityClass, pattern load.Pattern, count int) load.Load {
		return load.Load{
			Service: load.ServiceReplica, Request: request, Variant: variant, Identity: class, IsWebSocket: true,
			Size: load.SizeMaximal, Pattern: pattern, ConnectionCount: count,
		}
	}
	newReaders := func(class load.IdentityClass, pattern load.Pattern, count int) []load.Load {
		return []load.Load{newLoad("arbiter_getAccounts", "", class, pattern, count)}
	}
	newSubscribers := func(class load.IdentityClass, pattern load.Pattern, count int) []load.Load {
		return []load.Load{newLoad("arbiter_subscribe", protocol.TopicEvents, class, pattern, count)}
	}
	rollupBatches := load.Load{
		Service: load.ServiceRollup, Request: "rollup_getEpochs", Identity: load.IdentityAnonymous,
		Size: load.SizeBatch, Length: 7200, Pattern: load.PatternLoop, ConnectionCount: 16,
	}
	largeJunk := newLoad("arbiter_submit", load.VariantJunk, load.IdentityAnonymous, load.PatternPipeline, 100)
	largeJunk.Size = load.SizePadded
	largeJunk.Length = 166_000
	largeJunk.IsForwarded = true
	newHandshakes := func(class load.IdentityClass) load.Load {
		handshakes := newLoad("arbiter_ping", "", class, load.PatternHandshake, 2500)
		handshakes.HasCredential = true
		return handshakes
	}
	return append([]Mix{
		{Name: "reconnecting-readers", Loads: newReaders(load.IdentityAnonymous, load.PatternReconnect, 5000)},
		{Name: "slow-subscribers", Replicas: 1, Loads: append(
			newSubscribers(load.IdentityOneBonded, load.PatternSlowRead, 500),
			newSubscribers(load.IdentityOneBonded, load.PatternLoop, 32)...,
		)},
		{Name: "bonded-readers", Loads: newReaders(load.IdentityBonded, load.PatternLoop, 667)},
		{Name: "descendants", Descendants: 77_000, Loads: newReaders(load.IdentityAnonymous, load.PatternLoop, 50)},
		{
			Name: "stalled-bonded-subscribers", Replicas: 1,
			Loads: newSubscribers(load.IdentityOneBonded, load.PatternNoRead, 7000),
		},
		{
			Name: "stalled-subscribers", Replicas: 1,
			Loads: newSubscribers(load.IdentityAnonymous, load.PatternNoRead, 7000),
		},
		{Name: "rollup-batches", Loads: []load.Load{rollupBatches}},
		{Name: "large-junk", Loads: []load.Load{largeJunk}},
		{
			Name:  "handshakes",
			Loads: []load.Load{newHandshakes(load.IdentityBonded), newHandshakes(load.IdentityUnbonded)},
		},
		// These identities have pending proposals, so they share the class of the honest agents.
		{Name: "competing-proposers", Loads: []load.Load{
			newLoad("arbiter_submit", load.VariantCorrectClaim, load.IdentityBonded, load.PatternLoop, 1000),
			newLoad("arbiter_getEpochs", "", load.IdentityBonded, load.PatternLoop, 1000),
			newLoad("arbiter_getAccount", "", load.IdentityBonded, load.PatternLoop, 1000),
			newLoad("arbiter_getSummary", "", load.IdentityBonded, load.PatternLoop, 1000),
		}},
		{Name: "pipelined-correct-claims", Loads: []load.Load{
			newLoad("arbiter_submit", load.VariantCorrectClaim, load.IdentityBonded, load.PatternPipeline, 7000),
		}},
		{Name: "bonded-settlement-calls", Loads: []load.Load{
			newLoad("arbiter_getSummary", "", load.IdentityBonded, load.PatternPipeline, 1000),
			newLoad("arbiter_getDivergences", "", load.IdentityBonded, load.PatternLoop, 1000),
			newLoad("arbiter_getEpochs", "", load.IdentityBonded, load.PatternLoop, 1000),
			newLoad("arbiter_submit", load.VariantJunk, load.IdentityBonded, load.PatternLoop, 1000),
		}},
	}, listUnchargedMixes()...)
}
