package monitor

import (
	"path/filepath"

	"arbiter/internal/platform/statefile"
)

// formatVersion is that of the data directory, which holds what a restart could not recompute quickly or at all.
const formatVersion = 1

// getStateFile returns a file of the data directory. One check owns it.
func getStateFile[T any](m *monitor, name string, onDamage statefile.Policy) statefile.File[T] {
	path := filepath.Join(string(m.settings.DataDir), name+".json")
	return statefile.File[T]{FS: m.FS, Path: path, OnDamage: onDamage, Logger: m.Logger}
}
