package rollup

import (
	"math"
	"time"

	"arbiter/protocol"
)

// schedule spaces the blocks after startBlock evenly from startTime. If epochInterval is 0, all blocks are due at once.
type schedule struct {
	genesis       *protocol.Genesis
	epochInterval time.Duration
	startTime     time.Time
	startBlock    protocol.Uint64
}

func (s *schedule) getBlockIntervalNs() float64 {
	return float64(s.epochInterval) / float64(s.genesis.BlocksPerEpoch)
}

// getDueBlock returns the last block that is due at now.
func (s *schedule) getDueBlock(now time.Time) protocol.Uint64 {
	if s.epochInterval == 0 {
		return math.MaxUint64
	}
	return s.startBlock + protocol.Uint64(float64(now.Sub(s.startTime))/s.getBlockIntervalNs())
}

// getDelay returns the time until the next batch after head: until the next block is due, but at least commitInterval,
// unless an epoch ends sooner.
func (s *schedule) getDelay(now time.Time, head protocol.Uint64) time.Duration {
	getTimeUntil := func(block protocol.Uint64) time.Duration {
		offset := time.Duration(float64(block-s.startBlock) * s.getBlockIntervalNs())
		return s.startTime.Sub(now) + offset + time.Microsecond
	}
	epochEnd := s.genesis.EpochEndBlock(s.genesis.EpochOfBlock(head + 1))
	return min(getTimeUntil(epochEnd), max(getTimeUntil(head+1), commitInterval))
}
