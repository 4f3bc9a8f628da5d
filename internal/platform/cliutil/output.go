package cliutil

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/urfave/cli/v3"

	"arbiter/protocol"
)

// NewJSONFlag returns the --json flag that Print reads.
func NewJSONFlag() cli.Flag {
	return &cli.BoolFlag{Name: "json", Usage: "print JSON instead of a table"}
}

// Table is text in aligned columns.
type Table struct{ text strings.Builder }

// AddRow appends a row. A row without cells is an empty line, after which the columns are aligned anew.
// A cell with control characters is quoted, so that a server's text cannot drive the terminal.
func (t *Table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = fmt.Sprint(cell)
		if strings.ContainsFunc(texts[index], unicode.IsControl) {
			texts[index] = strconv.Quote(texts[index])
		}
		if number, ok := cell.(protocol.Uint64); ok {
			texts[index] = strconv.FormatUint(uint64(number), 10)
		}
	}
	t.text.WriteString(strings.TrimRight(strings.Join(texts, "\t"), "\t") + "\n")
}

// Print writes value as one line of JSON if --json is set, and otherwise the table that addRows fills.
// Its error has the reason outcome_unknown, because any other error means that the command has not acted.
func Print(command *cli.Command, value any, addRows func(*Table)) error {
	if err := writeResult(command, value, addRows); err != nil {
		return protocol.WrapUnknownOutcome(err,
			"the result was not printed, but whatever this run has sent can have acted")
	}
	return nil
}

func writeResult(command *cli.Command, value any, addRows func(*Table)) error {
	if command.Bool("json") {
		return json.NewEncoder(command.Root().Writer).Encode(value)
	}
	var table Table
	addRows(&table)
	writer := tabwriter.NewWriter(command.Root().Writer, 0, 0, 2, ' ', 0)
	fmt.Fprint(writer, table.text.String())
	return writer.Flush()
}
