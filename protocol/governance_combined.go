package protocol

import (
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/wire/codec"
)

const (
	// MaxSignerCount is the size of the largest set of signers that the L1 contracts accept.
	MaxSignerCount = 32
	// maxSignerSetCount lets one action replace every signer of the largest set, one at a time.
	maxSignerSetCount = 2 * MaxSignerCount
	// maxSignerVersion leaves room for later versions, which must be higher.
	maxSignerVersion = 1 << 62
)

var combinedType = hashText("CombinedAction(uint64 number,RevokeKeys[] revoke,Parameters[] change," +
	"bool withoutVanguards,Signers[] signerSets,bytes32[] revokeCertificates,bytes32[] spentWithdrawals)" +
	parametersDefinition + revokeDefinition + signersDefinition)

// SignerSet is a set of the voters' certificate addresses that the governors approve, with its version.
type SignerSet struct {
	Version Uint64    `json:"version"`
	Signers []Address `json:"signers"`
}

// IsCombined reports whether the action has a form that rule version 3 introduced.
func (g *Governance) IsCombined() bool {
	hasBoth := g.Change != nil && g.Revoke != nil
	return hasBoth || g.WithoutVanguards || len(g.SignerSets)+len(g.RevokeCertificates)+len(g.SpentWithdrawals) > 0
}

// ListApprovedSigners returns the sets of the last action in history that names any. It supersedes the earlier ones.
// Its cancellation leaves no approval. Only signed fields count, so Status does not.
func ListApprovedSigners(history []GovernanceRecord) (sets []SignerSet) {
	var approvalNumber Uint64
	for index := range history {
		switch action := &history[index]; {
		case len(action.SignerSets) > 0:
			approvalNumber = action.Number
			sets = action.SignerSets
		case action.Cancel != 0 && action.Cancel == approvalNumber:
			sets = nil
		}
	}
	return sets
}

// hashCombined encodes an absent revocation or change as an empty array.
func (g *Governance) hashCombined() Hash {
	var revocations, changes, sets []Hash
	if g.Revoke != nil {
		revocations = append(revocations, g.Revoke.hashStruct(g.Number))
	}
	if g.Change != nil {
		changes = append(changes, g.Change.Hash())
	}
	for _, set := range g.SignerSets {
		sets = append(sets, set.hashStruct())
	}
	return hashWords(combinedType, encodeUint(g.Number), hashWords(revocations...), hashWords(changes...),
		encodeBool(g.WithoutVanguards), hashWords(sets...), hashWords(g.RevokeCertificates...),
		hashWords(g.SpentWithdrawals...))
}

func (s SignerSet) hashStruct() Hash {
	return hashWords(signersType, encodeUint(s.Version), hashAddresses(s.Signers))
}

func (g *Governance) validateCombined() error {
	switch {
	case g.WithoutVanguards && (g.Change == nil || len(g.Change.Vanguards) > 0):
		return errors.New("withoutVanguards requires a change that lists no vanguards")
	case len(g.RevokeCertificates) > MaxRoleSize:
		return fmt.Errorf("revokeCertificates has %d entries, limit %d", len(g.RevokeCertificates), MaxRoleSize)
	case slices.Contains(g.RevokeCertificates, Hash{}):
		return errors.New("revokeCertificates must not list the serial number 0")
	case len(g.SpentWithdrawals) > MaxRoleSize:
		return fmt.Errorf("spentWithdrawals has %d entries, limit %d", len(g.SpentWithdrawals), MaxRoleSize)
	case len(g.SignerSets) > maxSignerSetCount:
		return fmt.Errorf("signerSets has %d entries, limit %d", len(g.SignerSets), maxSignerSetCount)
	}
	if g.Change != nil && g.Revoke != nil {
		if index := slices.IndexFunc(g.Revoke.Keys, g.Change.HasAddress); index >= 0 {
			return fmt.Errorf("the change names %s, which the action revokes", g.Revoke.Keys[index])
		}
	}
	var previous Uint64
	for _, set := range g.SignerSets {
		if err := set.validate(previous); err != nil {
			return err
		}
		previous = set.Version
	}
	return nil
}

func (s SignerSet) validate(previousVersion Uint64) error {
	switch {
	case s.Version <= previousVersion || s.Version > maxSignerVersion:
		return fmt.Errorf("signerSets has version %d, expected %d to %d",
			s.Version, previousVersion+1, Uint64(maxSignerVersion))
	case len(s.Signers) == 0 || len(s.Signers) > MaxSignerCount:
		return fmt.Errorf("version %d has %d signers, expected 1 to %d", s.Version, len(s.Signers), MaxSignerCount)
	}
	return checkAddresses("signers", s.Signers)
}

func (g *Governance) visitCombinedFields(c *codec.Codec) {
	const minSignerSetSize = 8 + 4
	c.Bool(&g.WithoutVanguards)
	codec.Length(c, &g.SignerSets, minSignerSetSize)
	for index := range g.SignerSets {
		codec.Uint64(c, &g.SignerSets[index].Version)
		visitAddresses(c, &g.SignerSets[index].Signers)
	}
	// visitHashes would share memory with the input, which a pending change outlives.
	for _, hashes := range []*[]Hash{&g.RevokeCertificates, &g.SpentWithdrawals} {
		codec.Length(c, hashes, len(Hash{}))
		c.Fixed(HashesToBytes(*hashes))
	}
}
