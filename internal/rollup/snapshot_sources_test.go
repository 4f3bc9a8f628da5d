package rollup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/rollup/group"
)

func readWithoutAnswer(ctx context.Context, _ [][]byte) ([][]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestReadFromASilentSnapshotSourceTimesOut(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err := listSnapshotSources(map[string]group.ValueReader{"a": readWithoutAnswer})[0].readValues(ctx, nil)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NoError(t, ctx.Err())
	})
}

func TestNoSnapshotIsAttemptedWithoutAMajorityOfTheOtherMembers(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		readValues := func(_ context.Context, keys [][]byte) ([][]byte, error) { return keys, nil }
		getOutput := func(context.Context) (resolvedOutput, error) { return resolvedOutput{}, nil }
		loader := snapshotLoader{getCertifiedOutput: getOutput}
		readers := map[string]group.ValueReader{"a": readWithoutAnswer, "b": readValues}
		start := time.Now()
		_, err := loader.findTarget(t.Context(), listSnapshotSources(readers))
		require.Error(t, err)
		readers["c"] = readValues
		_, err = loader.findTarget(t.Context(), listSnapshotSources(readers))
		require.NoError(t, err)
		require.Equal(t, probeTimeout, time.Since(start))
	})
}
