package vault

import (
	"context"
	"fmt"

	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	payoutsTopic         = "vault.payouts"
	certificateCacheSize = 1024
)

var errPaused = protocol.Errorf(protocol.ReasonBridgePaused,
	"no payout is certified until a guardian resumes the bridge")

// certificateKey identifies a cached certificate. It stays valid after later deposits, but not after a signer change,
// or once the L1 node no longer has the credited deposits.
type certificateKey struct {
	payoutCount          protocol.Uint64
	signerChangeCount    int
	hasConfirmedDeposits bool
}

// CertifyPayouts returns a majority's certificate for the first payoutCount payouts. It returns nil if there are fewer,
// or if the deployment has no vault. The caller must not modify the result.
func (s *Service) CertifyPayouts(
	ctx context.Context, payoutCount protocol.Uint64,
) (*protocol.PayoutCertificate, error) {
	if s.domain.Vault == nil {
		return nil, nil
	}
	summary, _ := s.replica.Watch()
	if summary.Bridge.Paused {
		return nil, errPaused
	}
	confirmedCount := min(protocol.Uint64(s.confirmedCount.Load()), summary.DepositCount)
	key := certificateKey{payoutCount, len(s.replica.GetSignerChanges()), confirmedCount > 0}
	certificate, isCached := s.certificates.Get(key)
	if isCached {
		return certificate, nil
	}
	if payoutCount > summary.PayoutCount {
		return nil, nil
	}
	certificate, err := s.buildCertificate(payoutCount, confirmedCount)
	if err != nil {
		return nil, err
	}
	certificate.Signatures, err = s.collectSignatures(ctx, payoutsTopic, certificate)
	if err != nil {
		return nil, err
	}
	s.certificates.Add(key, certificate)
	return certificate, nil
}

// checkPayouts returns the digest of a certificate once this replica's own state has the same payouts and deposits.
func (s *Service) checkPayouts(ctx context.Context, requested protocol.PayoutCertificate) (protocol.Hash, error) {
	for {
		summary, changed := s.replica.Watch()
		if summary.Bridge.Paused {
			return protocol.Hash{}, errPaused
		}
		if summary.PayoutCount >= requested.PayoutCount && summary.DepositCount >= requested.DepositCount {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return protocol.Hash{}, ctx.Err()
		}
	}
	own, err := s.buildCertificate(requested.PayoutCount, requested.DepositCount)
	if err != nil {
		return protocol.Hash{}, err
	}
	if own.DepositCount != requested.DepositCount {
		return protocol.Hash{}, fmt.Errorf("the certificate covers %d deposits, but its payouts need %d",
			requested.DepositCount, own.DepositCount)
	}
	digest := s.domain.HashPayouts(*own)
	if digest != s.domain.HashPayouts(requested) {
		return protocol.Hash{}, fmt.Errorf("the first %d payouts differ from this replica's", requested.PayoutCount)
	}
	return digest, nil
}

// buildCertificate returns an unsigned certificate for counts that the replica has reached. It raises depositCount
// until the certified deposits include all that fund the payouts.
func (s *Service) buildCertificate(payoutCount, depositCount protocol.Uint64) (*protocol.PayoutCertificate, error) {
	var payoutHash, depositHash *protocol.Hash
	err := s.replica.ReadArchive(func(archive tournament.Archive) {
		depositCount = countFundingDeposits(archive, payoutCount, depositCount)
		payoutHash = archive.GetPayoutHash(payoutCount)
		depositHash = archive.GetDepositHash(depositCount)
	})
	if err != nil {
		return nil, err
	}
	if payoutHash == nil || depositHash == nil {
		return nil, protocol.Errorf(protocol.ReasonRecovering,
			"the state lacks payout %d or deposit %d", payoutCount, depositCount)
	}
	return &protocol.PayoutCertificate{
		L1ChainID: s.domain.Vault.L1ChainID, Vault: s.domain.Vault.Address,
		PayoutCount: payoutCount, PayoutHash: *payoutHash, DepositCount: depositCount, DepositHash: *depositHash,
	}, nil
}
