package governance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"arbiter/client"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const retryInterval = 100 * time.Millisecond

// ErrRuleVersion1 means that the cluster has no governance yet.
var ErrRuleVersion1 = errors.New("governance requires rule version 2: upgrade every replica first")

// ErrMinorityControl means that a plan would pass through signers of which too few hosts are a majority.
var ErrMinorityControl = errors.New("outgoing keys and a minority of the hosts would control the intermediate set")

// Cluster is the state on which the next action builds.
type Cluster struct {
	Domain  *protocol.Domain
	Rules   protocol.Rules
	History []protocol.GovernanceRecord
	NowMs   protocol.Uint64
	Members []protocol.Member
	// NextSignerVersion is the lowest version that the voters can still sign.
	NextSignerVersion protocol.Uint64
}

// FetchCluster returns a state that includes every action that was acknowledged before the call. It derives the
// parameters from the signed actions, because a draft repeats them: a replica could otherwise add keys of its own.
func FetchCluster(ctx context.Context, arbiter *client.Client) (*Cluster, error) {
	domain, err := arbiter.GetDomain(ctx)
	if err != nil {
		return nil, err
	}
	summary, err := arbiter.GetSummary(ctx)
	if err != nil {
		return nil, err
	}
	if summary.RuleVersion < protocol.RuleVersion2 {
		return nil, ErrRuleVersion1
	}
	reported, status, localError := fetchLocalState(ctx, arbiter, summary.ConfigVersion)
	history, historyError := client.CollectItems(ctx, arbiter.GetGovernance, 0)
	if err := errors.Join(localError, historyError); err != nil {
		return nil, err
	}
	replayed, err := tournament.ReplayGovernance(domain, history, summary.NowMs)
	if err != nil {
		return nil, fmt.Errorf("a replica reports a forged history: %w", err)
	}
	replayed.RuleVersion = reported.RuleVersion
	replayed.ConfigVersion = reported.ConfigVersion
	replayed.RevokedCertificates = reported.RevokedCertificates
	replayed.AwaitsVanguards = reported.AwaitsVanguards
	removePlaceholders(&replayed)
	return &Cluster{
		Domain: domain, Rules: replayed, History: history, NowMs: summary.NowMs,
		Members: status.Members, NextSignerVersion: max(status.NextSignerVersion, 1),
	}, nil
}

// CheckAction is Rules.CheckAction for a draft. Drafts assume rule version 3: under version 2, a revocation can end
// the fallback window, and cannot keep a pending change.
func (c *Cluster) CheckAction(action *protocol.Governance) error {
	if c.Rules.RuleVersion < protocol.RuleVersion3 {
		return fmt.Errorf("the cluster is at rule version %d: upgrade its replicas first, or draft with the "+
			"arbiter command of the release that they run", c.Rules.RuleVersion)
	}
	return c.Rules.CheckAction(action)
}

// fetchLocalState repeats two local reads until they come from a member that has caught up.
func fetchLocalState(
	ctx context.Context, arbiter *client.Client, configVersion protocol.Uint64,
) (reported protocol.Config, status protocol.Status, err error) {
	err = service.WaitUntil(ctx, retryInterval, func() error {
		// A linearizable read moves the client to such a member.
		_, summaryError := arbiter.GetSummary(ctx)
		var configError, statusError error
		reported, configError = arbiter.GetConfig(ctx)
		status, statusError = arbiter.GetStatus(ctx)
		if err := errors.Join(summaryError, configError, statusError); err != nil {
			return service.MarkPermanent(err)
		}
		if !status.Ready || reported.ConfigVersion < configVersion {
			return fmt.Errorf("replica %q has not caught up", status.Name)
		}
		return nil
	})
	return reported, status, err
}

// GetFutureParameters returns the parameters that are in force once every pending change has taken effect.
func (c *Cluster) GetFutureParameters() protocol.Parameters {
	if count := len(c.Rules.PendingChanges); count > 0 {
		return c.Rules.PendingChanges[count-1].Change.Clone()
	}
	return c.Rules.Parameters.Clone()
}

// ListSigners returns the certificate addresses of the voters.
func (c *Cluster) ListSigners() (signers []protocol.Address) {
	for _, member := range c.Members {
		if member.Voter {
			signers = append(signers, member.Signer)
		}
	}
	return signers
}

// ListPausers returns the keys that have or will have the right to pause.
func (c *Cluster) ListPausers() []protocol.Address {
	current := c.Rules.Parameters
	future := c.GetFutureParameters()
	return protocol.AppendMissing(nil,
		slices.Concat(current.Monitors, current.Guardians, future.Monitors, future.Guardians)...)
}

// PlanSignerSets returns the sets that lead from the current signers to target, one voter at a time. A voter leaves
// before its successor joins, so that every majority in between is a majority of both the old and the new pins. The
// versions exceed all that were ever approved, so L1 refuses a superseded set once it has one of these.
//
// A replica has only claimed the current signers, so one that stays in an intermediate set must be in trusted, and each
// set must pass checkIntermediateSet.
func (c *Cluster) PlanSignerSets(target, trusted []protocol.Address) ([]protocol.SignerSet, error) {
	return c.planSetsFrom(c.getUnusedSignerVersion(), c.ListSigners(), target, trusted)
}

// PlanSignerSetsThrough joins the plans of two actions: the one for remaining, and the one from there to target.
func (c *Cluster) PlanSignerSetsThrough(remaining, target, trusted []protocol.Address) ([]protocol.SignerSet, error) {
	removals, err := c.PlanSignerSets(remaining, trusted)
	if err != nil {
		return nil, err
	}
	additions, err := c.planSetsFrom(c.getUnusedSignerVersion()+protocol.Uint64(len(removals)), remaining, target, nil)
	return append(removals, additions...), err
}

func (c *Cluster) planSetsFrom(
	version protocol.Uint64, signers, target, trusted []protocol.Address,
) (sets []protocol.SignerSet, err error) {
	initialCount := len(signers)
	outgoing := Subtract(signers, target)
	incoming := Subtract(target, signers)
	for ; len(outgoing)+len(incoming) > 0; version++ {
		canShrink := len(signers) >= max(initialCount, 2)
		if len(incoming) == 0 || (len(outgoing) > 0 && canShrink) {
			signers = Subtract(signers, outgoing[:1])
			outgoing = outgoing[1:]
		} else {
			signers = append(slices.Clip(signers), incoming[0])
			incoming = incoming[1:]
		}
		if unknown := Subtract(signers, slices.Concat(target, trusted)); len(unknown) > 0 {
			return nil, fmt.Errorf("a replica reports the signer %s, which no local file names", unknown[0])
		}
		if err := checkIntermediateSet(signers, target); err != nil {
			return nil, fmt.Errorf("a replica reports the signers %v: %w", c.ListSigners(), err)
		}
		sets = append(sets, protocol.SignerSet{Version: version, Signers: signers})
	}
	return sets, nil
}

// PlanApprovalWithdrawal returns the sets that supersede the last approval and keep the current signers.
func (c *Cluster) PlanApprovalWithdrawal(current []protocol.Address) ([]protocol.SignerSet, error) {
	if len(protocol.ListApprovedSigners(c.History)) == 0 {
		return nil, errors.New("--signers lists the current signers, and there is no approval to withdraw")
	}
	return []protocol.SignerSet{{Version: c.getUnusedSignerVersion(), Signers: current}}, nil
}

func (c *Cluster) getUnusedSignerVersion() protocol.Uint64 {
	version := c.NextSignerVersion
	for index := range c.History {
		for _, set := range c.History[index].SignerSets {
			version = max(version, set.Version+1)
		}
	}
	return version
}

// checkIntermediateSet refuses signers of which the outgoing keys and a minority of target are a majority. An attacker
// with one voter can move L1 to any approved set, whatever the cluster's signers really are.
func checkIntermediateSet(signers, target []protocol.Address) error {
	minorityCount := (len(target) - 1) / 2
	if len(Subtract(signers, target))+minorityCount >= protocol.Majority(len(signers)) {
		return fmt.Errorf("%w %v; if the report is true, change one voter per action with --signers",
			ErrMinorityControl, signers)
	}
	return nil
}

// CheckFirstGovernors must succeed before anything is signed or paid on the strength of Rules or History.
func (c *Cluster) CheckFirstGovernors(network config.Network) error {
	threshold := protocol.Uint64(network.GovernorThreshold)
	trusted := protocol.FirstGovernors{Governors: network.Governors, Threshold: threshold}
	if !tournament.HasTrustedFirstGovernors(c.Domain, c.History, trusted) {
		return fmt.Errorf("governors and governor_threshold in %s differ from the governance action 1 that a replica "+
			"reports; if they are absent, copy them from the workstation's configuration of a replica",
			config.NetworkFileName)
	}
	return nil
}

// Subtract returns a new list of the items that removed lacks.
func Subtract[T comparable](items, removed []T) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return slices.Contains(removed, item) })
}
