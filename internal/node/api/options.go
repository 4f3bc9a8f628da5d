package api

import (
	"crypto/tls"
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"arbiter/protocol"
)

// Options configures Serve. Replica and Logger are required.
type Options struct {
	Replica Replica
	// L1 is optional. Without it, the API has no signer changes and no payout certificates.
	L1 L1Certifier
	// Transitions is optional. Without it, the API has no transitions.
	Transitions TransitionCertifier
	// GetL1Status is nil if the deployment has no portal. It must not block.
	GetL1Status func() *protocol.L1Status
	// Dashboard serves the GET requests that match no other route.
	Dashboard http.Handler
	TLS       *tls.Config
	// MaxConnections defaults to DefaultMaxConnections. It is lowered to fit the limit on open files.
	MaxConnections int
	// BandwidthMbps bounds the clients' traffic in each direction. It defaults to DefaultBandwidthMbps.
	BandwidthMbps int
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}
