package replica

import (
	"arbiter/internal/node/replica/peerapi"
	"arbiter/protocol"
)

// GetStatus returns the replica's own view of the cluster, in any state.
func (r *Replica) GetStatus() protocol.Status {
	shared := r.resources
	state := shared.publisher.getState()
	status := protocol.Status{
		Name: shared.options.Name, Version: shared.options.Version, Ready: true, Members: []protocol.Member{},
		AppliedIndex: protocol.Uint64(state.Index), StateHash: state.StateHash, RuleVersion: state.rules.RuleVersion,
		LogRejectionCount: protocol.Uint64(shared.metrics.logRejectionCount.Load()), RootCheck: r.roots.GetStatus(),
		NextSignerVersion: state.members.GetNextSignerVersion(),
	}
	if err := r.CheckReady(); err != nil {
		status.Ready = false
		status.Detail = err.Error()
	}
	if current, err := r.supervisor.getIncarnation(); err == nil {
		status.Term = protocol.Uint64(current.view.term.Load())
		if leader := state.members.FindMember(current.view.leaderID.Load()); leader != nil {
			status.Leader = leader.Name
		}
	}
	for index, member := range state.members.Members {
		observed := protocol.Member{
			Name: member.Name, Signer: member.Signer, Voter: !member.IsLearner, NonVoting: member.IsNonVoting,
		}
		last := shared.peers.GetStatus(state.members.IDs[index])
		if member.Name == status.Name {
			last = &peerapi.Status{
				Position: state.Position, IsReady: status.Ready, MaxRuleVersion: shared.options.MaxRuleVersion,
			}
		}
		if last != nil {
			observed.Reachable = true
			observed.Ready = last.IsReady
			observed.AppliedIndex = protocol.Uint64(last.Index)
			observed.MaxRuleVersion = last.MaxRuleVersion.Get()
		}
		status.Members = append(status.Members, observed)
	}
	return status
}
