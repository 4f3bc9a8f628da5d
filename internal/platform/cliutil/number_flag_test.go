package cliutil

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/urfave/cli/v3"
)

func parseNumberFlags(t *testing.T, arguments string) (values []any, err error) {
	var count int
	err = Run(t.Context(), &cli.Command{
		Flags: []cli.Flag{
			&cli.Uint64Flag{Name: "block"}, &cli.IntFlag{Name: "count", Value: 5, Destination: &count},
			&cli.Uint64SliceFlag{Name: "change"}, &cli.DurationFlag{Name: "timeout", Value: time.Second},
		},
		Action: func(_ context.Context, command *cli.Command) error {
			values = []any{command.Uint64("block"), count, command.Uint64Slice("change"), command.Duration("timeout")}
			return nil
		},
	}, strings.Fields("sample "+arguments))
	return values, err
}

func TestNumberFlagsAreDecimalAndDurationsHaveDays(t *testing.T) {
	for arguments, expected := range map[string][]any{
		"--block 061 --count 010 --change 010,09": {uint64(61), 10, []uint64{10, 9}, time.Second},
		"--block 0x3d --change 1 --timeout 8d":    {uint64(61), 5, []uint64{1}, 8 * 24 * time.Hour},
	} {
		actual, err := parseNumberFlags(t, arguments)
		require.NoError(t, err, arguments)
		require.Equal(t, expected, actual, arguments)
	}
	for _, arguments := range []string{"--block=-1", "--count 1x", "--timeout 8"} {
		_, err := parseNumberFlags(t, arguments)
		require.Error(t, err, arguments)
	}
}
