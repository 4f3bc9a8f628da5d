package main

import (
	"context"
	"fmt"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func newLimitFlag() cli.Flag {
	return &cli.IntFlag{
		Name: "limit", Usage: "maximum `COUNT` of rows", Value: 50,
		Validator: func(limit int) error { return config.CheckRange("limit", limit, 1, protocol.MaxPageSize) },
	}
}

func newCursorFlag() cli.Flag {
	return &cli.Uint64Flag{Name: "cursor", Usage: "`CURSOR` that the previous page printed", HideDefault: true}
}

// listPage prints the page that --cursor and --limit select.
func listPage[T any](
	ctx context.Context, command *cli.Command, getPage client.PageFunc[T], header []any, getRow func(T) []any,
) error {
	page, err := getPage(ctx, protocol.Uint64(command.Uint64("cursor")), command.Int("limit"))
	if err != nil {
		return err
	}
	return printPage(command, page, "cursor", header, getRow)
}

func printPage[T any](
	command *cli.Command, page protocol.Page[T], cursorFlag string, header []any, getRow func(T) []any,
) error {
	return cliutil.Print(command, page, func(table *cliutil.Table) {
		table.AddRow(header...)
		for _, item := range page.Items {
			table.AddRow(getRow(item)...)
		}
		if page.Next != nil {
			table.AddRow(fmt.Sprintf("next page: --%s %d", cursorFlag, *page.Next))
		}
	})
}
