package bridge

import (
	"cmp"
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
	GetRoot(ctx context.Context, epoch protocol.Uint64) (*protocol.Root, error)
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
			return errPaidByPortal
		case summary.Bridge.Paused && summary.Bridge.PausedBy == protocol.Address{}:
			return fmt.Errorf("the earlier deployment's list may lack paid withdrawals (%s): restore it with every "+
				"bridge's record, or resume it once its list is complete", summary.Bridge.Note)
		case !summary.Bridge.Open:
			return newIncompleteListError(domain)
		case summary.Bridge.DeniedEpoch != 1:
			return errors.New(
				"the earlier deployment can still release withdrawals: run 'arbiter bridge deny --all' on it")
		}
		if err := checkSameChain(domain, target); err != nil {
			return err
		}
		payers := previousPayers{
			releaseCount: summary.ReleaseCount, bridges: fetchStatuses(ctx, network.GetBridgeURLs()),
		}
		if err := cmp.Or(payers.checkNothingUnlisted(), payers.checkNothingHeld()); err != nil {
			return err
		}
		return newReleaseSource(previous).visitPages(ctx, 1, summary.ReleaseCount, func(releases []Release) error {
			payers.readCertificates(ctx, previous, releases)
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
	releaseCount protocol.Uint64
	// Among the epochs of the releases so far, certifiedEpoch is the last with a certificate, and uncertifiedEpoch is
	// the first without one, or 0.
	certifiedEpoch, uncertifiedEpoch protocol.Uint64
	// bridges has nil for a bridge that does not answer.
	bridges []*Status
}

// checkNothingUnlisted returns an error if a bridge has a release that a restore or a rollback has lost.
func (p *previousPayers) checkNothingUnlisted() error {
	for _, status := range p.bridges {
		if status != nil && (status.UnreplicatedCount > 0 || status.ReleaseCount > p.releaseCount+status.UnpaidCount) {
			return errors.New("a bridge of the earlier deployment has releases that its arbiter lacks: restore that " +
				"deployment with every bridge's record, or list the paid releases for --from-file")
		}
	}
	return nil
}

// checkNothingHeld returns an error if a bridge holds a release, and none is known to have credited it.
func (p *previousPayers) checkNothingHeld() (err error) {
	for _, status := range p.bridges {
		switch {
		case status == nil:
		case status.HeldCount > 0:
			err = fmt.Errorf("a bridge of the earlier deployment has not credited %d listed releases: resume that "+
				"deployment and wait for the hold. A release after epoch %d, whose hold the denial has stopped, "+
				"stays uncredited there, but another bridge can have paid it: start every bridge, or list the paid "+
				"releases for --from-file", status.HeldCount, status.ClearedEpoch)
		case status.ReleaseCount >= p.releaseCount:
			return nil
		}
	}
	return err
}

// readCertificates extends certifiedEpoch and uncertifiedEpoch to releases. A request for an uncertified root waits.
func (p *previousPayers) readCertificates(ctx context.Context, previous previousArbiter, releases []Release) {
	compareEpochs := func(first, second Release) int { return cmp.Compare(first.Epoch, second.Epoch) }
	for _, release := range slices.SortedFunc(slices.Values(releases), compareEpochs) {
		epoch := release.Epoch
		if release.Imported || epoch <= p.certifiedEpoch || (p.uncertifiedEpoch != 0 && epoch >= p.uncertifiedEpoch) {
			continue
		}
		requestContext, cancel := context.WithTimeout(ctx, statusTimeout)
		if root, err := previous.GetRoot(requestContext, epoch); err == nil && root != nil {
			p.certifiedEpoch = epoch
		} else {
			p.uncertifiedEpoch = epoch
		}
		cancel()
	}
}

// selectSpent omits the releases that no bridge will ever pay, and fails at one whose payer is undecided.
func (p *previousPayers) selectSpent(releases []Release) (spent []Release, err error) {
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
				release.WithdrawalHash, release.Epoch, p.uncertifiedEpoch)
		case declinedCount > 0:
			return nil, fmt.Errorf("%d of %d bridges leave withdrawal %s to another payer, although its root is "+
				"certified: list the paid releases for --from-file",
				declinedCount, len(p.bridges), release.WithdrawalHash)
		case release.Proof == nil && !slices.ContainsFunc(p.bridges, p.hasCreditedUnproven):
			return nil, fmt.Errorf("withdrawal %s has no proof, and no bridge of the earlier deployment reports "+
				"uncreditedCount 0: start one, or list the paid releases for --from-file", release.WithdrawalHash)
		case !p.isCredited(release):
			return nil, fmt.Errorf("no bridge of the earlier deployment shows that withdrawal %s has passed the hold "+
				"before the denial: start one that its network.toml names, or list the paid releases for --from-file",
				release.WithdrawalHash)
		}
		spent = append(spent, release)
	}
	return spent, nil
}

// isCredited reports whether a bridge has the release and its root, and holds nothing.
func (p *previousPayers) isCredited(release Release) bool {
	return slices.ContainsFunc(p.bridges, func(status *Status) bool {
		return status != nil && status.ReleaseCount >= p.releaseCount && status.Epoch >= release.Epoch &&
			status.HeldCount == 0
	})
}

func (p *previousPayers) hasCreditedUnproven(status *Status) bool {
	return status != nil && status.ReleaseCount >= p.releaseCount && status.UncreditedCount == 0
}
