package agent

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// computeRoot returns the root of an epoch on a chain. Chain 0 is the correct one.
func computeRoot(epoch protocol.Uint64, chain byte) protocol.Hash {
	root := protocol.Hash{31: chain}
	binary.BigEndian.PutUint64(root[:], uint64(epoch))
	return root
}

func computeSeal(epoch protocol.Uint64) protocol.Hash { return computeRoot(epoch, 0xff) }

// nodeState describes a model rollup node with one segment per epoch.
type nodeState struct {
	finalizedEpoch, firstRetainedEpoch protocol.Uint64
	// forkEpoch, if positive, has other inputs, and it and all later epochs have other roots.
	forkEpoch   protocol.Uint64
	hidesInputs bool
	// hasSealedInputs gives forkEpoch the sealed inputs, as a bug in the execution does.
	hasSealedInputs bool
	// corruptEpoch, if positive, has another root, and the later epochs do not.
	corruptEpoch protocol.Uint64
	delay        time.Duration
	// A read of an epoch before firstRecentEpoch takes archiveDelay longer, and fails with archiveErr if that is set.
	firstRecentEpoch protocol.Uint64
	archiveDelay     time.Duration
	archiveErr       error
}

func (s nodeState) getRoot(epoch protocol.Uint64) (protocol.Hash, error) {
	switch {
	case epoch > s.finalizedEpoch:
		return protocol.Hash{}, opstack.ErrLagging
	case epoch < s.firstRetainedEpoch:
		return protocol.Hash{}, opstack.ErrPruned
	case s.forkEpoch > 0 && epoch >= s.forkEpoch, s.corruptEpoch > 0 && epoch == s.corruptEpoch:
		return computeRoot(epoch, 1), nil
	}
	return computeRoot(epoch, 0), nil
}

type modelNode struct {
	fixture *fixture
	index   int
}

func (n modelNode) String() string { return "model node" }

func (n modelNode) readState(ctx context.Context) (nodeState, error) {
	n.fixture.mutex.Lock()
	state := n.fixture.nodes[n.index]
	n.fixture.mutex.Unlock()
	service.Sleep(ctx, time.Millisecond+state.delay)
	return state, ctx.Err()
}

func (n modelNode) GetEpochRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
	state, err := n.readState(ctx)
	if epoch < state.firstRecentEpoch {
		service.Sleep(ctx, state.archiveDelay)
		err = cmp.Or(ctx.Err(), state.archiveErr)
	}
	if err != nil {
		return protocol.Hash{}, err
	}
	return state.getRoot(epoch)
}

func (n modelNode) GetEpochs(ctx context.Context, epoch protocol.Uint64, _ int) ([]opstack.FinalizedEpoch, error) {
	state, err := n.readState(ctx)
	if err != nil {
		return nil, err
	}
	root, err := state.getRoot(epoch)
	if err != nil {
		return nil, err
	}
	result := opstack.FinalizedEpoch{InputsRoot: new(computeSeal(epoch)), Checkpoints: []protocol.Hash{root}}
	if epoch == state.forkEpoch && !state.hasSealedInputs {
		result.InputsRoot = &root
	}
	if state.hidesInputs {
		result.InputsRoot = nil
	}
	return []opstack.FinalizedEpoch{result}, nil
}

// fixture is a tracker with a model arbiter and model rollup nodes, in the simulated time of synctest.
type fixture struct {
	tracker *Tracker

	mutex sync.Mutex
	nodes []nodeState
	// wrongEpoch, if positive, has resolved to a wrong root.
	wrongEpoch protocol.Uint64
	rules      protocol.Rules
	// pendingClaims holds the claims that getChildClaims lists.
	pendingClaims []protocol.Claim
	checkpoints   map[protocol.Hash][]protocol.Hash
	// hasFalseSeals gives every epoch inputs that no node has.
	hasFalseSeals bool
	// record is that of an earlier run.
	record HistoryRecord
	// isProposer leaves Tracker.Executors nil, and hasNoExecutors fails every job.
	isProposer, hasNoExecutors bool
	hasNoCertificates          bool
}

// newSummary returns a summary whose resolved claim has the correct root and an ID that no chain contains.
func newSummary(eventCount, resolvedEpoch, sealedEpoch protocol.Uint64) protocol.Summary {
	return protocol.Summary{
		EventCount: eventCount, SubmissionCount: sealedEpoch, SealedEpoch: sealedEpoch, ResolvedEpoch: resolvedEpoch,
		ResolvedRoot: computeRoot(resolvedEpoch, 0), ResolvedClaimID: computeRoot(resolvedEpoch, 9),
	}
}

func (f *fixture) startTracker(t *testing.T, summary protocol.Summary) View {
	var nodes []RollupNode
	for index := range f.nodes {
		nodes = append(nodes, modelNode{fixture: f, index: index})
	}
	genesis := &protocol.Genesis{BlocksPerEpoch: 1, BlocksPerSegment: 1, WindowMs: 5000}
	f.tracker = newTracker(genesis, f, nodes, summary)
	f.tracker.SetHistoryRecord(f.record)
	if !f.isProposer {
		f.tracker.Executors = f
	}
	go func() { _ = f.tracker.run(t.Context()) }()
	return f.waitForView()
}

// waitForView returns the view after enough time for several reads of each node.
func (f *fixture) waitForView() View {
	time.Sleep(4 * idleReadInterval)
	view, _ := f.tracker.Watch()
	return view
}

func (f *fixture) observeSummary(summary protocol.Summary) View {
	f.tracker.observeSummary(summary, f.tracker.getPosition())
	return f.waitForView()
}

func (f *fixture) changeNode(index int, state nodeState) View {
	f.mutex.Lock()
	f.nodes[index] = state
	f.mutex.Unlock()
	return f.waitForView()
}

func (f *fixture) getEpochs(_ context.Context, firstEpoch protocol.Uint64, limit int) ([]protocol.Epoch, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var epochs []protocol.Epoch
	for epoch := firstEpoch; len(epochs) < min(limit, 16); epoch++ {
		root := computeRoot(epoch, 0)
		if epoch > 0 && epoch == f.wrongEpoch {
			root = computeRoot(epoch, 2)
		}
		listed := protocol.Epoch{Epoch: epoch, InputsRoot: new(computeSeal(epoch)), Root: &root}
		if f.hasFalseSeals {
			listed.InputsRoot = &protocol.Hash{}
		}
		epochs = append(epochs, listed)
	}
	return epochs, nil
}

// getClaim knows pendingClaims and the resolved claims of newSummary.
func (f *fixture) getClaim(_ context.Context, id protocol.Hash) (claim *protocol.Claim, _ error) {
	epoch := protocol.Uint64(binary.BigEndian.Uint64(id[:]))
	if id == computeRoot(epoch, 9) {
		claim = &protocol.Claim{Epoch: epoch, Status: protocol.StatusResolved}
	}
	if slices.ContainsFunc(f.pendingClaims, func(pending protocol.Claim) bool { return pending.ID == id }) {
		claim = &protocol.Claim{ID: id, Status: protocol.StatusPending}
	}
	return claim, nil
}

func (f *fixture) getCheckpoints(_ context.Context, id protocol.Hash) ([]protocol.Hash, error) {
	return f.checkpoints[id], nil
}

func (f *fixture) getRules(context.Context) (protocol.Rules, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.rules, nil
}

// getChildClaims lists one claim per page. A pending claim is the child of each known claim of the epoch before it.
func (f *fixture) getChildClaims(
	_ context.Context, parent protocol.Hash, cursor protocol.Uint64, _ int,
) (page protocol.Page[protocol.Claim], _ error) {
	for index := cursor; int(index) < len(f.pendingClaims) && page.Next == nil; index++ {
		claim := f.pendingClaims[index]
		isParent := func(other protocol.Claim) bool { return other.ID == parent && other.Epoch+1 == claim.Epoch }
		if parent == computeRoot(claim.Epoch-1, 9) || slices.ContainsFunc(f.pendingClaims, isParent) {
			page = protocol.Page[protocol.Claim]{Items: []protocol.Claim{claim}, Next: new(index + 1)}
		}
	}
	return page, nil
}

func (f *fixture) findCertifiedRoot(_ context.Context, epoch protocol.Uint64) *protocol.Root {
	if f.hasNoCertificates || (f.wrongEpoch > 0 && epoch >= f.wrongEpoch) {
		return nil
	}
	return &protocol.Root{Epoch: epoch, Root: computeRoot(epoch, 0), ClaimID: computeRoot(epoch, 9)}
}

func (f *fixture) ComputePostRoot(ctx context.Context, claim *Claim, _ protocol.Uint64) (protocol.Hash, error) {
	service.Sleep(ctx, 100*time.Millisecond)
	if f.hasNoExecutors {
		return protocol.Hash{}, errors.New("no executor is usable")
	}
	if claim.ParentRoot != computeRoot(claim.Epoch-1, 0) {
		return protocol.Hash{}, ErrJobRefused
	}
	return computeRoot(claim.Epoch, 0), nil
}

func (f *fixture) GetSlotCount() int { return 1 }
