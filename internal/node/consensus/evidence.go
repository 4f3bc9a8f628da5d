package consensus

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"fmt"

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

// isRollbackProven reports whether this member has issued evidence, and has started behind it.
func (n *Incarnation) isRollbackProven(evidence storage.Evidence) bool {
	handshake := n.router.sender.Handshake
	expected := n.dependencies.computeProgressMAC(handshake.ClusterID, evidence.Progress)
	return expected != protocol.Hash{} && hmac.Equal(evidence.MAC[:], expected[:]) &&
		findRollback(handshake.Start, evidence.Progress) != ""
}
