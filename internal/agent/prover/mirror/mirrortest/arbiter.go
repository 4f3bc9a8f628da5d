// Package mirrortest drives the real state machine without a network or signatures, for deterministic tests of agents.
package mirrortest

import (
	"context"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// Arbiter is a state machine in memory. It implements mirror.Source.
type Arbiter struct {
	Domain  *protocol.Domain
	Machine *tournament.Machine
	Archive tournament.Archive
	// NowMs is the arbiter time of the next submission.
	NowMs uint64
	// BeforeQuery runs at the start of each mirror.Source method.
	BeforeQuery func()

	tb    testing.TB
	nonce int
}

// MakeHash returns a distinct hash for each list of at most four numbers.
func MakeHash(numbers ...int) (hash protocol.Hash) {
	for index, number := range numbers {
		binary.LittleEndian.PutUint64(hash[8*index:], uint64(number)+1)
	}
	return hash
}

// NewArbiter returns an arbiter at its genesis.
func NewArbiter(tb testing.TB, segmentCount int, windowMs uint64) *Arbiter {
	operator := protocol.Address{19: 1}
	domain, err := protocol.NewDomain(protocol.Genesis{
		ChainID: 1, BlocksPerEpoch: protocol.Uint64(segmentCount), BlocksPerSegment: 1, WindowMs: protocol.Uint64(windowMs),
		Bond: protocol.NewAmount(100), ProverSharePercent: 50, MaxExtraProposals: 4096,
		Sequencer: operator, Custodian: operator, Treasury: operator, Executors: []protocol.Address{operator},
	})
	require.NoError(tb, err)
	store := tournament.NewMemoryStore()
	return &Arbiter{
		Domain: domain, Machine: tournament.Open(domain, store), Archive: tournament.NewArchive(domain, store),
		BeforeQuery: func() {}, tb: tb,
	}
}

// Submit applies an unsigned submission in a log entry of its own.
func (a *Arbiter) Submit(submission protocol.Submission) tournament.Outcome {
	identified, err := a.Domain.Identify(&submission)
	require.NoError(a.tb, err)
	encoded, err := submission.AppendBinary(nil)
	require.NoError(a.tb, err)
	return a.Machine.Apply(a.NowMs, []tournament.Command{{Identified: identified, Encoded: encoded}})[0]
}

// BondIdentity returns a new identity with one bond.
func (a *Arbiter) BondIdentity() protocol.Address {
	a.nonce++
	id := MakeHash(a.nonce)
	deposit := &protocol.Deposit{DepositID: id, Account: protocol.Address(id[:]), Amount: a.Domain.Bond}
	require.NoError(a.tb, a.Submit(protocol.Submission{Deposit: deposit}).Err)
	return deposit.Account
}

// SealEpoch seals the next epoch.
func (a *Arbiter) SealEpoch() {
	epoch := a.Machine.Summary().SealedEpoch + 1
	require.NoError(a.tb, a.Submit(protocol.Submission{Seal: &protocol.Seal{Epoch: epoch, InputsRoot: MakeHash(int(epoch))}}).Err)
}

// Propose backs a claim with a new nonce.
func (a *Arbiter) Propose(sender protocol.Address, parent protocol.Hash, checkpoints []protocol.Hash) tournament.Outcome {
	a.nonce++
	return a.Submit(protocol.Submission{
		Sender: sender, Propose: &protocol.Propose{Parent: parent, Checkpoints: checkpoints, Nonce: protocol.Uint64(a.nonce)},
	})
}

// GetSummary implements mirror.Source.
func (a *Arbiter) GetSummary(context.Context) (protocol.Summary, error) {
	a.BeforeQuery()
	return a.Machine.Summary(), nil
}

// pageSize replaces the caller's limit, so that small states have several pages.
const pageSize = 7

// GetEpochs implements mirror.Source.
func (a *Arbiter) GetEpochs(_ context.Context, cursor protocol.Uint64, _ int) (protocol.Page[protocol.Epoch], error) {
	a.BeforeQuery()
	return a.Machine.GetEpochs(cursor, pageSize), nil
}

// GetClaims implements mirror.Source.
func (a *Arbiter) GetClaims(_ context.Context, cursor protocol.Uint64, _ int) (protocol.Page[protocol.Claim], error) {
	a.BeforeQuery()
	return a.Machine.GetClaims(nil, cursor, pageSize), nil
}

// GetBackers implements mirror.Source.
func (a *Arbiter) GetBackers(_ context.Context, id protocol.Hash, cursor protocol.Uint64, _ int) (protocol.Page[protocol.Address], error) {
	a.BeforeQuery()
	return a.Machine.GetBackers(id, cursor, pageSize), nil
}

// GetEvents implements mirror.Source.
func (a *Arbiter) GetEvents(_ context.Context, cursor protocol.Uint64, _ int) (protocol.Page[protocol.Event], error) {
	a.BeforeQuery()
	return a.Archive.GetEvents(cursor, pageSize)
}
