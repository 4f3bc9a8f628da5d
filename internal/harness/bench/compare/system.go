package compare

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"arbiter/internal/agent"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/ops/devnet"
	"arbiter/protocol"
)

const (
	identityCount = 50
	// verifiedValueCount is the number of writes whose value is read back. The presence of every write is verified.
	verifiedValueCount = 100
	largePayloadBytes  = largeSegmentCount * len(protocol.Hash{})
)

// system is a running cluster with Options.Connections open connections. Connection i uses replica i % replicaCount.
type system interface {
	getWorkload() *workload
	// sendWrite returns once the write is durable on a majority.
	sendWrite(ctx context.Context, connection int, w *write) error
	// sendRead makes a linearizable read of the latest root, and returns an error if the answer is wrong.
	sendRead(ctx context.Context, connection int) error
	listKeys(ctx context.Context, connection int) (map[protocol.Hash]bool, error)
	readCheckpoints(ctx context.Context, connection int, key protocol.Hash) ([]protocol.Hash, error)
	getReplicas() []*devnet.Process
	// listLinks returns the proxies from and to a replica. The system must have been started with them.
	listLinks(replica int) []*tcpproxy.Proxy
	// findLeader returns an index into getReplicas.
	findLeader(ctx context.Context) (int, error)
	// destroy kills the processes and deletes their data.
	destroy()
}

// systemUnderTest is one configuration under test.
type systemUnderTest struct {
	name  string
	start startFunc
}

type startFunc func(ctx context.Context, directory string, size workloadSize) (system, error)

type workloadSize struct{ writeCount, segmentCount int }

// write is one signed proposal. For etcd, its claim ID is the key and its binary encoding the value.
type write struct {
	attacker       *adversary.Attacker
	proposal       *adversary.Proposal
	isAcknowledged bool
}

func (w *write) buildSubmission() *protocol.Submission { return w.attacker.BuildSubmission(w.proposal) }

// workload is a list of writes, each of which is sent at most once.
type workload struct {
	parent     protocol.Hash
	identities []*protocol.Signer
	writes     []write
	takenCount atomic.Int64
}

// newWorkload signs incompressible siblings of a claim. The identities' shares follow Zipf's law.
func newWorkload(seed uint64, domain *protocol.Domain, sibling *agent.Claim, writeCount int) *workload {
	plan := adversary.Plan{Seed: adversary.NewSeed(seed), Correct: sibling, ChooseSegment: func(int) int { return 0 }}
	for rank := 1.0; rank <= identityCount; rank++ {
		share := math.Log1p(1/rank) / math.Log1p(identityCount)
		plan.RootCounts = append(plan.RootCounts, int(math.Ceil(share*float64(writeCount))))
	}
	attackers := plan.SignAttackers(domain)
	var writes []write
	for _, attacker := range attackers {
		for index := range attacker.Proposals {
			writes = append(writes, write{attacker: attacker, proposal: &attacker.Proposals[index]})
		}
	}
	plan.Seed.NewRandom().Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
	return &workload{
		parent:     sibling.Parent,
		identities: adversary.ListIdentities(attackers),
		writes:     writes[:writeCount],
	}
}

// takeWrite returns the next write, or nil if none is left.
func (w *workload) takeWrite() *write {
	if index := int(w.takenCount.Add(1)) - 1; index < len(w.writes) {
		return &w.writes[index]
	}
	return nil
}

func (w *workload) countRemaining() int { return len(w.writes) - int(w.takenCount.Load()) }

// sendNextWrite returns errExhausted if no write is left.
func sendNextWrite(ctx context.Context, running system, connection int) error {
	next := running.getWorkload().takeWrite()
	if next == nil {
		return errExhausted
	}
	err := running.sendWrite(ctx, connection, next)
	next.isAcknowledged = err == nil
	return err
}

func verifyWrites(ctx context.Context, running system) error {
	survivor := slices.IndexFunc(running.getReplicas(), (*devnet.Process).IsRunning)
	keys, err := running.listKeys(ctx, max(0, survivor))
	if err != nil {
		return fmt.Errorf("list the keys: %w", err)
	}
	workload := running.getWorkload()
	for index, write := range workload.writes {
		key := write.proposal.ClaimID
		if write.isAcknowledged && !keys[key] {
			return fmt.Errorf("the acknowledged write %s is lost", key)
		}
		if !write.isAcknowledged || index%(1+len(workload.writes)/verifiedValueCount) != 0 {
			continue
		}
		if checkpoints, err := running.readCheckpoints(ctx, survivor, key); err != nil {
			return fmt.Errorf("read the value of %s: %w", key, err)
		} else if protocol.ComputeClaimID(workload.parent, checkpoints) != key {
			return fmt.Errorf("the value of %s differs from the one written", key)
		}
	}
	return nil
}
