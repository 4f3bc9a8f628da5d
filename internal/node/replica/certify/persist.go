package certify

import (
	"context"
	"fmt"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/internal/platform/statefile"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	savedRootVersion = 1
	minSaveInterval  = time.Second
)

// savedRoot is the last root that the voter has confirmed, with its own signature. Without it, the voters would depend
// on blocks that their nodes have pruned after they all restart.
type savedRoot struct {
	Version int           `json:"version"`
	Root    protocol.Root `json:"root"`
	// Certificate is the result of Roots.GetLastCertificate, from which other voters and a restore can start.
	Certificate protocol.Root `json:"certificate,omitzero"`
}

// persistRoot loads the file and then keeps it current. No signature waits for it, and its loss costs only time.
func (c *checker) persistRoot(ctx context.Context) {
	logger := c.settings.Logger
	saved, err := c.loadRoot()
	if err != nil {
		logger.Warn("ignoring the saved confirmed root", "path", c.settings.Path, "error", err)
	}
	var lastError error
	for delay := adoptionInterval; service.Sleep(ctx, delay); {
		epoch, certificate := c.getConfirmedEpoch(), c.roots.GetLastCertificate()
		isCurrent := epoch <= saved.Root.Epoch && certificate.Epoch <= saved.Certificate.Epoch
		// A wiped replica receives signatures before it has a state.
		if isCurrent || c.options.State.ReadArchive(func(tournament.Archive) {}) != nil {
			delay = adoptionInterval
			continue
		}
		saved, err = c.saveRoot(ctx, saved, epoch, certificate)
		if err != nil && lastError == nil && ctx.Err() == nil {
			logger.Warn("cannot save the confirmed root", "epoch", epoch, "error", err)
		}
		lastError, delay = err, minSaveInterval
	}
}

func (c *checker) getFile() statefile.File[savedRoot] {
	return statefile.File[savedRoot]{
		FS: c.settings.FS, Path: c.settings.Path, OnDamage: statefile.Recompute, Logger: c.settings.Logger,
	}
}

func (c *checker) loadRoot() (savedRoot, error) {
	saved, err := c.getFile().LoadValue()
	if err != nil || saved.Version == 0 {
		return savedRoot{}, err
	}
	if saved.Version != savedRootVersion {
		return savedRoot{}, fmt.Errorf("format version is %d, expected %d", saved.Version, savedRootVersion)
	}
	if saved.Root.Epoch > 0 { // A voter that has signed nothing saves only a certificate.
		err = c.options.State.Domain().VerifyCertificate(saved.Root, []protocol.Address{c.options.Signer.Address()})
		if err != nil {
			return savedRoot{}, err
		}
		c.adoptRoot(sourceSavedRoot, saved.Root)
	}
	c.roots.storeCertificate(splitCertificate(saved.Certificate))
	return saved, nil
}

// saveRoot returns the file's new content. It saves the certificate even if the voter cannot sign the root of epoch,
// because a restore from this directory depends on it.
func (c *checker) saveRoot(
	ctx context.Context, saved savedRoot, epoch protocol.Uint64, certificate protocol.Root,
) (savedRoot, error) {
	next := savedRoot{Version: savedRootVersion, Root: saved.Root, Certificate: saved.Certificate}
	var signError error
	if epoch > saved.Root.Epoch {
		var root protocol.Root
		if root, signError = c.signRoot(ctx, epoch); signError == nil {
			next.Root = root
		}
	}
	if certificate.Epoch >= saved.Certificate.Epoch {
		next.Certificate = certificate
	}
	if next.Root.Epoch == saved.Root.Epoch && next.Certificate.Epoch == saved.Certificate.Epoch {
		return saved, signError
	}
	if err := c.getFile().SaveValue(next); err != nil {
		return saved, err
	}
	return next, signError
}

func (c *checker) signRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Root, error) {
	signed, err := c.roots.signEpochs(ctx, []protocol.Uint64{epoch}, true)
	if err != nil {
		return protocol.Root{}, err
	}
	if len(signed) == 0 {
		return protocol.Root{}, fmt.Errorf("the state has no confirmed root for epoch %d", epoch)
	}
	root := c.roots.toRoot(signed[0].RootKey)
	root.Signatures = []protocol.Signature{signed[0].Signature}
	return root, nil
}
