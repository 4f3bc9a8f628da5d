// Package tournamenttest drives the real state machine in memory, with a clock that the test sets.
package tournamenttest

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/tournament"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

// Arbiter is a state machine without a log or a network. It is not safe for concurrent use.
type Arbiter struct {
	*protocoltest.Deployment
	Machine *tournament.Machine
	Archive tournament.Archive
	// NowMs is the arbiter time of the next submission.
	NowMs uint64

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

// NewArbiter returns an arbiter at its genesis, which has one block per segment, a zero root and rule version 1 unless
// changes set other values.
func NewArbiter(tb testing.TB, segmentCount int, windowMs uint64, changes ...func(*protocol.Genesis)) *Arbiter {
	deployment := protocoltest.NewDeployment(tb, func(genesis *protocol.Genesis) {
		genesis.GenesisRoot = protocol.Hash{}
		genesis.BlocksPerEpoch = protocol.Uint64(segmentCount)
		genesis.BlocksPerSegment = 1
		genesis.WindowMs = protocol.Uint64(windowMs)
		for _, change := range changes {
			change(genesis)
		}
	})
	store := tournament.NewMemoryStore()
	return &Arbiter{
		Deployment: deployment, tb: tb,
		Machine: tournament.Open(deployment.Domain, store), Archive: tournament.NewArchive(deployment.Domain, store),
	}
}

// Submit applies an unsigned submission in a log entry of its own. Its receipts count as those of the executors in
// force, and its governance action as that of the governors.
func (a *Arbiter) Submit(submission protocol.Submission) tournament.Outcome {
	identified, err := a.Domain.Identify(&submission)
	require.NoError(a.tb, err)
	parameters := a.Machine.GetRules().Parameters
	identified.Cosigners = parameters.Executors
	if submission.Governance != nil {
		identified.Cosigners = parameters.Governors
	}
	return a.applyCommand(identified)
}

// SubmitSigned checks a submission and all its signatures as a replica does, and then applies it.
func (a *Arbiter) SubmitSigned(submission *protocol.Submission) tournament.Outcome {
	identified, err := a.Domain.Identify(submission)
	if err == nil {
		err = a.Domain.VerifySignature(identified)
	}
	if err == nil {
		a.Machine.Apply(a.NowMs, nil)
		err = a.Machine.Check(tournament.Command{Identified: identified}).Err
	}
	if err != nil {
		return tournament.Outcome{Err: err}
	}
	return a.applyCommand(identified)
}

func (a *Arbiter) applyCommand(identified protocol.Identified) tournament.Outcome {
	encoded, err := identified.AppendBinary(nil)
	require.NoError(a.tb, err)
	return a.Machine.Apply(a.NowMs, []tournament.Command{{Identified: identified, Encoded: encoded}})[0]
}

// BondIdentity returns a new identity with one bond.
func (a *Arbiter) BondIdentity() protocol.Address {
	id := MakeHash(a.nonce + 1)
	identity := protocol.Address(id[:])
	a.DepositBond(identity)
	return identity
}

// DepositBond adds the bond in force to an account.
func (a *Arbiter) DepositBond(account protocol.Address) {
	a.nonce++
	parameters := a.Machine.GetRules().Parameters
	deposit := &protocol.Deposit{DepositID: MakeHash(a.nonce), Account: account, Amount: parameters.Bond}
	require.NoError(a.tb, a.Submit(protocol.Submission{Sender: parameters.Custodian, Deposit: deposit}).Err)
}

// SealEpoch seals the next epoch with the inputs root MakeHash(epoch).
func (a *Arbiter) SealEpoch() {
	epoch := a.Machine.Summary().SealedEpoch + 1
	seal := &protocol.Seal{Epoch: epoch, InputsRoot: MakeHash(int(epoch))}
	sequencer := a.Machine.GetRules().Parameters.Sequencer
	require.NoError(a.tb, a.Submit(protocol.Submission{Sender: sequencer, Seal: seal}).Err)
}

// Propose backs a claim with a new nonce.
func (a *Arbiter) Propose(
	sender protocol.Address, parent protocol.Hash, checkpoints []protocol.Hash,
) tournament.Outcome {
	a.nonce++
	propose := &protocol.Propose{Parent: parent, Checkpoints: checkpoints, Nonce: protocol.Uint64(a.nonce)}
	return a.Submit(protocol.Submission{Sender: sender, Propose: propose})
}
