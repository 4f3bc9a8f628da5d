package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"arbiter/internal/node/replica/certify"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// stateTimeout bounds the wait for voters that are cut off.
const stateTimeout = 3 * time.Second

// CertifyStatement returns the signatures of a majority of signers, which are those that the caller has pinned. The
// statement must be valid.
func (r *Replica) CertifyStatement(
	ctx context.Context, statement protocol.Statement, signers []protocol.Address,
) ([]protocol.BatchSignature, error) {
	payload, err := json.Marshal(statement)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, stateTimeout)
	defer cancel()
	signatures, err := r.statements.CollectFrom(ctx, r.host.GetState().Members, signers, certify.StateTopic, payload)
	if err != nil { // A refusal can name a peer's address.
		return nil, protocol.Errorf(protocol.ReasonNoQuorum,
			"no majority of the %d requested signers has confirmed and signed the statement", len(signers))
	}
	return signatures, nil
}

// checkStatement returns the digest of a protocol.Statement that is true of the current state.
func (r *Replica) checkStatement(ctx context.Context, payload []byte) (protocol.Hash, error) {
	var requested protocol.Statement
	if err := json.Unmarshal(payload, &requested); err != nil {
		return protocol.Hash{}, err
	}
	if err := r.WaitForReadIndex(ctx); err != nil {
		return protocol.Hash{}, err
	}
	summary, _ := r.Watch()
	own := protocol.DescribeBridge(summary.Bridge)
	err := r.ReadArchive(func(archive tournament.Archive) {
		// A limit of 0 would read a whole page, for which the caller is not charged.
		first, limit := requested.First, int(max(1, min(requested.Count, protocol.MaxBatchReleaseCount)))
		switch requested.Subject {
		case protocol.SubjectDeposits:
			own = protocol.DescribeDeposits(first, archive.GetDeposits(first, limit).Items)
		case protocol.SubjectPayouts:
			own = protocol.DescribePayouts(first, archive.GetPayouts(first, limit).Items)
		case protocol.SubjectReleases:
			// This is the page that a client decodes. A failure leaves no releases, which match no request for some.
			releases, _ := protocol.UnpackReleases(archive.GetPackedReleases(first, limit).Packed, limit)
			own = protocol.DescribeReleases(first, protocol.NumberReleases(first, releases))
		case protocol.SubjectBridge:
		}
	})
	if own.Nonce = requested.Nonce; err == nil && own != requested {
		err = fmt.Errorf("the statement is %+v, but the state has %+v", requested, own)
	}
	return r.Domain().HashStatement(own), err
}
