// Package peerapi is the client and the server of the API between the members of a group. peerpb/peer.proto
// defines it and documents each field.
package peerapi

import (
	"time"

	"arbiter/internal/node/consensus/peerapi/peerpb"
	"arbiter/internal/node/storage"
	"arbiter/protocol"
)

// Status describes a replica to its peers.
type Status struct {
	storage.Position
	ClusterID           protocol.Hash
	Boot                storage.Boot
	Address             string
	IsReady             bool
	Compared            storage.Position
	MaxRuleVersion      MaxRuleVersion
	GovernorsHash       protocol.Hash
	LastSync            time.Duration
	RunningSync         time.Duration
	AnswersProbes       bool
	NeededIndex         uint64
	CompactedIndex      uint64
	ProgressMAC         protocol.Hash
	RevokedCertificates []protocol.Hash
	Majority            int
	PeerAddresses       map[string]string
	VoterProof          []byte
	// PaddingSize is the number of zero bytes that are sent with the status. It is 0 in a received status.
	PaddingSize int
	// ReceivedAt is when the answer to a ping arrived, and PingedPosition is the position in that ping, to which
	// Compared refers. Neither is transmitted.
	ReceivedAt     time.Time
	PingedPosition storage.Position
}

// GetSyncLatency returns the best estimate of the time that the sender's next write of its log takes.
func (s *Status) GetSyncLatency() time.Duration { return max(s.LastSync, s.RunningSync) }

// MaxRuleVersion is the highest rule version that a release supports. 0 stands for version 1.
type MaxRuleVersion uint64

// Get returns the version.
func (v MaxRuleVersion) Get() protocol.Uint64 { return protocol.Uint64(max(v, protocol.RuleVersion1)) }

// HandshakeRequest opens a stream of Raft messages.
type HandshakeRequest struct {
	ClusterID      protocol.Hash
	Start          storage.Progress
	IsControl      bool
	MaxRuleVersion MaxRuleVersion
}

// HandshakeResponse answers a HandshakeRequest.
type HandshakeResponse struct {
	Rollback       string
	MaxRuleVersion MaxRuleVersion
	Evidence       storage.Evidence
}

// SnapshotRequest asks for a snapshot of the state.
type SnapshotRequest struct {
	NeedsCommit    bool
	MinIndex       uint64
	MaxRuleVersion MaxRuleVersion
}

// RootKey is the comparable content of a protocol.Root.
type RootKey struct {
	Epoch   protocol.Uint64
	Root    protocol.Hash
	ClaimID protocol.Hash
}

// SignedRoot is a root with one replica's signature.
type SignedRoot struct {
	RootKey
	Signature protocol.Signature
}

func decodeHash(data []byte) (hash protocol.Hash) {
	copy(hash[:], data)
	return hash
}

func decodeSignature(data []byte) (signature protocol.Signature) {
	copy(signature[:], data)
	return signature
}

func encodePosition(p storage.Position) *peerpb.Position {
	return &peerpb.Position{Index: p.Index, Term: p.Term, StateHash: p.StateHash[:]}
}

func decodePosition(p *peerpb.Position) storage.Position {
	return storage.Position{Index: p.GetIndex(), Term: p.GetTerm(), StateHash: decodeHash(p.GetStateHash())}
}

func encodeBoot(b storage.Boot) *peerpb.Boot {
	return &peerpb.Boot{RecoveryIndex: b.RecoveryIndex, Count: b.Count, Nonce: b.Nonce}
}

func decodeBoot(b *peerpb.Boot) storage.Boot {
	return storage.Boot{RecoveryIndex: b.GetRecoveryIndex(), Count: b.GetCount(), Nonce: b.GetNonce()}
}

func encodeStatus(s Status) *peerpb.Status {
	var revoked [][]byte
	for _, serial := range s.RevokedCertificates {
		revoked = append(revoked, serial[:])
	}
	return &peerpb.Status{
		Applied: encodePosition(s.Position), ClusterId: s.ClusterID[:], Boot: encodeBoot(s.Boot), Address: s.Address,
		Ready: s.IsReady, Compared: encodePosition(s.Compared),
		MaxRuleVersion: uint64(s.MaxRuleVersion), GovernorsHash: s.GovernorsHash[:],
		LastSyncNs: int64(s.LastSync), RunningSyncNs: int64(s.RunningSync), NeededIndex: s.NeededIndex,
		CompactedIndex: s.CompactedIndex,
		ProgressMac:    s.ProgressMAC[:], RevokedCertificates: revoked,
		Majority: uint32(s.Majority), PeerAddresses: s.PeerAddresses, VoterProof: s.VoterProof,
		Padding: make([]byte, s.PaddingSize), AnswersProbes: s.AnswersProbes,
	}
}

func decodeStatus(s *peerpb.Status) Status {
	var revoked []protocol.Hash
	for _, serial := range s.GetRevokedCertificates() {
		revoked = append(revoked, decodeHash(serial))
	}
	return Status{
		Position: decodePosition(s.GetApplied()), ClusterID: decodeHash(s.GetClusterId()),
		Boot:    decodeBoot(s.GetBoot()),
		Address: s.GetAddress(), IsReady: s.GetReady(), Compared: decodePosition(s.GetCompared()),
		MaxRuleVersion: MaxRuleVersion(s.GetMaxRuleVersion()), GovernorsHash: decodeHash(s.GetGovernorsHash()),
		LastSync: time.Duration(s.GetLastSyncNs()), RunningSync: time.Duration(s.GetRunningSyncNs()),
		CompactedIndex: s.GetCompactedIndex(),
		NeededIndex:    s.GetNeededIndex(), ProgressMAC: decodeHash(s.GetProgressMac()), RevokedCertificates: revoked,
		Majority: int(s.GetMajority()), PeerAddresses: s.GetPeerAddresses(), VoterProof: s.GetVoterProof(),
		AnswersProbes: s.GetAnswersProbes(),
	}
}

func encodeHandshake(h HandshakeRequest) *peerpb.HandshakeRequest {
	return &peerpb.HandshakeRequest{
		ClusterId: h.ClusterID[:], Boot: encodeBoot(h.Start.Boot), Term: h.Start.Term, LastIndex: h.Start.Index,
		Control: h.IsControl, MaxRuleVersion: uint64(h.MaxRuleVersion),
	}
}

func decodeHandshake(h *peerpb.HandshakeRequest) HandshakeRequest {
	return HandshakeRequest{
		ClusterID: decodeHash(h.GetClusterId()),
		Start:     storage.Progress{Boot: decodeBoot(h.GetBoot()), Term: h.GetTerm(), Index: h.GetLastIndex()},
		IsControl: h.GetControl(), MaxRuleVersion: MaxRuleVersion(h.GetMaxRuleVersion()),
	}
}

func encodeHandshakeResponse(h HandshakeResponse) *peerpb.HandshakeResponse {
	e := h.Evidence
	return &peerpb.HandshakeResponse{
		Rollback: h.Rollback, MaxRuleVersion: uint64(h.MaxRuleVersion),
		Evidence: &peerpb.Progress{Boot: encodeBoot(e.Boot), Term: e.Term, Index: e.Index, Mac: e.MAC[:]},
	}
}

func decodeHandshakeResponse(h *peerpb.HandshakeResponse) HandshakeResponse {
	e := h.GetEvidence()
	progress := storage.Progress{Boot: decodeBoot(e.GetBoot()), Term: e.GetTerm(), Index: e.GetIndex()}
	return HandshakeResponse{
		Rollback: h.GetRollback(), MaxRuleVersion: MaxRuleVersion(h.GetMaxRuleVersion()),
		Evidence: storage.Evidence{Progress: progress, MAC: decodeHash(e.GetMac())},
	}
}

func encodeSnapshotRequest(r SnapshotRequest) *peerpb.SnapshotRequest {
	return &peerpb.SnapshotRequest{
		NeedsCommit: r.NeedsCommit, MinIndex: r.MinIndex, MaxRuleVersion: uint64(r.MaxRuleVersion),
	}
}

func decodeSnapshotRequest(r *peerpb.SnapshotRequest) SnapshotRequest {
	return SnapshotRequest{r.GetNeedsCommit(), r.GetMinIndex(), MaxRuleVersion(r.GetMaxRuleVersion())}
}

func encodeRoots(roots []SignedRoot) *peerpb.Roots {
	encoded := &peerpb.Roots{}
	for _, root := range roots {
		encoded.Roots = append(encoded.Roots, &peerpb.Root{
			Epoch: uint64(root.Epoch), Root: root.Root[:], ClaimId: root.ClaimID[:], Signature: root.Signature[:],
		})
	}
	return encoded
}

func decodeRoots(encoded *peerpb.Roots) (roots []SignedRoot) {
	for _, root := range encoded.GetRoots() {
		key := RootKey{protocol.Uint64(root.GetEpoch()), decodeHash(root.GetRoot()), decodeHash(root.GetClaimId())}
		roots = append(roots, SignedRoot{key, decodeSignature(root.GetSignature())})
	}
	return roots
}
