package client

import (
	"errors"
	"slices"

	"arbiter/protocol"
)

// unansweredCapacity is the number of submissions with an unknown outcome that a client remembers.
const unansweredCapacity = 1 << 16

// permanentReasons have causes that never pass. A replica returns the result of an accepted copy instead of rejecting
// another, so one such rejection shows that no copy has acted or can act.
var permanentReasons = []protocol.Reason{
	protocol.ReasonMalformed, protocol.ReasonDepositConflict, protocol.ReasonEliminated, protocol.ReasonEpochResolved,
	protocol.ReasonKeyRevoked, protocol.ReasonAlreadyReleased, protocol.ReasonRootDenied, protocol.ReasonExpired,
}

func isPermanentRejection(err error) bool {
	return slices.Contains(permanentReasons, protocol.GetReason(err))
}

// inconclusiveRejectionError is the outcome_unknown of a submission with one rejected and one unanswered copy.
type inconclusiveRejectionError struct{ rejection error }

func (e *inconclusiveRejectionError) Error() string { return e.Unwrap().Error() }

func (e *inconclusiveRejectionError) Unwrap() error {
	return protocol.Errorf(protocol.ReasonOutcomeUnknown,
		"one copy of the submission was rejected (%v), but another is unanswered and may take effect", e.rejection)
}

// GetRejection is protocol.GetReason, except that for an outcome_unknown it returns the reason for which one copy of
// the submission was rejected, if any was. That describes the arbiter's state, and not the submission's outcome.
func GetRejection(err error) protocol.Reason {
	if inconclusive, ok := errors.AsType[*inconclusiveRejectionError](err); ok {
		err = inconclusive.rejection
	}
	return protocol.GetReason(err)
}
