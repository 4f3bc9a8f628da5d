package plan

import (
	"github.com/ethereum/go-ethereum/common/lru"

	"arbiter/protocol"
)

const (
	// retainedProofCount holds two of the longest epochs, because a result from before the seal must last until then.
	retainedProofCount = 2 * protocol.MaxSegmentCount
	// maxIdleResultCount limits the results of those proofs together. An unsplit proof has two. It also limits what
	// keyless workers add to the proofs that are in use.
	maxIdleResultCount = 8 * retainedProofCount
)

// proofCache holds the latest proofs that have neither a job nor a running task.
type proofCache struct {
	lru.BasicLRU[proofKey, *proof]
	resultCount int
}

func newProofCache() proofCache {
	return proofCache{BasicLRU: lru.NewBasicLRU[proofKey, *proof](retainedProofCount)}
}

// addProof calls onDrop for each proof that it displaces.
func (c *proofCache) addProof(f *proof, onDrop func(*proof)) {
	c.resultCount += len(f.results)
	for c.Len() == retainedProofCount || c.resultCount > maxIdleResultCount {
		_, oldest, _ := c.RemoveOldest()
		c.resultCount -= len(oldest.results)
		onDrop(oldest)
	}
	c.Add(f.key, f)
}

// takeProof removes and returns a proof, or returns nil.
func (c *proofCache) takeProof(key proofKey) *proof {
	f, isRetained := c.Peek(key)
	if isRetained {
		c.Remove(key)
		c.resultCount -= len(f.results)
	}
	return f
}
