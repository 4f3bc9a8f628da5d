package rollup_test

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// BenchmarkMassExit starts b.N withdrawals on one node with 50 ms blocks, and reads them and their trie nodes with one
// caller, as a payer does. Give it a count, such as -benchtime 1000000x.
func BenchmarkMassExit(b *testing.B) {
	node := rolluptest.NewNode(b, func(genesis *protocol.Genesis) {
		genesis.BlocksPerEpoch, genesis.BlocksPerSegment = 3600, 60
	})
	node.Config.EpochInterval, node.Config.Chain.BlocksPerSnapshot = config.Duration(3*time.Minute), 900
	node.Start(b)
	connection, err := rpc.Dial(node.URL)
	require.NoError(b, err)
	reportRate := func(unit string, stage func()) {
		start := time.Now()
		stage()
		b.ReportMetric(float64(b.N)/time.Since(start).Seconds(), unit)
	}
	reportRate("started/s", func() { runWithdrawalLoad(b, b.N, node) })
	var head protocol.Uint64
	require.NoError(b, connection.Call(&head, "eth_blockNumber"))
	var slots []protocol.Hash
	reportRate("logs/s", func() { slots = readWithdrawalSlots(b, connection, head) })
	require.Len(b, slots, b.N)
	sortByTrieKey(slots)
	nodeSize := 0
	reportRate("proofs/s", func() {
		for page := range slices.Chunk(slots, 1024) {
			var nodes []hexutil.Bytes
			require.NoError(b, connection.Call(&nodes, "rollup_getStorageNodes", opstack.MessagePasser, page, head))
			for _, trieNode := range nodes {
				nodeSize += len(trieNode)
			}
		}
	})
	b.ReportMetric(float64(nodeSize)/float64(b.N), "proof-B/op")
	b.ReportMetric(float64(measureDirectory(string(node.Config.DataDir)))/float64(b.N), "disk-B/op")
}

func readWithdrawalSlots(b *testing.B, connection *rpc.Client, head protocol.Uint64) (slots []protocol.Hash) {
	const blocksPerCall = 9
	for first := protocol.Uint64(0); first <= head; first += blocksPerCall {
		var logs []struct {
			Topics json.RawMessage
			Data   hexutil.Bytes
		}
		filter := map[string]any{"fromBlock": first, "toBlock": min(first+blocksPerCall-1, head)}
		require.NoError(b, connection.Call(&logs, "eth_getLogs", filter))
		for _, log := range logs {
			slots = append(slots, opstack.GetStorageSlot(protocol.Hash(log.Data[96:])))
		}
	}
	return slots
}

func sortByTrieKey(slots []protocol.Hash) {
	keys := map[protocol.Hash][]byte{}
	for _, slot := range slots {
		keys[slot] = crypto.Keccak256(slot[:])
	}
	slices.SortFunc(slots, func(first, second protocol.Hash) int { return bytes.Compare(keys[first], keys[second]) })
}

// measureDirectory ignores the files that a compaction deletes meanwhile.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}
