package monitor

import (
	"context"
	"sync"

	"arbiter/internal/audit"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

// wrongRoots holds the most severe wrong claim that has resolved: the first with a wrong root, or else the first.
// It is safe for concurrent use.
type wrongRoots struct {
	// The goroutine of saveClaim owns these two fields, so that a stalled disk delays no pause.
	saveValue func(audit.WrongClaim) error
	saved     audit.WrongClaim

	mutex sync.Mutex
	alert *alert
	// claim has epoch 0 if no claim is known to be wrong.
	claim audit.WrongClaim
	// isLoaded is set while claim comes from an earlier run, whose rollup node the operator may have replaced.
	isLoaded bool
	// changed closes when claim changes.
	changed chan struct{}
}

func loadWrongRoots(m *monitor) (w *wrongRoots, err error) {
	file := getStateFile[audit.WrongClaim](m, AlertWrongRootResolved, statefile.Refuse)
	file.Remedy = "it may record a wrong root, so run arbiter audit before you delete it"
	w = &wrongRoots{
		saveValue: file.SaveValue,
		alert:     m.newAlert(AlertWrongRootResolved), isLoaded: true, changed: make(chan struct{}),
	}
	w.saved, err = file.LoadValue()
	w.claim = w.saved
	if w.claim.Epoch != 0 {
		w.alert.setProblem(w.claim.Detail)
	}
	return w, err
}

func (w *wrongRoots) getWrongClaim() audit.WrongClaim {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.claim
}

func (w *wrongRoots) getChanged() <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.changed
}

// recordComparison updates the alert with the result for the epochs from firstEpoch.
func (w *wrongRoots) recordComparison(firstEpoch protocol.Uint64, comparison audit.Comparison) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous := w.claim
	if w.isLoaded && !comparison.IsPruned && firstEpoch <= w.claim.Epoch && w.claim.Epoch <= comparison.Last.Epoch {
		w.claim = audit.WrongClaim{}
	}
	for _, wrong := range comparison.Wrong {
		if isMoreSevere(wrong, w.claim) {
			w.claim = wrong
			w.isLoaded = false
		}
	}
	w.alert.setProblem(w.claim.Detail)
	if w.claim != previous {
		close(w.changed)
		w.changed = make(chan struct{})
	}
}

// saveClaim stores the claim if it has changed. A monitor that crashes first finds the claim again, because its record
// of the verified history ends before it.
func (w *wrongRoots) saveClaim(context.Context) error {
	claim := w.getWrongClaim()
	if claim == w.saved {
		return nil
	}
	if err := w.saveValue(claim); err != nil {
		return err
	}
	w.saved = claim
	return nil
}

func isMoreSevere(candidate, known audit.WrongClaim) bool {
	if candidate.HasWrongRoot != known.HasWrongRoot {
		return candidate.HasWrongRoot
	}
	return known.Epoch == 0 || candidate.Epoch < known.Epoch
}
