package prover

import (
	"context"

	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

// loadRevocations returns the revoked certificates of the tracker's rules, and the task that keeps them current.
// Nothing is saved, because a prover starts only once a replica has answered.
func (p *prover) loadRevocations(
	ctx context.Context, endpoints []string,
) (*connect.Revocations, func(context.Context) error) {
	revocations := connect.NewRevocations(connect.RevokedSerials{}, func(connect.RevokedSerials) error { return nil })
	replicas := connect.ListReplicas(p.Arbiter, endpoints)
	getReported := func() []protocol.Hash { return p.getRules().RevokedCertificates }
	_ = revocations.AddReport(ctx, replicas, getReported()) // Only saving can fail.
	return revocations, func(ctx context.Context) error {
		revocations.FollowReports(ctx, replicas, getReported, p.Logger)
		return ctx.Err()
	}
}
