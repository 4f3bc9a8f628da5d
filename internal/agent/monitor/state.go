package monitor

import (
	"path/filepath"

	"arbiter/internal/platform/atomicfile"
)

// formatVersion is that of the data directory, which holds what a restart could not recompute quickly or at all.
const formatVersion = 1

// newStateFile returns a file of the data directory. One check owns it.
func newStateFile[T any](m *monitor, name string) atomicfile.JSONFile[T] {
	return atomicfile.JSONFile[T](filepath.Join(string(m.settings.DataDir), name+".json"))
}
