package recorder

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/platform/service"
	"arbiter/internal/timeline"
	"arbiter/internal/wire/httpconn"
	"arbiter/protocol"
)

const maxFinalizerStatusSize = 4 << 10

// bridgeStatus is a part of the result of bridge_getStatus.
type bridgeStatus struct {
	HoldMs, Epoch, ClearedEpoch, PaidEpoch protocol.Uint64
	PaysAutomatically                      bool
}

// getInitialDelivery returns the delivery until a bridge or L1 has answered.
func (r *Recorder) getInitialDelivery() timeline.Delivery {
	switch {
	case len(r.options.BridgeURLs) > 0:
		return timeline.Delivery{LastMilestone: timeline.Paid}
	case r.options.GetL1Status != nil:
		return r.getPortalDelivery(0)
	}
	return timeline.Delivery{LastMilestone: timeline.Certified}
}

// getPortalDelivery has no payment unless the replica knows a finalizer, because users can finalize at any time.
func (r *Recorder) getPortalDelivery(holdMs protocol.Uint64) timeline.Delivery {
	delivery := timeline.Delivery{LastMilestone: timeline.Delivered, HasPortal: true, HoldMs: int64(holdMs)}
	if len(r.options.FinalizerURLs) > 0 {
		delivery.LastMilestone = timeline.Paid
	}
	return delivery
}

// setDelivery also applies to each epoch whose root has not been delivered.
func (h *history) setDelivery(delivery timeline.Delivery) {
	h.delivery = delivery
	for _, entry := range h.entries {
		if entry.Times[timeline.Delivered] == 0 && !entry.IsClosed {
			entry.Delivery = delivery
		}
	}
}

// observeL1 uses the portal instead of the bridges once that is known to use the deployment's roots.
func (r *Recorder) observeL1(h *history, nowUnixMs int64) {
	if r.options.GetL1Status == nil {
		return
	}
	status := r.options.GetL1Status()
	isUnavailable := status.HasProblem(protocol.L1Unavailable)
	h.setDown(timeline.ServiceL1, "", isUnavailable, nowUnixMs)
	h.setDown(timeline.ServiceRelayer, "", status.HasProblem(protocol.L1RootsDelayed), nowUnixMs)
	if !isUnavailable && !status.HasProblem(protocol.L1NotAttached) {
		h.setDelivery(r.getPortalDelivery(status.WithdrawalDelayMs))
		h.reachMilestone(timeline.Delivered, uint64(status.RelayedEpoch), nowUnixMs)
		h.reachMilestone(timeline.Paid, min(h.finalizerPaidEpoch, uint64(status.RelayedEpoch)), nowUnixMs)
	} else if !isUnavailable && len(r.options.BridgeURLs) == 0 {
		h.setDelivery(timeline.Delivery{LastMilestone: timeline.Certified})
	}
}

// pollBridges records when the first bridge has reached each milestone.
func (r *Recorder) pollBridges(ctx context.Context) {
	client := newHTTPClient(nil)
	defer client.CloseIdleConnections()
	readStatus := func(ctx context.Context, url string) (status bridgeStatus, err error) {
		err = callMethod(ctx, client, url, &status, "bridge_getStatus")
		return status, err
	}
	for len(r.options.BridgeURLs) > 0 && service.Sleep(ctx, pollInterval) {
		startUnixMs := time.Now().UnixMilli()
		statuses := pollEndpoints(ctx, r.options.BridgeURLs, readStatus)
		r.observe(func(h *history, nowUnixMs int64) {
			h.setDownSince(timeline.ServiceBridge, "", len(statuses) == 0, startUnixMs, nowUnixMs)
			if len(statuses) > 0 && !h.delivery.HasPortal {
				h.applyBridges(statuses, nowUnixMs)
			}
		})
	}
}

func (h *history) applyBridges(statuses []bridgeStatus, nowUnixMs int64) {
	var best bridgeStatus
	for _, status := range statuses {
		best = bridgeStatus{
			max(best.HoldMs, status.HoldMs), max(best.Epoch, status.Epoch), max(best.ClearedEpoch, status.ClearedEpoch),
			max(best.PaidEpoch, status.PaidEpoch), best.PaysAutomatically || status.PaysAutomatically,
		}
	}
	delivery := timeline.Delivery{LastMilestone: timeline.Cleared, HoldMs: int64(best.HoldMs)}
	if best.PaysAutomatically {
		delivery.LastMilestone = timeline.Paid
	}
	h.setDelivery(delivery)
	h.reachMilestone(timeline.Delivered, uint64(best.Epoch), nowUnixMs)
	h.reachMilestone(timeline.Cleared, uint64(best.ClearedEpoch), nowUnixMs)
	h.reachMilestone(timeline.Paid, uint64(best.PaidEpoch), nowUnixMs)
}

// pollFinalizers records the finalizers' outages, and their progress for observeL1.
func (r *Recorder) pollFinalizers(ctx context.Context) {
	client := newHTTPClient(nil)
	defer client.CloseIdleConnections()
	readStatus := func(ctx context.Context, url string) (timeline.FinalizerStatus, error) {
		return fetchFinalizerStatus(ctx, client, url)
	}
	for len(r.options.FinalizerURLs) > 0 && service.Sleep(ctx, pollInterval) {
		startUnixMs := time.Now().UnixMilli()
		statuses := pollEndpoints(ctx, r.options.FinalizerURLs, readStatus)
		r.observe(func(h *history, nowUnixMs int64) { h.applyFinalizers(statuses, startUnixMs, nowUnixMs) })
	}
}

func (h *history) applyFinalizers(statuses []timeline.FinalizerStatus, startUnixMs, nowUnixMs int64) {
	var best timeline.FinalizerStatus
	for _, status := range statuses {
		best.PaidEpoch, best.CanPay = max(best.PaidEpoch, status.PaidEpoch), best.CanPay || status.CanPay
	}
	h.finalizerPaidEpoch = best.PaidEpoch
	h.setDownSince(timeline.ServiceFinalizer, "", !best.CanPay, startUnixMs, nowUnixMs)
}

func fetchFinalizerStatus(
	ctx context.Context, client *http.Client, url string,
) (status timeline.FinalizerStatus, _ error) {
	url = strings.TrimSuffix(url, "/") + timeline.FinalizerStatusPath
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return status, err
	}
	response, err := client.Do(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(io.LimitReader(response.Body, maxFinalizerStatusSize)).Decode(&status)
	return status, err
}

func newHTTPClient(tlsConfig *tls.Config) *http.Client {
	transport := httpconn.NewTransport()
	transport.TLSClientConfig = tlsConfig.Clone()
	return &http.Client{Transport: transport}
}

func callMethod(ctx context.Context, client *http.Client, url string, result any, method string, params ...any) error {
	connection, err := rpc.DialOptions(ctx, url, rpc.WithHTTPClient(client))
	if err != nil {
		return err
	}
	defer connection.Close()
	return connection.CallContext(ctx, result, method, params...)
}
