package retry_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/wire/retry"
)

type scriptedAttempt struct {
	duration time.Duration
	err      error
}

func TestHedge(t *testing.T) {
	errFirst, errSecond, errFinal := errors.New("first"), errors.New("second"), errors.New("final")
	silent := scriptedAttempt{duration: time.Hour, err: errFirst}
	for name, test := range map[string]struct {
		attempts          []scriptedAttempt
		expectedResult    string
		expectedErrors    []error
		expectedDuration  time.Duration
		expectedDiscarded []string
	}{
		"a fast answer needs one attempt": {
			attempts: []scriptedAttempt{{}}, expectedResult: "attempt 0",
		},
		"a failure starts the next target at once": {
			attempts: []scriptedAttempt{{err: errFirst}, {}}, expectedResult: "attempt 1",
		},
		"a slow attempt wins after a later one has started": {
			attempts:       []scriptedAttempt{{duration: 2 * time.Second}, {duration: 2 * time.Second}},
			expectedResult: "attempt 0", expectedDuration: 2 * time.Second, expectedDiscarded: []string{"attempt 1"},
		},
		"a lost request is repeated in the next pass": {
			attempts:       []scriptedAttempt{silent, {err: errSecond}, {}},
			expectedResult: "attempt 2", expectedDuration: 5 * time.Second,
		},
		"every target fails": {
			attempts:       []scriptedAttempt{{err: errFirst}, {err: errSecond}},
			expectedErrors: []error{errFirst, errSecond},
		},
		"a permanent error ends a pending attempt": {
			attempts:       []scriptedAttempt{silent, {err: errFinal}},
			expectedErrors: []error{errFinal}, expectedDuration: time.Second,
		},
		"the context ends": {
			attempts:       []scriptedAttempt{silent, {err: errSecond}, silent},
			expectedErrors: []error{nil, errSecond, context.DeadlineExceeded}, expectedDuration: 8 * time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunTest(t, func(t *testing.T) {
				var discarded []string
				hedge := retry.Hedge[string]{
					TargetCount: 2, Delay: time.Second, DelayFactor: 4,
					Attempt: func(_ context.Context, number int) (string, error) {
						time.Sleep(test.attempts[number].duration)
						return fmt.Sprint("attempt ", number), test.attempts[number].err
					},
					IsFinal: func(err error) bool { return errors.Is(err, errFinal) },
					Discard: func(result string) { discarded = append(discarded, result) },
				}
				ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
				defer cancel()
				startTime := time.Now()
				result, errs := hedge.Run(ctx)
				require.Equal(t, test.expectedDuration, time.Since(startTime))
				require.Equal(t, test.expectedResult, result)
				require.Equal(t, test.expectedErrors, errs)
				time.Sleep(2 * silent.duration)
				synctest.Wait()
				require.Equal(t, test.expectedDiscarded, discarded)
			})
		})
	}
}

func TestBackoffDoublesUntilReset(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		backoff := retry.Backoff{Min: time.Second, Max: 3 * time.Second}
		for range 2 {
			require.False(t, backoff.HasWaited())
			for _, expectedSeconds := range []time.Duration{1, 2, 3, 3} {
				startTime := time.Now()
				require.True(t, backoff.Wait(t.Context()))
				require.Equal(t, expectedSeconds, time.Since(startTime)/time.Second)
			}
			backoff.Reset()
		}
	})
}
