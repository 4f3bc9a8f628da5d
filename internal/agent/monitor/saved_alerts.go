package monitor

import (
	"context"
	"slices"
	"sync"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/platform/statefile"
)

// savedAlerts keeps the firing alerts across a restart, after which their sources may be unreachable.
// It is safe for concurrent use.
type savedAlerts struct {
	file statefile.File[[]string]
	// writtenNames is the content of file. After loadSavedAlerts, only keepAlertsSaved uses it.
	writtenNames []string

	mutex sync.Mutex
	names []string
}

func (s *savedAlerts) listNames() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.names)
}

func (s *savedAlerts) isFiring(name string) bool { return slices.Contains(s.listNames(), name) }

func (s *savedAlerts) setFiring(name string, isFiring bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch index := slices.Index(s.names, name); {
	case isFiring && index < 0:
		s.names = append(s.names, name)
	case !isFiring && index >= 0:
		s.names = slices.Delete(s.names, index, index+1)
	}
}

// loadSavedAlerts must precede newAlert.
func (m *monitor) loadSavedAlerts() {
	s := &m.savedAlerts
	s.file = getStateFile[[]string](m, "firing_alerts", statefile.Recompute)
	names, _ := s.file.LoadValue()
	s.names, s.writtenNames = names, slices.Clone(names)
}

// keepAlertsSaved writes each change within one interval, and when ctx ends. It is a task of its own, so that a
// stalled disk delays no check.
func (m *monitor) keepAlertsSaved(ctx context.Context) error {
	s := &m.savedAlerts
	ticks := time.Tick(time.Duration(m.settings.Interval))
	for isRunning := true; isRunning; {
		isRunning = agent.Receive(ctx, ticks)
		names := s.listNames()
		if slices.Equal(names, s.writtenNames) {
			continue
		}
		if err := s.file.SaveValue(names); err != nil {
			m.Logger.Warn("the firing alerts are not saved", "error", err)
		} else {
			s.writtenNames = names
		}
	}
	return ctx.Err()
}
