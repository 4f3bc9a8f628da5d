package executor

import (
	"context"
	"fmt"
	"net"
	goruntime "runtime"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"arbiter/internal/config"
	"arbiter/internal/pki"
	"arbiter/internal/service"
)

const (
	maxRequestSize        = 4096
	maxCallsPerConnection = 2 * maxSlots
	// spareThreadCount is the part of GOMAXPROCS that jobs never occupy, so that no call waits for a preemption.
	spareThreadCount = 2
)

// Run runs an executor until ctx ends.
func Run(ctx context.Context, settings Config, runtime *service.Runtime) error {
	domain, err := config.LoadGenesis(settings.Genesis)
	if err != nil {
		return err
	}
	signer, err := settings.Key.Load()
	if err != nil {
		return err
	}
	identity, err := settings.TLS.Load(pki.RoleExecutor)
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.Listen)
	if err != nil {
		return err
	}
	// An executor with an unlisted key keeps answering GetInfo, so that a prover reports the cause, not a timeout.
	var keyErr error
	if !slices.Contains(domain.Executors, signer.Address()) {
		keyErr = fmt.Errorf("key has address %s, which is not among the genesis's executors %v", signer, domain.Executors)
		runtime.Logger.Error("the arbiter will reject every receipt", "error", keyErr)
	}
	runtime.SetReadiness(func() error { return keyErr })
	goruntime.GOMAXPROCS(max(goruntime.GOMAXPROCS(0), settings.Slots+spareThreadCount))
	pool := newPool(&settings, domain, signer, runtime)
	defer pool.source.client.CloseIdleConnections()
	server := newServer(identity, pool)
	defer context.AfterFunc(ctx, server.Stop)()
	runtime.Logger.Info("executor is serving", "address", listener.Addr(), "slots", settings.Slots, "proof_cost", settings.ProofCost)
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func newServer(identity *pki.Identity, pool *pool) *grpc.Server {
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(identity.NewServerConfig(pki.RoleProver))),
		grpc.ForceServerCodec(jsonCodec{}),
		grpc.MaxRecvMsgSize(maxRequestSize),
		grpc.MaxConcurrentStreams(maxCallsPerConnection),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
		// These pings free the slots of a prover whose host lost power.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
		grpc.WaitForHandlers(true),
	)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: serviceName, Streams: []grpc.StreamDesc{
		describeMethod(infoMethod, func(context.Context, struct{}) (*Info, error) { return &pool.info, nil }),
		describeMethod(proveMethod, pool.runJob),
	}}, nil)
	return server
}

// describeMethod returns a method that sends heartbeats while handle runs.
func describeMethod[Request, Result any](name string, handle func(context.Context, Request) (*Result, error)) grpc.StreamDesc {
	return grpc.StreamDesc{StreamName: name, ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
		var request Request
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		var result *Result
		done := make(chan error)
		go func() {
			var err error
			result, err = handle(stream.Context(), request)
			done <- err
		}()
		for {
			select {
			case <-time.After(heartbeatInterval):
				_ = stream.SendMsg(response[Result]{}) // A failure cancels the stream's context, which ends handle.
			case err := <-done:
				if err != nil {
					return err
				}
				return stream.SendMsg(response[Result]{Result: result})
			}
		}
	}}
}
