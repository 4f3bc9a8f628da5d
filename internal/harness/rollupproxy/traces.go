package rollupproxy

import (
	"net/http"
	"net/http/httptest"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/internal/opstack"
)

// serveTraces answers opstack.TracePath with the seal and the roots that the proxy's calls report.
func (p *Proxy) serveTraces(writer http.ResponseWriter, request *http.Request, faults *Faults, epoch string) {
	query, err := opstack.ParseTraceQuery(p.genesis, epoch, request.URL.Query())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	blocks := query.ListBlocks(p.genesis)
	if faults.HidesTraces || faults.HidesEpochs || slices.Min(blocks) < faults.FirstRetainedBlock ||
		(faults.isForked(p.genesis.EpochEndBlock(query.Epoch)) && !faults.FinalizesFork) {
		http.NotFound(writer, request)
		return
	}
	upstream := httptest.NewRecorder()
	p.downloads.ServeHTTP(upstream, request)
	body := upstream.Body.Bytes()
	if upstream.Code != http.StatusOK {
		http.Error(writer, string(body), upstream.Code)
		return
	}
	if faults.changesInputs(p.genesis, query.Epoch) {
		copy(body, crypto.Keccak256(body[:common.HashLength]))
	}
	for index, block := range blocks {
		if !faults.isForked(block) {
			continue
		}
		output, err := p.getOutput(request.Context(), faults, block)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
		copy(body[common.HashLength+index*opstack.BoundarySize:], output.OutputRoot[:])
	}
	_, _ = writer.Write(body) // The client may have left.
}
