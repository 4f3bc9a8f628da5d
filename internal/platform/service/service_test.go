package service

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

func TestLoggerLimitsEachStatementSeparately(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		var output strings.Builder
		logger := NewLogger(&output, Settings{})
		for index := range logBurst + 901 {
			if index == logBurst+900 {
				logger.Error("disk")
				time.Sleep(time.Second)
			}
			logger.With("index", index).Warn("junk")
		}
		assert.Equal(t, logBurst+1, strings.Count(output.String(), "msg=junk"))
		assert.Contains(t, output.String(), "msg=disk")
		assert.Contains(t, output.String(), "suppressed=900")
	})
}

func TestHandlerFollowsReadiness(t *testing.T) {
	runtime := NewRuntime(slog.New(slog.DiscardHandler))
	runtime.registerProcessMetrics("test")
	handler := runtime.newHandler(&net.TCPAddr{IP: net.IPv6loopback}).ServeHTTP
	assert.HTTPSuccess(t, handler, http.MethodGet, "/healthz", nil)
	assert.HTTPStatusCode(t, handler, http.MethodGet, "/readyz", nil, http.StatusServiceUnavailable)
	assert.Regexp(t, `arbiter_ready\{.*\} 0`, assert.HTTPBody(handler, http.MethodGet, "/metrics", nil))

	runtime.SetReadiness(func() error { return nil })
	assert.HTTPSuccess(t, handler, http.MethodGet, "/readyz", nil)
	assert.Regexp(t, `arbiter_ready\{.*\} 1`, assert.HTTPBody(handler, http.MethodGet, "/metrics", nil))
}

func TestProfilesAreServedOnlyOnLoopback(t *testing.T) {
	runtime := NewRuntime(slog.New(slog.DiscardHandler))
	assert.HTTPSuccess(t, runtime.newHandler(&net.TCPAddr{IP: net.IPv6loopback}).ServeHTTP, http.MethodGet,
		"/debug/pprof/heap", nil)
	assert.HTTPError(
		t,
		runtime.newHandler(&net.TCPAddr{IP: net.IPv6zero}).ServeHTTP,
		http.MethodGet,
		"/debug/pprof/heap",
		nil,
	)
}

func TestRunReturnsFailuresButNotCancellation(t *testing.T) {
	settings, failure := Settings{MetricsListen: "127.0.0.1:0", LogLevel: slog.LevelError}, errors.New("failure")
	assert.ErrorIs(t, Run(t.Context(), "test", settings, func(context.Context, *Runtime) error { return failure }),
		failure)

	ctx, cancel := context.WithCancel(t.Context())
	assert.NoError(t, Run(ctx, "test", settings, func(ctx context.Context, _ *Runtime) error {
		cancel()
		return ctx.Err()
	}))
}

func TestServeHTTPEndsARequestThatOutlastsShutdown(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() {
		served <- ServeHTTP(ctx, listener, &http.Server{Handler: http.HandlerFunc(func(
			_ http.ResponseWriter, request *http.Request,
		) {
			cancel()
			<-request.Context().Done()
		})})
	}()
	_, err = http.Get("http://" + listener.Addr().String()) //nolint:bodyclose // A failed request has no body.
	assert.Error(t, err)
	assert.NoError(t, <-served)
}
