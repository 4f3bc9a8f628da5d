package consensus

import (
	"context"
	"time"

	"arbiter/internal/platform/service"
)

// maxAbsenceCheckAge is the age at which a new absenceCheck starts, so that no result is outdated.
const maxAbsenceCheckAge = minContactTimeout / 2

// absenceCheck starts the wait for an absent voter as soon as a majority has presented its certificates. That shows
// that the network is up, two round trips before the first statuses show that this majority takes part in Raft.
type absenceCheck struct {
	startedAt time.Time
	// isAnswered maps the ID of each voter without a connection at startedAt to the result of its queryRollbackPeer.
	isAnswered map[uint64]<-chan bool
}

// startAbsenceCheck returns nil while no majority is connected.
func (n *Incarnation) startAbsenceCheck(ctx context.Context) *absenceCheck {
	check := &absenceCheck{startedAt: time.Now(), isAnswered: map[uint64]<-chan bool{}}
	members, peerSet := n.GetState().Members, n.dependencies.peers
	var absentIDs []uint64
	for _, id := range members.VoterIDs {
		if id != n.dependencies.id && !peerSet.WasReachableAt(id, check.startedAt) {
			absentIDs = append(absentIDs, id)
		}
	}
	if len(members.VoterIDs)-len(absentIDs) < members.GetMajority() {
		return nil
	}
	for _, id := range absentIDs {
		if peer := peerSet.Find(id); peer != nil {
			result := make(chan bool, 1)
			check.isAnswered[id] = result
			go func() { result <- n.queryRollbackPeer(ctx, peer, check.startedAt.Add(peerQueryRetryDuration)) }()
		}
	}
	return check
}

// isAbsenceCheckValid reports whether a majority that takes part in Raft now has been reachable throughout
// the check. Otherwise its failures can be those of the network.
func (n *Incarnation) isAbsenceCheckValid(check *absenceCheck) bool {
	members, peerSet := n.GetState().Members, n.dependencies.peers
	voterCount := 1
	for _, id := range members.VoterIDs {
		if status := peerSet.GetStatus(id); status != nil && status.Index != 0 &&
			peerSet.WasReachableAt(id, check.startedAt) && !n.dependencies.isNonVoting(id) {
			voterCount++
		}
	}
	return voterCount >= members.GetMajority()
}

// waitForMajorityContact returns the results of a valid absenceCheck, if there is one. They need ctx.
func (n *Incarnation) waitForMajorityContact(ctx context.Context) (isAnswered map[uint64]<-chan bool, err error) {
	var check *absenceCheck
	for !n.HasReplayedLog() || !n.hasMajorityContact() {
		if check == nil || time.Since(check.startedAt) > maxAbsenceCheckAge {
			check = n.startAbsenceCheck(ctx)
		}
		if !service.Sleep(ctx, contactPollInterval) {
			return nil, ctx.Err()
		}
	}
	if check == nil || !n.isAbsenceCheckValid(check) {
		return nil, nil
	}
	return check.isAnswered, nil
}
