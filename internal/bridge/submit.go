package bridge

import (
	"context"
	"fmt"
	"math/rand/v2"

	"arbiter/client"
	"arbiter/protocol"
)

// submitter sends releases and control actions to the arbiter.
type submitter struct {
	domain  *protocol.Domain
	arbiter arbiterClient
	signer  protocol.DigestSigner
}

func (s submitter) submitAll(ctx context.Context, submissions ...*protocol.Submission) ([]client.Outcome, error) {
	if err := s.domain.SignAll(ctx, s.signer, submissions...); err != nil {
		return nil, err
	}
	return s.arbiter.SubmitAll(ctx, submissions), nil
}

func (s submitter) submitRelease(ctx context.Context, release protocol.Release) error {
	outcomes, err := s.submitAll(ctx, newReleaseSubmission(release))
	if err != nil {
		return err
	}
	return outcomes[0].Err
}

// openList declares that the arbiter's list has every earlier release.
func (s submitter) openList(ctx context.Context) error {
	if err := s.arbiter.ControlBridge(ctx, s.signer, protocol.BridgeControl{Action: protocol.BridgeOpen}); err != nil {
		return fmt.Errorf("open the arbiter's list of releases: %w", err)
	}
	return nil
}

// resubmitReleases adds earlier payments to the arbiter's list, unless it has them. One without a proof is imported.
func (s submitter) resubmitReleases(ctx context.Context, releases []Release) error {
	var submissions []*protocol.Submission
	for _, release := range releases {
		release.Imported = release.Proof == nil
		submissions = append(submissions, newReleaseSubmission(release.Release))
	}
	outcomes, err := s.submitAll(ctx, submissions...)
	for index, outcome := range outcomes {
		if outcome.Err != nil && protocol.GetReason(outcome.Err) != ReasonAlreadyReleased {
			return fmt.Errorf("record withdrawal %s: %w", releases[index].WithdrawalHash, outcome.Err)
		}
	}
	return err
}

// newReleaseSubmission has a random nonce. Without it a second claim would count as a retry, and also succeed.
func newReleaseSubmission(release protocol.Release) *protocol.Submission {
	release.Nonce = protocol.Uint64(rand.Uint64())
	return &protocol.Submission{Release: &release}
}
