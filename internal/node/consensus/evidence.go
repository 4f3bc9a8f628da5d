package consensus

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage"
	"arbiter/protocol"
)

// A voter can't trust a non-voting replica's report of a rollback. So it authenticates each progress that it shows to
// one, and believes a report that returns such a progress. No genuine one is ahead of an intact directory.

// computeProgressMAC is keyed with the private key of the TLS certificate, which is outside the data directory.
// It returns zero if that key cannot be exported.
func (d *dependencies) computeProgressMAC(clusterID protocol.Hash, progress storage.Progress) protocol.Hash {
	key, err := x509.MarshalPKCS8PrivateKey(d.options.ClientTLS(d.options.Name).Certificates[0].PrivateKey)
	if err != nil {
		return protocol.Hash{}
	}
	mac, boot := hmac.New(sha256.New, key), progress.Boot
	_, _ = fmt.Fprintf(mac, "arbiter progress %x %d %d %d %d %d",
		clusterID[:], boot.RecoveryIndex, boot.Count, boot.Nonce, progress.Term, progress.Index)
	return protocol.Hash(mac.Sum(nil))
}

// evidenceIssuer authenticates the progress that a leader's messages show. It belongs to the Raft loop.
type evidenceIssuer struct {
	dependencies *dependencies
	clusterID    protocol.Hash
	boot         storage.Boot
	// cached is the last evidence issued.
	cached storage.Evidence
}

// attachEvidence adds the MAC for the index of setDurableIndex to a message for a non-voting replica. It uses the field
// Responses, which Raft reads only in local messages.
func (e *evidenceIssuer) attachEvidence(message *raftpb.Message) {
	if message.GetVote() == 0 || !e.dependencies.isNonVoting(message.GetTo()) {
		return
	}
	shown := storage.Progress{Boot: e.boot, Term: message.GetTerm(), Index: message.GetVote()}
	if shown != e.cached.Progress {
		e.cached = storage.Evidence{Progress: shown, MAC: e.dependencies.computeProgressMAC(e.clusterID, shown)}
	}
	mac := e.cached.MAC // The message must not alias the cache.
	message.Responses = []*raftpb.Message{{Context: mac[:]}}
}

// readAttachedMAC returns the MAC of attachEvidence, or zero if message has none.
func readAttachedMAC(message *raftpb.Message) (mac protocol.Hash) {
	if attached := message.GetResponses(); len(attached) == 1 {
		copy(mac[:], attached[0].GetContext())
	}
	return mac
}

// isRollbackProven reports whether this member has issued evidence, and has started behind it.
func (n *Incarnation) isRollbackProven(evidence storage.Evidence) bool {
	handshake := n.router.sender.Handshake
	expected := n.dependencies.computeProgressMAC(handshake.ClusterID, evidence.Progress)
	return expected != protocol.Hash{} && hmac.Equal(evidence.MAC[:], expected[:]) &&
		findRollback(handshake.Start, evidence.Progress) != ""
}
