package certify

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/opstack"
	"arbiter/internal/tournament"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

// Known issue KJ18.
func TestTrustedRootWithoutCheckpointsGetsATransitionBesideANodeThatHasCopiedIt(t *testing.T) {
	d := protocoltest.NewDeployment(t, protocoltest.WithLatestRules)
	hash := protocol.Hash{1}
	root := protocol.Root{Epoch: 1, Root: hash, ClaimID: hash, L2BlockNumber: d.Domain.EpochEndBlock(1)}
	record := &protocol.BridgeRecord{GenesisHash: d.Domain.GenesisHash, Roots: []protocol.Root{root}}
	store := tournament.NewMemoryStore()
	require.NoError(t, tournament.Open(d.Domain, store).Reconcile(record, 1000))
	state := restoredState{d.Domain, tournament.NewArchive(d.Domain, store)}
	roots := NewRoots(Options{State: state}, CheckOptions{
		TrustedRoots: record.Roots,
		ReadRoot: func(context.Context, protocol.Uint64) (ComputedRoot, error) {
			return ComputedRoot{}, opstack.ErrPruned
		},
	})
	roots.checker.confirmed.Store(&confirmation{root: roots.checker.advance(state.archive, protocol.Root{})})
	transitions := NewTransitions(roots, NewStatements(Options{}), nil, func() error { return nil })
	_, err := transitions.Check(t.Context(), []byte(`"0x1"`))
	knownissue.ExpectFailure(t, errors.Is(err, opstack.ErrPruned), "no voter signs the transition, so L1 stops")
}
