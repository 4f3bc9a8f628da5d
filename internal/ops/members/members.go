// Package members has the steps of an operator's changes to the replicas, each of which can be repeated.
package members

import (
	"context"
	"crypto/x509"
	"errors"
	"slices"
	"time"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/replica"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const retryInterval = 200 * time.Millisecond

// ErrRemovalAccepted marks an error that follows an accepted removal, which RetryRequest must not repeat.
var ErrRemovalAccepted = protocol.Errorf(protocol.ReasonOutcomeUnknown, "the removal has taken effect")

// RetryRequest repeats sendRequest while its error is retryable. After an attempt with an unknown outcome, the final
// error has that reason too.
func RetryRequest(ctx context.Context, sendRequest func() error) error {
	var mayHaveActed bool
	err := service.WaitUntil(ctx, retryInterval, func() error {
		err := sendRequest()
		mayHaveActed = mayHaveActed || protocol.GetReason(err) == protocol.ReasonOutcomeUnknown
		if err != nil && (!protocol.GetReason(err).IsRetryable() || errors.Is(err, ErrRemovalAccepted)) {
			return service.MarkPermanent(err)
		}
		return err
	})
	if err != nil && mayHaveActed && protocol.GetReason(err) != protocol.ReasonOutcomeUnknown {
		return protocol.WrapUnknownOutcome(err, "an earlier attempt may have made the change")
	}
	return err
}

// Removal can be repeated after an unknown outcome, within one command or by the next one.
type Removal struct {
	// wasMember is set once an attempt has found the member, whose later absence is then no error.
	wasMember bool
}

// Commit removes the member. A name that is absent and was never known, such as a misspelled one, is an error.
func (r *Removal) Commit(
	ctx context.Context, admin replica.Admin, name string, hasCertificate bool,
) (replica.Membership, error) {
	hasName := func(member protocol.Member) bool { return member.Name == name }
	current, err := admin.List(ctx)
	if err != nil {
		return current, err
	}
	r.wasMember = r.wasMember || slices.ContainsFunc(current.Members, hasName)
	remaining, err := admin.Remove(ctx, name)
	if !membership.IsAbsenceError(err) || (!r.wasMember && !hasCertificate) {
		return remaining, err
	}
	// Only the refusal is linearizable. The list can be that of a replica that lags.
	current.Members = slices.DeleteFunc(current.Members, hasName)
	return current, nil
}

// SelectRevocable returns those of certificates that belong to the replica called name, and that operator may revoke.
func SelectRevocable(certificates []*x509.Certificate, name string, operator *pki.Identity) []*x509.Certificate {
	return slices.DeleteFunc(certificates, func(certificate *x509.Certificate) bool {
		isHolder := pki.GetName(certificate) == name && pki.GetRole(certificate) == pki.RoleReplica
		return !isHolder || operator.CheckRevocable(certificate) != nil
	})
}

// RevokeSerial repeats the revocation of a certificate while its error is retryable.
func RevokeSerial(ctx context.Context, admin replica.Admin, serial protocol.Hash) error {
	return RetryRequest(ctx, func() error { return admin.RevokeCertificate(ctx, serial) })
}

// RevokeCertificates revokes certificates. It fails if there is none, unless the removal has revoked one.
func RevokeCertificates(
	ctx context.Context, admin replica.Admin, certificates []*x509.Certificate, hasRevokedCertificate bool,
) error {
	for _, certificate := range certificates {
		hasRevokedCertificate = true
		if err := RevokeSerial(ctx, admin, pki.GetSerial(certificate)); err != nil {
			return err
		}
	}
	if !hasRevokedCertificate {
		return errors.New("neither the called replica nor the directory of --network has its serial number")
	}
	return nil
}

// KeepsPinsValid reports whether the holders of pinned still accept new roots once added has replaced the signer of the
// member called name.
func KeepsPinsValid(current []protocol.Member, name string, pinned []protocol.Address, added ...protocol.Address) bool {
	signers := added
	for _, member := range current {
		switch {
		case member.Name == name:
			if !member.Voter {
				return true
			}
		case member.Voter, len(added) > 0 && !member.NonVoting: // Earlier learners become voters too.
			signers = append(signers, member.Signer)
		}
	}
	return membership.SatisfiesPins(signers, pinned)
}
