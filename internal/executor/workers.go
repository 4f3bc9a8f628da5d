package executor

import (
	"context"
	"crypto/x509"
	"net"

	"golang.org/x/net/netutil"

	"arbiter/internal/executor/workerpb"
	"arbiter/internal/fleet/fleetpb"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/tasklog"
	"arbiter/internal/platform/transport"
)

// serveWorkers serves the machines without a receipt key. They have a port of their own, so that they can use up
// neither the connections nor the handshakes of the provers and executors.
func serveWorkers(ctx context.Context, h *handler, identity *pki.Identity, runtime *service.Runtime) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", h.settings.WorkerListen)
	if err != nil {
		return err
	}
	server := transport.NewServer()
	server.LimitCallers(workerLimits)
	go throttleWorkers(ctx, h.queue.isLocalWorkerStarved, server.ScaleCallerRates)
	server.SetCertificateCheck(func(certificate *x509.Certificate) error {
		return pki.CheckNotRevoked(certificate, h.rules.revocations.GetSerials())
	})
	registrar := limitedRegistrar{server.ForRole(pki.RoleWorker)}
	fleetpb.RegisterFleetServer(registrar, fleetService{handler: h})
	h.data.registerCoordinator(registrar)
	addWorkerGauges(runtime, h.queue)
	runtime.HandlePrivate("GET "+tasklog.InboxPath, h.inbox.NewHandler())
	workerpb.RegisterRecordsServer(registrar, newRecordsService(h.inbox))
	limited := netutil.LimitListener(listener, 2*maxWorkerCount)
	return server.Serve(ctx, limited, identity.NewServerConfig(pki.RoleWorker))
}
