package executor

import (
	"context"
	"fmt"
	"net"
	goruntime "runtime"
	"slices"
	"time"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/transport"
)

// spareThreadCount is the part of GOMAXPROCS that jobs never occupy, so that no call waits for a preemption.
const spareThreadCount = 2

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
	server := transport.NewServer()
	handleWithHeartbeats(server, infoMethod, func(context.Context, struct{}) (*Info, error) { return &pool.info, nil })
	handleWithHeartbeats(server, proveMethod, pool.runJob)
	runtime.Logger.Info("executor is serving", "address", listener.Addr(), "slots", settings.Slots, "proof_cost", settings.ProofCost)
	return server.Serve(ctx, listener, identity.NewServerConfig(pki.RoleProver))
}

// handleWithHeartbeats registers a method that sends heartbeats while handle runs.
func handleWithHeartbeats[Request, Result any](
	server *transport.Server, method transport.Method[Request, response[Result]], handle func(context.Context, Request) (*Result, error),
) {
	method.HandleStream(server, func(request Request, stream transport.Stream) error {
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
	})
}
