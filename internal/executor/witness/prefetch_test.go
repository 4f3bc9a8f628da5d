package witness

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// advancingNode is a rollup node that executes one block per blockInterval.
type advancingNode struct {
	startTime     time.Time
	blockInterval time.Duration
}

func (n advancingNode) RoundTrip(*http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	head := protocol.Uint64(time.Since(n.startTime) / n.blockInterval)
	err := json.NewEncoder(recorder).Encode(chain.Availability{HeadBlock: head})
	return recorder.Result(), err
}

func TestPrefetchWaitsOnlyForANodeThatIsAboutToCatchUp(t *testing.T) {
	const blockInterval = 50 * time.Millisecond
	for block, expectedDelay := range map[protocol.Uint64]time.Duration{
		0: 0, 3: 3 * blockInterval, 59: maxCatchUpDelay, 60: 0,
	} {
		clocktest.RunTest(t, func(t *testing.T) {
			domain := new(protocol.Domain)
			domain.BlocksPerSegment = 60
			source := NewSource(Options{Domain: domain, URLs: []string{"http://rollup.invalid"}})
			startTime := time.Now()
			source.downloader.client.Transport = advancingNode{startTime: startTime, blockInterval: blockInterval}
			source.nodes[0].lastPoll.Store(new(pollResult))
			source.waitForPreferredNode(t.Context(), block)
			require.Equal(t, expectedDelay, time.Since(startTime), "block %d", block)
		})
	}
}
