package protocol

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"arbiter/internal/wire/codec"
)

// Release is an order to pay a withdrawal. Each withdrawal hash is accepted once.
type Release struct {
	WithdrawalHash Hash `json:"withdrawalHash"`
	// Epoch is the resolved epoch whose root proves the withdrawal.
	Epoch  Uint64  `json:"epoch"`
	Target Address `json:"target"`
	Value  Amount  `json:"value"`
	// Imported only marks the hash as spent: an earlier system has paid the withdrawal, so no payer may. It is accepted
	// whatever the epoch, the pause and the denial are, but from rule version 3 only until BridgeState.Open is set.
	Imported bool `json:"imported"`
	// Nonce tells two attempts apart. With equal nonces the second attempt is a retry, and gets the first one's result.
	Nonce Uint64 `json:"nonce"`
	// Proof is set in exactly those releases of rule version 3 that are not imported. WithdrawalHash and Epoch
	// authenticate it, so neither the signature nor the hash chain covers it.
	Proof *ReleaseProof `json:"proof,omitempty"`
}

// ReleaseRecord is an entry of the permanent, gap-free list of releases, numbered from 1.
type ReleaseRecord struct {
	Number Uint64 `json:"number"`
	Release
}

// WithoutProof returns a copy that == can compare.
func (r ReleaseRecord) WithoutProof() ReleaseRecord {
	r.Proof = nil
	return r
}

// ChainRelease extends the hash chain of the releases, which starts at zero.
// It returns keccak256(abi.encode(previous, withdrawalHash, epoch, target, value)).
func ChainRelease(previous Hash, release Release) Hash {
	return hashWords(previous, release.WithdrawalHash, encodeUint(release.Epoch), encodeAddress(release.Target),
		release.Value.Bytes())
}

// BridgeAction is what a BridgeControl does.
type BridgeAction string

// The bridge actions.
const (
	BridgePause  BridgeAction = "pause"
	BridgeResume BridgeAction = "resume"
	// BridgeDeny permanently refuses releases against a resolved epoch and all later ones.
	BridgeDeny BridgeAction = "deny"
	// BridgeOpen declares that every earlier release has been imported.
	BridgeOpen BridgeAction = "open"
)

// MaxNoteSize is the largest length of BridgeControl.Note in bytes.
const MaxNoteSize = 512

// BridgeControl pauses or resumes releases, or denies a root.
type BridgeControl struct {
	Action BridgeAction `json:"action"`
	// Version must equal BridgeState.Version, so that the submission can't be replayed later.
	Version Uint64 `json:"version"`
	// Epoch is the first denied epoch, or optionally the epoch whose root caused a pause. It is 0 otherwise.
	Epoch Uint64 `json:"epoch"`
	// Note is one line of text for operators.
	Note string `json:"note"`
}

// BridgeState is the result of the accepted BridgeControl submissions.
type BridgeState struct {
	// Version rises with each of them.
	Version Uint64 `json:"version"`
	// Open is false in an upgraded or anchored deployment until its earlier releases have been imported.
	Open   bool `json:"open"`
	Paused bool `json:"paused"`
	// PausedBy, PausedEpoch and Note are those of the submission that began the current pause.
	PausedBy    Address `json:"pausedBy,omitzero"`
	PausedEpoch Uint64  `json:"pausedEpoch,omitzero"`
	Note        string  `json:"note,omitzero"`
	// DeniedEpoch is the first denied epoch, or 0 if none is denied.
	DeniedEpoch Uint64 `json:"deniedEpoch"`
}

// Merge returns b with the pause, the denial and the opening of other added. A pause that b has keeps its cause.
func (b BridgeState) Merge(other BridgeState) BridgeState {
	b.Open = b.Open || other.Open
	if other.Paused && !b.Paused {
		b.Paused = true
		b.PausedBy = other.PausedBy
		b.PausedEpoch = other.PausedEpoch
		b.Note = other.Note
	}
	if other.DeniedEpoch != 0 && (b.DeniedEpoch == 0 || other.DeniedEpoch < b.DeniedEpoch) {
		b.DeniedEpoch = other.DeniedEpoch
	}
	return b
}

// IsDenied reports whether a guardian has denied the root of epoch.
func (b BridgeState) IsDenied(epoch Uint64) bool { return b.DeniedEpoch != 0 && epoch >= b.DeniedEpoch }

// CheckRelease returns the reason for which no withdrawal may be released against epoch now, or nil.
func (b BridgeState) CheckRelease(epoch Uint64) error {
	switch {
	case !b.Open:
		return Errorf(ReasonRecordIncomplete, "the earlier releases have not been imported yet")
	case b.IsDenied(epoch):
		return Errorf(ReasonRootDenied, "a guardian has denied the roots from epoch %d on", b.DeniedEpoch)
	case b.Paused:
		return Errorf(ReasonBridgePaused, "the bridge is paused until a guardian resumes it")
	}
	return nil
}

const releaseDefinition = "Release(address sender,bytes32 withdrawalHash,uint64 epoch,address target," +
	"uint256 value,bool imported,uint64 nonce)"

var (
	releaseType       = hashText(releaseDefinition)
	bridgeControlType = hashText("BridgeControl(address sender,string action,uint64 version,uint64 epoch,string note)")
)

func (r *Release) checkShape(*Genesis) error {
	if r.Proof == nil {
		return nil
	}
	if r.Imported {
		return Errorf(ReasonMalformed, "an imported release must not have a proof")
	}
	if declared := r.Proof.Withdrawal.DeclaredHash; declared != (Hash{}) && declared != r.WithdrawalHash {
		return Errorf(ReasonMalformed, "the proof has withdrawalHash %s, expected %s", declared, r.WithdrawalHash)
	}
	return r.Proof.checkShape()
}

func (r *Release) hashStruct(sender, _ Hash) Hash {
	return hashWords(releaseType, sender, r.WithdrawalHash, encodeUint(r.Epoch), encodeAddress(r.Target),
		r.Value.Bytes(), encodeBool(r.Imported), encodeUint(r.Nonce))
}

func (r *Release) visitFields(c *codec.Codec) {
	c.Fixed(r.WithdrawalHash[:])
	codec.Uint64(c, &r.Epoch)
	c.Fixed(r.Target[:])
	visitAmount(c, &r.Value)
	c.Bool(&r.Imported)
	codec.Uint64(c, &r.Nonce)
	// Without a proof, the encoding is that of rule version 2.
	if r.Proof != nil || (c.IsDecoding() && c.HasRemaining()) {
		ensureAllocated(&r.Proof).VisitFields(c)
	}
}

func (b *BridgeControl) checkShape(*Genesis) error {
	switch {
	case !slices.Contains([]BridgeAction{BridgePause, BridgeResume, BridgeDeny, BridgeOpen}, b.Action):
		return Errorf(ReasonMalformed, "action is %.20q, expected pause, resume, deny or open", b.Action)
	case b.Action == BridgeDeny && b.Epoch == 0:
		return Errorf(ReasonMalformed, "epoch must be positive for deny")
	case (b.Action == BridgeResume || b.Action == BridgeOpen) && b.Epoch != 0:
		return Errorf(ReasonMalformed, "epoch is %d, expected 0 for %s", b.Epoch, b.Action)
	case len(b.Note) > MaxNoteSize:
		return Errorf(ReasonMalformed, "note has %d bytes, limit %d", len(b.Note), MaxNoteSize)
	case !utf8.ValidString(b.Note) || strings.ContainsFunc(b.Note, unicode.IsControl):
		return Errorf(ReasonMalformed, "note must be UTF-8 text without control characters")
	}
	return nil
}

func (b *BridgeControl) hashStruct(sender, _ Hash) Hash {
	return hashWords(bridgeControlType, sender, hashText(string(b.Action)), encodeUint(b.Version),
		encodeUint(b.Epoch), hashText(b.Note))
}

func (b *BridgeControl) visitFields(c *codec.Codec) {
	codec.String(c, &b.Action)
	codec.Uint64(c, &b.Version)
	codec.Uint64(c, &b.Epoch)
	codec.String(c, &b.Note)
}
