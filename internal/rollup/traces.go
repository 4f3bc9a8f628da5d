package rollup

import (
	"errors"
	"net/http"

	"github.com/ethereum/go-ethereum/common"

	"arbiter/internal/opstack"
)

// serveTraces answers an opstack.TraceQuery, which replaces one optimism_outputAtBlock for each of its blocks.
func (s *store) serveTraces(writer http.ResponseWriter, request *http.Request) {
	query, err := opstack.ParseTraceQuery(s.genesis, request.PathValue("epoch"), request.URL.Query())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	body, err := s.encodeTraces(query)
	switch {
	case errors.Is(err, errNotFound):
		http.Error(writer, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	default:
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(body) // The gateway buffers it.
	}
}

func (s *store) encodeTraces(query opstack.TraceQuery) ([]byte, error) {
	seal, err := s.getSeal(query.Epoch)
	if err != nil {
		return nil, err
	}
	blocks := query.ListBlocks(s.genesis)
	body := append(make([]byte, 0, common.HashLength+len(blocks)*opstack.BoundarySize), seal.InputsRoot[:]...)
	for _, number := range blocks {
		block, err := s.getBlock(number)
		if err != nil {
			return nil, err
		}
		root := block.ComputeOutputRoot()
		body = append(append(body, root[:]...), block.ParentHash[:]...)
	}
	return body, nil
}
