package chain

import (
	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// ListStorageNodes returns the union of the proofs of an account's storage slots at block.
func ListStorageNodes(
	load NodeLoader, block *Block, address protocol.Address, slots []protocol.Hash,
) ([][]byte, error) {
	account, err := newNodeStore(load).getAccount(block.AccountsRoot, address)
	if err != nil {
		return nil, err
	}
	keys := make([][]byte, len(slots))
	for index := range slots {
		keys[index] = slots[index][:]
	}
	recorder := newNodeRecorder(load)
	err = recorder.readPaths(account.Root, keys)
	return recorder.recorded, err
}

// CollectNodes returns the nodes of the state with accountsRoot that the execution of messages reads, in any number
// of blocks. The messages have been executed before, so their WithdrawalHash is set.
func CollectNodes(load NodeLoader, accountsRoot protocol.Hash, messages []*Message) ([][]byte, error) {
	addresses := [][]byte{LedgerAddress[:], opstack.MessagePasser[:]}
	var slots [][]byte
	for _, message := range messages {
		addresses = append(addresses, message.Sender[:], message.Transaction.To()[:])
		if message.Withdrawal != nil {
			slots = append(slots, opstack.GetStorageSlot(message.WithdrawalHash).Bytes())
		}
	}
	recorder := newNodeRecorder(load)
	if err := recorder.readPaths(accountsRoot, addresses); err != nil || len(slots) == 0 {
		return recorder.recorded, err
	}
	messagePasser, err := recorder.getAccount(accountsRoot, opstack.MessagePasser)
	if err == nil {
		err = recorder.readPaths(messagePasser.Root, append(slots, withdrawalCountSlot[:]))
	}
	return recorder.recorded, err
}

// nodeRecorder is a nodeStore that lists the nodes that it has loaded, each once and after its parent.
type nodeRecorder struct {
	*nodeStore
	recorded [][]byte
}

func newNodeRecorder(load NodeLoader) *nodeRecorder {
	r := new(nodeRecorder)
	r.nodeStore = newNodeStore(func(hash protocol.Hash) ([]byte, error) {
		node, err := load(hash)
		if err == nil {
			r.added[hash] = node
			r.recorded = append(r.recorded, node)
		}
		return node, err
	})
	return r
}

// readPaths loads the nodes on the paths to keys. A write to a key, which is never a deletion, reads the same ones.
func (r *nodeRecorder) readPaths(root protocol.Hash, keys [][]byte) error {
	tree, err := r.openTrie(root)
	for index := 0; err == nil && index < len(keys); index++ {
		_, err = tree.Get(crypto.Keccak256(keys[index]))
	}
	return err
}
