package certify

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/tournament"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

// restoredState is a State that never changes.
type restoredState struct {
	domain  *protocol.Domain
	archive tournament.Archive
}

func (s restoredState) Domain() *protocol.Domain                   { return s.domain }
func (s restoredState) Watch() (protocol.Summary, <-chan struct{}) { return protocol.Summary{}, nil }

func (s restoredState) ReadArchive(query func(tournament.Archive)) error {
	query(s.archive)
	return nil
}

// The record of a faulty host's bridge can omit the checkpoints, and list the certified roots of two forks.
func TestTransitionWithoutCheckpointsMustBeExecutedByTheRollupNode(t *testing.T) {
	d := protocoltest.NewDeployment(t, protocoltest.WithLatestRules)
	record := &protocol.BridgeRecord{GenesisHash: d.Domain.GenesisHash}
	for epoch := protocol.Uint64(1); epoch <= 2; epoch++ {
		hash := protocol.Hash{byte(epoch)}
		root := protocol.Root{Epoch: epoch, Root: hash, ClaimID: hash, L2BlockNumber: d.Domain.EpochEndBlock(epoch)}
		record.Roots = append(record.Roots, root)
	}
	store := tournament.NewMemoryStore()
	require.NoError(t, tournament.Open(d.Domain, store).Reconcile(record, 1000))
	state := restoredState{d.Domain, tournament.NewArchive(d.Domain, store)}

	checkTransition := func(parentRoot, root protocol.Hash) error {
		roots := NewRoots(Options{State: state}, CheckOptions{
			TrustedRoots: record.Roots,
			ReadRoot: func(context.Context, protocol.Uint64) (ComputedRoot, error) {
				return ComputedRoot{ParentRoot: parentRoot, Root: root}, nil
			},
		})
		roots.checker.confirmed.Store(&confirmation{root: roots.checker.advance(state.archive, protocol.Root{})})
		transitions := NewTransitions(roots, NewStatements(Options{}), nil, func() error { return nil })
		_, err := transitions.Check(t.Context(), []byte(`"0x2"`))
		return err
	}
	require.NoError(t, checkTransition(protocol.Hash{1}, protocol.Hash{2}))
	require.ErrorContains(t, checkTransition(protocol.Hash{1}, protocol.Hash{0xff}), "the rollup node has")
	require.ErrorContains(t, checkTransition(protocol.Hash{0xff}, protocol.Hash{2}), "the rollup node has")
}
