package vault

import (
	"context"

	"arbiter/protocol"
)

func (s *Service) CreditDeposits(ctx context.Context) error { return s.creditDeposits(ctx) }

func (s *Service) CheckDeposits(ctx context.Context, count protocol.Uint64, hash protocol.Hash) error {
	_, err := s.checkDeposits(ctx, finalizedDeposits{count, hash})
	return err
}

func (s *Service) CheckPayouts(ctx context.Context, certificate protocol.PayoutCertificate) (protocol.Hash, error) {
	return s.checkPayouts(ctx, certificate)
}
