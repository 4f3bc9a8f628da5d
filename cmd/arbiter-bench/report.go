package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/urfave/cli/v3"
)

// writeReport prints a struct on stdout: as one JSON object with --json, and otherwise as one line per JSON field.
func writeReport(command *cli.Command, report any) error {
	output := command.Root().Writer
	if command.Bool("json") {
		return json.NewEncoder(output).Encode(report)
	}
	encoded, err := json.Marshal(report)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if err := writeFields(table, "", encoded); err != nil {
		return err
	}
	return table.Flush()
}

// writeFields prints the fields of a JSON object in order, those of nested objects with dotted names.
func writeFields(table io.Writer, prefix string, object []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(object))
	_, err := decoder.Token()
	for err == nil && decoder.More() {
		var value json.RawMessage
		name, _ := decoder.Token() // Decode reports the same error.
		if err = decoder.Decode(&value); err != nil {
			break
		}
		if value[0] == '{' {
			err = writeFields(table, fmt.Sprint(prefix, name, "."), value)
		} else {
			_, err = fmt.Fprintf(table, "%s%s\t%s\n", prefix, name, value)
		}
	}
	return err
}

// failOnViolations returns an error, and so a non-zero exit status, if a report lists any violation.
func failOnViolations(count int) error {
	if count > 0 {
		return fmt.Errorf("the report lists %d violation(s)", count)
	}
	return nil
}
