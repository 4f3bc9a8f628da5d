package governance

import (
	"fmt"
	"iter"
	"reflect"
	"strings"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// Parameters is the file form of protocol.Parameters. A field that the file lacks is nil or invalid, so that a deleted
// line is an error instead of an empty role.
type Parameters struct {
	Window            config.Duration `toml:"window" comment:"Challenge window of each claim."`
	FallbackWindow    config.Duration `toml:"fallback_window" comment:"Window of a claim that no vanguard endorses."`
	Bond              config.Amount   `toml:"bond" comment:"Balance that an identity needs in order to propose."`
	MaxExtraProposals *uint64         `toml:"max_extra_proposals" comment:"Proposals beyond one per epoch."`

	Sequencer protocol.Address   `toml:"sequencer" comment:"Address that seals epochs."`
	Custodian protocol.Address   `toml:"custodian" comment:"Address that reports deposits. Zero with a vault."`
	Treasury  protocol.Address   `toml:"treasury" comment:"Recipient of the rest of each forfeited balance."`
	Executors []protocol.Address `toml:"executors,multiline" comment:"Addresses whose receipts count as proofs."`
	Vanguards []protocol.Address `toml:"vanguards,multiline" comment:"Addresses whose backing endorses a claim."`
	Bridges   []protocol.Address `toml:"bridges,multiline" comment:"Addresses that record released withdrawals."`
	Monitors  []protocol.Address `toml:"monitors,multiline" comment:"Addresses that can pause the bridge."`
	Guardians []protocol.Address `toml:"guardians,multiline" comment:"Addresses that can resume it and deny roots."`
	Governors []protocol.Address `toml:"governors,multiline" comment:"Addresses that sign actions such as this one."`

	GovernorThreshold uint64 `toml:"governor_threshold" comment:"Governors that must sign an action."`
}

// NewParameters returns the file form of parameters, which shares no memory with them.
func NewParameters(parameters *protocol.Parameters) Parameters {
	p := parameters.Clone()
	return Parameters{
		Window: config.NewDurationFromMs(p.WindowMs), FallbackWindow: config.NewDurationFromMs(p.FallbackWindowMs),
		Bond: config.Amount(p.Bond), MaxExtraProposals: new(uint64(p.MaxExtraProposals)),
		Sequencer: p.Sequencer, Custodian: p.Custodian, Treasury: p.Treasury,
		Executors: p.Executors, Vanguards: p.Vanguards, Bridges: p.Bridges, Monitors: p.Monitors,
		Guardians: p.Guardians, Governors: p.Governors, GovernorThreshold: uint64(p.GovernorThreshold),
	}
}

// ToProtocol returns the wire form, or an error that names a missing key.
func (p *Parameters) ToProtocol() (protocol.Parameters, error) {
	for key, value := range p.scanFields() {
		if kind := value.Kind(); (kind == reflect.Slice || kind == reflect.Pointer) && value.IsNil() {
			return protocol.Parameters{}, fmt.Errorf("change.%s is missing: a change lists every parameter", key)
		}
	}
	return protocol.Parameters{
		WindowMs: p.Window.ToMs(), FallbackWindowMs: p.FallbackWindow.ToMs(),
		Bond: protocol.Amount(p.Bond), MaxExtraProposals: protocol.Uint64(*p.MaxExtraProposals),
		GovernorThreshold: protocol.Uint64(p.GovernorThreshold), Governors: p.Governors,
		Executors: p.Executors, Vanguards: p.Vanguards, Sequencer: p.Sequencer, Custodian: p.Custodian,
		Treasury: p.Treasury, Bridges: p.Bridges, Monitors: p.Monitors, Guardians: p.Guardians,
	}, nil
}

// scanFields yields each field with its TOML key.
func (p *Parameters) scanFields() iter.Seq2[string, reflect.Value] {
	return func(yield func(string, reflect.Value) bool) {
		for field, value := range reflect.ValueOf(p).Elem().Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			if !yield(key, value) {
				return
			}
		}
	}
}
