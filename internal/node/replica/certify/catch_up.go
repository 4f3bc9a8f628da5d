package certify

import (
	"context"
	"sync"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	catchUpInterval = 250 * time.Millisecond
	catchUpTimeout  = 2 * time.Second
)

// adoptStoredCertificates serves a voter that is behind while too few of the others are up to sign an earlier root
// again. Each source is adopted as it answers, so a dead one delays no other.
func (c *checker) adoptStoredCertificates(ctx context.Context) {
	var previous protocol.Summary
	for service.Sleep(ctx, catchUpInterval) {
		isBehind := c.getConfirmedEpoch() < previous.ResolvedEpoch
		previous, _ = c.options.State.Watch()
		if isBehind {
			c.queryStoredCertificates(ctx)
		}
	}
}

func (c *checker) queryStoredCertificates(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, id := range c.options.GetMembers().IDs {
		group.Go(func() {
			c.roots.fetchLastCertificate(ctx, id)
			root := c.roots.GetLastCertificate()
			if c.options.State.Domain().VerifyCertificate(root, c.settings.Signers) == nil {
				c.adoptRoot(sourceLastCertificate, root)
			}
		})
	}
	if c.settings.ReadSnapshotRoot != nil {
		if root, err := c.settings.ReadSnapshotRoot(ctx); err == nil && root.Epoch > 0 {
			c.adoptRoot(sourceSnapshot, root)
		}
	}
	group.Wait()
}
