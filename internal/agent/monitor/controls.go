package monitor

import (
	"context"
	"fmt"
)

func (m *monitor) findPendingChange(context.Context) (string, error) {
	view, _ := m.Tracker.Watch()
	pending := view.Rules.PendingChanges
	if len(pending) == 0 {
		return "", nil
	}
	return fmt.Sprintf("parameter change %d is pending; 'arbiter governance list' shows it", pending[0].Number), nil
}

func (m *monitor) findPausedBridge(ctx context.Context) (string, error) {
	summary, err := m.Arbiter.GetSummary(ctx)
	control := summary.Bridge
	switch {
	case control.Paused:
		return fmt.Sprintf("%s has paused the bridge, with the note %q", control.PausedBy, control.Note), nil
	case control.DeniedEpoch != 0:
		return fmt.Sprintf("a guardian has denied the roots from epoch %d on", control.DeniedEpoch), nil
	}
	return "", err
}
