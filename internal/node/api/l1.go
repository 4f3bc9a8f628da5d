package api

import (
	"context"

	"arbiter/internal/node/admission"
	"arbiter/protocol"
)

// L1Certifier supplies the certificates that the L1 contracts need besides those of roots.
type L1Certifier interface {
	GetSignerChanges() []protocol.SignerChange
	// CertifyPayouts returns nil if there are fewer than payoutCount payouts, or if the deployment has no vault.
	CertifyPayouts(ctx context.Context, payoutCount protocol.Uint64) (*protocol.PayoutCertificate, error)
}

func init() {
	registerMethods(
		// A relayer reads the signer changes before every root, so they share the root's queue.
		newLocalQuery("arbiter_getSignerChanges", admission.KindStatus, getSignerChanges),
		newLocalQuery("arbiter_getL1Status", admission.KindStatus, getL1Status),
		newCertificateQuery("arbiter_getPayoutCertificate", getPayoutCertificate),
	)
}

func getSignerChanges(s *server) ([]protocol.SignerChange, error) {
	changes := []protocol.SignerChange{}
	if s.options.L1 != nil {
		changes = append(changes, s.options.L1.GetSignerChanges()...)
	}
	return changes, nil
}

func getPayoutCertificate(ctx context.Context, s *server, count protocol.Uint64) (*protocol.PayoutCertificate, error) {
	if s.options.L1 == nil {
		return nil, nil
	}
	return s.options.L1.CertifyPayouts(ctx, count)
}

func getL1Status(s *server) (*protocol.L1Status, error) {
	if s.options.GetL1Status == nil {
		return nil, nil
	}
	return s.options.GetL1Status(), nil
}
