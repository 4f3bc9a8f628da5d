package chain

import (
	"errors"
	"fmt"
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// MaxTransactionSize limits the encoding of a signed transaction, in bytes.
const MaxTransactionSize = 4096

// ErrInvalidTransaction means that a block cannot include a signed transaction.
var ErrInvalidTransaction = errors.New("invalid transaction")

// Message is a signed transaction that has passed the checks that need no state.
type Message struct {
	Transaction *types.Transaction
	Sender      protocol.Address
	// Withdrawal is nil for a payment. ApplyMessage sets its Nonce, and WithdrawalHash.
	Withdrawal     *opstack.Withdrawal
	WithdrawalHash protocol.Hash
}

// DecodeMessages calls DecodeMessage for each transaction, on up to workerCount goroutines.
func DecodeMessages(transactions [][]byte, chainID protocol.Uint64, workerCount int) ([]*Message, []error) {
	messages, errs := make([]*Message, len(transactions)), make([]error, len(transactions))
	workerCount = min(workerCount, len(transactions))
	var workers sync.WaitGroup
	for firstIndex := range workerCount {
		workers.Go(func() {
			for index := firstIndex; index < len(transactions); index += workerCount {
				messages[index], errs[index] = DecodeMessage(transactions[index], chainID)
			}
		})
	}
	workers.Wait()
	return messages, errs
}

// DecodeMessage is NewMessage for the binary encoding of a transaction.
func DecodeMessage(encoded []byte, chainID protocol.Uint64) (*Message, error) {
	if len(encoded) > MaxTransactionSize {
		return nil, fmt.Errorf("%w: size is %d bytes, limit %d", ErrInvalidTransaction, len(encoded),
			MaxTransactionSize)
	}
	transaction := new(types.Transaction)
	if err := transaction.UnmarshalBinary(encoded); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidTransaction, err)
	}
	return NewMessage(transaction, chainID)
}

// NewMessage accepts a payment, or a call to the message passer that starts a withdrawal. It ignores gas and fees.
func NewMessage(transaction *types.Transaction, chainID protocol.Uint64) (*Message, error) {
	message := &Message{Transaction: transaction}
	err := checkTransaction(transaction)
	if err == nil {
		message.Sender, err = types.Sender(types.NewLondonSigner(new(big.Int).SetUint64(uint64(chainID))), transaction)
	}
	if err == nil && *transaction.To() == opstack.MessagePasser {
		message.Withdrawal = new(opstack.Withdrawal)
		value := protocol.AmountFromBytes(message.getValue().Bytes32())
		*message.Withdrawal, err = opstack.DecodeCall(message.Sender, value, transaction.Data())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidTransaction, err)
	}
	return message, nil
}

func checkTransaction(transaction *types.Transaction) error {
	recipient := transaction.To()
	value := transaction.Value()
	switch {
	case transaction.Size() > MaxTransactionSize:
		return fmt.Errorf("size is %d bytes, limit %d", transaction.Size(), MaxTransactionSize)
	case !transaction.Protected():
		return errors.New("the signature does not cover a chain ID")
	case recipient == nil || *recipient == LedgerAddress:
		return fmt.Errorf("to is %v, expected a user or the message passer", recipient)
	case *recipient != opstack.MessagePasser && len(transaction.Data()) > 0:
		return fmt.Errorf("only the message passer %s accepts call data", opstack.MessagePasser)
	case value.Sign() <= 0 || value.BitLen() > 256:
		// There are no fees, so a value of 0 would let unfunded keys grow the state.
		return fmt.Errorf("value is %s, expected a positive uint256", value)
	}
	return nil
}

// CheckSender returns the number of the first messages, all of one sender, that its nonce and balance at block permit.
// If that is not all of them, the error is the next one's ErrInvalidTransaction, or a failure of load.
func CheckSender(load NodeLoader, block *Block, messages []*Message) (int, error) {
	account, err := newNodeStore(load).getAccount(block.AccountsRoot, messages[0].Sender)
	if err != nil {
		return 0, err
	}
	for index, message := range messages {
		if err := message.debitSender(account); err != nil {
			return index, err
		}
	}
	return len(messages), nil
}

func (m *Message) getValue() *uint256.Int { return uint256.MustFromBig(m.Transaction.Value()) }

func (m *Message) debitSender(account *types.StateAccount) error {
	if nonce := m.Transaction.Nonce(); nonce != account.Nonce {
		return fmt.Errorf("%w: nonce is %d, expected %d for sender %s", ErrInvalidTransaction, nonce, account.Nonce,
			m.Sender)
	}
	value := m.getValue()
	if account.Balance.Lt(value) {
		return fmt.Errorf("%w: insufficient funds: value is %s wei, sender %s has %s wei",
			ErrInvalidTransaction, value, m.Sender, account.Balance)
	}
	account.Nonce++
	account.Balance.Sub(account.Balance, value)
	return nil
}
