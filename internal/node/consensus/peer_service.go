package consensus

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"io"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/consensus/peers"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

// maxRetainedStall is the duration of a voter's fsync after which its peers stop keeping their logs for it.
const maxRetainedStall = 15 * StallTimeout

// peerService handles what other replicas send and answer. It has no state of its own.
type peerService struct {
	dependencies *dependencies
	supervisor   *supervisor
	nonVoters    *nonVoterFilter
}

// CheckCertificate refuses a TLS certificate that the cluster has revoked. It runs before any other use of a
// connection, in either direction.
func (h *Host) CheckCertificate(certificate *x509.Certificate) error {
	revoked := h.dependencies.options.GetRevokedCertificates()
	if err := pki.CheckNotRevoked(certificate, revoked); err != nil {
		return protocol.Errorf(protocol.ReasonUnauthorized, "%v", err)
	}
	id, nonVotingIDs := membership.ComputeID(pki.GetName(certificate)), &h.dependencies.nonVotingIDs
	if pki.IsNonVoting(certificate) {
		nonVotingIDs.Store(id, certificate)
	} else if last, ok := nonVotingIDs.Load(id); ok && pki.CheckNotRevoked(last.(*x509.Certificate), revoked) != nil {
		nonVotingIDs.CompareAndDelete(id, last)
	}
	return nil
}

func (s *peerService) getStatus() peerapi.Status {
	d := s.dependencies
	status := peerapi.Status{
		MaxRuleVersion: d.options.MaxRuleVersion, GovernorsHash: d.options.GovernorsHash,
		LastSync: d.disk.syncs.getLast(), RunningSync: d.disk.syncs.getRunning(d.getUptime()),
		NeededIndex: s.supervisor.neededIndex.Load(), AnswersProbes: true,
	}
	current, err := s.supervisor.getIncarnation()
	if err != nil {
		return status
	}
	applied := current.applier.getState()
	status.Position = applied.Position
	firstIndex, _ := current.store.Log.FirstIndex()
	status.CompactedIndex = firstIndex - 1
	status.ClusterID = applied.Members.ClusterID
	status.Majority = applied.Members.GetMajority()
	status.Boot = current.router.sender.Handshake.Start.Boot
	if self := applied.Members.FindMember(d.id); self != nil {
		status.Address = self.Address
	}
	_, err = s.supervisor.getReadyIncarnation()
	status.IsReady = err == nil
	if status.IsReady {
		s.supervisor.neededIndex.CompareAndSwap(status.NeededIndex, 0)
	}
	// The next failure can make a lagging voter part of the majority, which would then wait for its snapshot.
	isActiveVoter := applied.Members.IsVoter(d.id) && status.RunningSync < maxRetainedStall
	if status.NeededIndex != 0 || isActiveVoter {
		status.NeededIndex = applied.Index
	}
	return status
}

func (s *peerService) answerPing(name string, caller peerapi.Status) (peerapi.Status, error) {
	if err := s.dependencies.checkPeerVersion(name, caller.MaxRuleVersion); err != nil {
		return peerapi.Status{}, err
	}
	own := s.getStatus()
	if caller.Index > own.Index && caller.Address != "" && (own.Index == 0 || caller.ClusterID == own.ClusterID) {
		// The caller can be a member whose addition this replica has yet to learn from it.
		s.dependencies.peers.Add(name, caller.Address)
	}
	if current, err := s.supervisor.getIncarnation(); err == nil {
		own.Compared = current.findComparable(caller.Position)
		createProof := s.dependencies.options.CreateVoterProof
		if createProof != nil && !caller.IsReady && caller.Index < own.Index {
			own.VoterProof = createProof(current.GetState().Members)
		}
	}
	if own.Index != 0 && s.dependencies.isNonVoting(membership.ComputeID(name)) {
		own.ProgressMAC = s.dependencies.computeProgressMAC(own.ClusterID, getShownProgress(&own))
	}
	own.RevokedCertificates = s.dependencies.options.GetRevokedCertificates()
	if !caller.IsReady {
		own.PeerAddresses = s.dependencies.peers.GetAddresses()
	}
	return own, nil
}

func (s *peerService) checkAnswer(peer *peers.Peer, answer *peerapi.Status, pingErr error) error {
	// No single peer can end a process that has a state, which shows the rule version itself.
	if isFatal(pingErr) && s.dependencies.directory.Manifest().Version == 0 && !s.dependencies.isNonVoting(peer.ID) {
		s.supervisor.abort(pingErr)
	}
	current, err := s.supervisor.getIncarnation()
	if pingErr != nil || err != nil || answer.Index == 0 {
		return pingErr
	}
	members := current.applier.getState().Members
	if err := checkClusterID(answer.ClusterID, members); err != nil {
		return err
	}
	s.dependencies.acceptVoterProof(peer, members, answer.VoterProof)
	shown := getShownProgress(answer) // This is how followers learn a leader's progress.
	if !s.dependencies.progress.advanceProgress(peer.Name, shown) {
		return nil // The state of a boot that has not passed findRollback decides no dispute.
	}
	if answer.ProgressMAC != (protocol.Hash{}) {
		s.dependencies.progress.setEvidence(peer.Name, storage.Evidence{Progress: shown, MAC: answer.ProgressMAC})
	}
	if err := current.compareState(peer.ID, answer); err != nil {
		current.end(err)
	}
	return nil
}

// getShownProgress relies on a replica applying only entries that are on its own disk.
func getShownProgress(status *peerapi.Status) storage.Progress {
	return storage.Progress{Boot: status.Boot, Term: status.Term, Index: status.Index}
}

func checkClusterID(id protocol.Hash, members *membership.Record) error {
	if id != members.ClusterID {
		return protocol.Errorf(protocol.ReasonUnauthorized, "the peer belongs to cluster %s, expected %s",
			id, members.ClusterID)
	}
	return nil
}

// findCallerRollback answers a handshake without recording the caller's boot.
func (s *peerService) findCallerRollback(name string, request peerapi.HandshakeRequest) peerapi.HandshakeResponse {
	d := s.dependencies
	response := peerapi.HandshakeResponse{
		MaxRuleVersion: d.options.MaxRuleVersion, Evidence: d.progress.cloneEvidence()[name],
	}
	if request.ClusterID == d.directory.Manifest().ClusterID {
		response.Rollback = findRollback(request.Start, d.progress.clone()[name])
	}
	return response
}

// acceptStream is the receiving side of one stream.
func (s *peerService) acceptStream(
	name string, request peerapi.HandshakeRequest,
) (peerapi.HandshakeResponse, func(peerapi.RaftStream) error, error) {
	response := s.findCallerRollback(name, request)
	current, err := s.supervisor.getIncarnation()
	if err == nil {
		err = cmp.Or(checkClusterID(request.ClusterID, current.applier.getState().Members),
			s.dependencies.checkPeerVersion(name, request.MaxRuleVersion))
	}
	if err != nil {
		// A member that is starting, recovering or refusing the caller still reports rollbacks, and a refusal is an
		// answer.
		if response.Rollback != "" {
			err = nil
		}
		return response, nil, err
	}
	response.Rollback = s.dependencies.progress.admitBoot(name, request.Start)
	// The stream ends with the incarnation even while it is idle, so that the sender's next message takes a new one.
	// The return of consume also ends a pending Receive.
	consume := func(stream peerapi.RaftStream) error {
		result := make(chan error, 1)
		go func() { result <- s.receiveMessages(current, name, request, stream) }()
		select {
		case err := <-result:
			return err
		case <-current.ctx.Done():
			return ErrIncarnationEnded
		}
	}
	return response, consume, nil
}

func (s *peerService) receiveMessages(
	current *Incarnation, name string, request peerapi.HandshakeRequest, stream peerapi.RaftStream,
) error {
	router := current.router
	callerID := membership.ComputeID(name)
	// A stream that a non-voting replica has opened stays filtered when its name passes to a voter.
	_, hasNonVotingCertificate := s.dependencies.nonVotingIDs.Load(callerID)
	if request.IsControl {
		defer router.inbox.push(func(l *loop) { l.elector.forgetLeader(callerID) })
	}
	for {
		message, err := stream.Receive()
		if err != nil {
			return err
		}
		if err := s.dependencies.checkPeerVersion(name, request.MaxRuleVersion); err != nil {
			return err
		}
		kind := message.GetType()
		isForwardable := kind == raftpb.MsgReadIndex || kind == raftpb.MsgTransferLeader
		if raft.IsLocalMsg(kind) || (message.GetFrom() != callerID && !isForwardable) {
			return protocol.Errorf(protocol.ReasonUnauthorized, "%q sent %v with sender %x", name, kind,
				message.GetFrom())
		}
		if hasNonVotingCertificate || s.dependencies.isNonVoting(callerID) {
			if err := s.nonVoters.admitMessage(stream.GetContext(), callerID, current.view, message); err != nil {
				return protocol.Errorf(protocol.ReasonUnauthorized, "%q: %v", name, err)
			}
			if kind == raftpb.MsgHeartbeatResp && !s.nonVoters.getFlow(callerID).heartbeats.Allow() {
				continue
			}
		}
		if current.ctx.Err() != nil || !s.dependencies.progress.observeMessage(name, request.Start.Boot, message) {
			return ErrIncarnationEnded
		}
		if kind == raftpb.MsgVoteResp {
			// The peers' votes alone can be a majority, and a leader must have its own term on disk.
			router.receiveAfterSync(message)
		} else {
			router.receiveMessage(message)
		}
	}
}

func (s *peerService) sendPatch(
	ctx context.Context, name string, request peerapi.SnapshotRequest, stream io.ReadWriteCloser,
) error {
	current, err := s.getSnapshotSource(name, request)
	if err != nil {
		return err
	}
	return current.exportPatch(ctx, request, stream)
}

func (s *peerService) sendSnapshot(
	ctx context.Context, name string, request peerapi.SnapshotRequest, output io.Writer,
) error {
	current, err := s.getSnapshotSource(name, request)
	if err != nil {
		return err
	}
	return current.ExportSnapshot(ctx, request, output)
}

func (s *peerService) getSnapshotSource(name string, request peerapi.SnapshotRequest) (*Incarnation, error) {
	current, err := s.supervisor.getIncarnation()
	if err != nil {
		return nil, err
	}
	return current, s.dependencies.checkPeerVersion(name, request.MaxRuleVersion)
}

// checkPeerVersion refuses a peer whose program lacks the rule version in force, or MinPeerRuleVersion. The second
// error has no ReasonRuleVersion, so that one upgraded member does not end the processes of a working majority.
func (d *dependencies) checkPeerVersion(name string, supported peerapi.MaxRuleVersion) error {
	err := CheckRuleVersion(name, supported, d.publisher.getState().RuleVersion)
	if err != nil || supported.Get() >= d.options.MinPeerRuleVersion {
		return err
	}
	err = newRecoveringError(fmt.Sprintf("%q runs version %d, which cannot run beside the version of %q: upgrade "+
		"every replica to release %d first, or stop all of them and upgrade them together",
		name, supported.Get(), d.options.Name, d.options.MinPeerRuleVersion))
	if d.outdatedPeerError.CompareAndSwap(nil, &err) {
		d.options.Logger.Error("refusing a peer", "error", err)
	}
	return err
}

// CheckRuleVersion returns an error that ends the named member's process if its program lacks the required version.
func CheckRuleVersion(name string, supported peerapi.MaxRuleVersion, required protocol.Uint64) error {
	if supported.Get() < required {
		return protocol.Errorf(protocol.ReasonRuleVersion,
			"the cluster is at rule version %d, but the version of %q supports only version %d: upgrade it",
			required, name, supported.Get())
	}
	return nil
}
