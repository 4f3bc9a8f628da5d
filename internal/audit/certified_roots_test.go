package audit_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/audit"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

func TestRootListJoinsPagesAndEndsAtAnUncertifiedRoot(t *testing.T) {
	const maxPageLength, certifiedEpoch = 256, 600
	getPage := func(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.Root], error) {
		var page protocol.Page[protocol.Root]
		if from > certifiedEpoch {
			<-ctx.Done()
			return page, ctx.Err()
		}
		for ; len(page.Items) < min(limit, maxPageLength) && from <= certifiedEpoch; from++ {
			page.Items = append(page.Items, protocol.Root{Epoch: from})
		}
		page.Next = &from
		return page, nil
	}
	clocktest.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for limit, expectedCount := range map[int]int{300: 300, 1000: certifiedEpoch} {
			page, err := audit.CollectRoots(ctx, getPage, 1, limit)
			require.NoError(t, err)
			require.Len(t, page.Items, expectedCount)
			require.EqualValues(t, expectedCount, page.Items[expectedCount-1].Epoch)
			require.EqualValues(t, expectedCount+1, *page.Next)
		}
		require.NoError(t, ctx.Err())
		_, err := audit.CollectRoots(ctx, getPage, certifiedEpoch+1, 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestDefaultRootListStartsBeforeTheUncertifiedRoots(t *testing.T) {
	const certifiedEpoch = 50
	getPage := func(ctx context.Context, from protocol.Uint64, _ int) (page protocol.Page[protocol.Root], _ error) {
		if from > certifiedEpoch {
			<-ctx.Done()
		}
		return page, ctx.Err()
	}
	clocktest.RunTest(t, func(t *testing.T) {
		check := protocol.RootCheck{ConfirmedEpoch: certifiedEpoch, Problem: "the rollup node disagrees"}
		require.EqualValues(t, 31, audit.SelectCertifiedStart(t.Context(), getPage, check, 60, 20))
		check.ConfirmedEpoch = 10 // The other voters have certified the later roots.
		require.EqualValues(t, 40, audit.SelectCertifiedStart(t.Context(), getPage, check, 40, 20))
	})
}
