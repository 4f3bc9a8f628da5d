package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/wire/codec"
)

// Governance is an action that governors sign offline. Anyone may submit it.
// Cancel excludes every other part. Under rule version 2, so do Change and Revoke, and no further part exists.
type Governance struct {
	// Number is one more than that of the last accepted action, so each number takes effect once.
	Number Uint64 `json:"number"`
	// Change replaces all parameters after the notice period.
	Change *Parameters `json:"change,omitempty"`
	// Cancel is the number of the pending change to cancel.
	Cancel Uint64      `json:"cancel,omitzero"`
	Revoke *Revocation `json:"revoke,omitempty"`
	// WithoutVanguards makes a Change that lists no vanguards end the need for endorsements.
	WithoutVanguards bool `json:"withoutVanguards,omitzero"`
	// SignerSets are the only sets to which the voters may change from now on, in the order of their versions.
	SignerSets []SignerSet `json:"signerSets,omitempty"`
	// RevokeCertificates are the serial numbers of TLS certificates to revoke at once.
	RevokeCertificates []Hash `json:"revokeCertificates,omitempty"`
	// SpentWithdrawals are imported at once: another system has paid these withdrawal hashes.
	SpentWithdrawals []Hash `json:"spentWithdrawals,omitempty"`
	// Signatures are the governors' signatures over Domain.HashGovernance.
	Signatures []Signature `json:"signatures"`
}

// Revocation removes keys from every role that signs, at once and permanently.
type Revocation struct {
	Keys []Address `json:"keys"`
	// Compromised means that a key may have signed false receipts. The revocation then also orphans every pending
	// claim, forgets which claims of unresolved epochs were faulty, and stops resolution for one notice period.
	Compromised bool `json:"compromised"`
	// Executors and Vanguards are appointed at once. They require Compromised.
	Executors []Address `json:"executors"`
	Vanguards []Address `json:"vanguards"`
}

// ApplyTo returns the parameters that the revocation leaves.
func (r *Revocation) ApplyTo(current *Parameters) Parameters {
	isRevoked := func(address Address) bool { return slices.Contains(r.Keys, address) }
	result := current.Clone()
	for _, role := range result.listRoles() {
		*role.addresses = slices.DeleteFunc(*role.addresses, isRevoked)
	}
	for _, address := range []*Address{&result.Sequencer, &result.Custodian} {
		if isRevoked(*address) {
			*address = Address{}
		}
	}
	result.Executors = AppendMissing(result.Executors, r.Executors...)
	result.Vanguards = AppendMissing(result.Vanguards, r.Vanguards...)
	return result
}

// AppendMissing appends each address that list does not contain yet.
func AppendMissing(list []Address, addresses ...Address) []Address {
	for _, address := range addresses {
		if !slices.Contains(list, address) {
			list = append(list, address)
		}
	}
	return list
}

// GovernanceStatus is the state of an accepted action.
type GovernanceStatus string

// The states of an action. Only its change is ever pending or cancelled: all other parts take effect at once.
const (
	GovernancePending   GovernanceStatus = "pending"
	GovernanceApplied   GovernanceStatus = "applied"
	GovernanceCancelled GovernanceStatus = "cancelled"
)

// GovernanceRecord is an entry of the permanent list of accepted actions. It changes only while it is pending.
// The appointment of a deployment's first governors is recorded as an applied change without signatures.
type GovernanceRecord struct {
	Governance
	Status GovernanceStatus `json:"status"`
	// Sequence and TimeMs are those of the submission's Result.
	Sequence Uint64 `json:"sequence"`
	TimeMs   Uint64 `json:"timeMs"`
	// EffectiveMs is the arbiter time at which the action takes effect unless it is cancelled.
	EffectiveMs Uint64 `json:"effectiveMs"`
	// Effect is set once a change or a revocation is applied.
	Effect *GovernanceEffect `json:"effect,omitempty"`
	// RevocationEffect is the effect of the revocation in an action that also has a change.
	RevocationEffect *GovernanceEffect `json:"revocationEffect,omitempty"`
}

// GovernanceEffect describes the parameters that an action put in force.
type GovernanceEffect struct {
	Parameters Parameters `json:"parameters"`
	// FromSequence is the sequence of the first submission that follows the effect.
	FromSequence Uint64 `json:"fromSequence"`
	// ConfigVersion orders the effects, which may differ from the order of the actions.
	ConfigVersion Uint64 `json:"configVersion"`
}

// FindParametersAt returns the parameters under which the submission with a sequence was accepted.
// history is the whole list of governance records.
func (g *Genesis) FindParametersAt(history []GovernanceRecord, sequence Uint64) Parameters {
	latest := &GovernanceEffect{Parameters: g.GetInitialParameters()}
	for index := range history {
		for _, effect := range []*GovernanceEffect{history[index].RevocationEffect, history[index].Effect} {
			if effect != nil && effect.FromSequence <= sequence && effect.ConfigVersion > latest.ConfigVersion {
				latest = effect
			}
		}
	}
	return latest.Parameters
}

const revokeDefinition = "RevokeKeys(uint64 number,address[] keys,bool compromised,address[] executors," +
	"address[] vanguards)"

var (
	governanceType = hashText("Governance(address sender,bytes32 action)")
	changeType     = hashText("ChangeParameters(uint64 number,Parameters parameters)" + parametersDefinition)
	cancelType     = hashText("CancelChange(uint64 number,uint64 changeNumber)")
	revokeType     = hashText(revokeDefinition)
)

// HashGovernance returns the digest that a governor signs.
func (d *Domain) HashGovernance(action *Governance) Hash { return d.computeDigest(action.hashAction()) }

func (g *Governance) hashAction() Hash {
	number := encodeUint(g.Number)
	switch {
	case g.IsCombined():
		return g.hashCombined()
	case g.Change != nil:
		return hashWords(changeType, number, g.Change.Hash())
	case g.Revoke != nil:
		return g.Revoke.hashStruct(g.Number)
	default:
		return hashWords(cancelType, number, encodeUint(g.Cancel))
	}
}

func (r *Revocation) hashStruct(number Uint64) Hash {
	return hashWords(revokeType, encodeUint(number), hashAddresses(r.Keys), encodeBool(r.Compromised),
		hashAddresses(r.Executors), hashAddresses(r.Vanguards))
}

func (g *Governance) hashStruct(sender, _ Hash) Hash {
	return hashWords(governanceType, sender, g.hashAction())
}

func (g *Governance) checkShape(genesis *Genesis) error {
	if err := g.Validate(genesis); err != nil {
		return Errorf(ReasonMalformed, "governance action %d: %v", g.Number, err)
	}
	return nil
}

// Validate returns an error if no state of a deployment with this genesis accepts the action.
func (g *Governance) Validate(genesis *Genesis) error {
	hasOtherParts := g.Change != nil || g.Revoke != nil || g.IsCombined()
	switch {
	case len(g.Signatures) > MaxRoleSize:
		return fmt.Errorf("signatures has %d entries, limit %d", len(g.Signatures), MaxRoleSize)
	case (g.Cancel != 0) == hasOtherParts:
		return errors.New(
			"expected either cancel, or any of change, revoke, signerSets, revokeCertificates and spentWithdrawals")
	case g.Change != nil && len(g.Change.Governors) == 0:
		return errors.New("governors must list at least one address")
	}
	var changeError, revocationError error
	if g.Change != nil {
		changeError = cmp.Or(g.Change.checkRoles(), g.Change.Validate(genesis))
	}
	if g.Revoke != nil {
		revocationError = g.Revoke.validate()
	}
	return cmp.Or(changeError, revocationError, g.validateCombined())
}

func (r *Revocation) validate() error {
	err := cmp.Or(
		checkAddresses("keys", r.Keys),
		checkAddresses("executors", r.Executors),
		checkAddresses("vanguards", r.Vanguards),
	)
	if err != nil {
		return err
	}
	if len(r.Keys) == 0 {
		return errors.New("keys must list at least one address")
	}
	for _, appointed := range slices.Concat(r.Executors, r.Vanguards) {
		if !r.Compromised {
			return errors.New("only a revocation as compromised can appoint executors or vanguards")
		}
		if slices.Contains(r.Keys, appointed) {
			return fmt.Errorf("%s is both revoked and appointed", appointed)
		}
	}
	return nil
}

func (g *Governance) visitFields(c *codec.Codec) { g.VisitFields(c) }

// The bits of the byte that follows an action's number. Rule version 2 has only flagChange.
const (
	flagChange = 1 << iota
	flagCombined
)

func (g *Governance) getFlags() (flags byte) {
	if g.Change != nil {
		flags |= flagChange
	}
	if g.IsCombined() {
		flags |= flagCombined
	}
	return flags
}

// VisitFields defines the binary encoding, which submissions and the stored state share.
func (g *Governance) VisitFields(c *codec.Codec) {
	codec.Uint64(c, &g.Number)
	flags := [1]byte{g.getFlags()}
	c.Fixed(flags[:])
	if flags[0]&flagChange != 0 {
		ensureAllocated(&g.Change).VisitFields(c)
	}
	codec.Uint64(c, &g.Cancel)
	codec.Optional(c, &g.Revoke, (*Revocation).visitFields)
	codec.Length(c, &g.Signatures, len(Signature{}))
	for index := range g.Signatures {
		c.Fixed(g.Signatures[index][:])
	}
	if flags[0]&flagCombined != 0 {
		g.visitCombinedFields(c)
	}
	// A submission's bytes enter the log as they are, so an action of version 2 must have that version's encoding.
	if expected := g.getFlags(); flags[0] != expected {
		c.StopDecoding(fmt.Errorf("governance action has flags %d, expected %d", flags[0], expected))
	}
}

func (r *Revocation) visitFields(c *codec.Codec) {
	visitAddresses(c, &r.Keys)
	c.Bool(&r.Compromised)
	visitAddresses(c, &r.Executors)
	visitAddresses(c, &r.Vanguards)
}
