package replica

import (
	"context"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// callCounts counts the calls of each replica. It is safe for concurrent use.
type callCounts struct {
	mutex  sync.Mutex
	byName map[string]int
}

func (c *callCounts) addCalls(name string, count int) (total int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byName[name] += count
	return c.byName[name]
}

// serveHandlers stops the replica, and answers its peers with handlers and its TLS key until the test ends.
func (n *testNode) serveHandlers(handlers peerapi.Handlers) {
	n.stop()
	listener := n.socket.Listen()
	server := transport.NewServer()
	peerapi.Register(server, pki.RoleReplica, handlers)
	var group sync.WaitGroup
	group.Go(func() { _ = server.Serve(n.cluster.Context(), listener, n.settings.ServerTLS) })
	n.cluster.Cleanup(group.Wait)
}

func TestAnswersOfANonVotingReplicaStopNoVoter(t *testing.T) {
	for name, answer := range map[string]struct {
		rollback  string
		pingError error
	}{
		"false rollback":     {rollback: "recorded boot 9"},
		"false rule version": {pingError: protocol.Errorf(protocol.ReasonRuleVersion, "upgrade it")},
	} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := newTestCluster(t, 3)
			voters := cluster.nodes
			counts := &callCounts{byName: map[string]int{}}
			cluster.addMember(true).serveHandlers(peerapi.Handlers{
				AnswerPing: func(caller string, _ peerapi.Status) (peerapi.Status, error) {
					counts.addCalls("ping "+caller, 1)
					return peerapi.Status{}, answer.pingError
				},
				AcceptStream: func(
					caller string, _ peerapi.HandshakeRequest,
				) (peerapi.HandshakeResponse, func(peerapi.RaftStream) error, error) {
					counts.addCalls("stream "+caller, 1)
					closeStream := func(peerapi.RaftStream) error { return nil }
					return peerapi.HandshakeResponse{Rollback: answer.rollback}, closeStream, nil
				},
			})
			for _, voter := range voters {
				// A voter has two lanes, so it has handled an answer by its third call.
				for _, method := range []string{"ping ", "stream "} {
					require.Eventually(t, func() bool { return counts.addCalls(method+voter.member.Name, 0) >= 3 },
						testTimeout, pollInterval, "%s has stopped", voter.member.Name)
				}
			}
			for _, voter := range voters {
				voter.commit(cluster.newDeposit())
				require.Zero(t, voter.host.GetMetrics().RecoveryCount.Load())
			}
		})
	}
}

// sendMessages sends messages from the stopped replica n, and returns why receiver ended the stream.
func (n *testNode) sendMessages(receiver *testNode, messages ...*raftpb.Message) error {
	client, err := receiver.dial(n.settings.ClientTLS(receiver.member.Name))
	require.NoError(n.cluster, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(n.cluster.Context(), testTimeout)
	defer cancel()
	stream, _, err := client.OpenRaftStream(ctx, n.getHandshake())
	require.NoError(n.cluster, err)
	for _, message := range messages {
		message.From, message.To = new(n.host.GetID()), new(receiver.host.GetID())
		require.NoError(n.cluster, stream.Send(message))
	}
	return stream.WaitForEnd()
}

func TestMalformedMessagesOfANonVotingReplicaStopNoVoter(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		voters := cluster.nodes
		nonVoter := cluster.addMember(true)
		nonVoter.stop()
		proof := &protocol.ReleaseProof{
			Withdrawal: protocol.Withdrawal{Data: make([]byte, protocol.MaxWithdrawalDataSize)},
		}
		release := &protocol.Release{WithdrawalHash: protocol.Hash{1}, Epoch: 1, Proof: proof}
		command, err := voters[0].newCommand(protocol.Submission{Release: release})
		require.NoError(t, err)
		// Without a limit, an entry can exceed the size of a log record or of a gRPC message.
		oversized := &entry{commands: slices.Repeat([]tournament.Command{command}, 33)}
		newEntries := func(data []byte) []*raftpb.Entry { return []*raftpb.Entry{{Data: data}} }
		for name, newMessage := range map[string]func(term uint64) *raftpb.Message{
			"short heartbeat context": func(term uint64) *raftpb.Message {
				return &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), Term: &term, Context: []byte{1}}
			},
			"read with a term": func(term uint64) *raftpb.Message {
				return &raftpb.Message{
					Type: raftpb.MsgReadIndex.Enum(), Term: &term, Entries: newEntries(make([]byte, 16)),
				}
			},
			"long read request ID": func(uint64) *raftpb.Message {
				return &raftpb.Message{
					Type: raftpb.MsgReadIndex.Enum(), Entries: newEntries(make([]byte, math.MaxUint16)),
				}
			},
			"oversized entry": func(term uint64) *raftpb.Message {
				return &raftpb.Message{
					Type: raftpb.MsgProp.Enum(), Term: &term, Entries: newEntries(oversized.encode()),
				}
			},
		} {
			for _, voter := range voters {
				err := nonVoter.sendMessages(voter, newMessage(uint64(voter.GetStatus().Term)))
				require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(err), "%s: %v", name, err)
			}
		}
		require.EqualValues(t, 1, voters[0].commit(cluster.newDeposit()).Sequence)
	})
}

// A member that runs the previous version could not decode the entry, and would fail at it after every restart.
func TestNonVotingReplicaCannotProposeACommandOfALaterRuleVersion(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 1, protocol.RuleVersion2)
		cluster.startNodes()
		voter := cluster.nodes[0]
		action := &protocol.Governance{Number: 1, RevokeCertificates: []protocol.Hash{{1}}}
		command, err := voter.newCommand(protocol.Submission{Governance: action})
		require.NoError(t, err)
		proposed := &entry{commands: []tournament.Command{command}}
		_, err = voter.checkNonVoterEntry(proposed.encode())
		require.Equal(t, protocol.ReasonRuleVersion, protocol.GetReason(err))
	})
}

// Each case exceeds its burst by a second's worth.
func TestVoterLimitsTheRatesOfANonVotingReplica(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1)
		voter := cluster.nodes[0]
		nonVoter := cluster.addMember(true)
		nonVoter.stop()
		action := &protocol.Governance{Number: 2, Cancel: 1, Signatures: make([]protocol.Signature, 200)}
		submission := protocol.Submission{Governance: action}
		_, err := voter.Domain().Sign(&submission, protocol.GenerateSigner())
		require.NoError(t, err)
		command, err := voter.newCommand(submission)
		require.NoError(t, err)
		proposed := &entry{commands: []tournament.Command{command}}
		for name, test := range map[string]struct {
			kind         raftpb.MessageType
			data         []byte
			messageCount int
		}{
			"cosignatures":     {raftpb.MsgProp, proposed.encode(), 46},
			"acknowledgements": {raftpb.MsgAppResp, nil, 44000},
			"reads":            {raftpb.MsgReadIndex, make([]byte, 16), 800},
		} {
			var messages []*raftpb.Message
			for range test.messageCount {
				entries := []*raftpb.Entry{{Data: test.data}}
				messages = append(messages, &raftpb.Message{Type: test.kind.Enum(), Entries: entries})
			}
			messages = append(messages, &raftpb.Message{Type: raftpb.MsgVote.Enum()}) // It ends the stream.
			start := time.Now()
			require.ErrorContains(t, nonVoter.sendMessages(voter, messages...), "MsgVote", name)
			require.Greater(t, time.Since(start), 900*time.Millisecond, name)
		}
	})
}
