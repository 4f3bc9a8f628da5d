package pebbledb

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
)

// logger implements pebble.Logger. It sends errors to the process's logger.
type logger struct{}

// Infof drops the message.
func (logger) Infof(string, ...any) {}

// Errorf logs the message.
func (logger) Errorf(format string, arguments ...any) {
	slog.Error("database error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf logs the message and terminates the process, as Pebble requires.
func (logger) Fatalf(format string, arguments ...any) {
	pebble.DefaultLogger.Fatalf(format, arguments...)
}
