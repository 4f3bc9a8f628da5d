package service

import (
	"context"
	"io"
	"log/slog"
	"sync"

	"golang.org/x/time/rate"
)

// Each logging statement may write logBurst records at once, and logRatePerSecond after that.
const (
	logBurst         = 100
	logRatePerSecond = 2
)

// NewLogger returns a structured logger that limits the rate of each logging statement, so that junk requests can
// neither fill the disk nor displace other records. The next record of a limited statement has a "suppressed" count.
func NewLogger(writer io.Writer, settings Settings) *slog.Logger {
	options := &slog.HandlerOptions{Level: settings.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(writer, options)
	if settings.LogJSON {
		handler = slog.NewJSONHandler(writer, options)
	}
	return slog.New(limitedHandler{handler, &logLimits{statements: map[uintptr]*statementLimit{}}})
}

type limitedHandler struct {
	slog.Handler
	limits *logLimits
}

// logLimits is keyed by program counter, so its size is bounded by the program and not by the messages.
type logLimits struct {
	mutex      sync.Mutex
	statements map[uintptr]*statementLimit
}

type statementLimit struct {
	limiter         *rate.Limiter
	suppressedCount int
}

func (h limitedHandler) Handle(ctx context.Context, record slog.Record) error {
	allowed, suppressedCount := h.limits.admitRecord(record.PC)
	if !allowed {
		return nil
	}
	if suppressedCount > 0 {
		record = record.Clone()
		record.AddAttrs(slog.Int("suppressed", suppressedCount))
	}
	return h.Handler.Handle(ctx, record)
}

func (h limitedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return limitedHandler{h.Handler.WithAttrs(attributes), h.limits}
}

func (h limitedHandler) WithGroup(name string) slog.Handler {
	return limitedHandler{h.Handler.WithGroup(name), h.limits}
}

func (l *logLimits) admitRecord(programCounter uintptr) (allowed bool, suppressedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	statement := l.statements[programCounter]
	if statement == nil {
		statement = &statementLimit{limiter: rate.NewLimiter(logRatePerSecond, logBurst)}
		l.statements[programCounter] = statement
	}
	if !statement.limiter.Allow() {
		statement.suppressedCount++
		return false, 0
	}
	suppressedCount = statement.suppressedCount
	statement.suppressedCount = 0
	return true, suppressedCount
}
