package protocol

import (
	"errors"
	"fmt"
)

// Reason is a stable error code. JSON-RPC carries it in error.data.reason.
type Reason string

// Final rejections: the request changed nothing.
const (
	ReasonMalformed        Reason = "malformed"
	ReasonUnauthorized     Reason = "unauthorized"
	ReasonInvalidReceipt   Reason = "invalid_receipt"
	ReasonSealOutOfOrder   Reason = "seal_out_of_order"
	ReasonDepositConflict  Reason = "deposit_conflict"
	ReasonEliminated       Reason = "eliminated"
	ReasonInsufficientBond Reason = "insufficient_bond"
	ReasonInvalidParent    Reason = "invalid_parent"
	ReasonEpochResolved    Reason = "epoch_resolved"
	ReasonEpochNotSealed   Reason = "epoch_not_sealed"
	ReasonClaimFaulty      Reason = "claim_faulty"
	ReasonAlreadyProposed  Reason = "already_proposed"
	ReasonProposalLimit    Reason = "proposal_limit"
	ReasonNoFault          Reason = "no_fault"
	ReasonClaimNotPending  Reason = "claim_not_pending"
	ReasonAlreadyProven    Reason = "already_proven"
	ReasonProposalsPending Reason = "proposals_pending"
	ReasonNoBalance        Reason = "no_balance"
	ReasonStaleVersion     Reason = "stale_version"
	// ReasonEntryClosed means that the tournament has an endorsed claim at or past its deadline.
	ReasonEntryClosed Reason = "entry_closed"
	// ReasonExpired means that arbiter time has passed the expiry in a proposal's nonce.
	ReasonExpired Reason = "expired"
	// ReasonRuleVersion means that the rule version in force does not have the submission's kind.
	ReasonRuleVersion Reason = "unsupported_rule_version"
	// ReasonOutOfOrder means that a governance action or a vault deposit does not have the next number.
	ReasonOutOfOrder       Reason = "out_of_order"
	ReasonChangeNotPending Reason = "change_not_pending"
	ReasonKeyRevoked       Reason = "key_revoked"
	ReasonTooFewGovernors  Reason = "too_few_governors"
	ReasonAlreadyReleased  Reason = "already_released"
	ReasonEpochUnresolved  Reason = "epoch_unresolved"
	ReasonRecordIncomplete Reason = "record_incomplete"
	ReasonRootDenied       Reason = "root_denied"
	ReasonBridgePaused     Reason = "bridge_paused"
	// ReasonInvalidProof means that a release does not show that the root of its epoch contains its withdrawal.
	ReasonInvalidProof Reason = "invalid_proof"
	// ReasonCursorExpired means that the events at a stream cursor are no longer retained.
	ReasonCursorExpired Reason = "cursor_expired"
)

// Transient failures: retry the same request on any replica.
const (
	ReasonOverloaded Reason = "overloaded"
	ReasonNoQuorum   Reason = "no_quorum"
	ReasonRecovering Reason = "recovering"
	// ReasonOutcomeUnknown means that the submission may have been saved.
	ReasonOutcomeUnknown Reason = "outcome_unknown"
)

// IsRetryable reports whether the same request can succeed later or on another replica.
func (r Reason) IsRetryable() bool {
	return r == ReasonOverloaded || r == ReasonNoQuorum || r == ReasonRecovering || r == ReasonOutcomeUnknown
}

// Error is a refused request: a stable code and a message that names the cause.
type Error struct {
	Reason  Reason
	Message string
}

// Errorf returns an *Error with a formatted message.
func Errorf(reason Reason, format string, args ...any) error {
	return &Error{Reason: reason, Message: fmt.Sprintf(format, args...)}
}

// WrapUnknownOutcome gives the reason outcome_unknown to an error that follows a request which can have acted. Any
// other reason would mean that it has not.
func WrapUnknownOutcome(err error, format string, args ...any) error {
	return fmt.Errorf("%w: %w", Errorf(ReasonOutcomeUnknown, format, args...), err)
}

func (e *Error) Error() string { return string(e.Reason) + ": " + e.Message }

// GetReason returns the code of the *Error that err wraps, or "" if there is none.
func GetReason(err error) Reason {
	if protocolError, ok := errors.AsType[*Error](err); ok {
		return protocolError.Reason
	}
	return ""
}
