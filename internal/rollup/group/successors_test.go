package group

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/rollup/group/grouppb"
)

func mapLetters[T any](letters string, value T) (values map[string]T) {
	values = map[string]T{}
	for _, letter := range letters {
		values[string(letter)] = value
	}
	return values
}

func TestNewNodeStandsOnlyForAMemberThatIsNoLongerConfigured(t *testing.T) {
	for _, test := range []struct{ configured, answering, expected string }{
		{"abd", "abd", "abc"}, {"ade", "ad", "ade"}, {"abd", "ad", "abd"},
		{"abcde", "ade", ""}, {"a", "a", ""}, {"ade", "a", ""}, {"adefg", "ad", ""},
	} {
		members, err := selectMembers(mapLetters("abc", "address"), mapLetters(test.configured, "address"),
			mapLetters(test.answering, new(grouppb.Status)))
		if test.expected == "" {
			require.Error(t, err, test)
		} else {
			require.Equal(t, mapLetters(test.expected, "address"), members, test)
		}
	}
}

func TestOnlyReadyNodesOfOneLogFormAPromotionMajority(t *testing.T) {
	for _, test := range []struct {
		configured, ready, unready, foreign string
		expected                            bool
	}{
		{configured: "bcd", ready: "cd", expected: true},
		{configured: "bde", ready: "de", expected: true},
		{configured: "abcd", ready: "cd"},
		{configured: "bcd", ready: "c", unready: "d"},
		{configured: "bde", ready: "d", foreign: "e"},
		{configured: "bcd", ready: "cd", foreign: "a"},
	} {
		clusterID := []byte{1}
		statuses := mapLetters(test.ready, &grouppb.Status{Ready: true, ClusterId: clusterID})
		maps.Copy(statuses, mapLetters(test.unready, &grouppb.Status{ClusterId: clusterID}))
		maps.Copy(statuses, mapLetters(test.foreign, &grouppb.Status{Ready: true, ClusterId: []byte{2}}))
		known, configured := mapLetters("abc", "address"), mapLetters(test.configured, "address")
		require.Equal(t, test.expected, hasPromotionMajority(clusterID, known, configured, statuses), test)
	}
}
