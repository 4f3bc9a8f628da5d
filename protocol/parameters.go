package protocol

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"arbiter/internal/wire/codec"
)

// The released rule versions.
const (
	RuleVersion1 = 1
	// RuleVersion2 adds vanguards, governance, the bridge's record and the vault.
	RuleVersion2 = 2
	// RuleVersion3 lets no single key move funds or change the signers, and extends the entry cutoff to backers.
	RuleVersion3 = 3
	// RuleVersion4 makes the events of a removal independent of restarts, keeps voided convictions void after a
	// further revocation, and keeps a withdrawal valid across vault deposits.
	RuleVersion4 = 4
	// RuleVersion5 adds batches of releases and final rejections, keeps the proof of an orphaned claim, and lets a new
	// leader make up the time of its election.
	RuleVersion5 = 5
	// LatestRuleVersion is the highest version that this version applies, and that of a new deployment.
	LatestRuleVersion = RuleVersion5
)

const (
	// DefaultFallbackWindow applies if the genesis names none and its challenge window is no longer.
	DefaultFallbackWindow = 7 * 24 * time.Hour
	// MaxRoleSize is the largest number of addresses in one role.
	MaxRoleSize = 256
)

// Parameters are the values that governance can change. Holders share the slices and must not modify them.
type Parameters struct {
	WindowMs Uint64 `json:"windowMs"`
	// FallbackWindowMs is the window of a claim that no vanguard endorses. It has no effect without vanguards.
	FallbackWindowMs  Uint64 `json:"fallbackWindowMs"`
	Bond              Amount `json:"bond"`
	MaxExtraProposals Uint64 `json:"maxExtraProposals"`
	// Sequencer and Custodian are zero after their revocation. A deployment with a vault has no custodian.
	Sequencer Address `json:"sequencer"`
	Custodian Address `json:"custodian"`
	Treasury  Address `json:"treasury"`
	// GovernorThreshold is the number of governors that must sign an action. It is 0 if there are no governors.
	GovernorThreshold Uint64    `json:"governorThreshold"`
	Executors         []Address `json:"executors"`
	Vanguards         []Address `json:"vanguards"`
	Governors         []Address `json:"governors"`
	// Bridges record releases. Monitors pause the bridge. Guardians pause it, resume it and deny roots.
	Bridges   []Address `json:"bridges"`
	Monitors  []Address `json:"monitors"`
	Guardians []Address `json:"guardians"`
}

const parametersDefinition = "Parameters(uint64 windowMs,uint64 fallbackWindowMs,uint256 bond," +
	"uint64 maxExtraProposals,address sequencer,address custodian,address treasury,uint64 governorThreshold," +
	"address[] executors,address[] vanguards,address[] governors,address[] bridges,address[] monitors," +
	"address[] guardians)"

var parametersType = hashText(parametersDefinition)

type role struct {
	name      string
	addresses *[]Address
}

// listRoles returns the address lists in the order of the hash and of the binary encoding.
func (p *Parameters) listRoles() []role {
	return []role{
		{"executors", &p.Executors}, {"vanguards", &p.Vanguards}, {"governors", &p.Governors},
		{"bridges", &p.Bridges}, {"monitors", &p.Monitors}, {"guardians", &p.Guardians},
	}
}

// Window returns the challenge window.
func (p *Parameters) Window() time.Duration { return time.Duration(p.WindowMs) * time.Millisecond }

// IsVanguard reports whether a proposal by address endorses its claim.
func (p *Parameters) IsVanguard(address Address) bool { return slices.Contains(p.Vanguards, address) }

// HasAddress reports whether any field names address.
func (p *Parameters) HasAddress(address Address) bool {
	return address == p.Sequencer || address == p.Custodian || address == p.Treasury ||
		slices.ContainsFunc(p.listRoles(), func(r role) bool { return slices.Contains(*r.addresses, address) })
}

// Clone returns a copy that shares no memory with p and has no nil list.
func (p *Parameters) Clone() Parameters {
	clone := *p
	for _, r := range clone.listRoles() {
		*r.addresses = append([]Address{}, *r.addresses...)
	}
	return clone
}

// CheckSender returns an unauthorized error unless the sender has the role that the submission needs, if any.
func (p *Parameters) CheckSender(s *Submission) error {
	switch {
	case s.Seal != nil && s.Sender != p.Sequencer:
		return Errorf(ReasonUnauthorized, "sender %s is not the sequencer %s", s.Sender, p.Sequencer)
	case s.Deposit != nil && s.Sender != p.Custodian:
		return Errorf(ReasonUnauthorized, "sender %s is not the custodian %s", s.Sender, p.Custodian)
	case s.Release != nil && !s.Release.Imported && s.Release.Proof == nil:
		return checkRole(s.Sender, "a bridge", p.Bridges)
	case s.Release != nil || s.ReleaseBatch != nil || (s.BridgeControl != nil && s.BridgeControl.Action == BridgeOpen):
		return checkRole(s.Sender, "a bridge or a guardian", p.Bridges, p.Guardians)
	case s.BridgeControl != nil && s.BridgeControl.Action == BridgePause:
		return checkRole(s.Sender, "a bridge, a monitor or a guardian", p.Bridges, p.Monitors, p.Guardians)
	case s.BridgeControl != nil:
		return checkRole(s.Sender, "a guardian", p.Guardians)
	}
	return nil
}

func checkRole(sender Address, description string, roles ...[]Address) error {
	if !slices.Contains(slices.Concat(roles...), sender) {
		return Errorf(ReasonUnauthorized, "sender %s is not %s", sender, description)
	}
	return nil
}

// Validate returns an error that names the first field that a deployment with this genesis can't have.
func (p *Parameters) Validate(genesis *Genesis) error {
	hasCustodian := p.Custodian != Address{}
	switch {
	case p.WindowMs < genesis.GetMinWindowMs() || p.WindowMs > maxWindowMs:
		return fmt.Errorf("windowMs is %d, expected %d to %d", p.WindowMs, genesis.GetMinWindowMs(), maxWindowMs)
	case p.FallbackWindowMs < p.WindowMs || p.FallbackWindowMs > maxWindowMs:
		return fmt.Errorf("fallbackWindowMs is %d, expected %d (windowMs) to %d",
			p.FallbackWindowMs, p.WindowMs, maxWindowMs)
	case p.Bond.IsZero():
		return errors.New("bond must be positive")
	case p.Sequencer == Address{}:
		return errors.New("sequencer must not be the zero address")
	case genesis.Vault == nil && !hasCustodian:
		return errors.New("custodian must not be the zero address")
	case genesis.Vault != nil && hasCustodian:
		return errors.New("custodian must be the zero address in a deployment with a vault")
	case p.Treasury == Address{}:
		return errors.New("treasury must not be the zero address")
	case len(p.Executors) == 0:
		return errors.New("executors must list at least one address")
	}
	return checkThreshold(p.GovernorThreshold, p.Governors)
}

func checkThreshold(threshold Uint64, governors []Address) error {
	count := Uint64(len(governors))
	if threshold < min(1, count) || threshold > count {
		return fmt.Errorf("governorThreshold is %d, expected %d to %d, the number of governors",
			threshold, min(1, count), count)
	}
	return nil
}

// checkRoles is separate from Validate because a version 1 genesis may list any executors.
func (p *Parameters) checkRoles() error {
	for _, r := range p.listRoles() {
		if err := checkAddresses(r.name, *r.addresses); err != nil {
			return err
		}
	}
	return nil
}

func checkAddresses(field string, addresses []Address) error {
	if len(addresses) > MaxRoleSize {
		return fmt.Errorf("%s has %d entries, limit %d", field, len(addresses), MaxRoleSize)
	}
	for index, address := range addresses {
		if address == (Address{}) {
			return fmt.Errorf("%s must not list the zero address", field)
		}
		if slices.Contains(addresses[:index], address) {
			return fmt.Errorf("%s lists %#x twice", field, address[:])
		}
	}
	return nil
}

// Hash returns the EIP-712 struct hash. Equal parameters have equal hashes.
func (p *Parameters) Hash() Hash {
	words := []Hash{
		parametersType, encodeUint(p.WindowMs), encodeUint(p.FallbackWindowMs), p.Bond.Bytes(),
		encodeUint(p.MaxExtraProposals), encodeAddress(p.Sequencer), encodeAddress(p.Custodian),
		encodeAddress(p.Treasury), encodeUint(p.GovernorThreshold),
	}
	for _, r := range p.listRoles() {
		words = append(words, hashAddresses(*r.addresses))
	}
	return hashWords(words...)
}

// VisitFields defines the binary encoding, which submissions and the stored state share.
func (p *Parameters) VisitFields(c *codec.Codec) {
	codec.Uint64(c, &p.WindowMs)
	codec.Uint64(c, &p.FallbackWindowMs)
	visitAmount(c, &p.Bond)
	codec.Uint64(c, &p.MaxExtraProposals)
	c.Fixed(p.Sequencer[:])
	c.Fixed(p.Custodian[:])
	c.Fixed(p.Treasury[:])
	codec.Uint64(c, &p.GovernorThreshold)
	for _, r := range p.listRoles() {
		visitAddresses(c, r.addresses)
	}
}
