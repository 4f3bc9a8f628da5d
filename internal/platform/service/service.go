// Package service is what every long-running process shares: logging, metrics, health checks and shutdown.
package service

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"
)

// ErrStarting is the readiness of a service that has not yet called SetReadiness.
var ErrStarting = errors.New("the service is starting")

// Settings is embedded in the Config of every service. Its zero value is the default.
type Settings struct {
	MetricsListen string     `toml:"metrics_listen" comment:"host:port that serves /metrics, /healthz, /readyz and, on loopback only, /debug/pprof. An empty value disables it."`
	LogLevel      slog.Level `toml:"log_level" comment:"DEBUG, INFO, WARN or ERROR."`
	LogJSON       bool       `toml:"log_json" comment:"Log JSON objects instead of key=value lines."`
}

// GetSettings returns s. Embedding promotes it to every service's Config.
func (s *Settings) GetSettings() *Settings { return s }

// Runtime is a service's access to its process.
type Runtime struct {
	Logger   *slog.Logger
	Registry *prometheus.Registry
	// FS holds the service's state files and databases. A test can replace it before the start, to inject faults.
	FS                         vfs.FS
	readiness, signerReadiness atomic.Pointer[func() error]
	// privateRoutes holds the service's own routes on the metrics port.
	privateRoutes http.ServeMux
}

// NewRuntime returns a runtime with an empty registry and no listener.
func NewRuntime(logger *slog.Logger) *Runtime {
	return &Runtime{Logger: logger, Registry: prometheus.NewRegistry(), FS: vfs.Default}
}

// SetReadiness installs the check behind /readyz. The check must not block, and must be safe for concurrent use.
func (r *Runtime) SetReadiness(check func() error) { r.readiness.Store(&check) }

// HandlePrivate adds a handler to the metrics port. pattern is that of http.ServeMux, and must be new.
func (r *Runtime) HandlePrivate(pattern string, handler http.Handler) {
	r.privateRoutes.Handle(pattern, handler)
}

// SetSignerReadiness installs a second check, for the service's key. It has the requirements of SetReadiness.
func (r *Runtime) SetSignerReadiness(check func() error) { r.signerReadiness.Store(&check) }

// CheckReadiness returns nil, or the reason why the service is not ready.
func (r *Runtime) CheckReadiness() error {
	if check := r.signerReadiness.Load(); check != nil {
		if err := (*check)(); err != nil {
			return err
		}
	}
	if check := r.readiness.Load(); check != nil {
		return (*check)()
	}
	return ErrStarting
}

// Run calls run with a new runtime, and serves the runtime's metrics and health checks until run returns.
// The cancellation of ctx is not an error.
func Run(ctx context.Context, name string, settings Settings, run func(context.Context, *Runtime) error) error {
	// Without a handler, Go ends the process at a write to standard error after its reader has exited.
	// Unlike signal.Ignore, a handler is not inherited by child processes.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	defer Stderr.Flush()
	runtime := NewRuntime(NewLogger(Stderr, settings).With("service", name))
	slog.SetDefault(runtime.Logger) // Libraries such as net/http then log with the same format and rate limit.
	runtime.registerProcessMetrics(name)
	group, groupContext := errgroup.WithContext(ctx)
	metricsContext, stopMetrics := context.WithCancel(context.WithoutCancel(ctx))
	defer stopMetrics()
	if settings.MetricsListen != "" {
		listener, err := net.Listen("tcp", settings.MetricsListen)
		if err != nil {
			return fmt.Errorf("metrics_listen: %w", err)
		}
		server := &http.Server{Handler: runtime.newHandler(listener.Addr())}
		group.Go(func() error { return ServeHTTP(metricsContext, listener, server) })
	}
	runtime.Logger.Info("starting", "version", GetVersion(), "pid", os.Getpid())
	group.Go(func() error {
		defer stopMetrics()
		return run(groupContext, runtime)
	})
	if err := group.Wait(); err != nil && !errors.Is(err, ctx.Err()) && !errors.Is(err, context.Cause(ctx)) {
		return err
	}
	runtime.Logger.Info("stopped")
	return nil
}

func (r *Runtime) newHandler(address net.Addr) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", &r.privateRoutes)
	mux.Handle("GET /metrics", promhttp.HandlerFor(r.Registry, promhttp.HandlerOpts{}))
	HandleHealth(mux, r.CheckReadiness)
	if address.(*net.TCPAddr).IP.IsLoopback() {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	return mux
}

func (r *Runtime) registerProcessMetrics(name string) {
	ready := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name:        "arbiter_ready",
		Help:        "1 if /readyz succeeds, otherwise 0.",
		ConstLabels: prometheus.Labels{"service": name, "version": GetVersion()},
	}, func() float64 {
		if r.CheckReadiness() != nil {
			return 0
		}
		return 1
	})
	processCollector := collectors.NewProcessCollector(collectors.ProcessCollectorOpts{})
	droppedRecords := prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "arbiter_log_dropped_records_total",
		Help: "Log records that were dropped because standard error was blocked or closed.",
	}, func() float64 { return float64(Stderr.droppedCount.Load()) })
	r.Registry.MustRegister(ready, droppedRecords, collectors.NewGoCollector(), processCollector)
}
