package protocol

import (
	"cmp"
	"iter"
	"strings"
)

// BridgeRecord is what a bridge and its custodian have taken from the arbiter. A restore makes the restored state
// agree with it. Each list is in order and has no gaps.
type BridgeRecord struct {
	GenesisHash Hash `json:"genesisHash"`
	// Roots are the accepted roots, with their certificates.
	Roots []Root `json:"roots"`
	// Checkpoints maps the claim ID of a root to its checkpoints, which link it to the previous root.
	Checkpoints map[Hash][]Hash `json:"checkpoints,omitempty"`
	// Deposits include every deposit whose Sequence is at most that of the last payout.
	Deposits []DepositRecord `json:"deposits"`
	// Payouts are the executed payouts.
	Payouts []Payout `json:"payouts"`

	// The remaining fields exist from rule version 2. Each holds the latest value that the bridge has read.
	RuleVersion         Uint64             `json:"ruleVersion,omitzero"`
	Governance          []GovernanceRecord `json:"governance,omitempty"`
	RevokedCertificates []Hash             `json:"revokedCertificates,omitempty"`
	Releases            []ReleaseRecord    `json:"releases,omitempty"`
	Bridge              BridgeState        `json:"bridge,omitzero"`
	// ReleaseStream, if set, replaces Releases, which may be too many for memory. It ends after it yields an error.
	ReleaseStream iter.Seq2[ReleaseRecord, error] `json:"-"`
	// UnlistedReleases are spent, but the arbiter's list lacked them when the bridge last read it.
	UnlistedReleases []Release `json:"unlistedReleases,omitempty"`
	// EndedFreezeMs is the last Summary.FrozenUntilMs that the bridge has seen arbiter time reach.
	EndedFreezeMs Uint64 `json:"endedFreezeMs,omitzero"`
	// FrozenUntilMs and FrozenEpoch are FrozenUntilMs and ResolvedEpoch of one Summary. A later root shows that this
	// freeze has ended.
	FrozenUntilMs Uint64 `json:"frozenUntilMs,omitzero"`
	FrozenEpoch   Uint64 `json:"frozenEpoch,omitzero"`
	// Signer is the address of the bridge's key, or zero if the record does not identify its bridge.
	Signer Address `json:"signer,omitzero"`
	// IsPartial means that the record has never had every release, so it may lack some that its own bridge has paid.
	IsPartial bool `json:"partial,omitzero"`
}

// IterateReleases yields the items of ReleaseStream, or else of Releases.
func (r *BridgeRecord) IterateReleases() iter.Seq2[ReleaseRecord, error] {
	if r.ReleaseStream != nil {
		return r.ReleaseStream
	}
	return func(yield func(ReleaseRecord, error) bool) {
		for _, release := range r.Releases {
			if !yield(release, nil) {
				return
			}
		}
	}
}

// GetLastLedgerSequence returns the highest Sequence of a deposit or a payout, or 0 if there is none.
func (r *BridgeRecord) GetLastLedgerSequence() (sequence Uint64) {
	if count := len(r.Deposits); count > 0 {
		sequence = r.Deposits[count-1].Sequence
	}
	if count := len(r.Payouts); count > 0 {
		sequence = max(sequence, r.Payouts[count-1].Sequence)
	}
	return sequence
}

// PauseForRestore returns b with a pause by no key. It replaces an earlier pause, but keeps that one's epoch and note.
func (b BridgeState) PauseForRestore(note string) BridgeState {
	suffix := "; earlier: " + cmp.Or(b.Note, "a pause without a note")
	if b.Paused && note != b.Note && !strings.HasSuffix(note, suffix) {
		note += suffix
	}
	b.Paused = true
	b.PausedBy = Address{}
	b.Note = note
	return b
}
