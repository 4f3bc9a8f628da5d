package keys

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/accounts/keystore"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Ring holds a service's configured key and the other keys in that key's directory, so that the service can follow a
// change of key while it runs.
type Ring struct {
	// Configured is the key that the configuration named at the start.
	Configured *protocol.Signer
	file       File
	// modificationTimes holds the version of each keystore that Refresh need not read again, and reportedErrors the
	// text of its last error. Only Refresh uses them.
	modificationTimes map[File][2]time.Time
	reportedErrors    map[File]string
	// signers maps a protocol.Address to its *protocol.Signer.
	signers sync.Map
}

// LoadRing decrypts the configured key.
func LoadRing(file File) (*Ring, error) {
	r := &Ring{file: file, modificationTimes: map[File][2]time.Time{}, reportedErrors: map[File]string{}}
	r.modificationTimes[file], _ = readModificationTimes(file)
	signer, err := file.Load()
	if err != nil {
		return nil, err
	}
	r.Configured = signer
	r.signers.Store(signer.Address(), signer)
	return r, nil
}

// Refresh loads each new or changed NAME.json that has a NAME.password. It retries an unreadable one, because chown and
// chmod change no modification time, and reports the same error only once. One goroutine at a time may call it.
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
		signer, err := file.Load()
		if err == nil || errors.Is(err, keystore.ErrDecrypt) { // Each further attempt would cost a key derivation.
			r.modificationTimes[file] = times
			delete(r.reportedErrors, file)
		}
		if err == nil {
			r.signers.LoadOrStore(signer.Address(), signer)
		} else if err.Error() != r.reportedErrors[file] {
			r.reportedErrors[file] = err.Error()
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// OpenRing opens the configured key of a service.
func OpenRing(_ context.Context, file File, _ *service.Runtime) (*Ring, error) { return LoadRing(file) }

// GetConfiguredKey returns the key that the configuration named at the start.
func (r *Ring) GetConfiguredKey() protocol.DigestSigner { return r.Configured }

// FindKey returns the key of the last of addresses that the ring has, or nil. It is safe for concurrent use.
func (r *Ring) FindKey(addresses ...protocol.Address) protocol.DigestSigner {
	if signer := r.FindSigner(addresses...); signer != nil {
		return signer
	}
	return nil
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
