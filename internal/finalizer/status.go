package finalizer

import (
	"context"
	"encoding/json"
	"net"
	"net/http"

	"arbiter/internal/platform/gateway"
	"arbiter/internal/timeline"
	"arbiter/protocol"
)

// The limits of status_listen. Each replica has one connection, and a response has under 100 bytes.
const (
	maxStatusConnections = 256
	maxStatusMemory      = 4 << 20
)

// findPaidEpoch returns timeline.FinalizerStatus.PaidEpoch by the last known states. A payment that fails is left out,
// because any user can start one, and it can fail forever.
func (f *finalizer) findPaidEpoch() protocol.Uint64 {
	openBlock := f.lister.selection.FirstBlock
	if f.cursor != nil {
		openBlock = f.cursor.Block + 1
	}
	for _, e := range f.queue.entries {
		hasFailedPayment := e.state.PaymentTime != 0 && e.hasFailed()
		if !e.state.IsFinalized && !hasFailedPayment {
			openBlock = min(openBlock, e.BlockNumber)
		}
	}
	return max(1, f.contracts.Domain.EpochOfBlock(openBlock)) - 1
}

func (f *finalizer) getStatus(readiness error) timeline.FinalizerStatus {
	return timeline.FinalizerStatus{PaidEpoch: f.paidEpoch.Load(), CanPay: readiness == nil && !f.isPortalPaused.Load()}
}

// serveStatus answers anyone until ctx ends. It omits the readiness error, which can have a private URL.
func (f *finalizer) serveStatus(ctx context.Context, listener net.Listener, checkReadiness func() error) error {
	handler := func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(f.getStatus(checkReadiness())) // The gateway's buffer never fails.
	}
	server := gateway.New(gateway.Options{MaxConnections: maxStatusConnections, MaxMemory: maxStatusMemory})
	server.Handle("GET "+timeline.FinalizerStatusPath, http.HandlerFunc(handler))
	return server.Serve(ctx, listener)
}
