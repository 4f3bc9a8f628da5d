// Package adversary implements dishonest proposers for the devnet, benchmarks and fault runs.
// They reach the arbiter only through the public client.
package adversary

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/client"
	"arbiter/protocol"
)

// pipelineDepth is the number of submissions that one sender has in flight.
const pipelineDepth = 64

// Arbiter is the part of *client.Client that an adversary uses. A wrapper can record every submission.
type Arbiter interface {
	GetDomain(ctx context.Context) (*protocol.Domain, error)
	GetSummary(ctx context.Context) (protocol.Summary, error)
	SubmitAll(ctx context.Context, submissions []*protocol.Submission) []client.Outcome
}

// Seed determines the keys, faults and wrong roots of an attack.
type Seed [sha256.Size]byte

// NewSeed expands a number into a seed.
func NewSeed(number uint64) Seed { return Seed{}.Derive(number) }

// Derive returns an independent seed for each list of labels.
func (s Seed) Derive(labels ...any) Seed { return sha256.Sum256(fmt.Appendln(s[:], labels...)) }

// NewRandom returns a generator that depends only on the seed.
func (s Seed) NewRandom() *rand.Rand { return rand.New(rand.NewChaCha8(s)) }

func (s Seed) fillHashes(hashes []protocol.Hash) {
	_, _ = rand.NewChaCha8(s).Read(protocol.HashesToBytes(hashes)) // ChaCha8.Read never fails.
}

// NewHashes returns count incompressible hashes.
func (s Seed) NewHashes(count int) []protocol.Hash {
	hashes := make([]protocol.Hash, count)
	s.fillHashes(hashes)
	return hashes
}

// NewIdentity returns the signer whose private key is the seed. Such a key is not secret.
func (s Seed) NewIdentity() *protocol.Signer { return protocol.NewSigner(crypto.ToECDSAUnsafe(s[:])) }

// NewIdentities returns count distinct signers.
func (s Seed) NewIdentities(count int) []*protocol.Signer {
	return GenerateInParallel(
		count,
		func(index int) *protocol.Signer { return s.Derive("identity", index).NewIdentity() },
	)
}

// GenerateInParallel returns generate(0) to generate(count - 1), computed on all cores.
func GenerateInParallel[T any](count int, generate func(index int) T) []T {
	return GenerateOnCores(runtime.GOMAXPROCS(0), count, generate)
}

// GenerateOnCores is GenerateInParallel on at most coreCount cores.
func GenerateOnCores[T any](coreCount, count int, generate func(index int) T) []T {
	values := make([]T, count)
	workerCount := min(count, coreCount)
	var workers sync.WaitGroup
	for first := range workerCount {
		workers.Go(func() {
			for index := first; index < count; index += workerCount {
				values[index] = generate(index)
			}
		})
	}
	workers.Wait()
	return values
}

// BondIdentities deposits one bond for each identity. Repeating the call deposits nothing more.
func BondIdentities(
	ctx context.Context, arbiter Arbiter, custodian *protocol.Signer, identities ...*protocol.Signer,
) error {
	domain, err := arbiter.GetDomain(ctx)
	if err != nil {
		return err
	}
	deposits := GenerateInParallel(len(identities), func(index int) *protocol.Submission {
		return SignBond(domain, custodian, identities[index].Address())
	})
	for chunk := range slices.Chunk(deposits, pipelineDepth) {
		for index, outcome := range arbiter.SubmitAll(ctx, chunk) {
			if outcome.Err != nil {
				return fmt.Errorf("deposit the bond of %s: %w", chunk[index].Deposit.Account, outcome.Err)
			}
		}
	}
	return nil
}

// SignBond returns the deposit of one bond, with a deposit ID that depends only on the account.
func SignBond(domain *protocol.Domain, custodian *protocol.Signer, account protocol.Address) *protocol.Submission {
	depositID := protocol.Hash(Seed{}.Derive("bond", account))
	deposit := &protocol.Deposit{DepositID: depositID, Account: account, Amount: domain.Bond}
	return MustSign(domain, custodian, protocol.Submission{Deposit: deposit}).Submission
}

// MustSign signs a generated submission. It panics if the submission is malformed.
func MustSign(domain *protocol.Domain, signer *protocol.Signer, submission protocol.Submission) protocol.Identified {
	identified, err := domain.Sign(&submission, signer)
	if err != nil {
		panic(fmt.Sprintf("sign a generated %s submission: %v", submission.Kind(), err))
	}
	return identified
}
