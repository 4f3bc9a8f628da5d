package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyRepeatedInAnotherLetterCaseIsRejected(t *testing.T) {
	type limits struct {
		Bond Amount `toml:"bond"`
	}
	for _, content := range []string{
		"bond = '1 ETH'\nBond = '9 ETH'",
		"[change]\nbond = '1 ETH'\nBond = '9 ETH'",
		"[change]\nbond = '1 ETH'\n[CHANGE]\nbond = '9 ETH'",
		"[[list]]\nbond = '1 ETH'\nBOND = '9 ETH'",
		"[[list]]\nbond = '1 ETH'\n[[List]]\nbond = '9 ETH'",
	} {
		var target struct {
			limits
			Change *limits  `toml:"change"`
			List   []limits `toml:"list"`
		}
		require.ErrorContains(t, Decode(writeFile(t, content), &target), "is set more than once", content)
	}
}
