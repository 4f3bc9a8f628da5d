package datadir

import (
	"crypto/sha256"
	"fmt"
	"io"

	"arbiter/protocol"
)

// pinFile is the content of pinName. Earlier versions ignore Checksum, and write none.
type pinFile struct {
	Pin
	Checksum string `json:"checksum"`
}

func (p Pin) computeChecksum() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s %d %s", p.Service, p.FormatVersion, p.GenesisHash)))
}

// OpenRecomputable is Open for a service that needs none of its data. It replaces a damaged pin.
func OpenRecomputable(path string, pin Pin) (io.Closer, error) {
	return lockDirectory(path, func() error { return checkRecomputablePin(path, pin) })
}

func checkRecomputablePin(directory string, expected Pin) error {
	switch stored, _ := getPinFile(directory).LoadValue(); {
	case stored == nil: // checkPin handles an absent or undecodable file.
	case stored.Pin != expected && stored.isDamagedCopy(expected):
		return writePin(directory, expected)
	case stored.Pin == expected && stored.Checksum != expected.computeChecksum():
		_ = writePin(directory, expected) // The pin matches, so a full disk must not prevent the start.
		return nil
	}
	return checkPin(directory, expected, func(stored Pin) bool { return stored == Pin{} }, nil)
}

// isDamagedCopy reports whether the file was written for expected, although its Pin differs.
func (f *pinFile) isDamagedCopy(expected Pin) bool {
	if f.Checksum != "" {
		return f.Checksum == expected.computeChecksum()
	}
	return f.Service == expected.Service && f.FormatVersion == expected.FormatVersion &&
		areHashesSimilar(f.GenesisHash, expected.GenesisHash)
}

// areHashesSimilar reports whether most bytes are equal. For two independent hashes the probability is below 2^-100.
func areHashesSimilar(first, second protocol.Hash) bool {
	equalCount := 0
	for index := range first {
		if first[index] == second[index] {
			equalCount++
		}
	}
	return equalCount > len(first)/2
}
