package keys

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Reference is the content of a key file that names an external key. Such a file can replace a keystore anywhere. It
// holds no secret and needs no password. Its address lets a service start while the signer is down.
type Reference struct {
	Address protocol.Address `json:"address"`
	URL     string           `json:"url"`
}

// NewReference asks the signer for the address, unless the URL has it.
func NewReference(ctx context.Context, url string) (Reference, error) {
	key, err := OpenURL(ctx, url)
	if err != nil {
		return Reference{}, err
	}
	return Reference{Address: key.Address(), URL: url}, nil
}

// CreateFile overwrites no file.
func (r Reference) CreateFile(path config.Path) error {
	// The template keeps the "&" of the URL readable, which json.Marshal would escape.
	text := fmt.Sprintf("{\n  \"address\": %q,\n  \"url\": %q\n}\n", r.Address, r.URL)
	if !json.Valid([]byte(text)) {
		return errors.New("the key's URL has a control character, expected percent-encoding")
	}
	return atomicfile.Create(string(path), []byte(text), 0o600)
}

// ReadReference reports whether the file at path is readable and names an external key.
func ReadReference(path config.Path) (reference Reference, isReference bool) {
	if info, err := os.Stat(string(path)); err != nil || !info.Mode().IsRegular() {
		return Reference{}, false // A pipe can be read only once.
	}
	var content struct{ Address, URL string }
	text, err := config.ReadText(string(path))
	if err != nil || json.Unmarshal(text, &content) != nil || content.URL == "" {
		return Reference{}, false
	}
	reference.URL = content.URL
	reference.Address, _ = config.ParseAddress(content.Address) // Open reports an invalid address.
	return reference, true
}

// IsExternal reports whether the key is outside the process, so that it needs no password.
func (f File) IsExternal() bool {
	_, isReference := ReadReference(f.Keystore)
	return f.URL != "" || isReference
}

// Open returns the key for signing. runtime is nil in a command that is not a service. Otherwise the health of an
// external key is part of the service's readiness and metrics until ctx ends.
func (f File) Open(ctx context.Context, runtime *service.Runtime) (protocol.DigestSigner, error) {
	if !f.IsExternal() {
		signer, err := f.Load()
		if err != nil {
			return nil, err
		}
		return signer, nil
	}
	key, err := f.openExternal(ctx)
	if err == nil && runtime != nil {
		watchKey(ctx, runtime, func() protocol.DigestSigner { return key })
	}
	return key, err
}

func (f File) openExternal(ctx context.Context) (protocol.DigestSigner, error) {
	if f.URL != "" {
		return OpenURL(ctx, f.URL)
	}
	reference, _ := ReadReference(f.Keystore)
	parsed, err := parseKeyURL(reference.URL)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: url: %w", f.Keystore, err)
	case reference.Address == protocol.Address{}:
		return nil, fmt.Errorf("%s: address is absent or invalid, expected 0x and 40 hex digits", f.Keystore)
	case parsed.address != protocol.Address{} && parsed.address != reference.Address:
		return nil, fmt.Errorf("%s: address is %s, but url has %s", f.Keystore, reference.Address, parsed.address)
	}
	parsed.address = reference.Address
	return openExternalKey(ctx, parsed)
}
