package monitor

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"arbiter/internal/platform/atomicfile"
)

// formatVersion is that of the data directory, which holds what a restart could not recompute quickly or at all.
const formatVersion = 1

// stateFile is the path of one JSON value in the data directory. One check owns it.
type stateFile[T any] string

func newStateFile[T any](m *monitor, name string) stateFile[T] {
	return stateFile[T](filepath.Join(string(m.settings.DataDir), name+".json"))
}

// loadValue returns the zero value if the file does not exist.
func (f stateFile[T]) loadValue() (value T, err error) {
	data, err := os.ReadFile(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return value, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &value)
	}
	if err != nil {
		return value, fmt.Errorf("read %s: %w", f, err)
	}
	return value, nil
}

func (f stateFile[T]) saveValue(value T) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return atomicfile.Write(string(f), data, 0o600)
}
