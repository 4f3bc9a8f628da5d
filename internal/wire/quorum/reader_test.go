package quorum

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/wire/retry"
)

const testTimeout = time.Minute

// newScriptedReader gives each node a space-separated script of outcomes, of which it repeats the last. An outcome is
// "down", "silent", or an answer with an optional "@ID". The prefix "slow-" delays it by one second.
func newScriptedReader(scripts ...string) Reader[*[]string, string] {
	reader := Reader[*[]string, string]{Timeout: testTimeout}
	for _, script := range scripts {
		reader.Nodes = append(reader.Nodes, new(strings.Fields(script)))
	}
	reader.Query = func(ctx context.Context, outcomes *[]string) (string, error) {
		outcome, isSlow := strings.CutPrefix((*outcomes)[0], "slow-")
		if len(*outcomes) > 1 {
			*outcomes = (*outcomes)[1:]
		}
		if delay := retry.NewConstant(time.Second); isSlow {
			delay.Wait(ctx)
		}
		answer, id, _ := strings.Cut(outcome, "@")
		RecordNodeID(ctx, NodeID(id))
		switch answer {
		case "silent":
			<-ctx.Done()
			time.Sleep(time.Second)
			return "", ctx.Err()
		case "down":
			return "partial", errors.New("down")
		}
		return answer, nil
	}
	return reader
}

// readMajority returns the answer or the error's lines after the first, and the simulated duration.
func readMajority(
	t *testing.T, reader Reader[*[]string, string], policy Policy,
) (outcome string, elapsed time.Duration) {
	clocktest.RunTest(t, func(t *testing.T) {
		startTime := time.Now()
		var err error
		outcome, _, err = reader.ReadMajority(t.Context(), IsEqual, policy)
		elapsed = time.Since(startTime)
		if err != nil {
			require.ErrorIs(t, err, ErrNoMajority)
			require.Empty(t, outcome)
			_, outcome, _ = strings.Cut(err.Error(), "\n")
		}
		time.Sleep(testTimeout) // The bubble fails if a goroutine remains.
	})
	return outcome, elapsed
}

func TestReadEndsOnceTheOutcomeIsDecidedAndBlamesOnlyFaultyNodes(t *testing.T) {
	const differs = "differs from another node's"
	for _, test := range []struct {
		scripts  string
		policy   Policy
		expected string
		elapsed  time.Duration
	}{
		{"", FailEarly, "", 0},
		{"a", FailEarly, "a", 0},
		{"silent,a,a", WaitForAll, "a", 0},
		{"x,a,slow-a", FailEarly, "a", time.Second},
		{"x@1,x@1,slow-a@2,slow-a@3,slow-a@4", FailEarly, "a", time.Second},
		{"x@1,a@1,a@2", FailEarly, "a", 0},
		{"slow-a,down,down", FailEarly, "endpoint 2: down\nendpoint 3: down", 0},
		{"slow-a,down,down", WaitForAll, "endpoint 2: down\nendpoint 3: down", time.Second},
		{"a,down,silent", FailEarly, "endpoint 2: down\nno response from endpoint 3", testTimeout},
		{"a,a,x,down", WaitForAll, "the answer of endpoint 3 " + differs + "\nendpoint 4: down", 0},
		{"a,x", FailEarly, "the answer of endpoint 1 " + differs + "\nthe answer of endpoint 2 " + differs, 0},
		{"a@1,a@1", FailEarly, "several URLs reach the same node, which counts once: list each node once", 0},
	} {
		scripts := strings.FieldsFunc(test.scripts, func(r rune) bool { return r == ',' })
		outcome, elapsed := readMajority(t, newScriptedReader(scripts...), test.policy)
		require.Equal(t, test.expected, outcome, test.scripts)
		require.Equal(t, test.elapsed, elapsed, test.scripts)
	}
}

func TestRepeatedQueriesCompleteAMajority(t *testing.T) {
	reader := newScriptedReader("down down a", "down a", "silent")
	reader.RetryDelay = retry.NewConstant(time.Second)
	outcome, elapsed := readMajority(t, reader, FailEarly)
	require.Equal(t, "a", outcome)
	require.Equal(t, 2*time.Second, elapsed)

	reader = newScriptedReader("x a", "a", "silent")
	reader.MaxAnswerAge = 5 * time.Second
	outcome, elapsed = readMajority(t, reader, FailEarly)
	require.Equal(t, "a", outcome)
	require.Equal(t, 5*time.Second, elapsed)
}

func TestLatestOfEqualAnswersRepresentsTheMajority(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		answer, _, err := newScriptedReader("a", "slow-A", "x").ReadMajority(t.Context(), strings.EqualFold, FailEarly)
		require.NoError(t, err)
		require.Equal(t, "A", answer)
	})
}
