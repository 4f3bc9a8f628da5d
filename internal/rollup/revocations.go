package rollup

import (
	"context"
	"errors"

	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

// loadRevocations returns a durable list, so that a restart while no replica answers admits no revoked certificate.
func loadRevocations(store *store) (*connect.Revocations, error) {
	var saved connect.RevokedSerials
	err := errors.Join(store.readJSON([]byte{prefixRevoked}, &saved.Confirmed),
		store.readJSON([]byte{prefixUnconfirmed}, &saved.Unconfirmed))
	return connect.NewRevocations(saved, func(serials connect.RevokedSerials) error {
		// In this order, a crash loses no serial number that moves between the lists.
		if err := store.writeJSON(prefixRevoked, serials.Confirmed); err != nil {
			return err
		}
		return store.writeJSON(prefixUnconfirmed, serials.Unconfirmed)
	}), err
}

// followRevocations adopts the revocations that followRules reads, until ctx ends.
func (s *sealer) followRevocations(ctx context.Context) error {
	arbiter, err := s.newClient(s.keys.GetCurrentKey())
	if err != nil {
		return err
	}
	defer arbiter.Close()
	getReported := func() []protocol.Hash { return *s.reportedSerials.Load() }
	s.revocations.FollowReports(ctx, connect.ListReplicas(arbiter, s.settings.Sequencer.Endpoints), getReported,
		s.logger)
	return nil
}

// refreshRevocations returns nil once revocations covers all from before the call. Any goroutine may call it.
func (s *sealer) refreshRevocations(ctx context.Context) error {
	arbiter, err := s.newClient(s.keys.FindIdentity())
	if err != nil {
		return err
	}
	defer arbiter.Close()
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	rules, err := connect.ReadCurrentRules(ctx, arbiter)
	if err != nil {
		return err
	}
	replicas := connect.ListReplicas(arbiter, s.settings.Sequencer.Endpoints)
	return s.revocations.AddReport(ctx, replicas, rules.RevokedCertificates)
}
