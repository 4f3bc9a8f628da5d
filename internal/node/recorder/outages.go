package recorder

import (
	"slices"
	"strings"
	"time"

	"arbiter/internal/timeline"
)

const (
	// minOutage exceeds an election, and the restart of a process.
	minOutage = time.Second
	// minPartition exceeds the arbiter time that can pass without a majority.
	minPartition = 3 * time.Second
	// maxOutageCount bounds the outages that the open epochs share. The oldest one that has ended is dropped first.
	maxOutageCount = 512
)

func describeOutage(service timeline.Service, machine string) string {
	return strings.Replace(map[timeline.Service]string{
		timeline.ServiceRollup:    "no rollup node reported a new block",
		timeline.ServiceMajority:  "the replica reached no majority",
		timeline.ServiceExecutors: "no executor answered",
		timeline.ServiceExecutor:  "MACHINE did not answer",
		timeline.ServiceBridge:    "no bridge answered",
		timeline.ServiceL1:        "the L1 node failed or lagged",
		timeline.ServiceRelayer:   "no relayer delivered a resolved root",
		timeline.ServiceFinalizer: "no finalizer was ready, or the portal was paused",
		timeline.ServiceRecorder:  "MACHINE was down or catching up, and recorded nothing",
	}[service], "MACHINE", machine, 1)
}

// setDown is setDownSince for an outage that starts with its first observation.
func (h *history) setDown(service timeline.Service, machine string, isDown bool, nowUnixMs int64) {
	h.setDownSince(service, machine, isDown, nowUnixMs, nowUnixMs)
}

// setDownSince starts or ends the outage of a service. Only the outages of ServiceExecutor differ by their machine.
func (h *history) setDownSince(service timeline.Service, machine string, isDown bool, sinceUnixMs, nowUnixMs int64) {
	index := slices.IndexFunc(h.Outages, func(o timeline.Outage) bool {
		return o.IsOpen && o.Service == service && (service != timeline.ServiceExecutor || o.Machine == machine)
	})
	switch {
	case index < 0 && isDown:
		// A request that has spanned a gap is no evidence of an outage during that gap.
		h.addOutage(service, machine, timeline.Interval{StartUnixMs: max(sinceUnixMs, h.resumedUnixMs), IsOpen: true})
	case index < 0:
	case isDown:
		if outage := &h.Outages[index]; len(machine) > len(outage.Machine) { // Peers become unreachable one by one.
			outage.Machine = machine
		}
	case nowUnixMs-h.Outages[index].StartUnixMs < minOutage.Milliseconds():
		h.Outages = slices.Delete(h.Outages, index, index+1)
	default:
		h.Outages[index].EndUnixMs, h.Outages[index].IsOpen = nowUnixMs, false
	}
}

func (h *history) addOutage(service timeline.Service, machine string, interval timeline.Interval) {
	oldest := slices.IndexFunc(h.Outages, func(o timeline.Outage) bool { return !o.IsOpen })
	if len(h.Outages) >= maxOutageCount && oldest >= 0 {
		h.Outages = slices.Delete(h.Outages, oldest, oldest+1)
	}
	h.Outages = append(h.Outages, timeline.Outage{
		Service: service, Machine: machine, Interval: interval, Description: describeOutage(service, machine),
	})
}

// markObservation must precede each other change. If the process has been stopped or paused since the last call, it
// ends the open outages there, and starts one of the recorder.
func (h *history) markObservation(name string, nowUnixMs int64) {
	if lastUnixMs := h.ObservedUnixMs; lastUnixMs != 0 && nowUnixMs-lastUnixMs >= minGap.Milliseconds() {
		for _, outage := range slices.Clone(h.Outages) {
			if outage.IsOpen && outage.Service != timeline.ServiceRecorder {
				h.setDown(outage.Service, outage.Machine, false, lastUnixMs)
			}
		}
		h.setDown(timeline.ServiceRecorder, name, true, lastUnixMs)
		h.resumedUnixMs = nowUnixMs
	}
	h.ObservedUnixMs = nowUnixMs
}

// observeClockOffset keeps inferLostMajority from taking a step of the wall clock for stopped arbiter time.
func (h *history) observeClockOffset(offset time.Duration) {
	if (offset - h.clockOffset).Abs() >= minOutage {
		h.LastReady.HasClaims = false
	}
	h.clockOffset = offset
}

// markPartition turns what the replica took for a lost majority into a gap, if arbiter time has run meanwhile.
// The gap has a margin, because the polls of other services notice a partition and its end at other times.
func (h *history) markPartition(reading clockReading) {
	last := h.LastReady
	if reading.ArbiterMs < last.ArbiterMs+uint64(minPartition.Milliseconds()) {
		return
	}
	for index := range h.Outages {
		outage := &h.Outages[index]
		if outage.Service == timeline.ServiceMajority && last.UnixMs != 0 &&
			outage.StartUnixMs >= max(last.UnixMs, h.resumedUnixMs) {
			*outage = timeline.Outage{
				Service: timeline.ServiceRecorder, Description: "the replica was cut off from the others",
				Interval: timeline.Interval{
					StartUnixMs: outage.StartUnixMs - pollTimeout.Milliseconds(),
					EndUnixMs:   reading.UnixMs + pollTimeout.Milliseconds(),
				},
			}
		}
	}
}

// listOutages returns the selected outages that have lasted for minOutage.
func (h *history) listOutages(nowUnixMs int64, isSelected func(timeline.Outage) bool) []timeline.Outage {
	outages := []timeline.Outage{}
	for _, outage := range h.Outages {
		if outage.IsOpen {
			outage.EndUnixMs = nowUnixMs
		}
		if outage.GetDurationMs() >= minOutage.Milliseconds() && isSelected(outage) {
			outages = append(outages, outage)
		}
	}
	return outages
}

// observe calls change with the current time, under the history's mutex.
func (r *Recorder) observe(change func(h *history, nowUnixMs int64)) {
	r.history.update(func() {
		now := time.Now()
		r.history.observeClockOffset(now.Round(0).Sub(r.startTime) - now.Sub(r.startTime))
		r.history.markObservation(r.name, now.UnixMilli())
		change(r.history, now.UnixMilli())
	})
}

func (r *Recorder) listOpenOutages() (outages []timeline.Outage) {
	r.observe(func(h *history, nowUnixMs int64) {
		outages = h.listOutages(nowUnixMs, func(o timeline.Outage) bool { return o.IsOpen })
	})
	return outages
}
