package bench

import (
	"context"
	"path/filepath"
	"time"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/bench/cluster"
)

const (
	// A flood of up to minCalibratedCount proposals is estimated at uncalibratedCost each.
	minCalibratedCount = 100
	uncalibratedCost   = 200 * time.Microsecond
	// The sample has at most maxSampleCount proposals and maxSampleCheckpoints checkpoints.
	maxSampleCount       = 30_000
	maxSampleCheckpoints = 10 << 20
	calibrationWindow    = time.Hour
)

// estimateFloodTime sends a sample of the flood to a scratch cluster and extrapolates. A fixed rate would start
// the flood far too early on a fast machine, which hides proving time inside the window, and too late on a slow one.
func estimateFloodTime(ctx context.Context, s Scenario) (time.Duration, error) {
	totalCount := s.countFloodProposals()
	// The sample has all attackers in one epoch.
	s.Identities, s.Depth = s.Identities*s.AttackedEpochs, s.countBranchEpochs()+1
	s.UndisputedEpochs, s.AttackedEpochs = 0, 1
	if s.Entry == EntrySerial || s.Entry == EntrySeal || s.FloodLead > 0 {
		return 0, nil
	}
	if totalCount <= minCalibratedCount {
		return time.Duration(totalCount) * (uncalibratedCost + time.Duration(s.Segments)*time.Microsecond), nil
	}
	for s.countFloodProposals() > min(maxSampleCount, maxSampleCheckpoints/s.Segments) {
		if s.RootsPerIdentity+s.Depth > 2 {
			s.RootsPerIdentity = (s.RootsPerIdentity + 1) / 2
			s.Depth = (s.Depth + 1) / 2
		} else {
			s.Identities /= 2
		}
	}
	s.Logger.Info("timing a sample of the flood", "proposals", s.countFloodProposals())
	elapsed, err := timeFlood(ctx, s)
	return time.Duration(float64(elapsed) * float64(totalCount) / float64(s.countFloodProposals())), err
}

func timeFlood(ctx context.Context, s Scenario) (time.Duration, error) {
	s.Directory = filepath.Join(s.Directory, "calibration")
	s.Window = calibrationWindow
	s.OpGeth = nil
	s.IsFullSize = false
	s.LiveBlocks = 0
	scratch, err := cluster.Start(ctx, s.Options)
	if err != nil {
		return 0, err
	}
	defer scratch.Destroy()
	ctx, cancel := context.WithTimeout(ctx, preparationTimeout)
	defer cancel()
	chain := scratch.NewGenesisChain()
	if err := scratch.SealSyntheticEpochs(ctx, &chain, s.Depth); err != nil {
		return 0, err
	}
	attackers := s.planFlood(chain.Claims[0], s.Identities).SignAttackers(scratch.Domain)
	identities := adversary.ListIdentities(attackers)
	if err := scratch.BondIdentities(ctx, identities...); err != nil {
		return 0, err
	}
	connections, err := scratch.ConnectIdentities(ctx, identities)
	if err != nil {
		return 0, err
	}
	start := time.Now()
	adversary.SendFlood(ctx, newRecorder().wrapConnections(connections), attackers)
	return time.Since(start), ctx.Err()
}
