// Package pebblelog holds the logger of every Pebble database.
package pebblelog

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
)

// Logger implements pebble.Logger. It sends errors to the process's logger.
type Logger struct{}

// Infof drops the message.
func (Logger) Infof(string, ...any) {}

// Errorf logs the message.
func (Logger) Errorf(format string, arguments ...any) {
	slog.Error("database error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf logs the message and terminates the process, as Pebble requires.
func (Logger) Fatalf(format string, arguments ...any) {
	pebble.DefaultLogger.Fatalf(format, arguments...)
}
