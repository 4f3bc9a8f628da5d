package consensus

import (
	"slices"
	"time"

	"arbiter/internal/node/consensus/peers"
	"arbiter/internal/platform/pki"
)

// listSnapshotSources returns the peers from which a suspect member may recover. Without a state, it knows of a revoked
// certificate only from the other peers, so those get minContactTimeout from the start of the process to answer.
func (s *supervisor) listSnapshotSources() []*peers.Peer {
	d := s.dependencies
	// A non-voting replica faces the public, and its key must not suffice to forge a voter's state.
	known := slices.DeleteFunc(d.peers.List(), func(peer *peers.Peer) bool { return d.isNonVoting(peer.ID) })
	isSilent := func(peer *peers.Peer) bool { return d.peers.GetStatus(peer.ID) == nil }
	if time.Since(s.startedAt) < minContactTimeout && slices.ContainsFunc(known, isSilent) {
		return nil
	}
	// reporterIDs maps the ID of each peer to those of the peers that list its certificate as revoked.
	reporterIDs := map[uint64][]uint64{}
	for _, reporter := range known {
		status := d.peers.GetStatus(reporter.ID)
		if status == nil {
			continue
		}
		for _, peer := range known {
			certificate := d.peers.GetCertificate(peer.ID)
			if certificate != nil && pki.CheckNotRevoked(certificate, status.RevokedCertificates) != nil {
				reporterIDs[peer.ID] = append(reporterIDs[peer.ID], reporter.ID)
			}
		}
	}
	return slices.DeleteFunc(known, func(peer *peers.Peer) bool {
		// The holder of a revoked certificate can report the others in turn, but has more reporters than they have.
		isCredible := func(reporterID uint64) bool { return len(reporterIDs[reporterID]) <= len(reporterIDs[peer.ID]) }
		return !d.peers.IsReady(peer.ID) || slices.ContainsFunc(reporterIDs[peer.ID], isCredible)
	})
}
