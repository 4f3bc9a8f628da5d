package bridge

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// previousArbiter is the part of client.Client that reads an earlier deployment.
type previousArbiter interface {
	arbiterClient
	GetDomain(ctx context.Context) (*protocol.Domain, error)
	GetRecentRoot(ctx context.Context) (protocol.Root, error)
}

// NewDeploymentSource returns the releases that the earlier deployment of network pays. All its roots must be denied.
func NewDeploymentSource(previous previousArbiter, network config.Network) ReleaseSource {
	return func(ctx context.Context, target *protocol.Domain, visit func([]Release) error) error {
		domain, err := previous.GetDomain(ctx)
		if err != nil {
			return fmt.Errorf("connect to the earlier deployment: %w", err)
		}
		summary, err := previous.GetSummary(ctx)
		switch {
		case err != nil:
			return fmt.Errorf("read the earlier deployment: %w", err)
		case domain.Vault != nil, network.Portal != protocol.Address{}:
			return errors.New("the earlier deployment pays through a portal, so its list lacks the paid withdrawals")
		case !summary.Bridge.Open:
			return newIncompleteListError(domain)
		case summary.Bridge.DeniedEpoch != 1:
			return errors.New(
				"the earlier deployment can still release withdrawals: run 'arbiter bridge deny --all' on it")
		}
		if err := checkSameChain(domain, target); err != nil || summary.ReleaseCount == 0 {
			return err
		}
		payers := previousPayers{
			releaseCount: summary.ReleaseCount, bridges: fetchStatuses(ctx, network.GetBridgeURLs()),
		}
		certified, err := previous.GetRecentRoot(ctx)
		if err != nil {
			return fmt.Errorf("read the last certified root of the earlier deployment: %w", err)
		}
		payers.certifiedEpoch = certified.Epoch
		return newReleaseSource(previous).visitPages(ctx, 1, summary.ReleaseCount, func(releases []Release) error {
			spent, err := payers.selectSpent(releases)
			if err != nil {
				return err
			}
			return visit(removeProofs(spent))
		})
	}
}

// previousPayers decides which of an earlier deployment's releases its bridges pay.
type previousPayers struct {
	releaseCount, certifiedEpoch protocol.Uint64
	// bridges has nil for a bridge that does not answer.
	bridges []*Status
}

// selectSpent omits the releases that no bridge will ever pay, and fails at one whose payer is undecided.
func (p previousPayers) selectSpent(releases []Release) (spent []Release, err error) {
	for _, release := range releases {
		declinedCount := 0
		for _, status := range p.bridges {
			if status != nil && status.hasOtherPayer(release.Epoch) {
				declinedCount++
			}
		}
		isCertified := release.Epoch <= p.certifiedEpoch
		switch {
		case release.Imported:
		case !isCertified && declinedCount > 0 && declinedCount == len(p.bridges):
			continue
		case !isCertified:
			return nil, fmt.Errorf("withdrawal %s is unpaid until the root of epoch %d has a certificate: wait for "+
				"that, or start every bridge of the earlier deployment with successor_epoch = %d",
				release.WithdrawalHash, release.Epoch, p.certifiedEpoch+1)
		case declinedCount > 0:
			return nil, fmt.Errorf("%d of %d bridges leave withdrawal %s to another payer, although its root is "+
				"certified: list the paid releases for --from-file",
				declinedCount, len(p.bridges), release.WithdrawalHash)
		case release.Proof == nil && !slices.ContainsFunc(p.bridges, p.hasCreditedUnproven):
			return nil, fmt.Errorf("withdrawal %s has no proof, and no bridge of the earlier deployment reports "+
				"uncreditedCount 0: start one, or list the paid releases for --from-file", release.WithdrawalHash)
		}
		spent = append(spent, release)
	}
	return spent, nil
}

func (p previousPayers) hasCreditedUnproven(status *Status) bool {
	return status != nil && status.ReleaseCount >= p.releaseCount && status.UncreditedCount == 0
}
