package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// ErrUnsupportedVersion means that a history was written in another version of the format.
var ErrUnsupportedVersion = errors.New("unsupported history version")

// Write encodes the history as JSON lines: the header, then one line per record.
func (h *History) Write(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	if err := encoder.Encode(h.Header); err != nil {
		return fmt.Errorf("write the history header: %w", err)
	}
	for index, record := range h.Records {
		if err := encoder.Encode(record); err != nil {
			return fmt.Errorf("write history record %d: %w", index+1, err)
		}
	}
	return buffered.Flush()
}

// Read decodes the output of Write.
func Read(input io.Reader) (*History, error) {
	decoder := json.NewDecoder(input)
	history := new(History)
	if err := decoder.Decode(&history.Header); err != nil {
		return nil, fmt.Errorf("read the history header: %w", err)
	}
	if history.Header.Version < 1 || history.Header.Version > Version {
		return nil, fmt.Errorf("%w %d, expected 1 to %d", ErrUnsupportedVersion, history.Header.Version, Version)
	}
	decoder.DisallowUnknownFields()
	for {
		var record Record
		err := decoder.Decode(&record)
		if errors.Is(err, io.EOF) {
			return history, nil
		}
		if err != nil {
			return nil, fmt.Errorf("read history record %d: %w", len(history.Records)+1, err)
		}
		history.Records = append(history.Records, record)
	}
}
