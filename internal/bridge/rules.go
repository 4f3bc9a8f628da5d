package bridge

import (
	"context"
	"fmt"
	"slices"

	"arbiter/client"
	"arbiter/protocol"
)

// minRestoreVersionGap distinguishes a restore, which sets ConfigVersion to the Unix time in microseconds, from the
// changes that a rollback undoes, each of which adds 1.
const minRestoreVersionGap = 1 << 16

// recordedRules is the part of the record with which a restore undoes no change of parameters and no revocation.
type recordedRules struct {
	protocol.Rules
	Governance []protocol.GovernanceRecord `json:"governance"`
}

// mergeRules updates r without erasing a revoked certificate. A lower ConfigVersion comes from a rollback, unless
// received has more actions, or r is from a restore that was abandoned.
func (r *recordedRules) mergeRules(received recordedRules) {
	serials := slices.Concat(r.RevokedCertificates, received.RevokedCertificates)
	isAbandoned := r.ConfigVersion >= received.ConfigVersion+minRestoreVersionGap
	if received.ConfigVersion >= r.ConfigVersion || len(received.Governance) > len(r.Governance) ||
		(isAbandoned && !slices.EqualFunc(received.Governance, r.Governance[:len(received.Governance)], isSameAction)) {
		*r = received
	}
	slices.SortFunc(serials, protocol.Hash.Cmp)
	r.RevokedCertificates = slices.Compact(serials)
}

func isSameAction(first, second protocol.GovernanceRecord) bool {
	return slices.Equal(first.Signatures, second.Signatures)
}

// hasRole reports whether the arbiter accepts releases from this bridge.
func (f *follower) hasRole() bool {
	rules := f.rules.Load()
	return rules != nil && f.signer != nil && slices.Contains(rules.Parameters.Bridges, f.signer.Address())
}

// getPageSize returns the largest page of deposits or payouts for which no replica demotes this bridge.
func (f *follower) getPageSize() protocol.Uint64 {
	if f.hasRole() {
		return protocol.MaxPageSize
	}
	return pageSize
}

// synchronizeRules reads and records the rules, unless those that it read last have configVersion.
func (f *follower) synchronizeRules(ctx context.Context, configVersion protocol.Uint64) error {
	if known := f.rules.Load(); known != nil && known.ConfigVersion == configVersion {
		return nil
	}
	received, err := f.fetchRules(ctx)
	if err != nil {
		return err
	}
	err = f.store.updateState(func(t *transaction) error {
		var recorded recordedRules
		t.getValue(tableRules.makeKey(), &recorded)
		recorded.mergeRules(received)
		t.setValue(tableRules.makeKey(), recorded)
		t.header.ConfigVersion = max(t.header.ConfigVersion, recorded.ConfigVersion)
		return nil
	})
	if err == nil {
		f.rules.Store(&received.Rules)
	}
	return err
}

// saveRestoreInputs records the end of the last freeze, and the bridge's key. The record must have every release
// of summary.
func (f *follower) saveRestoreInputs(summary protocol.Summary) error {
	return f.store.updateState(func(t *transaction) error {
		if f.signer != nil {
			t.header.Signer = f.signer.Address()
		}
		if summary.NowMs >= summary.FrozenUntilMs {
			t.header.EndedFreezeMs = summary.FrozenUntilMs
		}
		return nil
	})
}

func (f *follower) fetchRules(ctx context.Context) (recordedRules, error) {
	settings, err := f.arbiter.GetConfig(ctx)
	received := recordedRules{Rules: settings.Rules}
	if err == nil && settings.GovernanceCount > 0 {
		received.Governance, err = client.CollectItems(ctx, f.arbiter.GetGovernance, 1)
	}
	if err != nil {
		return received, fmt.Errorf("read the arbiter's rules: %w", err)
	}
	return received, nil
}
