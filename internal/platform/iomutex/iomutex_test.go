package iomutex

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

func TestSimulatedClockAdvancesWhileWaitersAreExcluded(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const holderCount = 5
		var mutex Mutex
		var group sync.WaitGroup
		start := time.Now()
		for range holderCount {
			group.Go(func() {
				mutex.Lock()
				defer mutex.Unlock()
				time.Sleep(time.Second)
			})
		}
		group.Wait()
		require.Equal(t, holderCount*time.Second, time.Since(start))
	})
}
