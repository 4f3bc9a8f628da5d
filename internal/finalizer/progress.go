package finalizer

import (
	"reflect"
	"time"

	"arbiter/internal/opstack"
)

// saveInterval is the progress that a crash loses at most. Losing it costs only the time to list it again.
const saveInterval = 30 * time.Second

// progress is the content of the data directory. Every earlier value is valid too.
type progress struct {
	Selection selection
	// Withdrawals are the selected ones before Cursor that L1's finalized block may not have paid.
	Withdrawals []opstack.IncludedWithdrawal
	Cursor      *opstack.PageCursor
	Spending    spending
}

// loadProgress starts at the selection's first block if the file is missing, damaged or of another selection.
func (f *finalizer) loadProgress() {
	saved, _ := f.file.LoadValue() // A statefile.Recompute file never fails.
	f.spending = saved.Spending
	if reflect.DeepEqual(saved.Selection, f.lister.selection) {
		f.cursor, f.lister.cursor = saved.Cursor, saved.Cursor
		f.queue.appendWithdrawals(saved.Withdrawals)
	}
}

func (f *finalizer) saveProgress() error {
	value := progress{Selection: f.lister.selection, Cursor: f.cursor, Spending: f.spending}
	for _, e := range f.queue.entries {
		value.Withdrawals = append(value.Withdrawals, e.IncludedWithdrawal)
	}
	err := f.file.SaveValue(value)
	if err == nil {
		f.saveTime = time.Now()
	}
	return err
}
