package group

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/protocol"
)

// refusedSnapshotDelay keeps a node that refuses a snapshot from loading its source with downloads.
const refusedSnapshotDelay = time.Second

// committedInputs describes the blocks that a log has committed.
type committedInputs struct {
	lastBlock uint64
	// digest covers the state's pairs with the inputs up to lastBlock.
	digest []byte
	// members holds the log's members by name.
	members   map[string]string
	clusterID protocol.Hash
}

func hashPair(digest hash.Hash, key, value []byte) {
	valueHash := sha256.Sum256(value)
	digest.Write(key)
	digest.Write(valueHash[:])
}

// readCommittedInputs reads a closed log.
func readCommittedInputs(directory *storage.Directory) (committed committedInputs, err error) {
	store, err := directory.OpenStore()
	if err != nil {
		return committed, err
	}
	err = store.View(func(state *storage.State) {
		appliedBlock := readHead(state).GetLastBlock()
		digest := sha256.New()
		for key, value := range state.Scan(makeInputsKey(0), makeInputsKey(appliedBlock+1)) {
			hashPair(digest, key, value)
		}
		tail := new(grouppb.Seed)
		readSeed(tail, state, store.Log, appliedBlock, store.Log.HardState().Commit)
		for _, inputs := range tail.GetInputs() {
			if inputs.GetBlock() <= tail.GetCommittedBlock() {
				hashPair(digest, makeInputsKey(inputs.GetBlock()), encodeValue(inputs))
			}
		}
		record, err := membership.Decode(state.Cluster())
		storage.Abort(err)
		committed = committedInputs{
			lastBlock: tail.GetCommittedBlock(), digest: digest.Sum(nil),
			members: tail.GetMembers(), clusterID: record.ClusterID,
		}
	})
	return committed, errors.Join(err, store.Close())
}

// checkPairs returns an error unless pairs have the committed blocks.
func (c committedInputs) checkPairs(pairs iter.Seq2[[]byte, []byte]) error {
	digest := sha256.New()
	head := new(grouppb.Batch)
	endKey := makeInputsKey(c.lastBlock + 1)
	for key, value := range pairs {
		if bytes.Compare(key, endKey) < 0 {
			hashPair(digest, key, value)
		} else if bytes.Equal(key, []byte{prefixHead}) {
			storage.Abort(proto.Unmarshal(value, head))
		}
	}
	if head.GetLastBlock() < c.lastBlock || !bytes.Equal(digest.Sum(nil), c.digest) {
		return fmt.Errorf("%w: the snapshot contradicts the %d blocks that this node has committed; "+
			"to follow it, archive data_dir and start with an empty one", ErrChainMismatch, c.lastBlock)
	}
	return nil
}

// updateRevocations is consensus.Options.UpdateRevocations. An empty node has stored none. After a failure the stored
// ones apply, so that an outage of the arbiter keeps no member from recovering.
func (l *Log) updateRevocations(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if err := l.options.RefreshRevocations(ctx); err != nil {
		l.options.Logger.Debug("the revoked certificates were not read before a snapshot", "error", err)
	}
}

// checkSnapshot is consensus.Options.CheckSnapshot. It keeps one peer from replacing committed blocks. A node that
// takes part in a promotion has discarded its log, and one that missed it accepts the log that a majority runs.
func (l *Log) checkSnapshot(ctx context.Context, directory *storage.Directory, snapshot storage.Snapshot) error {
	if !hasLog(directory) {
		return nil
	}
	committed, err := readCommittedInputs(directory)
	if err != nil || l.isPromotedLog(ctx, committed, snapshot) {
		return nil // An unreadable log shows no block.
	}
	refusal := committed.checkPairs(snapshot.Pairs)
	if refusal != nil {
		l.refusal.Store(&refusal)
		service.Sleep(ctx, refusedSnapshotDelay)
	}
	return refusal
}

// isPromotedLog reports whether the snapshot is of another log, which a majority of the committed members runs.
// The successors of lost members count as they do in a promotion.
func (l *Log) isPromotedLog(ctx context.Context, committed committedInputs, snapshot storage.Snapshot) bool {
	origin, err := membership.Decode(snapshot.Cluster)
	if err != nil || origin.ClusterID == committed.clusterID {
		return false
	}
	statuses := l.collectStatuses(ctx)
	count := 0
	for name, status := range statuses {
		if committed.members[name] != "" && bytes.Equal(status.GetClusterId(), origin.ClusterID[:]) {
			count++
		}
	}
	return count >= protocol.Majority(len(committed.members)) ||
		hasPromotionMajority(origin.ClusterID[:], committed.members, l.options.Peers, statuses)
}

// CheckRefusal returns an ErrChainMismatch from the refusal of a snapshot until the log is ready again.
func (l *Log) CheckRefusal() error {
	if refusal := l.refusal.Load(); refusal != nil {
		return *refusal
	}
	return nil
}
