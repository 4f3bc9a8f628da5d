package plan

import "time"

// minRateWindow is the shortest time over which the chain's rate is measured.
const minRateWindow = time.Second

// chainHead estimates when the next seal is due, from the traces of the jobs before it.
type chainHead struct {
	// position counts the steps of all epochs that have a final block.
	position uint64
	// stepInterval is the time between two steps in the last window, or 0 before the first one has ended.
	stepInterval   time.Duration
	windowPosition uint64
	windowTime     time.Time
}

func (p *Planner) getPosition(epoch, segment uint64) uint64 {
	return (epoch*uint64(p.layout.SegmentCount) + segment) * uint64(p.layout.CountSteps())
}

func (p *Planner) observeHead(j *Job) {
	h := &p.head
	position := p.getPosition(uint64(j.Epoch), uint64(j.Segment)) + uint64(len(j.trace)-1)
	if position <= h.position {
		return
	}
	h.position = position
	if duration := p.now.Sub(h.windowTime); duration >= minRateWindow {
		if h.windowPosition > 0 {
			h.stepInterval = duration / time.Duration(position-h.windowPosition)
		}
		h.windowPosition, h.windowTime = position, p.now
	}
}

// getSlack returns the time that a leaf of a job before the seal may take if it starts once delay further steps exist.
// That is half of the time that then remains until the epoch's last block.
func (p *Planner) getSlack(j *Job, delay uint64) time.Duration {
	end := p.getPosition(uint64(j.Epoch)+1, 0)
	if !j.IsBeforeSeal || end <= p.head.position+delay {
		return 0
	}
	stepCount := min(end-p.head.position-delay, p.getPosition(1, 0))
	return time.Duration(stepCount) * p.head.stepInterval / 2
}
