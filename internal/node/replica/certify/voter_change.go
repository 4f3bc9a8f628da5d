package certify

import (
	"context"
	"slices"
	"time"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// promotionTimeout exceeds certifyTimeout, because each member reads its rollup node before it signs.
const promotionTimeout = 5 * time.Second

// CheckSigningMajority returns an error if the voters certify the last confirmed root, but those of changed would not.
// A cluster that certifies nothing may gain a voter that signs, because that can be its repair. Before the first root
// it may gain any, because no rollup node need have started.
func (r *Roots) CheckSigningMajority(ctx context.Context, changed *membership.Record) error {
	signers := r.options.GetMembers().Signers
	if protocol.Majority(len(changed.Signers)) == protocol.Majority(len(signers)) {
		return nil
	}
	epoch := r.checker.getConfirmedEpoch()
	var roots []protocol.Root
	err := r.options.State.ReadArchive(func(archive tournament.Archive) { roots = archive.GetRoots(epoch, 1).Items })
	if err != nil {
		return err
	}
	// An empty cache holds no signature of a voter that has stopped since.
	uncached := NewRoots(r.options, CheckOptions{})
	uncached.checker = r.checker
	uncached.isProbe = true
	if uncached.collectSignatures(ctx, roots, func() *membership.Record { return changed }, promotionTimeout) == nil {
		return nil
	}
	isUnsignedLearner := func(signer protocol.Address) bool {
		_, hasSigned := uncached.findSignature(signer, toKey(roots[0]))
		return epoch > 0 && !hasSigned && !slices.Contains(signers, signer)
	}
	if !slices.ContainsFunc(changed.Signers, isUnsignedLearner) && uncached.Certify(ctx, roots) != nil {
		return ctx.Err()
	}
	return protocol.Errorf(protocol.ReasonNoQuorum,
		"no majority of the new voters signs the root of epoch %d: see the root check in arbiter status", epoch)
}
