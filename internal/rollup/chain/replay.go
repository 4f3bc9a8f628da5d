package chain

import "arbiter/protocol"

// AccountsReplay executes signed transactions without the ledger, which they neither read nor write.
// It is not safe for concurrent use.
type AccountsReplay struct {
	nodes *nodeStore
	root  protocol.Hash
}

// NewAccountsReplay starts after block.
func NewAccountsReplay(load NodeLoader, block *Block) *AccountsReplay {
	return &AccountsReplay{nodes: newNodeStore(load), root: block.AccountsRoot}
}

// ApplyMessage is like State.ApplyMessage.
func (r *AccountsReplay) ApplyMessage(message *Message) error {
	root, err := r.nodes.applyMessage(r.root, message)
	if err == nil {
		r.root = root
	}
	return err
}

// GetRoot returns the AccountsRoot after the applied messages.
func (r *AccountsReplay) GetRoot() protocol.Hash { return r.root }

// TakeNodes is like State.TakeNodes.
func (r *AccountsReplay) TakeNodes() map[protocol.Hash][]byte { return r.nodes.takeAdded() }
