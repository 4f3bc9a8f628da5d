package inputlog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"arbiter/protocol"
)

// memberCheckTimeout is the time after which a change is refused because a node has not answered.
const memberCheckTimeout = 5 * time.Second

// NodeInfo describes a node to an operator. The fields after IsReachable are zero if it is false.
type NodeInfo struct {
	Name          string          `json:"name"`
	Address       string          `json:"address"`
	IsMember      bool            `json:"member"`
	IsReachable   bool            `json:"reachable"`
	IsSequencer   bool            `json:"sequencer"`
	IsVoting      bool            `json:"voting"`
	Term          protocol.Uint64 `json:"term"`
	ExecutedBlock protocol.Uint64 `json:"executedBlock"`
}

// ListNodes returns the members and the configured peers that answer, once all members have answered or ctx ends.
func (l *Log) ListNodes(ctx context.Context) []NodeInfo {
	state := &l.GetView().Accepted
	names := l.listNames(state)
	var statuses answers
	_ = l.pollNodes(ctx, names, state, Request{}, func(latest answers) bool {
		statuses = latest
		return len(latest) == len(names)
	})
	var nodes []NodeInfo
	for _, name := range names {
		node := NodeInfo{Name: name, Address: l.LocatePeer(name, state).Address, IsMember: state.HasMember(name)}
		if status := statuses[name]; status != nil {
			node.IsReachable = true
			node.IsSequencer = status == statuses.findConfirmedLeader()
			node.IsVoting = status.IsTrusted && node.IsMember
			node.Term = protocol.Uint64(status.Promised.Number)
			node.ExecutedBlock = status.ExecutedBlock
		}
		if node.IsMember || node.IsReachable {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// MemberChange adds the named node at Address, or removes it if Address is empty.
type MemberChange struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// ChangeMembers commits a change on the leader. Repeating a change is safe.
func (l *Log) ChangeMembers(ctx context.Context, change MemberChange) error {
	leader := l.leader.Load()
	if leader == nil {
		return errNotLeader
	}
	planned := l.GetView().Accepted
	planned.Members = slices.Clone(planned.Members)
	if err := l.applyChange(&planned, change); err != nil {
		return err
	}
	if err := l.waitForMembers(ctx, &planned, change); err != nil {
		return err
	}
	return leader.publishState(func(next *State) error { return l.applyChange(next, change) })
}

func (l *Log) applyChange(state *State, change MemberChange) error {
	index := slices.IndexFunc(state.Members, func(member Member) bool { return member.Name == change.Name })
	isRemoval := change.Address == ""
	switch {
	case isRemoval && change.Name == l.name:
		return fmt.Errorf("%s is the sequencer; promote another node first", change.Name)
	case isRemoval && index >= 0:
		state.Members = slices.Delete(state.Members, index, index+1)
	case isRemoval:
	case index < 0:
		state.Members = append(state.Members, Member{Name: change.Name, Address: change.Address})
	case state.Members[index].Address != change.Address:
		return fmt.Errorf("%s is a member at %s; remove it first", change.Name, state.Members[index].Address)
	}
	return nil
}

// waitForMembers returns nil once the change would not stop the chain: a majority of the planned members answers, and
// an added node has caught up.
func (l *Log) waitForMembers(ctx context.Context, planned *State, change MemberChange) error {
	ctx, cancel := context.WithTimeout(ctx, memberCheckTimeout)
	defer cancel()
	var cause error
	err := l.pollNodes(ctx, l.listNames(planned), planned, Request{}, func(latest answers) bool {
		availableCount := planned.countMembers(func(member Member) bool {
			status := latest[member.Name]
			return status != nil && (status.IsTrusted || member.Name == change.Name)
		})
		added := latest[change.Name]
		switch {
		case change.Address != "" && added == nil:
			cause = fmt.Errorf("%s does not answer at %s; start it first", change.Name, change.Address)
		case change.Address != "" && added.ExecutedBlock < planned.BaseBlock:
			cause = fmt.Errorf("%s has executed %d of %d blocks; retry when it is ready",
				change.Name, added.ExecutedBlock, planned.BaseBlock)
		case availableCount < planned.getMajority():
			cause = fmt.Errorf("only %d of the %d resulting members are available", availableCount, len(planned.Members))
		default:
			cause = nil
		}
		return cause == nil
	})
	if cause != nil {
		return cause
	}
	return err
}
