package replica

import (
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/protocol"
)

// GetStatus returns the replica's own view of the cluster, in any state.
func (r *Replica) GetStatus() protocol.Status {
	state := r.host.GetState()
	status := protocol.Status{
		Name: r.options.Name, Version: r.options.Version, Ready: true, Members: []protocol.Member{},
		AppliedIndex: protocol.Uint64(state.Index), StateHash: state.StateHash, RuleVersion: state.RuleVersion,
		LogRejectionCount: protocol.Uint64(r.logRejectionCount.Load()), RootCheck: r.roots.GetStatus(),
		NextSignerVersion: state.Members.GetNextSignerVersion(),
	}
	summary, _ := r.Watch()
	status.SealedEpoch = summary.SealedEpoch
	if err := r.CheckReady(); err != nil {
		status.Ready = false
		status.Detail = err.Error()
	}
	if current, err := r.host.GetIncarnation(); err == nil {
		status.Term = protocol.Uint64(current.GetTerm())
		if leader := state.Members.FindMember(current.GetLeaderID()); leader != nil {
			status.Leader = leader.Name
		}
	}
	for index, member := range state.Members.Members {
		observed := protocol.Member{
			Name: member.Name, Signer: member.Signer, Voter: !member.IsLearner, NonVoting: member.IsNonVoting,
		}
		last := r.host.GetPeers().GetStatus(state.Members.IDs[index])
		if member.Name == status.Name {
			last = &peerapi.Status{
				Position: state.Position, IsReady: status.Ready, MaxRuleVersion: r.options.MaxRuleVersion,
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
