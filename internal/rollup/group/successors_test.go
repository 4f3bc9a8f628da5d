package group

import (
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
