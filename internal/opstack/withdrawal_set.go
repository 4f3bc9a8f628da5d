package opstack

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

// The message passer gives consecutive nonces to its withdrawals, and stores their number. A list is therefore
// complete if it has one withdrawal for each nonce below the proven number, and each of them has a proof.

const (
	// expectedLogCount is the size of the pages that eth_getLogs is asked for. Nodes commonly refuse over 10,000 logs.
	expectedLogCount = 4000
	maxLogBlockCount = 10_000
	maxProofSlots    = 256
	// suspectDelay is the time that the other nodes have to serve a page of logs before the suspect is asked.
	suspectDelay = 20 * time.Second
)

var errLogsIncomplete = fmt.Errorf("%w: the logs are incomplete", ErrUnknown)

// withdrawalCountSlot is the message passer's slot for msgNonce.
var withdrawalCountSlot = protocol.Hash{31: 1}

// WithdrawalCursor is a position between two blocks. The zero value is the start of the chain.
type WithdrawalCursor struct {
	// Count is the number of withdrawals in the blocks up to Block.
	Block protocol.Uint64 `json:"block"`
	Count protocol.Uint64 `json:"count"`
}

// WithdrawalSet reads the withdrawals of one output root from nodes that it does not trust. It is safe for concurrent
// use. After an error, open a new one, which begins with another node.
type WithdrawalSet struct {
	// End is the position after the output root's block.
	End        WithdrawalCursor
	client     *Client
	outputRoot protocol.Hash
	preimage   OutputRootProof
	// preferredIndex is this set's own Client.preferredIndex.
	preferredIndex atomic.Int64
	hasFailed      atomic.Bool
	// suspect is nil, or the first node of the last set that has failed. False logs are detected only later, so a
	// faulty node that outruns the others would otherwise fail every set. The suspect changes with each failure.
	suspect *Node
}

// OpenWithdrawalSet proves the number of withdrawals in outputRoot, which is the output root of block.
func (c *Client) OpenWithdrawalSet(
	ctx context.Context, block protocol.Uint64, outputRoot protocol.Hash,
) (*WithdrawalSet, error) {
	s := &WithdrawalSet{End: WithdrawalCursor{Block: block}, client: c, outputRoot: outputRoot}
	if count := c.failedSetCount.Load(); count > 0 {
		s.preferredIndex.Store(count)
		s.suspect = c.nodes[int(count-1)%len(c.nodes)]
	}
	proof, err := queryNodesFrom(ctx, c, &s.preferredIndex, func(ctx context.Context, node *Node) (Proof, error) {
		proof, err := node.buildSlotProof(ctx, withdrawalCountSlot, block)
		if err == nil {
			_, err = verifyWithdrawalCount(outputRoot, proof)
		}
		return proof, err
	})
	if err != nil {
		return nil, err
	}
	s.preimage = proof.OutputRootProof
	s.End.Count, err = verifyWithdrawalCount(outputRoot, proof)
	return s, err
}

func verifyWithdrawalCount(outputRoot protocol.Hash, proof Proof) (count protocol.Uint64, err error) {
	storageRoot := proof.OutputRootProof.MessagePasserStorageRoot
	if err := checkPreimage(outputRoot, proof.OutputRootProof); err != nil || storageRoot == types.EmptyRootHash {
		return 0, err
	}
	value, err := trie.VerifyProof(storageRoot, crypto.Keccak256(withdrawalCountSlot[:]), proof.indexNodes())
	if err == nil && value != nil {
		err = rlp.DecodeBytes(value, (*uint64)(&count))
	}
	if err != nil {
		return 0, fmt.Errorf("%w for the number of withdrawals: %w", ErrInvalidWithdrawalProof, err)
	}
	return count, nil
}

// FindWithdrawalCursor returns the position after block, whose output root is outputRoot.
func (c *Client) FindWithdrawalCursor(
	ctx context.Context, block protocol.Uint64, outputRoot protocol.Hash,
) (WithdrawalCursor, error) {
	set, err := c.OpenWithdrawalSet(ctx, block, outputRoot)
	if err != nil {
		return WithdrawalCursor{}, err
	}
	return set.End, nil
}

// VisitUnverified passes one withdrawal for each nonce between from and End to visit, in order. They are the chain's
// only if ProveWithdrawals accepts all of them.
func (s *WithdrawalSet) VisitUnverified(
	ctx context.Context, from WithdrawalCursor, visit func([]IncludedWithdrawal) error,
) error {
	return s.visitPages(ctx, &from, visit)
}

// visitPages is VisitUnverified, and advances from past each page that visit has accepted.
func (s *WithdrawalSet) visitPages(
	ctx context.Context, from *WithdrawalCursor, visit func([]IncludedWithdrawal) error,
) error {
	var blockCount protocol.Uint64
	if from.Count < s.End.Count {
		distance := s.End.Block - min(from.Block, s.End.Block)
		blockCount = min(distance, 1<<40) * expectedLogCount / (s.End.Count - from.Count)
	}
	for from.Count < s.End.Count {
		if from.Block >= s.End.Block {
			return s.recordFailure(fmt.Errorf("%w: those up to block %d have %d withdrawals, expected %d",
				errLogsIncomplete, s.End.Block, from.Count, s.End.Count))
		}
		start, lastBlock := *from, min(from.Block+min(max(blockCount, 1), maxLogBlockCount), s.End.Block)
		page, err := queryNodesFrom(ctx, s.client, &s.preferredIndex,
			func(ctx context.Context, node *Node) (logPage, error) { return s.readLogs(ctx, node, start, lastBlock) })
		if err != nil {
			return s.recordFailure(err)
		}
		if err := visit(page.withdrawals); err != nil {
			return err
		}
		if page.lastBlock < lastBlock {
			s.preferNextNode()
		}
		count := protocol.Uint64(len(page.withdrawals))
		blockCount = (page.lastBlock - from.Block) * expectedLogCount / max(count, expectedLogCount/2)
		*from = WithdrawalCursor{Block: page.lastBlock, Count: from.Count + count}
	}
	return nil
}

// preferNextNode follows a page that is shorter than requested. A faulty node could otherwise stay preferred while it
// serves one block at a time, each just before another node would be asked.
func (s *WithdrawalSet) preferNextNode() {
	if nodes := s.client.nodes; nodes[int(s.preferredIndex.Add(1))%len(nodes)] == s.suspect {
		s.preferredIndex.Add(1)
	}
}

// recordFailure makes the next set begin with another node, because any page of logs can be the cause.
func (s *WithdrawalSet) recordFailure(err error) error {
	if !s.hasFailed.Swap(true) {
		s.client.failedSetCount.Add(1)
	}
	return err
}

type logPage struct {
	withdrawals []IncludedWithdrawal
	lastBlock   protocol.Uint64
}

// readLogs is Node.readLogs for the withdrawals from from.Count on, and checks their nonces.
func (s *WithdrawalSet) readLogs(
	ctx context.Context, node *Node, from WithdrawalCursor, lastBlock protocol.Uint64,
) (logPage, error) {
	isPreferred := node == s.client.nodes[int(s.preferredIndex.Load())%len(s.client.nodes)]
	if delay := retry.NewConstant(suspectDelay); node == s.suspect && !isPreferred && !delay.Wait(ctx) {
		return logPage{}, ctx.Err()
	}
	page, err := node.readLogs(ctx, from.Block, lastBlock)
	page.withdrawals = slices.DeleteFunc(page.withdrawals, func(included IncludedWithdrawal) bool {
		return included.Withdrawal.Nonce[0] < uint64(from.Count)
	})
	for index, included := range page.withdrawals {
		nonce := from.Count + protocol.Uint64(index)
		if included.Withdrawal.Nonce != EncodeNonce(uint64(nonce)) || nonce >= s.End.Count {
			return logPage{}, fmt.Errorf("%w: those of %s after block %d lack withdrawal %d of %d",
				errLogsIncomplete, node, from.Block, nonce, s.End.Count)
		}
	}
	return page, err
}

// readLogs returns the withdrawals after the block start, up to lastBlock or to an earlier block if the node refuses
// that many.
func (n *Node) readLogs(ctx context.Context, start, lastBlock protocol.Uint64) (logPage, error) {
	var logs []struct {
		receiptLog
		BlockNumber     protocol.Uint64
		TransactionHash protocol.Hash
	}
	err := n.callMethod(ctx, &logs, "eth_getLogs", map[string]any{
		"fromBlock": start + 1, "toBlock": lastBlock,
		"address": MessagePasser, "topics": []protocol.Hash{logTopic},
	})
	if isRangeRefused(err) && lastBlock > start+1 {
		return n.readLogs(ctx, start, start+(lastBlock-start)/2)
	} else if err != nil {
		return logPage{}, err
	}
	page := logPage{lastBlock: lastBlock}
	for _, log := range logs {
		withdrawal, _ := decodeLog(log.receiptLog)
		if withdrawal == nil {
			return logPage{}, fmt.Errorf("%w: %s has a malformed log after block %d", ErrUnknown, n, start)
		}
		page.withdrawals = append(page.withdrawals, IncludedWithdrawal{
			Withdrawal: *withdrawal, BlockNumber: log.BlockNumber, TransactionHash: log.TransactionHash,
		})
	}
	return page, nil
}

// ProveWithdrawals returns a verified release against epoch for each of withdrawals. It transfers the least data if
// they are in the order of GetTrieKey.
func (s *WithdrawalSet) ProveWithdrawals(
	ctx context.Context, epoch protocol.Uint64, withdrawals []Withdrawal,
) (releases []protocol.Release, err error) {
	for chunk := range slices.Chunk(withdrawals, maxProofSlots) {
		proven, err := queryNodesFrom(ctx, s.client, &s.preferredIndex,
			func(ctx context.Context, node *Node) ([]protocol.Release, error) {
				return s.proveOnNode(ctx, node, epoch, chunk)
			})
		if err != nil {
			return nil, s.recordFailure(err)
		}
		releases = append(releases, proven...)
	}
	return releases, nil
}

func (s *WithdrawalSet) proveOnNode(
	ctx context.Context, node *Node, epoch protocol.Uint64, withdrawals []Withdrawal,
) ([]protocol.Release, error) {
	releases, slots := make([]protocol.Release, len(withdrawals)), make([]protocol.Hash, len(withdrawals))
	for index, withdrawal := range withdrawals {
		releases[index] = NewRelease(epoch, withdrawal, Proof{OutputRootProof: s.preimage})
		slots[index] = GetStorageSlot(releases[index].WithdrawalHash)
	}
	nodes, err := node.getStorageNodes(ctx, slots, s.End.Block)
	if err != nil {
		return nil, err
	}
	decoded := make(map[protocol.Hash]*decodedNode, len(nodes))
	for _, encoded := range nodes {
		trieNode := new(decodedNode)
		trieNode.decodeFrom(encoded)
		decoded[trieNode.hash] = trieNode
	}
	var verifier ReleaseVerifier
	for index := range releases {
		release := &releases[index]
		key := crypto.Keccak256Hash(slots[index][:])
		path, isPlain := findPlainPath(decoded, s.preimage.MessagePasserStorageRoot, key)
		if release.Proof.WithdrawalProof = path; !isPlain {
			release.Proof.WithdrawalProof = nodes
			NormalizeProof(release)
		}
		if err := verifier.VerifyRelease(s.outputRoot, release); err != nil {
			return nil, fmt.Errorf("%w: the proof of %s: %w", ErrUnknown, node, err)
		}
	}
	return releases, nil
}

// findPlainPath returns the nodes from root to the leaf of key, unless one of them is missing or embeds another.
func findPlainPath(nodes map[protocol.Hash]*decodedNode, root, key protocol.Hash) (path []hexutil.Bytes, exists bool) {
	reference, nibbleIndex, isLeaf := root[:], 0, false
	for !isLeaf && len(reference) == len(root) {
		node := nodes[protocol.Hash(reference)]
		if node == nil || !node.isValid {
			return nil, false
		}
		path = append(path, node.encoded)
		reference, nibbleIndex, isLeaf = node.followKey(key, nibbleIndex)
	}
	return path, isLeaf
}

// getStorageNodes returns the nodes of the proofs of the message passer's slots, in any order.
func (n *Node) getStorageNodes(
	ctx context.Context, slots []protocol.Hash, block protocol.Uint64,
) (nodes []hexutil.Bytes, err error) {
	err = n.callMethod(ctx, &nodes, "rollup_getStorageNodes", MessagePasser, slots, block)
	if !isMethodRefused(err) {
		return nodes, err
	}
	var account AccountProof
	err = n.callMethod(ctx, &account, "eth_getProof", MessagePasser, slots, block)
	for _, slot := range account.StorageProof {
		nodes = append(nodes, slot.Proof...)
	}
	return nodes, err
}
