package group

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/transport"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/protocol"
)

const (
	// commandTimeout is the time after which a node tells the operator why a command has not succeeded.
	commandTimeout = 30 * time.Second
	// majorityTimeout is the time without a majority after which a promotion may accept the loss of data.
	majorityTimeout = 3 * electionTimeout
)

type adminServer struct {
	grouppb.UnimplementedAdminServer
	log *Log
}

// ListNodes returns the members, the followers and the configured peers that answer.
func (s adminServer) ListNodes(ctx context.Context, _ *grouppb.Empty) (*grouppb.NodeList, error) {
	addresses := s.log.getAddresses()
	statuses := s.log.collectStatuses(ctx)
	record := s.log.host.GetState().Members
	members := s.log.getKnownMembers(statuses)
	list := new(grouppb.NodeList)
	for _, name := range slices.Sorted(maps.Keys(addresses)) {
		node := &grouppb.ListedNode{Name: name, Address: addresses[name], Status: statuses[name]}
		node.Member = members[name] != ""
		node.Voter = record.IsVoter(membership.ComputeID(name))
		if node.GetMember() || node.GetStatus() != nil || record.FindMember(membership.ComputeID(name)) != nil {
			list.Nodes = append(list.Nodes, node)
		}
	}
	return list, nil
}

func (s adminServer) PromoteNode(ctx context.Context, request *grouppb.Promotion) (*grouppb.NodeList, error) {
	mayLoseData := request.GetAcceptDataLoss()
	return s.retryCommand(ctx, func(ctx context.Context) error {
		if mayLoseData {
			if err := s.log.replaceLostLog(ctx); err != nil {
				return err
			}
			mayLoseData = false
		}
		return s.log.takeLeadership(ctx)
	})
}

func (s adminServer) ChangeMember(ctx context.Context, request *grouppb.Member) (*grouppb.NodeList, error) {
	requiredBlock := uint64(s.log.GetView().CommittedBlock)
	return s.retryCommand(ctx, func(ctx context.Context) error {
		current, err := s.log.getCurrentIncarnation(ctx)
		if err != nil {
			return err
		}
		if request.GetAddress() == "" {
			return s.log.removeNode(ctx, current, request.GetName())
		}
		return s.log.promoteFollower(ctx, current, request, requiredBlock)
	})
}

// retryCommand checks the operator against current revocations first. The stored ones lack those from the time that
// the node was stopped or cut off.
func (s adminServer) retryCommand(ctx context.Context, attempt func(context.Context) error) (*grouppb.NodeList, error) {
	commandContext, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	if err := s.log.options.RefreshRevocations(commandContext); err != nil {
		return nil, protocol.Errorf(protocol.ReasonNoQuorum,
			"no replica confirms that the operator's certificate is not revoked: %v", err)
	}
	if err := s.log.host.CheckCertificate(transport.GetCaller(ctx)); err != nil {
		return nil, err
	}
	var cause error
	for {
		err := attempt(commandContext)
		if err == nil {
			return s.ListNodes(ctx, nil)
		}
		if cause == nil || commandContext.Err() == nil {
			cause = err
		}
		if protocol.GetReason(err) == protocol.ReasonMalformed || !service.Sleep(commandContext, retryInterval) {
			return nil, cause
		}
	}
}

// getKnownMembers returns the members of the log or of the seed, or the configured peers if the log is untrusted.
func (l *Log) getKnownMembers(statuses map[string]*grouppb.Status) map[string]string {
	if state := l.host.GetState(); state.Index != 0 {
		return getMemberAddresses(state.Members)
	}
	if seed := statuses[l.name].GetSeed(); seed != nil {
		return seed.GetMembers()
	}
	return l.options.Peers
}

// getCurrentIncarnation returns an incarnation whose state includes every change from before the call.
func (l *Log) getCurrentIncarnation(ctx context.Context) (*consensus.Incarnation, error) {
	if err := l.CheckReady(); err != nil {
		return nil, err
	}
	current, err := l.getIncarnation()
	if err != nil {
		return nil, err
	}
	return current, current.WaitForBarrier(ctx, consensus.ScopeState)
}

func (l *Log) takeLeadership(ctx context.Context) error {
	current, err := l.getCurrentIncarnation(ctx)
	if err != nil {
		return err
	}
	if !current.GetState().Members.IsVoter(l.host.GetID()) {
		return protocol.Errorf(protocol.ReasonMalformed,
			"%s is not a member; add it with `arbiter rollup member add`", l.name)
	}
	// A backlog would stop the chain once the node leads.
	requiredBlock := uint64(l.GetView().CommittedBlock)
	err = service.WaitUntil(ctx, retryInterval, func() error { return checkExecuted(l.getStatus(), requiredBlock) })
	if err != nil {
		return err
	}
	return current.TransferLeadership(ctx, l.name)
}

func checkExecuted(status *grouppb.Status, requiredBlock uint64) error {
	if status.GetExecutedBlock() < requiredBlock {
		return fmt.Errorf("%s has executed %d of %d blocks; retry when it is ready",
			status.GetName(), status.GetExecutedBlock(), requiredBlock)
	}
	return nil
}

func (l *Log) promoteFollower(
	ctx context.Context, current *consensus.Incarnation, request *grouppb.Member, requiredBlock uint64,
) error {
	name := request.GetName()
	known := current.GetState().Members.FindMember(membership.ComputeID(name))
	switch {
	case known == nil:
	case known.Address != request.GetAddress():
		return protocol.Errorf(protocol.ReasonMalformed,
			"%s has the address %s; remove it, and correct its replication.peers", name, known.Address)
	case !known.IsLearner:
		return nil
	}
	status := l.collectStatuses(ctx)[name]
	if known == nil || !status.GetReady() {
		return fmt.Errorf("%s does not follow the chain at %s; start it first", name, request.GetAddress())
	}
	if err := checkExecuted(status, requiredBlock); err != nil {
		return err
	}
	return commitChange(ctx, current, raftpb.ConfChangeAddNode, *known)
}

// removeNode is safe to repeat. A removed node that still runs becomes a follower.
func (l *Log) removeNode(ctx context.Context, current *consensus.Incarnation, name string) error {
	id := membership.ComputeID(name)
	switch known := current.GetState().Members.FindMember(id); {
	case known == nil, known.IsNonVoting && name == l.name:
		return nil
	case id == current.GetLeaderID():
		return protocol.Errorf(protocol.ReasonMalformed, "%s is the sequencer; promote another node first", name)
	default:
		if err := l.checkRemoval(current.GetState().Members, name); err != nil {
			return err
		}
		return commitChange(ctx, current, raftpb.ConfChangeRemoveNode, *known)
	}
}

// checkRemoval returns nil if the ready voters without the named node are a majority of the remaining members, which
// include those that await their vote. With fewer, the log cannot regain its full quorum.
func (l *Log) checkRemoval(members *membership.Record, name string) error {
	remaining := getMemberAddresses(members)
	delete(remaining, name)
	readyCount := 0
	for member := range remaining {
		id := membership.ComputeID(member)
		if members.IsVoter(id) && (member == l.name || l.host.GetPeers().IsReady(id)) {
			readyCount++
		}
	}
	if readyCount < protocol.Majority(len(remaining)) {
		return protocol.Errorf(protocol.ReasonNoQuorum, "the change would leave %d ready voters of %d members",
			readyCount, len(remaining))
	}
	return nil
}

// replaceLostLog starts a new log from the best seed among the nodes that answer, unless the log has a majority. A
// majority of the members leaves the former log first, so the absent ones cannot continue that.
func (l *Log) replaceLostLog(ctx context.Context) error {
	readContext, cancel := context.WithTimeout(ctx, majorityTimeout)
	defer cancel()
	_, _ = l.ReadCommittedBlock(readContext) // An election can finish meanwhile, which the statuses then show.
	statuses := l.collectStatuses(ctx)
	for _, status := range statuses {
		if status.GetReady() {
			return nil
		}
	}
	if _, err := selectMembers(l.getKnownMembers(statuses), l.options.Peers, statuses); err != nil {
		return err
	}
	var seeds []*grouppb.Seed
	for name := range statuses {
		if err := l.runOnNode(ctx, name, l.discardLog, grouppb.NodeClient.DiscardLog); err != nil {
			return err
		}
		seed := l.requestStatus(ctx, name).GetSeed()
		if seed == nil {
			return fmt.Errorf("%s has not left the input log", name)
		}
		seeds = append(seeds, seed)
	}
	return l.runOnNode(ctx, selectBestSeed(seeds).GetName(), l.createPromotedLog, grouppb.NodeClient.CreateLog)
}

type emptyMethod = func(grouppb.NodeClient, context.Context, *grouppb.Empty, ...grpc.CallOption) (*grouppb.Empty, error)

func (l *Log) runOnNode(ctx context.Context, name string, local func(context.Context) error, remote emptyMethod) error {
	if name == l.name {
		return local(ctx)
	}
	return l.callNode(ctx, name, func(ctx context.Context, client grouppb.NodeClient) error {
		_, err := remote(client, ctx, &grouppb.Empty{})
		return err
	})
}
