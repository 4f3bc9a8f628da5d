package config

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"arbiter/protocol"
)

var upperCaseLetter = regexp.MustCompile(`[A-Z]`)

// Genesis is the file form of protocol.Genesis: decimal numbers, and amounts and durations with units.
type Genesis struct {
	ChainID            uint64             `toml:"chain_id" comment:"Chain ID of the rollup."`
	GenesisRoot        protocol.Hash      `toml:"genesis_root" comment:"Output root of anchor_block, or of L2 block 0."`
	BlocksPerEpoch     uint64             `toml:"blocks_per_epoch" comment:"L2 blocks that one resolved root covers."`
	BlocksPerSegment   uint64             `toml:"blocks_per_segment" comment:"L2 blocks that one proof covers. It divides blocks_per_epoch."`
	Window             Duration           `toml:"window" comment:"Challenge window of each claim."`
	Bond               Amount             `toml:"bond" comment:"Balance that an identity needs in order to propose."`
	ProverSharePercent uint64             `toml:"prover_share_percent" comment:"Part of a forfeited balance that the prover receives. The treasury receives the rest."`
	MaxExtraProposals  uint64             `toml:"max_extra_proposals" comment:"Pending proposals that an identity may have beyond its first in each epoch."`
	Sequencer          protocol.Address   `toml:"sequencer" comment:"Address that seals epochs."`
	Custodian          protocol.Address   `toml:"custodian" comment:"Address that reports deposits and executes payouts."`
	Treasury           protocol.Address   `toml:"treasury" comment:"Recipient of the rest of each forfeited balance."`
	Executors          []protocol.Address `toml:"executors" comment:"Addresses whose receipts count as proofs."`

	// A genesis of rule version 1 has none of the following.

	RuleVersion uint64 `toml:"rule_version,omitempty" comment:"Initial version of the tournament's rules."`
	AnchorBlock uint64 `toml:"anchor_block,omitempty" comment:"L2 block after which the first epoch starts."`

	NoticePeriod   Duration `toml:"notice_period,omitempty" comment:"Time before a parameter change takes effect."`
	MinWindow      Duration `toml:"min_window,omitempty" comment:"Shortest window that the governors can set."`
	FallbackWindow Duration `toml:"fallback_window,omitempty" comment:"Window of a claim that no vanguard endorses."`

	GovernorThreshold uint64 `toml:"governor_threshold,omitempty" comment:"Governors that must sign a change."`

	Governors []protocol.Address `toml:"governors,omitempty" comment:"Addresses that sign parameter changes."`
	Vanguards []protocol.Address `toml:"vanguards,omitempty" comment:"Addresses whose backing endorses a claim."`
	Bridges   []protocol.Address `toml:"bridges,omitempty" comment:"Addresses that record released withdrawals."`
	Monitors  []protocol.Address `toml:"monitors,omitempty" comment:"Addresses that can pause the bridge."`
	Guardians []protocol.Address `toml:"guardians,omitempty" comment:"Addresses that can also resume it and deny roots."`

	Vault *Vault `toml:"vault,omitempty" comment:"L1 contract that holds the bonds instead of a custodian."`
}

// Vault is the file form of protocol.Vault.
type Vault struct {
	L1ChainID uint64           `toml:"l1_chain_id" comment:"Chain ID of L1."`
	Address   protocol.Address `toml:"address" comment:"Address of the vault on L1."`
}

// LoadGenesis reads a genesis file and returns its signature domain.
func LoadGenesis(path Path) (*protocol.Domain, error) {
	var genesis Genesis
	if err := Load(string(path), &genesis); err != nil {
		return nil, fmt.Errorf("load genesis: %w", err)
	}
	return protocol.NewDomain(genesis.ToProtocol())
}

// SaveGenesis writes a genesis file.
func SaveGenesis(path string, genesis protocol.Genesis) error {
	title := fmt.Sprintf("Genesis %s. Changing any value creates a different deployment.", genesis.Hash())
	file := Genesis{
		ChainID:            uint64(genesis.ChainID),
		GenesisRoot:        genesis.GenesisRoot,
		BlocksPerEpoch:     uint64(genesis.BlocksPerEpoch),
		BlocksPerSegment:   uint64(genesis.BlocksPerSegment),
		Window:             Duration(genesis.Window()),
		Bond:               Amount(genesis.Bond),
		ProverSharePercent: uint64(genesis.ProverSharePercent),
		MaxExtraProposals:  uint64(genesis.MaxExtraProposals),
		Sequencer:          genesis.Sequencer,
		Custodian:          genesis.Custodian,
		Treasury:           genesis.Treasury,
		Executors:          genesis.Executors,
		RuleVersion:        uint64(genesis.RuleVersion),
		AnchorBlock:        uint64(genesis.AnchorBlock),
		GovernorThreshold:  uint64(genesis.GovernorThreshold),
		Governors:          genesis.Governors,
		Vanguards:          genesis.Vanguards,
		Bridges:            genesis.Bridges,
		Monitors:           genesis.Monitors,
		Guardians:          genesis.Guardians,
	}
	if genesis.RuleVersion >= protocol.RuleVersion2 {
		file.NoticePeriod = NewDurationFromMs(genesis.GetNoticePeriodMs())
		file.MinWindow = NewDurationFromMs(genesis.GetMinWindowMs())
		file.FallbackWindow = NewDurationFromMs(genesis.GetInitialParameters().FallbackWindowMs)
	}
	if genesis.Vault != nil {
		file.Vault = &Vault{L1ChainID: uint64(genesis.Vault.L1ChainID), Address: genesis.Vault.Address}
	}
	return Save(path, title, file)
}

// ToProtocol returns the wire form.
func (g *Genesis) ToProtocol() protocol.Genesis {
	genesis := protocol.Genesis{
		ChainID:            protocol.Uint64(g.ChainID),
		GenesisRoot:        g.GenesisRoot,
		BlocksPerEpoch:     protocol.Uint64(g.BlocksPerEpoch),
		BlocksPerSegment:   protocol.Uint64(g.BlocksPerSegment),
		WindowMs:           g.Window.ToMs(),
		Bond:               protocol.Amount(g.Bond),
		ProverSharePercent: protocol.Uint64(g.ProverSharePercent),
		MaxExtraProposals:  protocol.Uint64(g.MaxExtraProposals),
		Sequencer:          g.Sequencer,
		Custodian:          g.Custodian,
		Treasury:           g.Treasury,
		Executors:          g.Executors,
		RuleVersion:        protocol.Uint64(g.RuleVersion),
		AnchorBlock:        protocol.Uint64(g.AnchorBlock),
		NoticePeriodMs:     g.NoticePeriod.ToMs(),
		MinWindowMs:        g.MinWindow.ToMs(),
		FallbackWindowMs:   g.FallbackWindow.ToMs(),
		GovernorThreshold:  protocol.Uint64(g.GovernorThreshold),
		Governors:          g.Governors,
		Vanguards:          g.Vanguards,
		Bridges:            g.Bridges,
		Monitors:           g.Monitors,
		Guardians:          g.Guardians,
	}
	if g.Vault != nil {
		genesis.Vault = &protocol.Vault{L1ChainID: protocol.Uint64(g.Vault.L1ChainID), Address: g.Vault.Address}
	}
	return genesis
}

// Validate returns an error that names the first invalid field.
func (g *Genesis) Validate() error {
	genesis := g.ToProtocol()
	err := genesis.Validate()
	if err != nil {
		// The protocol names fields as JSON does.
		toSnakeCase := func(letter string) string { return "_" + strings.ToLower(letter) }
		err = errors.New(upperCaseLetter.ReplaceAllStringFunc(err.Error(), toSnakeCase))
	}
	return cmp.Or(
		CheckRequired("genesis_root", g.GenesisRoot),
		CheckRange("window", g.Window, Duration(time.Millisecond), Duration(protocol.MaxWindow)),
		err,
	)
}
