package certify

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/platform/service"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// adoptionInterval is how long a resolved root stays unconfirmed before the other voters' certificate is requested.
const adoptionInterval = 100 * time.Millisecond

// ComputedRoot is one rollup node's root of an epoch, and of the epoch before it.
type ComputedRoot struct{ ParentRoot, Root protocol.Hash }

// ReadRoot returns the roots of an epoch that the rollup node has executed and finalized, within a timeout.
type ReadRoot = func(ctx context.Context, epoch protocol.Uint64) (ComputedRoot, error)

// CheckOptions is all that a voter trusts when it signs a root. None of it comes from the log.
type CheckOptions struct {
	// ReadRoot is nil for a replica without a rollup node, which signs only the genesis root.
	ReadRoot ReadRoot
	// ReadSnapshotRoot returns the root whose certificate the rollup node verified when it installed a snapshot, or the
	// zero value. It may be nil.
	ReadSnapshotRoot func(context.Context) (protocol.Root, error)
	// IsDisabled makes the voter sign every root that it has resolved.
	IsDisabled bool
	// Signers are the addresses of which a majority can certify a root to this voter.
	Signers []protocol.Address
	// TrustedRoots are the roots that the operator vouches for.
	TrustedRoots []protocol.Root
	// Path is the file in FS that keeps the last confirmed root across restarts.
	Path   string
	FS     vfs.FS
	Logger *slog.Logger
}

// checker decides which resolved roots this voter may sign. A claim ID becomes trusted in one of these ways:
//
//   - Its parent's ID is trusted, and the rollup node has computed its root from the parent's root.
//   - A majority of CheckOptions.Signers has signed it, so an honest voter trusts it.
//   - The rollup node has verified such a certificate, and started from that root.
//   - This voter trusted it before a restart, or the operator has configured it.
//   - It is an ancestor of a trusted ID.
//
// By induction, an honest host has computed every root that a trusted ID commits to, and they are
// roots of one chain.
type checker struct {
	options  Options
	settings CheckOptions
	roots    *Roots
	claims   *trustedClaims
	computed *computedRoots
	// wake makes confirmRoots examine the state again.
	wake chan struct{}
	// adopted holds the last trusted root of each source, or nil. The archive may not have reached it yet.
	adopted [sourceCount]atomic.Pointer[protocol.Root]
	// confirmed is the newest resolved root whose ID is trusted. Only confirmRoots replaces it.
	confirmed atomic.Pointer[confirmation]
	// problem is the result of the last probe.
	problem atomic.Pointer[string]
}

// rootSource is the origin of a root that is trusted without a computation.
type rootSource int

const (
	sourceSavedRoot rootSource = iota
	sourceSignatures
	sourceLastCertificate
	sourceSnapshot
	sourceCount
)

type confirmation struct {
	root     protocol.Root
	replaced chan struct{}
}

func newChecker(roots *Roots, settings CheckOptions) *checker {
	options := roots.options
	c := &checker{
		options: options, settings: settings, roots: roots, wake: make(chan struct{}, 1),
		claims: newTrustedClaims(options.State.Domain(), settings.TrustedRoots),
	}
	c.computed = &computedRoots{
		state: options.State, readRoot: settings.ReadRoot, getConfirmedEpoch: c.getConfirmedEpoch,
		notify: c.notify, roots: map[protocol.Uint64]ComputedRoot{},
	}
	c.confirmed.Store(&confirmation{replaced: make(chan struct{})})
	c.problem.Store(new(""))
	return c
}

func (c *checker) hasNode() bool { return c.settings.ReadRoot != nil }

func (c *checker) getConfirmedEpoch() protocol.Uint64 { return c.confirmed.Load().root.Epoch }

func (c *checker) notify() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// canSign reports whether this voter may sign an entry of the archive.
func (c *checker) canSign(archive tournament.Archive, root protocol.Root) bool {
	return c.settings.IsDisabled || (root.Epoch <= c.getConfirmedEpoch() && c.claims.isLinked(archive, root))
}

// waitForEpoch returns the last confirmed epoch, once that is at least epoch.
func (c *checker) waitForEpoch(ctx context.Context, epoch protocol.Uint64) (protocol.Uint64, error) {
	for {
		confirmed := c.confirmed.Load()
		if confirmed.root.Epoch >= epoch {
			return confirmed.root.Epoch, nil
		}
		select {
		case <-confirmed.replaced:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

func (c *checker) run(ctx context.Context) {
	var group sync.WaitGroup
	if c.hasNode() {
		for _, run := range []func(context.Context){
			c.persistRoot, c.computed.run, c.adoptCertificates, c.adoptStoredCertificates, c.probeNode,
		} {
			group.Go(func() { run(ctx) })
		}
	}
	c.confirmRoots(ctx)
	group.Wait()
}

func (c *checker) confirmRoots(ctx context.Context) {
	for ctx.Err() == nil {
		summary, changed := c.options.State.Watch()
		previous := c.confirmed.Load()
		root := previous.root
		var retry <-chan time.Time
		if root.ClaimID != summary.ResolvedClaimID {
			err := c.options.State.ReadArchive(func(archive tournament.Archive) { root = c.advance(archive, root) })
			if err != nil {
				retry = time.After(10 * time.Millisecond)
			}
		}
		if root.ClaimID != previous.root.ClaimID {
			c.confirmed.Store(&confirmation{root: root, replaced: make(chan struct{})})
			close(previous.replaced)
		}
		select {
		case <-changed:
		case <-c.wake:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// advance returns the newest entry of the archive that can be confirmed. That precedes previous only if the archive has
// been replaced.
func (c *checker) advance(archive tournament.Archive, previous protocol.Root) protocol.Root {
	if c.settings.IsDisabled {
		summary, _ := c.options.State.Watch()
		return protocol.Root{Epoch: summary.ResolvedEpoch, ClaimID: summary.ResolvedClaimID}
	}
	confirmed := *archive.GetRoot(0)
	skipTo := func(trusted protocol.Root) {
		if trusted.Epoch <= confirmed.Epoch {
			return
		}
		if root := archive.GetRoot(trusted.Epoch); root != nil && toKey(*root) == toKey(trusted) {
			confirmed = *root
		}
	}
	skipTo(previous)
	for source := range sourceCount {
		if adopted := c.adopted[source].Load(); adopted != nil {
			skipTo(*adopted)
		}
	}
	for _, trusted := range slices.Backward(c.settings.TrustedRoots) {
		skipTo(trusted)
	}
	for {
		epoch := confirmed.Epoch + 1
		next := archive.GetRoot(epoch)
		computed, isComputed := c.computed.findRoot(epoch)
		if next == nil || next.Epoch != epoch || !isComputed {
			return confirmed
		}
		// The confirmed root may come from a certificate, and belong to another fork than that of this voter's node.
		if computed != (ComputedRoot{ParentRoot: confirmed.Root, Root: next.Root}) {
			return confirmed
		}
		if parent := c.claims.findParent(archive, *next); parent == nil || parent.ClaimID != confirmed.ClaimID {
			return confirmed
		}
		c.claims.add(*next)
		confirmed = *next
	}
}

func (c *checker) adoptRoot(source rootSource, root protocol.Root) {
	c.claims.add(root)
	c.adopted[source].Store(&root)
	c.notify()
}

// adoptCertificates lets a voter continue after epochs that its node has missed, copied or pruned.
func (c *checker) adoptCertificates(ctx context.Context) {
	var previous protocol.Summary
	for service.Sleep(ctx, adoptionInterval) {
		summary, _ := c.options.State.Watch()
		confirmedEpoch := c.getConfirmedEpoch()
		// The newest root may need this voter's signature, and that needs the certificate of an earlier one.
		if confirmedEpoch < previous.ResolvedEpoch && !c.adoptCertificate(ctx, previous.ResolvedEpoch) {
			c.searchCertificate(ctx, confirmedEpoch, previous.ResolvedEpoch)
		}
		previous = summary
	}
}

// searchCertificate adopts the newest certified root between two epochs by bisection. The certified roots are a prefix
// of the resolved ones.
func (c *checker) searchCertificate(ctx context.Context, certifiedEpoch, uncertifiedEpoch protocol.Uint64) {
	for certifiedEpoch+1 < uncertifiedEpoch && c.getConfirmedEpoch() < uncertifiedEpoch {
		epoch := certifiedEpoch + (uncertifiedEpoch-certifiedEpoch)/2
		if c.adoptCertificate(ctx, epoch) {
			certifiedEpoch = epoch
		} else {
			uncertifiedEpoch = epoch
		}
	}
}

// adoptCertificate reports whether the epoch has a certificate of the configured signers. Those in the log are not
// trusted, because a faulty voter can replace them.
func (c *checker) adoptCertificate(ctx context.Context, epoch protocol.Uint64) bool {
	var roots []protocol.Root
	err := c.options.State.ReadArchive(func(archive tournament.Archive) { roots = archive.GetRoots(epoch, 1).Items })
	if err != nil || len(roots) == 0 || c.roots.Certify(ctx, roots) != nil {
		return false
	}
	if c.options.State.Domain().VerifyCertificate(roots[0], c.settings.Signers) != nil {
		return false
	}
	c.adoptRoot(sourceSignatures, roots[0])
	return true
}
