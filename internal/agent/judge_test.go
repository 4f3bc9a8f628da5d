package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

func TestEpochNeedsAMajorityOfDistinctNodes(t *testing.T) {
	correct, wrong := []protocol.Hash{{1}}, []protocol.Hash{{2}}
	judgeVotes := func(ids []opstack.NodeID, answers ...[]protocol.Hash) ([]protocol.Hash, error) {
		tracker := &Tracker{seals: map[protocol.Uint64]protocol.Hash{1: {}}}
		for index, id := range ids {
			epoch := sourceEpoch{FinalizedEpoch: opstack.FinalizedEpoch{Checkpoints: answers[index]}, nodeID: id}
			tracker.sources = append(tracker.sources, &source{epochs: map[protocol.Uint64]sourceEpoch{1: epoch}})
		}
		return tracker.getMajorityCheckpoints(1, protocol.Hash{})
	}
	_, err := judgeVotes([]opstack.NodeID{"a", "a", "b"}, wrong, wrong, correct)
	require.ErrorIs(t, err, opstack.ErrNoMajority)

	actual, err := judgeVotes([]opstack.NodeID{"a", "a", "b"}, wrong, correct, correct)
	require.NoError(t, err, "a faulty node that reports another's ID delays nothing")
	require.Equal(t, correct, actual)
}
