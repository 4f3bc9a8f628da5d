package chain

import (
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// withdrawalCountSlot is the message passer's slot for msgNonce.
var withdrawalCountSlot = protocol.Hash{31: 1}

// UserAccounts executes signed transactions, which neither read nor write the ledger. It writes the tries only in
// Commit, so a block hashes and stores each changed node once. It is not safe for concurrent use.
type UserAccounts struct {
	nodes *nodeStore
	root  protocol.Hash

	// The following fields hold the changes since root. tree is nil until the first message.
	tree     *trie.Trie
	accounts map[protocol.Address]*types.StateAccount
	// withdrawalCount is valid if withdrawalHashes is not empty.
	withdrawalCount  uint64
	withdrawalHashes []protocol.Hash
}

// NewUserAccounts starts at a block's AccountsRoot.
func NewUserAccounts(load NodeLoader, root protocol.Hash) *UserAccounts {
	return &UserAccounts{nodes: newNodeStore(load), root: root}
}

// ApplyMessage executes message. An error leaves the accounts unchanged.
func (u *UserAccounts) ApplyMessage(message *Message) error {
	sender, err := u.loadAccount(message.Sender)
	if err != nil {
		return err
	}
	recipientAddress := *message.Transaction.To()
	recipient := sender
	if recipientAddress != message.Sender {
		if recipient, err = u.loadAccount(recipientAddress); err != nil {
			return err
		}
	}
	if message.Withdrawal != nil && len(u.withdrawalHashes) == 0 {
		u.withdrawalCount = 0
		if err := u.nodes.getValue(recipient.Root, withdrawalCountSlot[:], &u.withdrawalCount); err != nil {
			return err
		}
	}
	if err := message.debitSender(sender); err != nil {
		return err
	}
	recipient.Balance.Add(recipient.Balance, message.getValue()) // NewGenesisState bounds the total supply.
	u.accounts[message.Sender], u.accounts[recipientAddress] = sender, recipient
	if message.Withdrawal != nil {
		message.Withdrawal.Nonce = opstack.EncodeNonce(u.withdrawalCount)
		message.WithdrawalHash = message.Withdrawal.Hash()
		u.withdrawalCount++
		u.withdrawalHashes = append(u.withdrawalHashes, message.WithdrawalHash)
	}
	return nil
}

// loadAccount does not add the account to u.accounts, because Commit would then create it.
func (u *UserAccounts) loadAccount(address protocol.Address) (_ *types.StateAccount, err error) {
	if account := u.accounts[address]; account != nil {
		return account, nil
	}
	if u.tree == nil {
		u.accounts = map[protocol.Address]*types.StateAccount{}
		if u.tree, err = u.nodes.openTrie(u.root); err != nil {
			return nil, err
		}
	}
	account := types.NewEmptyStateAccount()
	return account, readTrie(u.tree, address[:], account)
}

func (u *UserAccounts) applyTransactions(body Body, chainID protocol.Uint64) error {
	for _, transaction := range body.Transactions {
		message, err := NewMessage(transaction, chainID)
		if err == nil {
			err = u.ApplyMessage(message)
		}
		if err != nil {
			return fmt.Errorf("transaction %s: %w", transaction.Hash(), err)
		}
	}
	return nil
}

// Commit returns the AccountsRoot after the applied messages. After an error the accounts are unusable.
func (u *UserAccounts) Commit() (protocol.Hash, error) {
	if len(u.accounts) == 0 {
		return u.root, nil
	}
	if len(u.withdrawalHashes) > 0 {
		if err := u.commitWithdrawals(u.accounts[opstack.MessagePasser]); err != nil {
			return protocol.Hash{}, err
		}
	}
	for address, account := range u.accounts {
		if err := updateTrie(u.tree, address[:], account); err != nil {
			return protocol.Hash{}, err
		}
	}
	*u = UserAccounts{nodes: u.nodes, root: u.nodes.commitTrie(u.tree)}
	return u.root, nil
}

// commitWithdrawals writes the slots that L2ToL1MessagePasser writes.
func (u *UserAccounts) commitWithdrawals(messagePasser *types.StateAccount) error {
	storage, err := u.nodes.openTrie(messagePasser.Root)
	if err != nil {
		return err
	}
	for _, hash := range u.withdrawalHashes {
		if err := updateTrie(storage, opstack.GetStorageSlot(hash).Bytes(), true); err != nil {
			return err
		}
	}
	if err := updateTrie(storage, withdrawalCountSlot[:], u.withdrawalCount); err != nil {
		return err
	}
	messagePasser.Root = u.nodes.commitTrie(storage)
	return nil
}

// TakeNodes returns the trie nodes that Commit has created since the last call.
// The NodeLoader must supply them before the next message.
func (u *UserAccounts) TakeNodes() map[protocol.Hash][]byte { return u.nodes.takeAdded() }
