package certify

import (
	"context"
	"fmt"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/internal/platform/statefile"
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
	savedEpoch, certifiedEpoch := saved.Root.Epoch, saved.Certificate.Epoch
	for delay := adoptionInterval; service.Sleep(ctx, delay); {
		epoch, certificate := c.getConfirmedEpoch(), c.roots.GetLastCertificate()
		if epoch < savedEpoch || (epoch == savedEpoch && certificate.Epoch <= certifiedEpoch) {
			delay = adoptionInterval
			continue
		}
		if err := c.saveRoot(ctx, epoch, certificate); err != nil {
			logger.Warn("cannot save the confirmed root", "epoch", epoch, "error", err)
		} else {
			savedEpoch, certifiedEpoch = epoch, certificate.Epoch
		}
		delay = minSaveInterval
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
	err = c.options.State.Domain().VerifyCertificate(saved.Root, []protocol.Address{c.options.Signer.Address()})
	if err != nil {
		return savedRoot{}, err
	}
	c.adoptRoot(sourceSavedRoot, saved.Root)
	c.roots.storeCertificate(splitCertificate(saved.Certificate))
	return saved, nil
}

func (c *checker) saveRoot(ctx context.Context, epoch protocol.Uint64, certificate protocol.Root) error {
	signed, err := c.roots.signEpochs(ctx, []protocol.Uint64{epoch})
	if err != nil {
		return err
	}
	if len(signed) == 0 {
		return fmt.Errorf("the state has no confirmed root for epoch %d", epoch)
	}
	root := c.roots.toRoot(signed[0].RootKey)
	root.Signatures = []protocol.Signature{signed[0].Signature}
	return c.getFile().SaveValue(savedRoot{Version: savedRootVersion, Root: root, Certificate: certificate})
}
