// Package clocktest runs tests that fire many timers on a simulated clock.
package clocktest

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// RunTest is synctest.Test on one processor, so t must not be parallel. With several, the threads that fire a bubble's
// timers share one context of the race detector, which crashes it: https://go.dev/issue/78156.
func RunTest(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}

// RunSubtest runs test as the subtest name, on a simulated clock of its own.
func RunSubtest(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { RunTest(t, test) })
}
