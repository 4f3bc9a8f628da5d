package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// A further attempt on the link of a stream would read the update after the outcome, and return that in its place.
func TestNoAttemptFollowsTheOutcomeOfAStalledOne(t *testing.T) {
	var stalled stalledAttempts[int]
	stalled.lifetime, stalled.cancel = context.WithCancel(t.Context())
	used := new(link)
	stalled.addAttempt(used, func(context.Context) (int, error) { return 1, nil })
	stalled.waiters.Wait()
	require.False(t, stalled.permitsAttempt(used, 1))
}
