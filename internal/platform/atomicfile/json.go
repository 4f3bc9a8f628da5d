package atomicfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// JSONFile is the path of a file that holds one JSON value, readable only by its owner.
type JSONFile[T any] string

// LoadValue returns the zero value if the file does not exist.
func (f JSONFile[T]) LoadValue() (value T, err error) {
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

// SaveValue replaces the file.
func (f JSONFile[T]) SaveValue(value T) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return Write(string(f), data, 0o600)
}
