// Package opstacktest has a chain of withdrawals in memory, and nodes that serve it with the standard eth_ methods.
package opstacktest

import (
	"errors"
	"net/http"
	"sync"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// MaxLogCount is the largest result of eth_getLogs.
const MaxLogCount = 300

// Chain holds the message passer's storage after each block. It is safe for concurrent use.
type Chain struct {
	mutex sync.Mutex
	// states is indexed by block number.
	states []*trie.Trie
	logs   []*types.Log
}

// NewChain returns a chain that has only block 0.
func NewChain() *Chain { return &Chain{states: []*trie.Trie{trie.NewEmpty(nil)}} }

// AppendBlock adds a block with count withdrawals of value to target, and returns its output root.
func (c *Chain) AppendBlock(count int, target protocol.Address, value protocol.Amount) protocol.Hash {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.states[len(c.states)-1].Copy()
	for range count {
		withdrawal := opstack.Withdrawal{Nonce: opstack.EncodeNonce(uint64(len(c.logs))), Target: target, Value: value}
		log := withdrawal.NewLog()
		log.BlockNumber = uint64(len(c.states))
		c.logs = append(c.logs, log)
		state.MustUpdate(opstack.GetTrieKey(withdrawal.Hash()).Bytes(), []byte{1})
		state.MustUpdate(crypto.Keccak256(protocol.Hash{31: 1}.Bytes()), rlp.AppendUint64(nil, uint64(len(c.logs))))
	}
	c.states = append(c.states, state)
	return protocol.OutputRootProof{MessagePasserStorageRoot: state.Hash()}.Hash()
}

// Node serves a Chain. Its fields must not change while it runs.
type Node struct {
	Chain *Chain
	// ChangeLogs, if set, replaces each result of eth_getLogs. It must not modify the logs themselves.
	ChangeLogs func([]*types.Log) []*types.Log
	// CheckLogRequest, if set, can fail each call of eth_getLogs.
	CheckLogRequest func() error
	// MaxLogBlockCount, if set, is the longest range that eth_getLogs serves.
	MaxLogBlockCount uint64
	// FirstStateBlock is the first block whose state is not pruned.
	FirstStateBlock protocol.Uint64
}

// NewHandler returns the node's JSON-RPC server.
func (n Node) NewHandler() http.Handler {
	server := rpc.NewServer()
	if err := server.RegisterName("eth", ethAPI{n}); err != nil {
		panic(err) // ethAPI has methods.
	}
	return server
}

type ethAPI struct{ node Node }

// GetBlockByNumber returns a header whose hash and state root are zero.
func (ethAPI) GetBlockByNumber(protocol.Uint64, bool) struct{} { return struct{}{} }

// GetLogs ignores the address and the topics of filter.
func (a ethAPI) GetLogs(filter struct{ FromBlock, ToBlock hexutil.Uint64 }) (logs []*types.Log, err error) {
	if check := a.node.CheckLogRequest; check != nil {
		if err := check(); err != nil {
			return nil, err
		}
	}
	if limit := a.node.MaxLogBlockCount; limit > 0 && uint64(filter.ToBlock-filter.FromBlock) >= limit {
		return nil, errors.New("the range exceeds the limit")
	}
	a.node.Chain.mutex.Lock()
	defer a.node.Chain.mutex.Unlock()
	for _, log := range a.node.Chain.logs {
		if log.BlockNumber >= uint64(filter.FromBlock) && log.BlockNumber <= uint64(filter.ToBlock) {
			logs = append(logs, log)
		}
	}
	if len(logs) > MaxLogCount {
		return nil, errors.New("query returned more than the limit")
	}
	if a.node.ChangeLogs != nil && len(logs) > 0 {
		logs = a.node.ChangeLogs(logs)
	}
	return logs, nil
}

// GetProof returns the storage proofs of the message passer.
func (a ethAPI) GetProof(
	_ protocol.Address, slots []protocol.Hash, block protocol.Uint64,
) (account opstack.AccountProof, err error) {
	a.node.Chain.mutex.Lock()
	defer a.node.Chain.mutex.Unlock()
	if block < a.node.FirstStateBlock {
		return account, errors.New("the state is pruned")
	} else if int(block) >= len(a.node.Chain.states) {
		return account, errors.New("header not found")
	}
	state := a.node.Chain.states[block]
	account.StorageHash = state.Hash()
	for _, slot := range slots {
		var nodes trienode.ProofList
		err = errors.Join(err, state.Prove(crypto.Keccak256(slot[:]), &nodes))
		proof := opstack.StorageProof{Key: slot, Value: new(hexutil.Big)}
		for _, node := range nodes {
			proof.Proof = append(proof.Proof, []byte(node))
		}
		account.StorageProof = append(account.StorageProof, proof)
	}
	return account, err
}
