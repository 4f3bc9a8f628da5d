package rollup

import (
	"context"
	"net/http"

	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/rlp"

	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// retainedChunkInfoCount covers 18 epochs of 3,600 blocks in about 10 MB.
const retainedChunkInfoCount = 1 << 16

// chunkServer serves the chunks of blocks, and the manifests with which caches check them.
type chunkServer struct {
	store *store
	// infos is keyed by block hash.
	infos *lru.Cache[protocol.Hash, chain.ChunkInfo]
}

func newChunkServer(s *store) *chunkServer {
	return &chunkServer{store: s, infos: lru.NewCache[protocol.Hash, chain.ChunkInfo](retainedChunkInfoCount)}
}

// listBlocks returns the block before the selected ones, followed by those.
func (c *chunkServer) listBlocks(selected selection) ([]*chain.Block, error) {
	parent, err := c.store.getParentBlock(selected)
	blocks := []*chain.Block{parent}
	for index := protocol.Uint64(1); err == nil && index <= selected.blockCount; index++ {
		var block *chain.Block
		block, err = c.store.getBlock(parent.Number + index)
		blocks = append(blocks, block)
	}
	return blocks, err
}

func (s *store) buildChunk(block protocol.Uint64) ([]byte, error) {
	messages, err := s.listMessages(block, block)
	if err != nil {
		return nil, err
	}
	body := s.rebuildBody(block, messages[0])
	if body.Start, err = s.buildBlockStart(block, messages[0]); err != nil {
		return nil, err
	}
	return rlp.EncodeToBytes(&body)
}

func (c *chunkServer) encodeManifest(ctx context.Context, selected selection) ([]byte, error) {
	blocks, err := c.listBlocks(selected)
	if err != nil {
		return nil, err
	}
	manifest := chain.Manifest{Parent: *blocks[0], LedgerSize: uint64(c.store.config.Accounts) * chain.AccountSize}
	for _, block := range blocks[1:] {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		info, isRetained := c.infos.Get(block.Hash)
		if !isRetained {
			chunk, err := c.store.buildChunk(block.Number)
			if err != nil {
				return nil, err
			}
			info = chain.DescribeChunk(chunk)
			c.infos.Add(block.Hash, info)
		}
		manifest.Chunks = append(manifest.Chunks, info)
	}
	return rlp.EncodeToBytes(&manifest)
}

// serveChunks holds one chunk in memory at a time.
func (c *chunkServer) serveChunks(writer http.ResponseWriter, request *http.Request) {
	selected, isValid := c.store.parseSelection(writer, request)
	if !isValid {
		return
	}
	blocks, err := c.listBlocks(selected)
	if err != nil {
		writeDownloadError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	for _, block := range blocks[1+selected.start:] {
		chunk, err := c.store.buildChunk(block.Number)
		if err == nil {
			_, err = writer.Write(chunk)
		}
		if err != nil {
			panic(http.ErrAbortHandler)
		}
	}
}
