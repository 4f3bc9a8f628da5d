package group

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/protocol"
)

// maintenanceInterval is the time between two attempts to join a log or to promote its learners.
const maintenanceInterval = 100 * time.Millisecond

// getMemberAddresses returns the voters and the learners that await their vote, but no followers.
func getMemberAddresses(members *membership.Record) map[string]string {
	addresses := map[string]string{}
	for _, member := range members.Members {
		if !member.IsNonVoting {
			addresses[member.Name] = member.Address
		}
	}
	return addresses
}

func isAwaitingVote(member membership.Member) bool { return member.IsLearner && !member.IsNonVoting }

// hasFullQuorum reports whether each majority of the voters is also a majority of all members.
func hasFullQuorum(members *membership.Record) bool {
	return members.GetMajority() >= protocol.Majority(len(getMemberAddresses(members)))
}

func (l *Log) maintainMembership(ctx context.Context) error {
	for ctx.Err() == nil {
		var joinErr error
		if current, err := l.host.GetReadyIncarnation(); err != nil {
			joinErr = l.joinLog(ctx)
		} else if l.belongsToAnotherGroup(ctx) {
			joinErr = l.discardLog(ctx)
		} else {
			l.isCreator.Store(false)
			l.refusal.Store(nil)
			l.removeSeed()
			l.promoteLearners(ctx, current)
		}
		l.joinErr.Store(&joinErr)
		service.Sleep(ctx, maintenanceInterval)
	}
	return nil
}

// removeSeed keeps an outdated seed from being used if the log is lost later.
func (l *Log) removeSeed() {
	l.seedMutex.Lock()
	defer l.seedMutex.Unlock()
	if hasLog(l.host.GetDirectory()) {
		_ = os.Remove(filepath.Join(l.options.DataDir, seedName)) // It is usually absent.
	}
}

// promoteLearners gives the members of a new log their votes, once they have copied it. The caller repeats it.
// After a majority of the members has joined, absent ones get votes too, until the log has its full quorum.
func (l *Log) promoteLearners(ctx context.Context, current *consensus.Incarnation) {
	for _, member := range current.GetState().Members.Members {
		isReady := l.host.GetPeers().IsReady(membership.ComputeID(member.Name))
		members := current.GetState().Members
		hasMajorityJoined := len(members.VoterIDs) >= protocol.Majority(len(getMemberAddresses(members)))
		isNeeded := hasMajorityJoined && !hasFullQuorum(members)
		if current.IsLeader() && isAwaitingVote(member) && (isReady || isNeeded) {
			_ = commitChange(ctx, current, raftpb.ConfChangeAddNode, member)
		}
	}
}

func commitChange(
	ctx context.Context, current *consensus.Incarnation, kind raftpb.ConfChangeType, member membership.Member,
) error {
	change := membership.Change{Kind: kind, Member: member}
	changed, err := current.GetState().Members.Preview(change)
	if err != nil {
		return err
	}
	if err := current.CheckReadyMajority(changed); err != nil {
		return err
	}
	return current.CommitMemberChange(ctx, change)
}

// joinLog takes one step toward a working log. The host itself copies the log of a group that lists this node.
func (l *Log) joinLog(ctx context.Context) error {
	hasAwaitedCallers := time.Since(l.openedAt) >= callerTimeout
	statuses := l.collectStatuses(ctx)
	if l.isSuperseded(statuses) {
		return l.discardLog(ctx)
	}
	for name, status := range statuses {
		if status.GetReady() && name != l.name {
			return l.callNode(ctx, name, func(ctx context.Context, client grouppb.NodeClient) error {
				ctx, cancel := context.WithTimeout(ctx, statusTimeout)
				defer cancel()
				_, err := client.JoinGroup(ctx, &grouppb.JoinRequest{Address: l.options.Peers[l.name]})
				return err
			})
		}
	}
	own := statuses[l.name].GetSeed()
	if own == nil {
		return nil
	}
	if err := checkCreator(own, statuses, l.options.Peers); err != nil {
		return err
	}
	// No intact majority vouches for an unshared seed. A node without [replication] has nobody to wait for, so it
	// produces blocks, and Options.CheckAdmission keeps transactions out of them.
	if !own.GetShared() && l.name != loneName {
		if len(own.GetMembers()) == 1 && !hasAwaitedCallers {
			return errors.New("waiting for calls from a group that lists this node")
		}
		if err := l.options.GetSeals().checkLength(own.GetLastBlock()); err != nil {
			return err
		}
	}
	return l.createLog(ctx, nil)
}

// isSuperseded reports whether a majority of the voters runs another log, so that this one can never commit again.
// The successors of lost members count as they do in a promotion.
func (l *Log) isSuperseded(statuses map[string]*grouppb.Status) bool {
	// Until an intact log has been replayed, its creator can appear to be the only voter.
	current, err := l.host.GetIncarnation()
	if l.host.GetDirectory().Verify() == nil && (err != nil || !current.HasReplayedLog()) {
		return false
	}
	members := l.host.GetState().Members
	known := getMemberAddresses(members)
	count := 0
	for name, status := range statuses {
		runsAnotherLog := status.GetReady() && !bytes.Equal(status.GetClusterId(), members.ClusterID[:])
		if runsAnotherLog && members.IsVoter(membership.ComputeID(name)) {
			count++
		}
		if runsAnotherLog && hasPromotionMajority(status.GetClusterId(), known, l.options.Peers, statuses) {
			return true
		}
	}
	return count >= members.GetMajority()
}

// checkCreator returns nil if the node with the seed own may create the log without an operator.
//
// The log then lacks no acknowledged block: every member has stopped acknowledging, a majority's seeds are intact, and
// own is the best seed. Even if two nodes create logs, at most one of them is ever read or extended, because that takes
// the votes of a majority of the members (Log.getIncarnation), and a member leaves a log only for one that has them.
func checkCreator(own *grouppb.Seed, statuses map[string]*grouppb.Status, configured map[string]string) error {
	required := maps.Clone(own.GetMembers())
	if !own.GetShared() && !own.GetIntact() {
		maps.Copy(required, configured) // They confirm that the group has not grown since this copy.
	}
	for name := range required {
		if statuses[name] == nil {
			return fmt.Errorf("%s does not answer, and the first start needs all members", name)
		}
	}
	intactCount := 0
	for name, status := range statuses {
		if err := checkOtherNode(own, status); err != nil {
			return err
		}
		if own.GetMembers()[name] != "" && status.GetSeed().GetIntact() {
			intactCount++
		}
	}
	if own.GetMembers()[own.GetName()] == "" {
		return errors.New("no member is ready")
	}
	if majority := protocol.Majority(len(own.GetMembers())); own.GetShared() && intactCount < majority {
		return fmt.Errorf("%d members have an intact data_dir, expected at least %d: see arbiter rollup promote --help",
			intactCount, majority)
	}
	return nil
}

func checkOtherNode(own *grouppb.Seed, status *grouppb.Status) error {
	other := status.GetSeed()
	isMember := own.GetMembers()[status.GetName()] != ""
	switch {
	case other == nil && (isMember || !status.GetFollower()):
		return fmt.Errorf("%s has an input log, and waits for a majority with an intact data_dir", status.GetName())
	case !isMember && status.GetExecutedBlock() > own.GetLastBlock():
		return fmt.Errorf("the follower %s has %d blocks, and this node has %d: see arbiter rollup promote --help",
			status.GetName(), status.GetExecutedBlock(), own.GetLastBlock())
	case other == nil:
		return nil
	case isMember && compareSeeds(other, own) > 0:
		return fmt.Errorf("%s has the best copy of the chain, and has not created the log yet", status.GetName())
	case !own.GetShared() && (isMember || other.GetShared()) && !slices.Equal(listMembers(other), listMembers(own)):
		return fmt.Errorf("%s has the members %v, expected %v", status.GetName(), listMembers(other), listMembers(own))
	}
	return nil
}

func listMembers(seed *grouppb.Seed) []string { return slices.Sorted(maps.Keys(seed.GetMembers())) }

// compareSeeds is a total order. A sequencer has one batch in flight, so whoever has a batch knows that the earlier
// ones are committed, and the greatest seed of a majority has every block that a majority stored.
func compareSeeds(first, second *grouppb.Seed) int {
	return cmp.Or(
		cmp.Compare(len(first.GetChainHash()), len(second.GetChainHash())), // It is empty unless from this group.
		cmp.Compare(first.GetCommittedBlock(), second.GetCommittedBlock()),
		cmp.Compare(first.GetPosition(), second.GetPosition()),
		cmp.Compare(second.GetName(), first.GetName()),
	)
}

// selectBestSeed is the maximum of compareSeeds, unless a node that has lost its log has executed later blocks. That
// node's seed has no chain hash, like one from another group, but it has no position either.
func selectBestSeed(seeds []*grouppb.Seed) *grouppb.Seed {
	best := slices.MaxFunc(seeds, compareSeeds)
	for _, seed := range seeds {
		if seed.GetPosition() == "" && seed.GetCommittedBlock() > best.GetCommittedBlock() {
			best = seed
		}
	}
	return best
}

// addFollower adds a non-voting learner, unless the named node is a member or follows at that address.
func (l *Log) addFollower(ctx context.Context, name, address string) error {
	current, err := l.getIncarnation()
	if err != nil {
		return err
	}
	follower := membership.Member{Name: name, Address: address, IsNonVoting: true}
	if known := current.GetState().Members.FindMember(membership.ComputeID(name)); known != nil {
		if !known.IsNonVoting || known.Address == address {
			return nil
		}
		if err := commitChange(ctx, current, raftpb.ConfChangeRemoveNode, follower); err != nil {
			return err
		}
	}
	return commitChange(ctx, current, raftpb.ConfChangeAddLearnerNode, follower)
}
