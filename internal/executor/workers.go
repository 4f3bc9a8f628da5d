package executor

import (
	"context"
	"crypto/x509"
	"net"

	"golang.org/x/net/netutil"

	"arbiter/internal/fleet/fleetpb"
	"arbiter/internal/fleet/wire"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
)

// serveWorkers serves the machines without a receipt key. They have a port of their own, so that they can use up
// neither the connections nor the handshakes of the provers and executors.
func serveWorkers(ctx context.Context, h *handler, identity *pki.Identity) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", h.settings.WorkerListen)
	if err != nil {
		return err
	}
	server := transport.NewServer()
	server.LimitCallers(wire.MaxMessageSize)
	server.SetCertificateCheck(func(certificate *x509.Certificate) error {
		return pki.CheckNotRevoked(certificate, h.rules.revocations.GetSerials())
	})
	fleetpb.RegisterFleetServer(server.ForRole(pki.RoleWorker), fleetService{handler: h})
	listener = netutil.LimitListener(listener, 2*maxWorkerCount)
	return server.Serve(ctx, listener, identity.NewServerConfig(pki.RoleWorker))
}
