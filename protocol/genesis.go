package protocol

import (
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
)

// Limits on genesis parameters. They keep block numbers and deadlines far from uint64 overflow.
const (
	MaxSegmentCount   = 7200
	MaxBlocksPerEpoch = 1 << 24
	MaxWindow         = 365 * 24 * time.Hour
)

// Genesis holds the immutable parameters of one deployment.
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
}

// SegmentCount returns S, the number of checkpoints in a claim.
func (g *Genesis) SegmentCount() int { return int(g.BlocksPerEpoch / g.BlocksPerSegment) }

// Window returns the challenge window.
func (g *Genesis) Window() time.Duration { return time.Duration(g.WindowMs) * time.Millisecond }

// EpochEndBlock returns the last L2 block of an epoch. Epoch 0 is block 0.
func (g *Genesis) EpochEndBlock(epoch Uint64) Uint64 { return epoch * g.BlocksPerEpoch }

// SegmentEndBlock returns the last L2 block of a segment (from 0) of an epoch (from 1).
func (g *Genesis) SegmentEndBlock(epoch, segment Uint64) Uint64 {
	return g.EpochEndBlock(epoch-1) + (segment+1)*g.BlocksPerSegment
}

// EpochOfBlock returns the epoch that covers an L2 block.
func (g *Genesis) EpochOfBlock(block Uint64) Uint64 {
	if block == 0 {
		return 0
	}
	return (block-1)/g.BlocksPerEpoch + 1
}

// Hash identifies the deployment. It is also the claim ID of epoch 0.
func (g *Genesis) Hash() Hash {
	executors := make([]byte, 0, len(g.Executors)*len(Hash{}))
	for _, executor := range g.Executors {
		executors = append(executors, encodeAddress(executor).Bytes()...)
	}
	return hashWords(genesisType, encodeUint(g.ChainID), g.GenesisRoot, encodeUint(g.BlocksPerEpoch),
		encodeUint(g.BlocksPerSegment), encodeUint(g.WindowMs), g.Bond.Bytes(), encodeUint(g.ProverSharePercent),
		encodeUint(g.MaxExtraProposals), encodeAddress(g.Sequencer), encodeAddress(g.Custodian),
		encodeAddress(g.Treasury), crypto.Keccak256Hash(executors))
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
		return fmt.Errorf("blocksPerSegment %d gives %d segments, limit %d", g.BlocksPerSegment, g.SegmentCount(), MaxSegmentCount)
	case g.WindowMs == 0 || g.WindowMs > Uint64(MaxWindow.Milliseconds()):
		return fmt.Errorf("windowMs is %d, expected 1 to %d", g.WindowMs, MaxWindow.Milliseconds())
	case g.Bond.IsZero():
		return errors.New("bond must be positive")
	case g.ProverSharePercent >= 100:
		return fmt.Errorf("proverSharePercent is %d, expected 0 to 99 so that self-elimination costs money", g.ProverSharePercent)
	case g.Sequencer == Address{}:
		return errors.New("sequencer must not be the zero address")
	case g.Custodian == Address{}:
		return errors.New("custodian must not be the zero address")
	case g.Treasury == Address{}:
		return errors.New("treasury must not be the zero address")
	case len(g.Executors) == 0:
		return errors.New("executors must list at least one address")
	}
	return nil
}
