package rollup

import (
	"errors"
	"log/slog"
	"sync/atomic"

	"arbiter/internal/platform/service"
)

// disagreement reports that the node's chain contradicts another party. The node cannot tell which side is wrong, so
// it keeps serving its own chain: if it exited, one false seal would remove every node that could expose it.
// One goroutine calls recordResult, and any may read isActive.
type disagreement struct {
	// party is the value of the metric's label.
	party    string
	logger   *slog.Logger
	isActive atomic.Bool
}

// recordResult takes the result of a comparison, and returns it only if the comparison itself failed.
func (d *disagreement) recordResult(err error) error {
	if err != nil && !errors.Is(err, ErrChainMismatch) {
		return err
	}
	wasActive := d.isActive.Swap(err != nil)
	if err != nil && !wasActive {
		d.logger.Error("the node disagrees with the "+d.party+", and keeps serving its own chain", "error", err)
	}
	if err == nil && wasActive {
		d.logger.Info("the node agrees with the " + d.party + " again")
	}
	return nil
}

// disagreements holds one disagreement for each party.
type disagreements struct {
	withSeals, withSequencer, withLog *disagreement
}

func newDisagreements(runtime *service.Runtime) *disagreements {
	register := func(party string) *disagreement {
		d := &disagreement{party: party, logger: runtime.Logger}
		registerDisagreement(runtime.Registry, d)
		return d
	}
	return &disagreements{withSeals: register("seals"), withSequencer: register("sequencer"), withLog: register("log")}
}
