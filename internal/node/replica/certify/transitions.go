package certify

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"arbiter/internal/platform/service"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// TransitionTopic is the topic of the statement that Transitions.Check verifies. Its payload is an epoch in JSON.
const TransitionTopic = "transition"

const (
	transitionCacheSize = 1024
	// transitionTimeout bounds the wait for voters whose rollup nodes lack the epoch.
	transitionTimeout = 2 * time.Second
	maxPrefetchCount  = 16
	prefetchInterval  = 100 * time.Millisecond
)

// Transitions certifies that a resolved root was computed from the previous one. It is safe for concurrent use.
type Transitions struct {
	options            Options
	checker            *checker
	statements         *Statements
	signer             *meteredSigner
	getStateGeneration func() uint64
	// checkPortalPays fails if the deployment's bridges pay. Anyone could relay a transition to a portal.
	checkPortalPays func() error
	cache           *lru.Cache[protocol.Uint64, cachedTransition]
}

// cachedTransition is valid until the state is discarded or the signers change.
type cachedTransition struct {
	transition      *protocol.Transition
	stateGeneration uint64
	signers         []protocol.Address
}

// NewTransitions returns a collector with an empty cache. The caller registers Check with statements.
func NewTransitions(
	roots *Roots, statements *Statements, getStateGeneration func() uint64, checkPortalPays func() error,
) *Transitions {
	t := &Transitions{
		options: roots.options, checker: roots.checker, statements: statements, getStateGeneration: getStateGeneration,
		checkPortalPays: checkPortalPays,
		cache:           lru.NewCache[protocol.Uint64, cachedTransition](transitionCacheSize),
		signer:          newMeteredSigner(roots.options, "transition-signatures"),
	}
	statements.signFuncs[TransitionTopic] = t.signTransition
	return t
}

// signTransition exempts the newest transitions from the signer's quota. Voters push none, so all are requested.
func (t *Transitions) signTransition(
	ctx context.Context, payload []byte, digest protocol.Hash,
) (protocol.Signature, error) {
	var epoch protocol.Uint64
	if err := json.Unmarshal(payload, &epoch); err != nil {
		return protocol.Signature{}, err
	}
	return t.signer.signEpoch(ctx, epoch, digest, epoch+maxPushCount > t.checker.getConfirmedEpoch())
}

// ListCached returns the longest prefix of count transitions that has been certified recently. It never blocks.
func (t *Transitions) ListCached(firstEpoch protocol.Uint64, count int) []*protocol.Transition {
	transitions := []*protocol.Transition{}
	for offset := range protocol.Uint64(count) {
		cached := t.findCached(firstEpoch + offset)
		if cached == nil {
			break
		}
		transitions = append(transitions, cached)
	}
	return transitions
}

// Certify returns the transitions of count resolved epochs, up to the first that no majority signs. It returns an error
// only if that is firstEpoch. The requests to the voters are concurrent. The caller must not modify the transitions.
func (t *Transitions) Certify(
	ctx context.Context, firstEpoch protocol.Uint64, count int,
) ([]*protocol.Transition, error) {
	if err := t.checkPortalPays(); err != nil {
		return nil, err
	}
	transitions := make([]*protocol.Transition, count)
	failures := make([]error, count)
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() {
			transitions[index], failures[index] = t.certifyEpoch(ctx, firstEpoch+protocol.Uint64(index))
		})
	}
	group.Wait()
	if index := slices.Index(transitions, nil); index >= 0 {
		return transitions[:index], failures[0]
	}
	return transitions, nil
}

func (t *Transitions) findCached(epoch protocol.Uint64) *protocol.Transition {
	entry, _ := t.cache.Get(epoch)
	if entry.stateGeneration != t.getStateGeneration() || !slices.Equal(entry.signers, t.options.GetMembers().Signers) {
		return nil
	}
	return entry.transition
}

// certifyEpoch returns nil if the epoch is 0 or unresolved.
func (t *Transitions) certifyEpoch(ctx context.Context, epoch protocol.Uint64) (*protocol.Transition, error) {
	if cached := t.findCached(epoch); cached != nil {
		return cached, nil
	}
	stateGeneration := t.getStateGeneration()
	members := t.options.GetMembers()
	transition, _, err := t.readTransition(epoch)
	if transition == nil {
		return nil, err
	}
	payload, err := json.Marshal(epoch)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, transitionTimeout)
	defer cancel()
	transition.Signatures, err = t.statements.Collect(ctx, members, TransitionTopic, payload)
	if err != nil {
		return nil, protocol.Errorf(protocol.ReasonNoQuorum,
			"no majority of the voters has confirmed and signed the transition of epoch %d; see arbiter status", epoch)
	}
	t.cache.Add(epoch, cachedTransition{transition, stateGeneration, members.Signers})
	return transition, nil
}

// Prefetch keeps the newest transitions cached until ctx ends, so that they depend on no queue of the API.
func (t *Transitions) Prefetch(ctx context.Context) {
	for service.Sleep(ctx, prefetchInterval) {
		summary, _ := t.options.State.Watch()
		lastEpoch := summary.ResolvedEpoch
		count := int(min(lastEpoch, maxPrefetchCount))
		firstEpoch := lastEpoch + 1 - protocol.Uint64(count)
		if len(t.ListCached(firstEpoch, count)) < count {
			_, _ = t.Certify(ctx, firstEpoch, count) // The root check's status reports a lasting failure.
		}
	}
}

// Check returns the digest of an epoch's transition, once this voter knows that an honest host has executed it.
func (t *Transitions) Check(ctx context.Context, payload []byte) (protocol.Hash, error) {
	var epoch protocol.Uint64
	if err := cmp.Or(t.checkPortalPays(), json.Unmarshal(payload, &epoch)); err != nil {
		return protocol.Hash{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, transitionTimeout)
	defer cancel()
	if _, err := t.checker.waitForEpoch(ctx, epoch); err != nil {
		return protocol.Hash{}, err
	}
	transition, evidence, err := t.readTransition(epoch)
	switch {
	case err != nil:
	case evidence == evidenceNone:
		err = fmt.Errorf("the state has no confirmed transition for epoch %d", epoch)
	case evidence == evidenceRoots:
		err = t.checkExecuted(ctx, transition)
	}
	if err != nil {
		return protocol.Hash{}, err
	}
	return t.options.State.Domain().HashTransition(*transition), nil
}

// checkExecuted returns nil if this voter's rollup node has computed the transition's root from its parent root.
func (t *Transitions) checkExecuted(ctx context.Context, transition *protocol.Transition) error {
	computed, err := t.checker.settings.ReadRoot(ctx, transition.Epoch)
	if err == nil && computed != (ComputedRoot{ParentRoot: transition.ParentRoot, Root: transition.Root}) {
		return fmt.Errorf("epoch %d leads from %s to %s, but the rollup node has %s and %s",
			transition.Epoch, transition.ParentRoot, transition.Root, computed.ParentRoot, computed.Root)
	}
	return err
}

// readTransition returns nil if the epoch is 0 or unresolved.
func (t *Transitions) readTransition(
	epoch protocol.Uint64,
) (result *protocol.Transition, evidence transitionEvidence, err error) {
	err = t.options.State.ReadArchive(func(archive tournament.Archive) {
		root := archive.GetRoot(epoch)
		parent := archive.GetRoot(epoch - 1)
		if epoch > 0 && root != nil && root.Epoch == epoch && parent != nil && parent.Epoch == epoch-1 {
			result = new(protocol.NewTransition(parent.Root, *root))
			evidence = t.checker.findEvidence(archive, *parent, *root)
		}
	})
	if err != nil {
		return nil, evidenceNone, err
	}
	return result, evidence, nil
}

// transitionEvidence is what the trusted claim IDs show about two consecutive entries of the archive.
type transitionEvidence int

const (
	evidenceNone transitionEvidence = iota
	// evidenceRoots means that both roots are trusted, but no checkpoints link them. They can be of two forks, because
	// a restore trusts each certified root in a bridge's record, and that bridge may be on a faulty host.
	evidenceRoots
	// evidenceLink means that an honest host has computed the second root from the first.
	evidenceLink
)

func (c *checker) findEvidence(archive tournament.Archive, parent, root protocol.Root) transitionEvidence {
	switch {
	case c.settings.IsDisabled:
		return evidenceLink
	case !c.canSign(archive, root) || !c.canSign(archive, parent):
		return evidenceNone
	case c.claims.findParent(archive, root) == nil:
		return evidenceRoots
	}
	return evidenceLink
}
