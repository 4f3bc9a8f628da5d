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

// minRestoredVersion is below the BridgeState.Version that a restore sets, which is its Unix time in microseconds, and
// above any that a cluster reaches without a restore.
const minRestoredVersion = 1 << 40

// previousArbiter is the part of client.Client that reads an earlier deployment.
type previousArbiter interface {
	arbiterClient
	GetDomain(ctx context.Context) (*protocol.Domain, error)
	GetRoot(ctx context.Context, epoch protocol.Uint64) (*protocol.Root, error)
}

// NewDeploymentSource returns the releases that the earlier deployment of network pays. All its roots must be denied.
// dataDirs are those of its stopped bridges.
func NewDeploymentSource(previous previousArbiter, network config.Network, dataDirs ...string) ReleaseSource {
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
		return withStoppedRecords(domain, dataDirs, func(records stoppedRecords) error {
			payers, err := fetchPayers(ctx, previous, summary, network.GetBridgeURLs(), records)
			if err != nil {
				return err
			}
			return payers.visitSpent(ctx, previous, records, visit)
		})
	}
}

// fetchPayers fails if a bridge at urls can have paid a release that both the list and records lack.
func fetchPayers(
	ctx context.Context, previous previousArbiter, summary protocol.Summary, urls []string, records stoppedRecords,
) (*previousPayers, error) {
	domain, domainError := previous.GetDomain(ctx)
	settings, configError := previous.GetConfig(ctx)
	if err := cmp.Or(domainError, configError); err != nil {
		return nil, fmt.Errorf("read the earlier deployment: %w", err)
	}
	payers := &previousPayers{releaseCount: summary.ReleaseCount, ruleVersion: summary.RuleVersion}
	var unreachableURLs []string
	for index, status := range fetchStatuses(ctx, urls) {
		if status == nil || status.Genesis.Hash() != domain.Hash() {
			unreachableURLs = append(unreachableURLs, urls[index])
			continue
		}
		list := newReleaseSource(previous, summary.RuleVersion)
		if err := checkNothingUnlisted(ctx, urls[index], *status, list, summary.ReleaseCount); err != nil {
			return nil, err
		}
		payers.bridges = append(payers.bridges, status)
	}
	knownCount := records.countDistinctBridges(payers.bridges, settings.Parameters.Bridges)
	unknownCount := min(len(unreachableURLs), max(0, len(urls)-knownCount))
	for _, recorded := range records.headers {
		payers.bridges = append(payers.bridges, &Status{Totals: Totals{SuccessorEpoch: recorded.SuccessorEpoch}})
	}
	if unknownCount > 0 && summary.Bridge.Version >= minRestoredVersion {
		return nil, fmt.Errorf("the earlier deployment's restore can have lost releases of the bridges at %v, which "+
			"do not answer with its genesis: start each, or add --from-bridge with its own configuration file, and "+
			"with every other bridge's if one has an earlier version. If its record is lost, or if you pass one whose "+
			"key is shared or no longer listed, remove its URL from that deployment's network.toml", unreachableURLs)
	}
	payers.bridges = append(payers.bridges, make([]*Status, unknownCount)...)
	return payers, payers.checkNothingHeld()
}

// previousPayers decides which of an earlier deployment's releases its bridges pay.
type previousPayers struct {
	releaseCount, ruleVersion protocol.Uint64
	// Among the epochs of the releases so far, certifiedEpoch is the last with a certificate, and uncertifiedEpoch is
	// the first without one, or 0.
	certifiedEpoch, uncertifiedEpoch protocol.Uint64
	// bridges has nil for a bridge that does not answer.
	bridges []*Status
}

// visitSpent passes the listed releases that a bridge pays to visit, and then those that only records has.
func (p *previousPayers) visitSpent(
	ctx context.Context, previous previousArbiter, records stoppedRecords, visit func([]Release) error,
) error {
	err := newReleaseSource(previous, p.ruleVersion).visitPages(ctx, 1, p.releaseCount, func(releases []Release) error {
		p.readCertificates(ctx, previous, releases)
		credited, others, err := records.removeListed(releases)
		if err != nil {
			return err
		}
		spent, err := p.selectSpent(others)
		if err != nil {
			return err
		}
		return visit(removeProofs(append(credited, spent...)))
	})
	if err != nil {
		return err
	}
	return records.visitRemaining(visit)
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
