// Package knownissue marks the test of an open bug as expected to fail.
package knownissue

import "testing"

// ExpectFailure ends a test whose set-up has been asserted. It skips the test if isReproduced, and fails it otherwise.
func ExpectFailure(t testing.TB, isReproduced bool, symptom string) {
	t.Helper()
	if !isReproduced {
		t.Fatalf("%q was not reproduced: make this a regression test, and remove it from docs/known-issues.md", symptom)
	}
	t.Skip("known issue: " + symptom)
}
