package chain

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// ErrStateMismatch means that state data does not hash to the expected root.
var ErrStateMismatch = errors.New("state does not match its root")

// State executes blocks: ApplyMessage for each signed transaction, then FinishBlock. It is not safe for concurrent use.
type State struct {
	head   Block
	ledger *merkleTree
	// users and transactions include the messages of the unfinished block.
	users        *UserAccounts
	transactions types.Transactions

	accountsRoot    protocol.Hash
	withdrawalsRoot protocol.Hash
	// stateTrie is the trie at accountsRoot plus the ledger's account. It is never committed.
	stateTrie *trie.Trie
}

// NewGenesisState returns the state at block 0: a ledger of accountCount accounts, and userBalance for each of users.
func NewGenesisState(
	load NodeLoader, accountCount int, users []protocol.Address, userBalance protocol.Amount,
) (*State, error) {
	nodes := newNodeStore(load)
	accountsRoot := types.EmptyRootHash
	account := types.NewEmptyStateAccount()
	balance := userBalance.Bytes()
	account.Balance.SetBytes(balance[:])
	var supply protocol.Amount
	for _, user := range users {
		var overflow bool
		supply, overflow = supply.Add(userBalance)
		if overflow {
			return nil, fmt.Errorf("%d balances of %s overflow a uint256", len(users), userBalance)
		}
		if err := nodes.setValue(&accountsRoot, user[:], account); err != nil {
			return nil, err
		}
	}
	return newState(nodes, &Block{AccountsRoot: accountsRoot, BodyHash: Body{}.Hash()}, NewLedger(accountCount))
}

// OpenState returns the state at head, after checking all of head's roots and its hash. It takes ownership of ledger.
func OpenState(load NodeLoader, head *Block, ledger Ledger) (*State, error) {
	state, err := newState(newNodeStore(load), head, ledger)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrStateMismatch, err)
	}
	if state.head != *head {
		return nil, fmt.Errorf("%w: block %d has hash %s and state root %s, its data gives %s and %s",
			ErrStateMismatch, head.Number, head.Hash, head.StateRoot, state.head.Hash, state.head.StateRoot)
	}
	return state, nil
}

func newState(nodes *nodeStore, head *Block, ledger Ledger) (*State, error) {
	if err := ledger.CheckSize(); err != nil {
		return nil, err
	}
	state := &State{ledger: newMerkleTree(ledger), users: &UserAccounts{nodes: nodes, root: head.AccountsRoot}}
	if err := state.setAccountsRoot(head.AccountsRoot); err != nil {
		return nil, err
	}
	return state, state.setHead(head.Number, head.ParentHash, head.BodyHash)
}

// GetHead returns a copy of the last finished block.
func (s *State) GetHead() *Block { return new(s.head) }

// GetLedger returns the ledger at the head, without copying it. The caller must not modify it.
func (s *State) GetLedger() Ledger { return s.ledger.getData() }

// TakeNodes returns the trie nodes created since the last call.
// The state's NodeLoader must supply them before the state is used again.
func (s *State) TakeNodes() map[protocol.Hash][]byte { return s.users.TakeNodes() }

// ApplyMessage adds message to the unfinished block. An error leaves the state unchanged.
func (s *State) ApplyMessage(message *Message) error {
	if err := s.users.ApplyMessage(message); err != nil {
		return err
	}
	s.transactions = append(s.transactions, message.Transaction)
	return nil
}

// FinishBlock executes transfers and returns the new head.
func (s *State) FinishBlock(transfers Transfers) (*Block, error) {
	root, err := s.users.Commit()
	if err == nil && root != s.accountsRoot {
		err = s.setAccountsRoot(root)
	}
	if err != nil {
		return nil, err
	}
	s.GetLedger().Apply(transfers)
	s.GetLedger().markAccounts(s.ledger, transfers)
	body := Body{Transactions: s.transactions, Transfers: transfers}
	s.transactions = nil
	err = s.setHead(s.head.Number+1, s.head.Hash, body.Hash())
	return s.GetHead(), err
}

// executeBody executes a block all of whose transactions must be valid.
func (s *State) executeBody(body Body, chainID protocol.Uint64) (*Block, error) {
	if body.Start != nil {
		s.users.nodes.addNodes(body.Start.Nodes)
	}
	if err := s.users.applyTransactions(body, chainID); err != nil {
		return nil, err
	}
	s.transactions = body.Transactions
	return s.FinishBlock(body.Transfers)
}

func (s *State) setAccountsRoot(root protocol.Hash) error {
	messagePasser, err := s.users.nodes.getAccount(root, opstack.MessagePasser)
	if err != nil {
		return err
	}
	stateTrie, err := s.users.nodes.openTrie(root)
	if err != nil {
		return err
	}
	s.accountsRoot = root
	s.withdrawalsRoot = messagePasser.Root
	s.stateTrie = stateTrie
	return nil
}

func (s *State) setHead(number protocol.Uint64, parentHash, bodyHash protocol.Hash) error {
	ledgerRoot := s.ledger.computeRoot()
	if err := updateTrie(s.stateTrie, LedgerAddress[:], newLedgerAccount(ledgerRoot)); err != nil {
		return err
	}
	s.head = Block{
		Number: number, ParentHash: parentHash, BodyHash: bodyHash, StateRoot: s.stateTrie.Hash(),
		AccountsRoot: s.accountsRoot, LedgerRoot: ledgerRoot, WithdrawalsRoot: s.withdrawalsRoot,
	}
	s.head.Hash = s.head.NewHeader().Hash()
	return nil
}
