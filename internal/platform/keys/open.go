package keys

import (
	"context"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// Open returns the key for signing. runtime is nil in a command that is not a service.
func (f File) Open(_ context.Context, _ *service.Runtime) (protocol.DigestSigner, error) {
	signer, err := f.Load()
	if err != nil {
		return nil, err
	}
	return signer, nil
}
