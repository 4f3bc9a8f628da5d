package governance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"arbiter/client"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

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
// parameters from the signed actions, because a draft repeats them: a replica that lies could otherwise add its own keys.
func FetchCluster(ctx context.Context, arbiter *client.Client) (*Cluster, error) {
	domain, err := arbiter.GetDomain(ctx)
	if err != nil {
		return nil, err
	}
	// arbiter_getConfig and arbiter_getStatus are local reads, so a linearizable one goes first.
	summary, err := arbiter.GetSummary(ctx)
	if err != nil {
		return nil, err
	}
	if summary.RuleVersion < protocol.RuleVersion2 {
		return nil, errors.New("governance requires rule version 2: upgrade every replica first")
	}
	reported, configError := arbiter.GetConfig(ctx)
	status, statusError := arbiter.GetStatus(ctx)
	history, historyError := client.CollectItems(ctx, arbiter.GetGovernance, 0)
	if err := errors.Join(configError, statusError, historyError); err != nil {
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
	return &Cluster{
		Domain: domain, Rules: replayed, History: history, NowMs: summary.NowMs,
		Members: status.Members, NextSignerVersion: max(status.NextSignerVersion, 1),
	}, nil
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

// PlanSignerSets returns the sets that lead from the current signers to target, one voter at a time. A voter leaves
// before its successor joins, so that every majority in between is a majority of both the old and the new pins. The
// versions exceed all that were ever approved, so L1 refuses a superseded set once it has one of these.
//
// A replica has only claimed the current signers, so one that stays in an intermediate set must be in trusted.
func (c *Cluster) PlanSignerSets(target, trusted []protocol.Address) (sets []protocol.SignerSet, err error) {
	version := c.NextSignerVersion
	for index := range c.History {
		for _, set := range c.History[index].SignerSets {
			version = max(version, set.Version+1)
		}
	}
	signers := c.ListSigners()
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
		sets = append(sets, protocol.SignerSet{Version: version, Signers: signers})
	}
	return sets, nil
}

// Subtract returns a new list of the items that removed lacks.
func Subtract[T comparable](items, removed []T) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return slices.Contains(removed, item) })
}
