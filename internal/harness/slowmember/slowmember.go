// Package slowmember makes one resource of a Raft group's member slow, for fault runs and benchmarks.
package slowmember

import (
	"context"
	"syscall"
	"time"

	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/platform/service"
)

const (
	// stepInterval is the time between two changes of a fault's severity, and the period of CPU starvation.
	stepInterval = 200 * time.Millisecond
	// RampDuration is the time in which Gradual reaches the full severity.
	RampDuration = 3 * time.Second
	// pulsePeriod is that of Intermittent.
	pulsePeriod = 6 * stepInterval

	// These are the faults at their full severity.
	maxRoundTrip   = 1200 * time.Millisecond
	maxLossPercent = 20
	minCPUPercent  = 5
)

// A Profile returns the severity, from 0 to 1, of a fault that began elapsed ago.
type Profile func(elapsed time.Duration) float64

// Sudden has the full severity from the start.
func Sudden(time.Duration) float64 { return 1 }

// Gradual rises linearly for RampDuration.
func Gradual(elapsed time.Duration) float64 { return min(1, float64(elapsed)/float64(RampDuration)) }

// Intermittent has the full severity in the first half of each period, and none in the second.
func Intermittent(elapsed time.Duration) float64 {
	if elapsed%pulsePeriod < pulsePeriod/2 {
		return 1
	}
	return 0
}

// A Fault sets its severity. It may block for up to stepInterval, and has no effect after a call with 0.
type Fault func(severity float64)

// Inject applies the fault until ctx ends, and then removes it.
func (f Fault) Inject(ctx context.Context, profile Profile) {
	defer f(0)
	for elapsed, start := time.Duration(0), time.Now(); ctx.Err() == nil; elapsed += stepInterval {
		f(profile(elapsed))
		service.Sleep(ctx, time.Until(start.Add(elapsed+stepInterval)))
	}
}

// Scale returns the share of maximum that belongs to a severity.
func Scale[T int | time.Duration](maximum T, severity float64) T {
	return T(float64(maximum) * severity)
}

func newLinkFault(links []*tcpproxy.Proxy, set func(*tcpproxy.Proxy, float64)) Fault {
	return func(severity float64) {
		for _, link := range links {
			set(link, severity)
		}
	}
}

// NewLatency adds a round trip of up to 1.2 s to the links.
func NewLatency(links []*tcpproxy.Proxy) Fault {
	return newLinkFault(links, func(link *tcpproxy.Proxy, severity float64) {
		link.SetExtraDelay(Scale(maxRoundTrip/2, severity))
	})
}

// NewLoss makes the links lose up to 20% of their transmissions.
func NewLoss(links []*tcpproxy.Proxy) Fault {
	return newLinkFault(links, func(link *tcpproxy.Proxy, severity float64) {
		link.SetLoss(Scale(maxLossPercent, severity))
	})
}

// NewLowBandwidth limits each link, down to minBytesPerSecond.
func NewLowBandwidth(links []*tcpproxy.Proxy, minBytesPerSecond int) Fault {
	return newLinkFault(links, func(link *tcpproxy.Proxy, severity float64) {
		if severity == 0 {
			link.SetBandwidth(0)
		} else {
			link.SetBandwidth(Scale(minBytesPerSecond, 1/(severity*severity)))
		}
	})
}

// NewCPUStarvation suspends processes for up to 95% of each stepInterval. signal sends a signal to each of them.
func NewCPUStarvation(signal func(syscall.Signal)) Fault {
	return func(severity float64) {
		if severity > 0 {
			signal(syscall.SIGSTOP)
			time.Sleep(Scale(stepInterval*(100-minCPUPercent)/100, severity))
			signal(syscall.SIGCONT)
		}
	}
}
