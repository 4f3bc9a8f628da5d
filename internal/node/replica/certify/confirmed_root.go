package certify

import (
	"path/filepath"

	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

// ConfirmedRootName is the file in a voter's data directory that holds the last root which it has confirmed.
const ConfirmedRootName = "confirmed-root.json"

// ReadConfirmedRoot returns the root in that file, or the zero value if the file is absent or unreadable.
func ReadConfirmedRoot(dataDir string) protocol.Root { return readSavedRoot(dataDir).Root }

// ReadLastCertificate returns the certified root in that file, unverified, or the zero value.
func ReadLastCertificate(dataDir string) protocol.Root { return readSavedRoot(dataDir).Certificate }

func readSavedRoot(dataDir string) savedRoot {
	saved, err := statefile.File[savedRoot]{Path: filepath.Join(dataDir, ConfirmedRootName)}.LoadValue()
	if err != nil || saved.Version != savedRootVersion {
		return savedRoot{}
	}
	return saved
}
