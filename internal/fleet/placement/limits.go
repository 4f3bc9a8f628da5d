package placement

import "math"

// These limit the time of a step whatever the workers announce. An executor's cache stops filling if its placer is
// silent for three heartbeats, so they do not apply to executors.
const (
	// maxPlannedCount limits the stripes of all workers, and the objects of their requests. An honest fleet has at most
	// a third as many stripes.
	maxPlannedCount = 1 << 17
	// maxScanCount limits the members that one phase of a step examines as sources. The least urgent needs then wait.
	maxScanCount = 1 << 23
)

// getShare returns a member's part of maxPlannedCount.
func (p *Placer) getShare(m *member) int {
	if m.IsExecutor {
		return math.MaxInt
	}
	return maxPlannedCount / len(p.sorted)
}

func (p *Placer) canScanFor(m *member) bool { return m.IsExecutor || p.scanCount < maxScanCount }
