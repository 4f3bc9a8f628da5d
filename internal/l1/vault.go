package l1

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/l1/bindings"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// Deposit is an entry of the vault's list.
type Deposit struct {
	protocol.VaultDeposit
	// ChainHash commits to this deposit and to all earlier ones.
	ChainHash protocol.Hash
}

// VaultState is the vault's accounting in one L1 block.
type VaultState struct {
	Balance      protocol.Amount `json:"balance"`
	Deposited    protocol.Amount `json:"deposited"`
	Credited     protocol.Amount `json:"credited"`
	Claimed      protocol.Amount `json:"claimed"`
	DepositCount uint64          `json:"depositCount"`
	PayoutCount  uint64          `json:"payoutCount"`
	PayoutHash   protocol.Hash   `json:"payoutHash"`
}

var finalizedBlock = big.NewInt(rpc.FinalizedBlockNumber.Int64())

// NewDepositCall returns the call that adds amount to the arbiter balance of account.
func (c *Contracts) NewDepositCall(account protocol.Address, amount protocol.Amount) Call {
	call := c.Vault.NewCall(opstack.AppendRandomSuffix(bindings.Vault.PackDeposit(account)))
	call.Value = amount
	return call
}

// depositIDRandomBits is the size of the random part of a deposit ID. Its upper bits hold a number of deposits that had
// been finalized before the ID existed, so FindDeposit needs no log of those.
const depositIDRandomBits = 32

// GenerateDepositID returns an ID for NewIdentifiedDepositCall.
func (c *Contracts) GenerateDepositID(ctx context.Context) uint64 {
	id := uint64(rand.Uint32())
	count, err := Read(ctx, c.Vault.AtBlock(finalizedBlock),
		bindings.Vault.PackDepositCount(), bindings.Vault.UnpackDepositCount)
	if err == nil { // The vault can be newer than the finalized block.
		id |= count.Uint64() << depositIDRandomBits
	}
	return id
}

// countEarlierDeposits returns the number in the ID of a result of NewIdentifiedDepositCall, or 0. An ID that is random
// throughout, as those of arbiter 4 are, states more deposits than the vault's depositCount.
func countEarlierDeposits(call Call, depositCount uint64) protocol.Uint64 {
	id := call.Data[len(bindings.Vault.PackDeposit(protocol.Address{})):]
	if len(id) == 0 {
		return 0
	} else if count := binary.BigEndian.Uint64(id) >> depositIDRandomBits; count <= depositCount {
		return protocol.Uint64(count)
	}
	return 0
}

// NewIdentifiedDepositCall is NewDepositCall with id as the calldata's suffix, or with no suffix if id is nil.
func (c *Contracts) NewIdentifiedDepositCall(account protocol.Address, amount protocol.Amount, id *uint64) Call {
	call := c.NewDepositCall(account, amount)
	call.Data = bindings.Vault.PackDeposit(account)
	if id != nil {
		call.Data = binary.BigEndian.AppendUint64(call.Data, *id)
	}
	return call
}

// NewPayoutsCall returns the call that credits payouts, of which the last is number certificate.PayoutCount.
func (c *Contracts) NewPayoutsCall(payouts []protocol.Payout, certificate protocol.PayoutCertificate) Call {
	arguments := make([]bindings.BondVaultPayout, len(payouts))
	for index, payout := range payouts {
		arguments[index] = bindings.BondVaultPayout{
			Kind: payout.Kind.Code(), Source: payout.Source, Recipient: payout.Recipient, Amount: ToWei(payout.Amount),
		}
	}
	signatures := encodeSignatures(certificate.Signatures)
	firstNumber := uint64(certificate.PayoutCount) - uint64(len(payouts)) + 1
	return c.Vault.NewCall(bindings.Vault.PackCreditPayouts(
		firstNumber, arguments, uint64(certificate.DepositCount), signatures))
}

// NewClaimCall returns the call that sends the whole credit of recipient to that address.
func (c *Contracts) NewClaimCall(recipient protocol.Address) Call {
	return c.Vault.NewCall(opstack.AppendRandomSuffix(bindings.Vault.PackClaim(recipient)))
}

// GetDepositNumber returns the number of the deposit that a transaction of NewDepositCall has made. It fails until the
// node has finalized that transaction, because a reorganization can give the number to another deposit.
func (c *Client) GetDepositNumber(ctx context.Context, transactionHash protocol.Hash) (protocol.Uint64, error) {
	finalized, err := c.HeaderByNumber(ctx, finalizedBlock)
	if err != nil {
		return 0, fmt.Errorf("read the finalized L1 block: %w", err)
	}
	receipt, err := c.TransactionReceipt(ctx, transactionHash)
	if err != nil {
		return 0, fmt.Errorf("read the receipt of transaction %s: %w", transactionHash, err)
	}
	event := findEvent(receipt, bindings.Vault.UnpackDepositedEvent)
	if event == nil {
		return 0, fmt.Errorf("transaction %s made no deposit", transactionHash)
	}
	if receipt.BlockNumber.Cmp(finalized.Number) > 0 {
		return 0, fmt.Errorf("the deposit is in L1 block %d, which the node has not finalized", receipt.BlockNumber)
	}
	return protocol.Uint64(event.Number.Uint64()), nil
}

// FindDeposit returns the hash of sender's transaction with nonce if that has made call, which is a result of
// NewIdentifiedDepositCall for account. The error wraps ErrNonceTaken only if that nonce is final without it.
func (c *Contracts) FindDeposit(
	ctx context.Context, call Call, account, sender protocol.Address, nonce uint64,
) (protocol.Hash, error) {
	ctx = WithQuotaWait(ctx)
	// This read comes first, so that a transaction which is found with a lower nonce is final.
	finalizedNonce, finalizedCount, err := c.readFinalizedCounts(ctx, sender)
	isFinal := err == nil && nonce < finalizedNonce
	transaction, searchedCount, searchError := c.findDepositTransaction(ctx, call, account, sender, nonce)
	hasDeposited := transaction != nil
	if !hasDeposited {
		if isFinal && searchError == nil && searchedCount >= finalizedCount {
			return protocol.Hash{}, fmt.Errorf("%w: L1 has finalized it without this deposit", ErrNonceTaken)
		}
		if err == nil && !isFinal {
			return protocol.Hash{}, errors.Join(searchError, fmt.Errorf("nonce %d is not finalized yet", nonce))
		}
		transaction, err = c.Client.getFinalizedTransaction(ctx, sender, nonce)
		if err != nil {
			return protocol.Hash{}, errors.Join(searchError, err)
		}
	}
	hash := transaction.Hash()
	isSameCall := bytes.HasPrefix(transaction.Data(), call.Data) && ToAmount(transaction.Value()) == call.Value
	switch {
	case isSameCall && hasDeposited:
		return hash, nil
	case isSameCall:
		return protocol.Hash{}, fmt.Errorf("the L1 node has no deposit event of transaction %s", hash)
	case isFinal:
		return protocol.Hash{}, fmt.Errorf("%w: L1 has finalized transaction %s", ErrNonceTaken, hash)
	}
	return protocol.Hash{}, fmt.Errorf("another transaction, %s, has nonce %d, but is not finalized yet", hash, nonce)
}

// readFinalizedCounts returns sender's nonce and the vault's number of deposits in one finalized block.
func (c *Contracts) readFinalizedCounts(
	ctx context.Context, sender protocol.Address,
) (nonce, depositCount uint64, err error) {
	header, err := c.Client.HeaderByNumber(ctx, finalizedBlock)
	if err != nil {
		return 0, 0, err
	}
	count, err := Read(ctx, c.Vault.AtBlock(header.Number),
		bindings.Vault.PackDepositCount(), bindings.Vault.UnpackDepositCount)
	if err != nil {
		return 0, 0, err
	}
	nonce, err = c.Client.NonceAt(ctx, sender, header.Number)
	return nonce, count.Uint64(), err
}

func (c *Client) getFinalizedTransaction(
	ctx context.Context, sender protocol.Address, nonce uint64,
) (*types.Transaction, error) {
	hash, err := opstack.FindTransaction(ctx, c.Client.Client().CallContext, "finalized", sender, nonce)
	if err != nil {
		return nil, err
	} else if hash == (protocol.Hash{}) {
		return nil, fmt.Errorf("the last finalized L1 blocks have no transaction of %s with nonce %d", sender, nonce)
	}
	transaction, _, err := c.TransactionByHash(ctx, hash)
	return transaction, err
}

// findDepositTransaction returns sender's transaction with nonce if that has made a deposit like call, or else nil.
// With nil it returns searchedCount: that transaction has made none of the deposits 1 to searchedCount.
//
// The vault's list tells which deposits are equal to this one, so the search needs no log before the first of them.
func (c *Contracts) findDepositTransaction(
	ctx context.Context, call Call, account, sender protocol.Address, nonce uint64,
) (_ *types.Transaction, searchedCount uint64, _ error) {
	deposits, err := c.ListLatestDeposits(ctx, 0)
	searchedCount = uint64(len(deposits))
	earlierCount := countEarlierDeposits(call, searchedCount)
	candidates := slices.DeleteFunc(deposits, func(d Deposit) bool {
		return d.Account != account || d.Amount != call.Value || d.Number <= earlierCount
	})
	if err != nil || len(candidates) == 0 {
		return nil, searchedCount, err
	}
	firstNumber := candidates[0].Number
	eventID := vaultArtifact.ABI.Events[bindings.BondVaultDepositedEventName].ID
	for log, err := range c.Client.searchLogs(ctx, ethereum.FilterQuery{
		Addresses: []protocol.Address{c.Vault.Address},
		Topics:    [][]protocol.Hash{{eventID}, nil, {common.BytesToHash(account[:])}},
	}) {
		if err != nil {
			return nil, 0, err
		}
		number, transaction, err := c.readDepositOfSender(ctx, log, sender)
		if err != nil || (transaction != nil && transaction.Nonce() == nonce) {
			return transaction, 0, err
		}
		// No earlier deposit can have a higher nonce of the sender than this one.
		isBeforeNonce := transaction != nil && transaction.Nonce() < nonce
		candidates = slices.DeleteFunc(candidates, func(d Deposit) bool {
			return d.Number == number || (isBeforeNonce && d.Number < number)
		})
		if isBeforeNonce || number <= firstNumber {
			break
		}
	}
	if len(candidates) > 0 { // The node has omitted their logs.
		searchedCount = uint64(candidates[0].Number) - 1
	}
	return nil, searchedCount, nil
}

// readDepositOfSender returns the number of a logged deposit, and its transaction if sender has signed that.
func (c *Contracts) readDepositOfSender(
	ctx context.Context, log types.Log, sender protocol.Address,
) (protocol.Uint64, *types.Transaction, error) {
	event, err := bindings.Vault.UnpackDepositedEvent(&log)
	if err != nil {
		return 0, nil, err
	}
	transaction, err := retryRead(ctx, c.Client, func(ctx context.Context) (*types.Transaction, error) {
		transaction, _, err := c.Client.TransactionByHash(ctx, log.TxHash)
		return transaction, err
	})
	if err != nil {
		return 0, nil, fmt.Errorf("read transaction %s: %w", log.TxHash, err)
	}
	from, err := types.Sender(types.LatestSignerForChainID(toBig(c.Domain.Vault.L1ChainID)), transaction)
	if err != nil || from != sender {
		transaction = nil
	}
	return protocol.Uint64(event.Number.Uint64()), transaction, nil
}

// GetClaimedAmount returns what a successful transaction of NewClaimCall has sent.
func GetClaimedAmount(receipt *types.Receipt) protocol.Amount {
	return ToAmount(findEvent(receipt, bindings.Vault.UnpackClaimedEvent).Amount)
}

// findEvent returns the first log of the receipt that unpack accepts, or nil.
func findEvent[T any](receipt *types.Receipt, unpack func(*types.Log) (*T, error)) *T {
	for _, log := range receipt.Logs {
		if event, err := unpack(log); err == nil {
			return event
		}
	}
	return nil
}

// GetCredit returns the amount that recipient can claim.
func (c *Contracts) GetCredit(ctx context.Context, recipient protocol.Address) (protocol.Amount, error) {
	wei, err := Read(ctx, c.Vault, bindings.Vault.PackCredits(recipient), bindings.Vault.UnpackCredits)
	if err != nil {
		return protocol.Amount{}, err
	}
	return ToAmount(wei), nil
}

// GetFinalizedDeposits returns at most limit finalized deposits that follow the first skipCount. It is one request,
// in which the node itself selects its finalized block, so no reorganization can fall between two reads.
func (c *Contracts) GetFinalizedDeposits(ctx context.Context, skipCount protocol.Uint64, limit int) ([]Deposit, error) {
	return getDeposits(ctx, c.Vault.AtBlock(finalizedBlock), skipCount, limit)
}

func getDeposits(ctx context.Context, vault Contract, skipCount protocol.Uint64, limit int) ([]Deposit, error) {
	page, err := Read(ctx, vault, bindings.Vault.PackGetDeposits(toBig(skipCount), big.NewInt(int64(limit))),
		bindings.Vault.UnpackGetDeposits)
	if err != nil {
		return nil, err
	}
	deposits := make([]Deposit, len(page))
	for index, entry := range page {
		deposit := &deposits[index]
		deposit.Number = skipCount + protocol.Uint64(index) + 1
		deposit.Account = entry.Account
		deposit.Amount = ToAmount(entry.Amount)
		deposit.ChainHash = entry.ChainHash
	}
	return deposits, nil
}

// GetVaultState reads the vault's accounting in the latest block.
func (c *Contracts) GetVaultState(ctx context.Context) (VaultState, error) {
	head, err := c.Client.HeaderByNumber(ctx, nil)
	if err != nil {
		return VaultState{}, err
	}
	vault := c.Vault.AtBlock(head.Number)
	var state VaultState
	var balance, deposited, credited, claimed, depositCount *big.Int
	var group errgroup.Group
	group.Go(func() (err error) {
		balance, err = c.Client.BalanceAt(ctx, vault.Address, head.Number)
		return err
	})
	group.Go(newReadTask(ctx, &deposited, vault,
		bindings.Vault.PackTotalDeposited(), bindings.Vault.UnpackTotalDeposited))
	group.Go(newReadTask(ctx, &credited, vault, bindings.Vault.PackTotalCredited(), bindings.Vault.UnpackTotalCredited))
	group.Go(newReadTask(ctx, &claimed, vault, bindings.Vault.PackTotalClaimed(), bindings.Vault.UnpackTotalClaimed))
	group.Go(newReadTask(ctx, &depositCount, vault,
		bindings.Vault.PackDepositCount(), bindings.Vault.UnpackDepositCount))
	group.Go(newReadTask(ctx, &state.PayoutCount, vault,
		bindings.Vault.PackPayoutCount(), bindings.Vault.UnpackPayoutCount))
	group.Go(newReadTask(ctx, (*[32]byte)(&state.PayoutHash), vault,
		bindings.Vault.PackPayoutHash(), bindings.Vault.UnpackPayoutHash))
	err = group.Wait()
	if err != nil {
		return VaultState{}, err
	}
	state.Balance = ToAmount(balance)
	state.Deposited = ToAmount(deposited)
	state.Credited = ToAmount(credited)
	state.Claimed = ToAmount(claimed)
	state.DepositCount = depositCount.Uint64()
	return state, nil
}

func toBig(value protocol.Uint64) *big.Int { return new(big.Int).SetUint64(uint64(value)) }
