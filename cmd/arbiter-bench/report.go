package main

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/urfave/cli/v3"

	"arbiter/internal/harness/bench"
	"arbiter/internal/platform/cliutil"
)

// writeReport prints a struct on stdout: as one JSON object with --json, and otherwise as one line per JSON field.
func writeReport(command *cli.Command, report any) error {
	encoded, err := json.Marshal(report)
	if err != nil {
		return err
	}
	return cliutil.Print(command, report, func(table *cliutil.Table) { addFields(table, "", encoded) })
}

// writeRunReport is writeReport, except that the text ends with the time table in its own layout.
func writeRunReport(command *cli.Command, report *bench.Report) error {
	fields := *report
	fields.TimeTable = nil
	encoded, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	return cliutil.Print(command, report, func(table *cliutil.Table) {
		addFields(table, "", encoded)
		if report.TimeTable != nil {
			table.AddRow()
			report.TimeTable.AddRows(table)
		}
	})
}

// addFields adds the fields of a valid JSON object in order, those of nested objects with dotted names.
func addFields(table *cliutil.Table, prefix string, object []byte) {
	decoder := json.NewDecoder(bytes.NewReader(object))
	for _, _ = decoder.Token(); decoder.More(); {
		var value json.RawMessage
		name, _ := decoder.Token()
		_ = decoder.Decode(&value)
		if value[0] == '{' {
			addFields(table, fmt.Sprint(prefix, name, "."), value)
		} else {
			table.AddRow(fmt.Sprint(prefix, name), string(value))
		}
	}
}

// failOnViolations returns an error, and so a non-zero exit status, if a report lists any violation.
func failOnViolations(count int) error {
	if count > 0 {
		return fmt.Errorf("the report lists %d violation(s)", count)
	}
	return nil
}
