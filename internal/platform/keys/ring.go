package keys

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/accounts/keystore"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Ring holds a service's configured key and the other keys in that key's directory, so that the service can follow a
// change of key while it runs. A key that File.URL names has no directory.
type Ring struct {
	configured protocol.DigestSigner
	file       File
	// modificationTimes holds the version of each keystore that Refresh need not read again, and reportedErrors the
	// text of its last error. Only Refresh uses them.
	modificationTimes map[File][2]time.Time
	reportedErrors    map[File]string
	// signers maps a protocol.Address to its protocol.DigestSigner.
	signers sync.Map
	// current is the last result of FindKey that was not nil, or else configured.
	current atomic.Pointer[protocol.DigestSigner]
}

// OpenRing is like File.Open. runtime reports the health of the key that GetCurrentKey returns.
func OpenRing(ctx context.Context, file File, runtime *service.Runtime) (*Ring, error) {
	r := &Ring{file: file, modificationTimes: map[File][2]time.Time{}, reportedErrors: map[File]string{}}
	r.modificationTimes[file], _ = readModificationTimes(file)
	signer, err := file.Open(ctx, nil)
	if err != nil {
		return nil, err
	}
	r.configured = signer
	r.current.Store(&signer)
	r.signers.Store(signer.Address(), signer)
	watchKey(ctx, runtime, r.GetCurrentKey)
	return r, nil
}

// Refresh loads each new or changed NAME.json that has a NAME.password or is a Reference. It retries an unreadable one,
// because chown and chmod change no modification time, and reports the same error only once. One goroutine at a time
// may call it.
func (r *Ring) Refresh() error {
	if r.file.URL != "" {
		return nil
	}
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
		signer, err := file.Open(context.Background(), nil)    // Opening a file makes no request.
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

// GetConfiguredKey returns the key that the configuration named at the start.
func (r *Ring) GetConfiguredKey() protocol.DigestSigner { return r.configured }

// GetCurrentKey returns the key that FindKey has found last, or else the configured one.
func (r *Ring) GetCurrentKey() protocol.DigestSigner { return *r.current.Load() }

// FindIdentity returns the current key for a client that makes one urgent read, or nil if the two signatures of a
// handshake could delay that read. A new client knows of no outage, and an identity gives it only priority.
func (r *Ring) FindIdentity() protocol.DigestSigner {
	const maxSignatureDuration = 250 * time.Millisecond
	current := r.GetCurrentKey()
	if key, isExternal := current.(*externalKey); isExternal {
		if last := key.lastResult.Load(); last.err != nil || last.duration > maxSignatureDuration {
			return nil
		}
	}
	return current
}

// CheckSigner returns the error of the last request to the current key's external signer, if it has one.
func (r *Ring) CheckSigner() error {
	if key, isExternal := r.GetCurrentKey().(*externalKey); isExternal {
		return key.lastResult.Load().err
	}
	return nil
}

// FindKey returns the key of the last of addresses that the ring has, or nil. It is safe for concurrent use.
func (r *Ring) FindKey(addresses ...protocol.Address) protocol.DigestSigner {
	for _, address := range slices.Backward(addresses) {
		if value, ok := r.signers.Load(address); ok {
			signer := value.(protocol.DigestSigner)
			r.current.Store(&signer)
			return signer
		}
	}
	return nil
}

func readModificationTimes(file File) (times [2]time.Time, exists bool) {
	keystore, err := os.Stat(string(file.Keystore))
	if err != nil {
		return times, false
	}
	password, err := os.Stat(string(file.PasswordFile))
	if err != nil {
		return [2]time.Time{keystore.ModTime()}, file.IsExternal()
	}
	return [2]time.Time{keystore.ModTime(), password.ModTime()}, true
}
