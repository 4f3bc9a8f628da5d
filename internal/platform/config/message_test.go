package config

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLoadNamesTheCauseOfAPastedOrQuotedValue(t *testing.T) {
	for content, expected := range map[string]string{
		"name = 'a'\ncount\u00a0= 1": `:2: unexpected character "\u00a0"`,
		"name = \u201ca\u201d":       `:1: unexpected character "\u201c"`,
		"name = 'a'\ncount = '1'":    `count is "1", expected a value without quotes`,
		"bond = '\u00e9'":            "expected a decimal number",
	} {
		assert.ErrorContains(t, Load(writeFile(t, content), &sampleConfig{}), expected)
	}
}
