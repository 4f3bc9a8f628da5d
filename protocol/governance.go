package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/wire/codec"
)

// Governance is an action that governors sign offline. Anyone may submit it.
// Exactly one of Change, Cancel and Revoke is set.
type Governance struct {
	// Number is one more than that of the last accepted action, so each number takes effect once.
	Number Uint64 `json:"number"`
	// Change replaces all parameters after the notice period.
	Change *Parameters `json:"change,omitempty"`
	// Cancel is the number of the pending change to cancel.
	Cancel Uint64      `json:"cancel,omitzero"`
	Revoke *Revocation `json:"revoke,omitempty"`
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

// The states of an action. Only a change is ever pending or cancelled.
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
		effect := history[index].Effect
		if effect != nil && effect.FromSequence <= sequence && effect.ConfigVersion > latest.ConfigVersion {
			latest = effect
		}
	}
	return latest.Parameters
}

var (
	governanceType = hashText("Governance(address sender,bytes32 action)")
	changeType     = hashText("ChangeParameters(uint64 number,Parameters parameters)" + parametersDefinition)
	cancelType     = hashText("CancelChange(uint64 number,uint64 changeNumber)")
	revokeType     = hashText(
		"RevokeKeys(uint64 number,address[] keys,bool compromised,address[] executors,address[] vanguards)")
)

// HashGovernance returns the digest that a governor signs.
func (d *Domain) HashGovernance(action *Governance) Hash { return d.computeDigest(action.hashAction()) }

func (g *Governance) hashAction() Hash {
	number := encodeUint(g.Number)
	switch {
	case g.Change != nil:
		return hashWords(changeType, number, g.Change.Hash())
	case g.Revoke != nil:
		return hashWords(revokeType, number, hashAddresses(g.Revoke.Keys), encodeBool(g.Revoke.Compromised),
			hashAddresses(g.Revoke.Executors), hashAddresses(g.Revoke.Vanguards))
	default:
		return hashWords(cancelType, number, encodeUint(g.Cancel))
	}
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
	switch {
	case len(g.Signatures) > MaxRoleSize:
		return fmt.Errorf("signatures has %d entries, limit %d", len(g.Signatures), MaxRoleSize)
	case g.Change != nil && g.Cancel == 0 && g.Revoke == nil:
		if len(g.Change.Governors) == 0 {
			return errors.New("governors must list at least one address")
		}
		return cmp.Or(g.Change.checkRoles(), g.Change.Validate(genesis))
	case g.Change == nil && g.Cancel == 0 && g.Revoke != nil:
		return g.Revoke.validate()
	case g.Change == nil && g.Cancel != 0 && g.Revoke == nil:
		return nil
	}
	return errors.New("expected exactly one of change, cancel and revoke")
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

// VisitFields defines the binary encoding, which submissions and the stored state share.
func (g *Governance) VisitFields(c *codec.Codec) {
	codec.Uint64(c, &g.Number)
	codec.Optional(c, &g.Change, (*Parameters).VisitFields)
	codec.Uint64(c, &g.Cancel)
	codec.Optional(c, &g.Revoke, (*Revocation).visitFields)
	codec.Length(c, &g.Signatures, len(Signature{}))
	for index := range g.Signatures {
		c.Fixed(g.Signatures[index][:])
	}
}

func (r *Revocation) visitFields(c *codec.Codec) {
	visitAddresses(c, &r.Keys)
	c.Bool(&r.Compromised)
	visitAddresses(c, &r.Executors)
	visitAddresses(c, &r.Vanguards)
}
