package governance

import (
	"context"
	"errors"
	"fmt"

	"arbiter/client"
	"arbiter/protocol"
)

// SubmitFiles returns the record of the action whose signed copies are at paths, once it has been accepted.
func SubmitFiles(
	ctx context.Context, arbiter *client.Client, sender protocol.DigestSigner, paths []string,
) (*protocol.GovernanceRecord, error) {
	domain, err := arbiter.GetDomain(ctx)
	if err != nil {
		return nil, err
	}
	action, err := LoadCopies(paths, domain)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		if err := CheckPreviousAction(ctx, arbiter, domain, path); err != nil {
			return nil, err
		}
	}
	// An earlier run may have submitted the action from another sender, so the history decides the outcome.
	_, submitError := arbiter.SignAndSubmit(ctx, sender, &protocol.Submission{Governance: action})
	page, err := arbiter.GetGovernance(ctx, action.Number, 1)
	if err != nil && submitError == nil {
		err = protocol.WrapUnknownOutcome(err, "action %d was accepted, but reading its record failed", action.Number)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; it is safe to run the command again", errors.Join(submitError, err))
	}
	if len(page.Items) == 0 && protocol.GetReason(submitError) == protocol.ReasonOutcomeUnknown {
		return nil, fmt.Errorf("action %d may still be accepted: %w; it is safe to run the command again",
			action.Number, submitError)
	}
	if len(page.Items) == 0 || domain.HashGovernance(&page.Items[0].Governance) != domain.HashGovernance(action) {
		return nil, fmt.Errorf("action %d was not accepted: %w", action.Number, submitError)
	}
	return &page.Items[0], nil
}
