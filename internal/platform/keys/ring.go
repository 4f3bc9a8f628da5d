package keys

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"arbiter/protocol"
)

// Ring holds a service's configured key and the other keys in that key's directory, so that the service can follow a
// change of key while it runs.
type Ring struct {
	// Configured is the key that the configuration named at the start.
	Configured *protocol.Signer
	file       File
	// modificationTimes holds the version of each keystore that Refresh has read. Only Refresh uses it.
	modificationTimes map[File][2]time.Time
	// signers maps a protocol.Address to its *protocol.Signer.
	signers sync.Map
}

// LoadRing decrypts the configured key.
func LoadRing(file File) (*Ring, error) {
	r := &Ring{file: file, modificationTimes: map[File][2]time.Time{}}
	r.modificationTimes[file], _ = readModificationTimes(file)
	signer, err := file.Load()
	if err != nil {
		return nil, err
	}
	r.Configured = signer
	r.signers.Store(signer.Address(), signer)
	return r, nil
}

// Refresh loads each new or changed NAME.json that has a NAME.password. It reports an unreadable version once.
// One goroutine at a time may call it.
func (r *Ring) Refresh() error {
	directory := filepath.Dir(string(r.file.Keystore))
	files := []File{r.file}
	entries, _ := os.ReadDir(directory) // A directory that cannot be listed offers only the configured key.
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".json" {
			files = append(files, NewFile(filepath.Join(directory, entry.Name())))
		}
	}
	var errs []error
	for _, file := range files {
		times, exists := readModificationTimes(file)
		if !exists || times == r.modificationTimes[file] {
			continue
		}
		r.modificationTimes[file] = times
		signer, err := file.Load()
		if err != nil {
			errs = append(errs, err)
			continue
		}
		r.signers.LoadOrStore(signer.Address(), signer)
	}
	return errors.Join(errs...)
}

// FindSigner returns the key of the last of addresses that the ring has, or nil. It is safe for concurrent use.
func (r *Ring) FindSigner(addresses ...protocol.Address) *protocol.Signer {
	var found *protocol.Signer
	for _, address := range addresses {
		if signer, ok := r.signers.Load(address); ok {
			found = signer.(*protocol.Signer)
		}
	}
	return found
}

func readModificationTimes(file File) (times [2]time.Time, exists bool) {
	keystore, keystoreErr := os.Stat(string(file.Keystore))
	password, passwordErr := os.Stat(string(file.PasswordFile))
	if keystoreErr != nil || passwordErr != nil {
		return times, false
	}
	return [2]time.Time{keystore.ModTime(), password.ModTime()}, true
}
