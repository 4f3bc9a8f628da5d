package vault

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/l1"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	depositsTopic = "vault.deposits"
	// attestationTimeout ends the wait for a silent voter, so that those that have refused are asked again.
	attestationTimeout = 2 * time.Second
)

// finalizedDeposits is the statement that the vault's first Count deposits are finalized, and have that hash chain.
type finalizedDeposits struct {
	Count protocol.Uint64 `json:"count"`
	Hash  protocol.Hash   `json:"hash"`
}

// creditDeposits proposes the deposits that this replica's L1 node has finalized, if a majority agrees. While the nodes
// are at different blocks, the replica with the least advanced node of some majority is the one that succeeds.
func (s *Service) creditDeposits(ctx context.Context) error {
	deposits, err := s.readFinalizedDeposits(ctx)
	s.finalized.Store(new(deposits)) // A copy of the slice header, because deposits is shortened below.
	if len(deposits) == 0 {
		return err
	}
	// The other replicas have had time to read the previous round's deposits. If each round asked for the newest one,
	// the replicas could overtake each other without end.
	previousNumber := s.lastReadNumber
	s.lastReadNumber = deposits[len(deposits)-1].Number
	if previousNumber >= deposits[0].Number {
		deposits = deposits[:min(len(deposits), int(previousNumber-deposits[0].Number)+1)]
	}
	last := deposits[len(deposits)-1]
	requestContext, cancel := context.WithTimeout(ctx, attestationTimeout)
	defer cancel()
	_, err = s.collectSignatures(requestContext, depositsTopic, finalizedDeposits{last.Number, last.ChainHash})
	if err != nil {
		// This is normal until the other replicas' next read. A replica whose node fails reports that itself.
		s.logger.Debug("no majority has seen the deposits finalized yet", "deposit_count", last.Number, "error", err)
		return nil
	}
	return s.submitDeposits(ctx, deposits)
}

// submitDeposits proposes all deposits in one round trip, so that the replicas keep up with a flood of small ones.
func (s *Service) submitDeposits(ctx context.Context, deposits []l1.Deposit) error {
	summary, _ := s.replica.Watch()
	isCredited := func(deposit l1.Deposit) bool { return deposit.Number <= summary.DepositCount }
	deposits = slices.DeleteFunc(slices.Clone(deposits), isCredited)
	results := make(chan error, len(deposits))
	for _, deposit := range deposits {
		command := tournament.NewInternalCommand(s.domain, protocol.Internal{VaultDeposit: &deposit.VaultDeposit})
		s.replica.Submit(command, func(outcome tournament.Outcome) { results <- outcome.Err })
	}
	for range deposits {
		select {
		case err := <-results:
			if err != nil {
				return fmt.Errorf("credit a deposit: %w", err)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// readFinalizedDeposits returns finalized deposits that the state lacks. It recomputes their hash chain, because the
// other replicas attest only the last hash, which a faulty node could copy onto other deposits. It also reads the
// last credited deposit, for confirmedCount.
func (s *Service) readFinalizedDeposits(ctx context.Context) ([]l1.Deposit, error) {
	contracts, err := s.locator.GetContracts(ctx)
	if err != nil {
		return nil, err
	}
	block, err := contracts.Client.HeaderByNumber(ctx, big.NewInt(rpc.FinalizedBlockNumber.Int64()))
	if err != nil {
		return nil, fmt.Errorf("read the finalized L1 block: %w", err)
	}
	summary, _ := s.replica.Watch()
	overlap := min(summary.DepositCount, 1)
	deposits, err := contracts.GetFinalizedDeposits(ctx, summary.DepositCount-overlap, l1.DepositPageSize+int(overlap))
	if err != nil {
		return nil, err
	}
	if overlap > 0 && len(deposits) > 0 && deposits[0].ChainHash == summary.DepositHash {
		s.confirmedCount.Store(uint64(summary.DepositCount))
	} else {
		s.confirmedCount.Store(0)
	}
	deposits = deposits[min(int(overlap), len(deposits)):]
	hash := summary.DepositHash
	for _, deposit := range deposits {
		hash = protocol.ChainDeposit(hash, deposit.Account, deposit.Amount)
		if hash != deposit.ChainHash {
			return nil, fmt.Errorf("deposit %d of the L1 node does not extend the credited deposits", deposit.Number)
		}
	}
	s.finalizedTimestamp.Set(float64(block.Time))
	return deposits, nil
}

// checkDeposits attests from memory, so a slow L1 node does not delay the answer.
func (s *Service) checkDeposits(_ context.Context, statement finalizedDeposits) (protocol.Hash, error) {
	// The digest starts with a text, so it can equal no EIP-712 digest.
	digest := crypto.Keccak256Hash([]byte(depositsTopic), s.domain.GenesisHash[:], statement.Hash[:])
	hasHash := func(deposit l1.Deposit) bool { return deposit.ChainHash == statement.Hash }
	if slices.ContainsFunc(*s.finalized.Load(), hasHash) {
		return digest, nil
	}
	var credited *protocol.Hash
	err := s.replica.ReadArchive(func(archive tournament.Archive) {
		credited = archive.GetDepositHash(statement.Count)
	})
	if err == nil && (credited == nil || *credited != statement.Hash) {
		err = fmt.Errorf("deposit %d with hash %s is not finalized on this replica's L1 node",
			statement.Count, statement.Hash)
	}
	return digest, err
}
