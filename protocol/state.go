package protocol

// MaxPageSize is the largest number of items that a paged query returns.
const MaxPageSize = 1000

// Page is part of an ordered list.
type Page[T any] struct {
	Items []T `json:"items"`
	// Next is the cursor of the following page, or nil at the end of the list.
	Next *Uint64 `json:"next"`
}

// Result is the effect of an accepted submission. A retry returns the same value.
type Result struct {
	ID     Hash    `json:"id"`
	Kind   Kind    `json:"kind"`
	Sender Address `json:"sender"`
	// Sequence numbers the accepted submissions from 1, in the order in which they took effect.
	Sequence Uint64 `json:"sequence"`
	// TimeMs is the arbiter time at which the submission took effect.
	TimeMs Uint64 `json:"timeMs"`
	// Epoch is set for a seal, a proposal and a proof.
	Epoch Uint64 `json:"epoch,omitzero"`
	// ClaimID is set for a proposal and a validity proof, and DeadlineMs for a proposal.
	ClaimID    Hash   `json:"claimId,omitzero"`
	DeadlineMs Uint64 `json:"deadlineMs,omitzero"`
	// ConvictedCount and EliminatedCount are set for a proof.
	ConvictedCount  Uint64 `json:"convictedCount,omitzero"`
	EliminatedCount Uint64 `json:"eliminatedCount,omitzero"`
	// Amount is set for a deposit and a withdrawal.
	Amount Amount `json:"amount,omitzero"`
	// Number is the number of a release or a governance action, or BridgeState.Version after a bridge control.
	Number Uint64 `json:"number,omitzero"`
	// ReleasedCount is the number of releases that a batch has appended. Number is that of the last.
	ReleasedCount Uint64 `json:"releasedCount,omitzero"`
	// EffectiveMs is set for a governance action.
	EffectiveMs Uint64 `json:"effectiveMs,omitzero"`
}

// ClaimStatus is the state of a claim.
type ClaimStatus string

// The claim states.
const (
	StatusPending   ClaimStatus = "pending"
	StatusResolved  ClaimStatus = "resolved"
	StatusFaulty    ClaimStatus = "faulty"
	StatusCancelled ClaimStatus = "cancelled"
	StatusOrphaned  ClaimStatus = "orphaned"
)

// MaxListedBackers is the largest length of Claim.Backers. arbiter_getBackers pages through all of them.
const MaxListedBackers = 16

// Claim describes a claim without its checkpoints.
type Claim struct {
	ID         Hash        `json:"id"`
	Parent     Hash        `json:"parent"`
	Epoch      Uint64      `json:"epoch"`
	Root       Hash        `json:"root"`
	Status     ClaimStatus `json:"status"`
	Proven     bool        `json:"proven"`
	DeadlineMs Uint64      `json:"deadlineMs"`
	// Endorsed is set once a vanguard backs the claim.
	Endorsed bool `json:"endorsed"`
	// FallbackDeadlineMs applies instead of DeadlineMs while the claim is neither endorsed nor proven. The two are
	// equal for a claim that was created without vanguards. It is 0 under rule version 1.
	FallbackDeadlineMs Uint64 `json:"fallbackDeadlineMs"`
	// BackerCount and Backers are set while the claim is pending.
	BackerCount Uint64    `json:"backerCount"`
	Backers     []Address `json:"backers"`
}

// NeedsEndorsement reports whether the claim can't resolve at DeadlineMs without an endorsement or a validity proof.
func (c *Claim) NeedsEndorsement() bool {
	return c.Status == StatusPending && !c.Endorsed && !c.Proven && c.FallbackDeadlineMs > c.DeadlineMs
}

// Tournament summarizes the pending children of one claim.
type Tournament struct {
	Parent Hash `json:"parent"`
	// Epoch is the epoch of the children.
	Epoch      Uint64 `json:"epoch"`
	ClaimCount Uint64 `json:"claimCount"`
	// Claims holds the oldest children, at most MaxListedClaims.
	Claims []Claim `json:"claims"`
}

// MaxListedClaims is the largest length of Tournament.Claims and Epoch.Claims.
const MaxListedClaims = 4

// EpochState is the progress of an epoch toward resolution.
type EpochState string

// The epoch states.
const (
	EpochUnsealed EpochState = "unsealed"
	// EpochSealed has no pending claim.
	EpochSealed EpochState = "sealed"
	// EpochPending has one pending claim, as has every unresolved epoch before it.
	EpochPending EpochState = "pending"
	// EpochDisputed has several pending claims.
	EpochDisputed EpochState = "disputed"
	// EpochBlocked has one pending claim and follows a disputed epoch.
	EpochBlocked  EpochState = "blocked"
	EpochResolved EpochState = "resolved"
)

// Epoch describes one epoch.
type Epoch struct {
	Epoch Uint64     `json:"epoch"`
	State EpochState `json:"state"`
	// L2BlockNumber is the epoch's last block.
	L2BlockNumber Uint64 `json:"l2BlockNumber"`
	InputsRoot    *Hash  `json:"inputsRoot"`
	// Root is set once the epoch has resolved.
	Root *Hash `json:"root"`
	// TimeLeftMs is the arbiter time until the epoch resolves if nobody disputes it. It is set in state pending.
	TimeLeftMs *Uint64 `json:"timeLeftMs"`
	// AwaitsEndorsement is set in state pending if the claim of this epoch or of an earlier one needs an endorsement.
	// TimeLeftMs then counts to a fallback deadline.
	AwaitsEndorsement bool `json:"awaitsEndorsement"`
	// ClaimCount counts the pending claims, and Claims holds the oldest, at most MaxListedClaims.
	ClaimCount Uint64  `json:"claimCount"`
	Claims     []Claim `json:"claims"`
}

// Summary is a consistent view of the replicated counters.
type Summary struct {
	NowMs             Uint64 `json:"nowMs"`
	SealedEpoch       Uint64 `json:"sealedEpoch"`
	ResolvedEpoch     Uint64 `json:"resolvedEpoch"`
	ResolvedClaimID   Hash   `json:"resolvedClaimId"`
	ResolvedRoot      Hash   `json:"resolvedRoot"`
	PendingClaimCount Uint64 `json:"pendingClaimCount"`
	// The lists of events, submissions, deposits and payouts are numbered from 1, so each count is the last number.
	EventCount      Uint64 `json:"eventCount"`
	SubmissionCount Uint64 `json:"submissionCount"`
	DepositCount    Uint64 `json:"depositCount"`
	PayoutCount     Uint64 `json:"payoutCount"`
	Ledger          Ledger `json:"ledger"`

	// RuleVersion is 0 in the reply of a replica that knows only rule version 1.
	RuleVersion Uint64 `json:"ruleVersion"`
	// ConfigVersion changes whenever Rules do.
	ConfigVersion      Uint64 `json:"configVersion"`
	GovernanceCount    Uint64 `json:"governanceCount"`
	PendingChangeCount Uint64 `json:"pendingChangeCount"`
	// FrozenUntilMs is the arbiter time before which nothing resolves, after a revocation as compromised.
	FrozenUntilMs Uint64      `json:"frozenUntilMs"`
	ReleaseCount  Uint64      `json:"releaseCount"`
	Bridge        BridgeState `json:"bridge"`
	// The heads of the hash chains over the whole lists are zero under rule version 1.
	DepositHash Hash `json:"depositHash,omitzero"`
	PayoutHash  Hash `json:"payoutHash,omitzero"`
	ReleaseHash Hash `json:"releaseHash,omitzero"`
}

// IsWaitingForTime reports whether a window or a notice period is running, so that the leader must advance time.
func (s *Summary) IsWaitingForTime() bool {
	return s.PendingClaimCount > 0 || s.PendingChangeCount > 0 || s.NowMs < s.FrozenUntilMs
}
