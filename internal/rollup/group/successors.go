package group

import (
	"bytes"
	"context"
	"fmt"

	"arbiter/internal/rollup/group/grouppb"
	"arbiter/protocol"
)

// selectMembers returns the members of a log that an operator starts: the known ones if a majority of them answers,
// or else the configured ones. A new node that answers then stands for an absent member that is no longer configured,
// like an empty node under that member's name.
func selectMembers(
	known, configured map[string]string, statuses map[string]*grouppb.Status,
) (map[string]string, error) {
	var presentCount, retiredCount, keptCount, newCount int
	for name := range known {
		if statuses[name] != nil {
			presentCount++
		} else if configured[name] == "" {
			retiredCount++
		}
	}
	for name := range configured {
		if statuses[name] != nil && known[name] == "" {
			newCount++
		} else if statuses[name] != nil {
			keptCount++
		}
	}
	majority := protocol.Majority(len(known))
	switch {
	case presentCount >= majority:
		return known, nil
	case presentCount+min(retiredCount, newCount) >= majority && keptCount+newCount > len(configured)/2:
		return configured, nil
	}
	return nil, fmt.Errorf("%d of %d members answer, expected at least %d", presentCount, len(known), majority)
}

// hasPromotionMajority reports whether the ready nodes of the log clusterID satisfy selectMembers, so that a promotion
// has replaced the log of the known members. No successor stands for a member that answers.
func hasPromotionMajority(
	clusterID []byte, known, configured map[string]string, statuses map[string]*grouppb.Status,
) bool {
	readyStatuses := map[string]*grouppb.Status{}
	for name, status := range statuses {
		if status.GetReady() && bytes.Equal(status.GetClusterId(), clusterID) {
			readyStatuses[name] = status
		} else if known[name] != "" && configured[name] == "" {
			return false
		}
	}
	_, err := selectMembers(known, configured, readyStatuses)
	return err == nil
}

// createPromotedLog is createLog for an operator's promotion.
func (l *Log) createPromotedLog(ctx context.Context) error {
	statuses := l.collectStatuses(ctx)
	// The promoting node has checked the majority, so an error leaves the seed's members.
	members, _ := selectMembers(statuses[l.name].GetSeed().GetMembers(), l.options.Peers, statuses)
	return l.createLog(ctx, members)
}
