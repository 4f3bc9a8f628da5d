// Package programtest locates the external programs that tests run.
package programtest

import (
	"os"
	"os/exec"
	"testing"
)

// FindProgram returns the path of the first of names that is on PATH. Without one it skips the test, or fails it if
// the variable CI is set, as scripts/test does.
func FindProgram(t testing.TB, names ...string) string {
	t.Helper()
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	message := names[0] + " is not on PATH: scripts/test installs it"
	if os.Getenv("CI") != "" {
		t.Fatal(message)
	}
	t.Skip(message)
	return ""
}
