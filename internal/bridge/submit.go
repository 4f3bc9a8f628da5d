package bridge

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"arbiter/client"
	"arbiter/protocol"
)

// submitter sends releases and control actions to the arbiter.
type submitter struct {
	domain  *protocol.Domain
	arbiter arbiterClient
	signer  protocol.DigestSigner
	// ruleVersion is not above that of the arbiter.
	ruleVersion protocol.Uint64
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

// submitBatch adds releases to the arbiter's list, unless it has them. It needs rule version 5.
func (s submitter) submitBatch(ctx context.Context, releases []protocol.Release) error {
	return s.submitMissing(ctx, &protocol.Submission{ReleaseBatch: &protocol.ReleaseBatch{Releases: releases}})
}

// submitMissing returns the first rejection of submissions of releases, other than already_released.
func (s submitter) submitMissing(ctx context.Context, submissions ...*protocol.Submission) error {
	outcomes, err := s.submitAll(ctx, submissions...)
	for index, outcome := range outcomes {
		if outcome.Err == nil || protocol.GetReason(outcome.Err) == ReasonAlreadyReleased {
			continue
		}
		if release := submissions[index].Release; release != nil {
			return fmt.Errorf("record withdrawal %s: %w", release.WithdrawalHash, outcome.Err)
		}
		return fmt.Errorf("record a batch of withdrawals: %w", outcome.Err)
	}
	return err
}

// resubmitReleases adds earlier payments to the arbiter's list, unless it has them. One without a proof is imported.
func (s submitter) resubmitReleases(ctx context.Context, records []Release) error {
	releases := make([]protocol.Release, len(records))
	for index, record := range records {
		releases[index] = record.Release
		releases[index].Imported = record.Proof == nil
	}
	if s.ruleVersion >= protocol.RuleVersion5 {
		for batch := range splitIntoBatches(releases) {
			if err := s.submitBatch(ctx, batch); err != nil {
				return err
			}
		}
		return nil
	}
	for page := range slices.Chunk(releases, pageSize) {
		var submissions []*protocol.Submission
		for _, release := range page {
			submissions = append(submissions, newReleaseSubmission(release))
		}
		if err := s.submitMissing(ctx, submissions...); err != nil {
			return err
		}
	}
	return nil
}

// newReleaseSubmission has a random nonce. Without it a second claim would count as a retry, and also succeed.
func newReleaseSubmission(release protocol.Release) *protocol.Submission {
	release.Nonce = protocol.Uint64(rand.Uint64())
	return &protocol.Submission{Release: &release}
}
