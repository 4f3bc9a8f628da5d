package bridge

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"arbiter/client"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

// minRestoreVersionGap distinguishes a restore, which sets ConfigVersion to the Unix time in microseconds, from the
// changes that a rollback undoes, each of which adds 1.
const minRestoreVersionGap = 1 << 16

const revocationCheckInterval = 5 * time.Second

// recordedRules is the part of the record with which a restore undoes no change of parameters and no revocation.
type recordedRules struct {
	protocol.Rules
	Governance []protocol.GovernanceRecord `json:"governance"`
	// UnconfirmedSerials is the part of RevokedCertificates on which no majority of the replicas has agreed.
	UnconfirmedSerials []protocol.Hash `json:"unconfirmedSerials,omitempty"`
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

// confirmRevocations moves the unconfirmed serial numbers of recorded to received, and removes those that a majority
// contradicts. It returns the ones that remain unconfirmed.
func (f *follower) confirmRevocations(ctx context.Context, recorded, received *recordedRules) []protocol.Hash {
	recorded.RevokedCertificates = subtractSerials(recorded.RevokedCertificates, recorded.UnconfirmedSerials)
	candidates := slices.Concat(received.RevokedCertificates, recorded.UnconfirmedSerials)
	serials := connect.ConfirmSerials(ctx, f.replicas, subtractSerials(candidates, recorded.RevokedCertificates))
	received.RevokedCertificates = slices.Concat(serials.Confirmed, serials.Unconfirmed)
	return serials.Unconfirmed
}

// subtractSerials returns the distinct serials that excluded lacks.
func subtractSerials(serials, excluded []protocol.Hash) []protocol.Hash {
	distinct := slices.Compact(slices.SortedFunc(slices.Values(serials), protocol.Hash.Cmp))
	return slices.DeleteFunc(distinct, func(serial protocol.Hash) bool { return slices.Contains(excluded, serial) })
}

// synchronizeRules reads and records the rules if configVersion is new, or an unconfirmed revocation is due.
func (f *follower) synchronizeRules(ctx context.Context, configVersion protocol.Uint64) error {
	isCheckDue := !f.nextRevocationCheck.IsZero() && time.Now().After(f.nextRevocationCheck)
	if known := f.rules.Load(); known != nil && known.ConfigVersion == configVersion && !isCheckDue {
		return nil
	}
	received, err := f.fetchRules(ctx)
	if err != nil {
		return err
	}
	recorded, err := readValue[recordedRules](f.store, tableRules.makeKey())
	if err != nil {
		return err
	}
	recorded = cmp.Or(recorded, new(recordedRules))
	unconfirmed := f.confirmRevocations(ctx, recorded, &received)
	recorded.mergeRules(received)
	recorded.UnconfirmedSerials = unconfirmed
	err = f.store.updateState(func(t *transaction) error {
		t.setValue(tableRules.makeKey(), recorded)
		t.header.ConfigVersion = max(t.header.ConfigVersion, recorded.ConfigVersion)
		return nil
	})
	if err != nil {
		return err
	}
	f.rules.Store(&received.Rules)
	f.nextRevocationCheck = time.Time{}
	if len(unconfirmed) > 0 {
		f.nextRevocationCheck = time.Now().Add(revocationCheckInterval)
	}
	return nil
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
