package chain

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// LedgerAddress is the account whose storage root is the ledger's root.
var LedgerAddress = common.HexToAddress("0x4200000000000000000000000000000000001000")

func newLedgerAccount(ledgerRoot protocol.Hash) *types.StateAccount {
	account := types.NewEmptyStateAccount()
	account.Root = ledgerRoot
	return account
}

func (s *nodeStore) getAccount(root protocol.Hash, address protocol.Address) (*types.StateAccount, error) {
	account := types.NewEmptyStateAccount()
	return account, s.getValue(root, address[:], account)
}

// ProveAccount returns an account and some of its storage slots at block, with their Merkle proofs.
func ProveAccount(
	load NodeLoader, block *Block, address protocol.Address, slots []protocol.Hash,
) (*opstack.AccountProof, error) {
	nodes := newNodeStore(load)
	stateRoot := block.AccountsRoot
	if err := nodes.setValue(&stateRoot, LedgerAddress[:], newLedgerAccount(block.LedgerRoot)); err != nil {
		return nil, err
	}
	account := types.NewEmptyStateAccount()
	accountProof, err := nodes.proveValue(stateRoot, address[:], account)
	if err != nil {
		return nil, err
	}
	storageProofs := make([]opstack.StorageProof, len(slots))
	for index, slot := range slots {
		value := new(big.Int)
		proof, err := nodes.proveValue(account.Root, slot[:], value)
		if err != nil {
			return nil, err
		}
		storageProofs[index] = opstack.StorageProof{Key: slot, Value: (*hexutil.Big)(value), Proof: proof}
	}
	return &opstack.AccountProof{
		Address: address, AccountProof: accountProof, Balance: protocol.AmountFromBytes(account.Balance.Bytes32()),
		CodeHash: common.BytesToHash(account.CodeHash), Nonce: protocol.Uint64(account.Nonce),
		StorageHash: account.Root, StorageProof: storageProofs,
	}, nil
}
