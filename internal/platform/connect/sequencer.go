package connect

import (
	"fmt"
	"log/slog"

	"arbiter/client"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

// Sequencer is an arbiter client that is authenticated with the sequencer key in force, which gives it priority under
// congestion. One goroutine owns it.
type Sequencer struct {
	*client.Client
	Signer protocol.DigestSigner

	ring      *keys.Ring
	logger    *slog.Logger
	newClient func(identity protocol.DigestSigner) (*client.Client, error)
}

// NewSequencer starts with the configured key of ring. The caller must call Close.
func NewSequencer(
	ring *keys.Ring, logger *slog.Logger, newClient func(identity protocol.DigestSigner) (*client.Client, error),
) (*Sequencer, error) {
	signer := ring.GetConfiguredKey()
	arbiter, err := newClient(signer)
	if err != nil {
		return nil, err
	}
	return &Sequencer{Client: arbiter, Signer: signer, ring: ring, logger: logger, newClient: newClient}, nil
}

// Close closes the client that is current when Close runs, also if the call was deferred before a change of key.
func (s *Sequencer) Close() { s.Client.Close() }

// SelectKey replaces Client and Signer unless Signer has address.
func (s *Sequencer) SelectKey(address protocol.Address) error {
	if err := s.ring.Refresh(); err != nil {
		s.logger.Warn("a keystore beside the sequencer key is unreadable", "error", err)
	}
	signer := s.ring.FindKey(address)
	if signer == nil {
		return fmt.Errorf("the sequencer is %s, and no keystore beside the configured one has that key", address)
	}
	if signer == s.Signer {
		return nil
	}
	arbiter, err := s.newClient(signer)
	if err != nil {
		return err
	}
	s.logger.Info("the sequencer key has changed", "address", address)
	s.Close()
	s.Client = arbiter
	s.Signer = signer
	return nil
}
