package opstack

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// queryScriptedNodes gives each node a space-separated script of outcomes, of which it repeats the last.
func queryScriptedNodes(t *testing.T, scripts ...string) (string, error) {
	client := &Client{}
	for range scripts {
		client.nodes = append(client.nodes, Dialer{}.NewNode("http://node.invalid", nil))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	callCounts := make([]atomic.Int32, len(scripts))
	result, err := QueryMajorityList(ctx, client, IsEqual, func(ctx context.Context, node *Node) ([]byte, error) {
		index := slices.Index(client.nodes, node)
		outcomes := strings.Fields(scripts[index])
		outcome := outcomes[min(int(callCounts[index].Add(1)), len(outcomes))-1]
		if outcome == "frozen" {
			<-ctx.Done()
			return nil, ErrUnknown
		}
		return []byte(outcome), map[string]error{
			"down": ErrUnknown, "lagging": ErrLagging, "pruned": ErrPruned,
		}[outcome]
	})
	require.NoError(t, ctx.Err(), "the query waited for a frozen node")
	return string(result), err
}

func TestMajorityDecidesWithoutTheOtherNodes(t *testing.T) {
	for _, scripts := range [][]string{
		{"ab"},
		{"xy", "ab", "ab"},
		{"frozen", "ab", "abc"},
		{"frozen", "abx", "abc"},
		{"frozen", "ab", "lagging down ab"},
		{"pruned", "ab", "ab"},
		{"xy", "xy", "ab", "ab", "ab"},
	} {
		result, err := queryScriptedNodes(t, scripts...)
		require.NoError(t, err, scripts)
		require.Equal(t, "ab", result, scripts)
	}
}

func TestMinorityDecidesNothing(t *testing.T) {
	for _, scripts := range [][]string{
		{"x", "a"},
		{"x", "down"},
		{"x", "down", "down"},
		{"x", "a", "down"},
		{"x", "a", "pruned"},
		{"lagging", "lagging", "frozen"},
		{"x", "x", "a", "down", "down"},
	} {
		_, err := queryScriptedNodes(t, scripts...)
		require.ErrorIs(t, err, ErrNoMajority, scripts)
		require.NotErrorIs(t, err, ErrPruned, scripts)
	}
}

func TestDataIsPrunedOnceNoMajorityRetainsIt(t *testing.T) {
	for _, scripts := range [][]string{
		{"pruned"}, {"pruned", "x"}, {"pruned", "pruned", "x"}, {"down", "pruned", "pruned"},
		{"pruned", "pruned", "frozen"},
	} {
		_, err := queryScriptedNodes(t, scripts...)
		require.ErrorIs(t, err, ErrPruned, scripts)
	}
}

func TestErrorNamesOnlyTheNodesThatAreDown(t *testing.T) {
	nodes := []*Node{
		Dialer{}.NewNode("http://a.invalid", nil), Dialer{}.NewNode("http://b.invalid", nil),
		Dialer{}.NewNode("http://c.invalid", nil),
	}
	_, err := QueryMajorityOf(t.Context(), nodes, func(ctx context.Context, node *Node) (int, error) {
		if node == nodes[0] {
			<-ctx.Done() // It is healthy, but slower than a refused connection.
		}
		return 0, fmt.Errorf("%s is down", node)
	})
	require.ErrorIs(t, err, ErrNoMajority)
	require.ErrorContains(t, err, "b.invalid is down")
	require.ErrorContains(t, err, "c.invalid is down")
	require.NotContains(t, err.Error(), "a.invalid")
}

func TestSpellingsOfOneURLAreOneNode(t *testing.T) {
	distinct := []string{"http://a.invalid", "http://localhost:1", "http://localhost:2", "http://a.invalid/second"}
	duplicates := []string{
		"http://a.invalid", "http://A.invalid:80/", "ws://user:password@a.invalid.", "http://127.0.0.1:1/",
	}
	client, err := NewFailoverClient(slices.Concat(distinct, duplicates), &protocol.Genesis{})
	require.NoError(t, err)
	require.Len(t, client.nodes, len(distinct))
}
