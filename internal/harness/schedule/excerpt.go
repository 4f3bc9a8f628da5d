package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const (
	// An excerpt has linesPerFailure lines from the start of each failure, and maxExcerptLines in all.
	linesPerFailure = 12
	maxExcerptLines = 30
	maxLineLength   = 300
)

// failurePattern matches the first line of a failed test, an assertion, a race report or a crash.
var failurePattern = regexp.MustCompile(
	`--- FAIL|Error Trace:|Messages:|data race in |DATA RACE|Previous (read|write) at|^(panic|fatal error): `)

// extractFailures returns the lines of a failed job's output that say why it failed. Those are the last ones if no line
// matches failurePattern.
func extractFailures(output []byte) string {
	lines := slices.Collect(strings.Lines(string(output)))
	var selected []string
	endIndex := 0
	for index, line := range lines {
		if failurePattern.MatchString(line) {
			endIndex = index + linesPerFailure
		} else if strings.Contains(line, ": log of ") { // devnettest.CheckLogs prints the log of each process.
			endIndex = 0
		}
		if index < endIndex {
			selected = append(selected, line)
		}
	}
	if len(selected) == 0 {
		selected = lines[max(0, len(lines)-linesPerFailure):]
	}
	var excerpt strings.Builder
	for _, line := range selected[:min(len(selected), maxExcerptLines)] {
		fmt.Fprintf(&excerpt, "  %.*s\n", maxLineLength, strings.TrimSpace(line))
	}
	return excerpt.String()
}
