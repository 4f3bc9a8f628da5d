package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// Limits on genesis parameters. They keep block numbers and deadlines far from uint64 overflow.
const (
	MaxSegmentCount   = 7200
	MaxBlocksPerEpoch = 1 << 24
	MaxWindow         = 365 * 24 * time.Hour
	MaxAnchorBlock    = 1 << 48

	maxWindowMs = Uint64(MaxWindow / time.Millisecond)
)

// Genesis defines one deployment. The fields that Parameters also has are initial values: Config has those in force.
type Genesis struct {
	ChainID            Uint64    `json:"chainId"`
	GenesisRoot        Hash      `json:"genesisRoot"`
	BlocksPerEpoch     Uint64    `json:"blocksPerEpoch"`
	BlocksPerSegment   Uint64    `json:"blocksPerSegment"`
	WindowMs           Uint64    `json:"windowMs"`
	Bond               Amount    `json:"bond"`
	ProverSharePercent Uint64    `json:"proverSharePercent"`
	MaxExtraProposals  Uint64    `json:"maxExtraProposals"`
	Sequencer          Address   `json:"sequencer"`
	Custodian          Address   `json:"custodian"`
	Treasury           Address   `json:"treasury"`
	Executors          []Address `json:"executors"`

	// RuleVersion is the initial rule version. 0 means version 1, which has none of the later fields.
	RuleVersion Uint64 `json:"ruleVersion,omitzero"`
	// AnchorBlock is the L2 block whose output root is GenesisRoot.
	AnchorBlock Uint64 `json:"anchorBlock,omitzero"`
	// NoticePeriodMs and MinWindowMs default to WindowMs, and FallbackWindowMs to DefaultFallbackWindow.
	NoticePeriodMs    Uint64    `json:"noticePeriodMs,omitzero"`
	MinWindowMs       Uint64    `json:"minWindowMs,omitzero"`
	FallbackWindowMs  Uint64    `json:"fallbackWindowMs,omitzero"`
	GovernorThreshold Uint64    `json:"governorThreshold,omitzero"`
	Vanguards         []Address `json:"vanguards,omitempty"`
	Governors         []Address `json:"governors,omitempty"`
	Bridges           []Address `json:"bridges,omitempty"`
	Monitors          []Address `json:"monitors,omitempty"`
	Guardians         []Address `json:"guardians,omitempty"`
	// Vault holds the bonds instead of a custodian.
	Vault *Vault `json:"vault,omitempty"`
}

// Vault identifies the L1 contract that holds the bonds.
type Vault struct {
	L1ChainID Uint64  `json:"l1ChainId"`
	Address   Address `json:"address"`
}

// GetNoticePeriodMs returns the delay between the acceptance of a parameter change and its effect.
func (g *Genesis) GetNoticePeriodMs() Uint64 { return cmp.Or(g.NoticePeriodMs, g.WindowMs) }

// GetMinWindowMs returns the shortest challenge window that governance can set. It is positive.
func (g *Genesis) GetMinWindowMs() Uint64 { return cmp.Or(g.MinWindowMs, g.WindowMs, 1) }

// GetInitialParameters returns the parameters in force before any governance action.
func (g *Genesis) GetInitialParameters() Parameters {
	defaultFallbackMs := max(g.WindowMs, Uint64(DefaultFallbackWindow.Milliseconds()))
	parameters := Parameters{
		WindowMs: g.WindowMs, FallbackWindowMs: cmp.Or(g.FallbackWindowMs, defaultFallbackMs),
		Bond: g.Bond, MaxExtraProposals: g.MaxExtraProposals,
		Sequencer: g.Sequencer, Custodian: g.Custodian, Treasury: g.Treasury, GovernorThreshold: g.GovernorThreshold,
		Executors: g.Executors, Vanguards: g.Vanguards, Governors: g.Governors,
		Bridges: g.Bridges, Monitors: g.Monitors, Guardians: g.Guardians,
	}
	return parameters.Clone()
}

// GetInitialRules returns the replicated configuration of an empty state.
func (g *Genesis) GetInitialRules() Rules {
	return Rules{
		RuleVersion: max(g.RuleVersion, RuleVersion1), Parameters: g.GetInitialParameters(),
		PendingChanges: []GovernanceRecord{}, RevokedKeys: []Address{}, RevokedCertificates: []Hash{},
	}
}

// SegmentCount returns S, the number of checkpoints in a claim.
func (g *Genesis) SegmentCount() int { return int(g.BlocksPerEpoch / g.BlocksPerSegment) }

// GetCongestionThreshold returns the number of pending proposals from which, under rule version 2, a proposer must
// back every pending ancestor of its claim. Their checkpoints take at most 256 MiB.
func (g *Genesis) GetCongestionThreshold() int {
	const maxProposalCount, maxCheckpointCount = 100_000, 1 << 23
	return min(maxProposalCount, maxCheckpointCount/g.SegmentCount())
}

// Window returns the challenge window.
func (g *Genesis) Window() time.Duration { return time.Duration(g.WindowMs) * time.Millisecond }

// EpochEndBlock returns the last L2 block of an epoch. Epoch 0 ends with the anchor block.
func (g *Genesis) EpochEndBlock(epoch Uint64) Uint64 { return g.AnchorBlock + epoch*g.BlocksPerEpoch }

// SegmentEndBlock returns the last L2 block of a segment (from 0) of an epoch (from 1).
func (g *Genesis) SegmentEndBlock(epoch, segment Uint64) Uint64 {
	return g.EpochEndBlock(epoch-1) + (segment+1)*g.BlocksPerSegment
}

// EpochOfBlock returns the epoch that covers an L2 block.
func (g *Genesis) EpochOfBlock(block Uint64) Uint64 {
	if block <= g.AnchorBlock {
		return 0
	}
	return (block-g.AnchorBlock-1)/g.BlocksPerEpoch + 1
}

// Hash identifies the deployment. It is also the claim ID of epoch 0.
func (g *Genesis) Hash() Hash {
	if g.RuleVersion >= RuleVersion2 {
		parameters := g.GetInitialParameters()
		vault := cmp.Or(g.Vault, &Vault{})
		return hashWords(genesisV2Type, encodeUint(g.RuleVersion), encodeUint(g.ChainID), encodeUint(g.AnchorBlock),
			g.GenesisRoot, encodeUint(g.BlocksPerEpoch), encodeUint(g.BlocksPerSegment),
			encodeUint(g.ProverSharePercent), encodeUint(g.GetNoticePeriodMs()), encodeUint(g.GetMinWindowMs()),
			encodeUint(vault.L1ChainID), encodeAddress(vault.Address), parameters.Hash())
	}
	return hashWords(genesisType, encodeUint(g.ChainID), g.GenesisRoot, encodeUint(g.BlocksPerEpoch),
		encodeUint(g.BlocksPerSegment), encodeUint(g.WindowMs), g.Bond.Bytes(), encodeUint(g.ProverSharePercent),
		encodeUint(g.MaxExtraProposals), encodeAddress(g.Sequencer), encodeAddress(g.Custodian),
		encodeAddress(g.Treasury), hashAddresses(g.Executors))
}

// Validate returns an error that names the first invalid field.
func (g *Genesis) Validate() error {
	switch {
	case g.ChainID == 0:
		return errors.New("chainId must be positive")
	case g.BlocksPerEpoch == 0 || g.BlocksPerEpoch > MaxBlocksPerEpoch:
		return fmt.Errorf("blocksPerEpoch is %d, expected 1 to %d", g.BlocksPerEpoch, MaxBlocksPerEpoch)
	case g.BlocksPerSegment == 0 || g.BlocksPerEpoch%g.BlocksPerSegment != 0:
		return fmt.Errorf("blocksPerSegment %d does not divide blocksPerEpoch %d", g.BlocksPerSegment, g.BlocksPerEpoch)
	case g.SegmentCount() > MaxSegmentCount:
		return fmt.Errorf("blocksPerSegment %d gives %d segments, limit %d",
			g.BlocksPerSegment, g.SegmentCount(), MaxSegmentCount)
	case g.ProverSharePercent >= 100:
		return fmt.Errorf("proverSharePercent is %d, expected 0 to 99 so that self-elimination costs money",
			g.ProverSharePercent)
	case g.RuleVersion > LatestRuleVersion:
		return fmt.Errorf("ruleVersion is %d, but this program supports at most %d", g.RuleVersion, LatestRuleVersion)
	}
	parameters := g.GetInitialParameters()
	if g.RuleVersion >= RuleVersion2 {
		return cmp.Or(parameters.Validate(g), parameters.checkRoles(), g.checkVersion2Fields())
	}
	// The version 1 hash does not cover these fields, so nothing would authenticate them.
	numbers := g.AnchorBlock | g.NoticePeriodMs | g.MinWindowMs | g.FallbackWindowMs | g.GovernorThreshold
	addressCount := len(g.Vanguards) + len(g.Governors) + len(g.Bridges) + len(g.Monitors) + len(g.Guardians)
	if numbers != 0 || addressCount != 0 || g.Vault != nil {
		return errors.New("anchorBlock, noticePeriodMs, minWindowMs, fallbackWindowMs, vanguards, governors, " +
			"bridges, monitors, guardians and vault require ruleVersion 2")
	}
	return parameters.Validate(g)
}

func (g *Genesis) checkVersion2Fields() error {
	switch {
	case g.AnchorBlock > MaxAnchorBlock:
		return fmt.Errorf("anchorBlock is %d, limit %d", g.AnchorBlock, Uint64(MaxAnchorBlock))
	case g.NoticePeriodMs > maxWindowMs:
		return fmt.Errorf("noticePeriodMs is %d, limit %d", g.NoticePeriodMs, maxWindowMs)
	case g.Vault != nil && (g.Vault.L1ChainID == 0 || g.Vault.Address == Address{}):
		return errors.New("vault needs a positive l1ChainId and an address")
	}
	return nil
}
