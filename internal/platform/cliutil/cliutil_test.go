package cliutil

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/urfave/cli/v3"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func runSample(t *testing.T, arguments ...string) (string, error) {
	var (
		output strings.Builder
		amount config.Amount
	)
	err := Run(t.Context(), &cli.Command{Name: "sample", Writer: &output, Commands: []*cli.Command{
		{
			Name: "show",
			Flags: []cli.Flag{
				NewRequiredTextFlag("max-amount", "", &amount),
				&cli.StringFlag{Name: "label"},
				&cli.BoolFlag{Name: "excluded"},
				NewJSONFlag(),
			},
			Action: func(_ context.Context, command *cli.Command) error {
				if err := RejectFlags(command, "show", "excluded"); err != nil {
					return err
				}
				return Print(command, protocol.Amount(amount), func(table *Table) {
					table.AddRow(protocol.Uint64(16), amount, command.String("label"))
				})
			},
		},
	}}, append([]string{"sample"}, arguments...))
	return output.String(), err
}

func TestFlagsReadTheEnvironmentUnlessGiven(t *testing.T) {
	t.Setenv("ARBITER_MAX_AMOUNT", "16 wei")
	t.Setenv("ARBITER_JSON", "true")
	output, err := runSample(t, "show")
	require.NoError(t, err)
	assert.JSONEq(t, `"0x10"`, output)

	output, err = runSample(t, "show", "--max-amount", "2ETH", "--json=false", "--label", "a\x1b[2J\n")
	require.NoError(t, err)
	assert.Equal(t, `16  2 ETH  "a\x1b[2J\n"`+"\n", output)
}

func TestUsageErrorsPrintNothingToStandardOutput(t *testing.T) {
	for _, arguments := range [][]string{
		{"shwo"}, {"show"}, {"show", "--max-amount", "1"}, {"show", "--max-amount", "1wei", "extra"},
		{"show", "--unknown"}, {"help", "shwo"},
		{"show", "--max-amount", "1wei", "--excluded"},
	} {
		output, err := runSample(t, arguments...)
		assert.Error(t, err, "%q", arguments)
		assert.Empty(t, output, "%q", arguments)
	}
}

func TestCompletionListsCommands(t *testing.T) {
	output, err := runSample(t, "--generate-shell-completion")
	require.NoError(t, err)
	assert.Contains(t, output, "show")
}

func TestRepeatedFlagExtendsAList(t *testing.T) {
	first, second, third := protocol.Address{1}, protocol.Address{2}, protocol.Address{3}
	var addresses config.AddressList
	var peers []string
	parseFlags := func(arguments ...string) error {
		addresses = config.NewAddressList(protocol.Address{9})
		return Run(t.Context(), &cli.Command{
			Flags: []cli.Flag{
				NewTextFlag("revoke", "", &addresses), &cli.StringSliceFlag{Name: "peer", Destination: &peers},
			},
			Action: func(context.Context, *cli.Command) error { return nil },
		}, append([]string{"sample"}, arguments...))
	}
	t.Setenv("ARBITER_REVOKE", protocol.Address{8}.Hex())
	require.NoError(t,
		parseFlags("--revoke", first.Hex(), "--peer", "a", "--revoke", second.Hex()+","+third.Hex(), "--peer", "b"))
	assert.Equal(t, []protocol.Address{first, second, third}, addresses.GetAddresses(nil))
	assert.Equal(t, []string{"a", "b"}, peers)
	assert.Error(t, parseFlags("--revoke", first.Hex(), "--revoke", "none"))
	assert.Error(t, parseFlags("--revoke", "none", "--revoke", first.Hex()))
}

func TestRepeatedFlagWithOneValueMustNotDiffer(t *testing.T) {
	for _, arguments := range []string{"--max-amount 2wei", "--label a --label b", "--json --json=false"} {
		_, err := runSample(t, strings.Fields("show --max-amount 1wei "+arguments)...)
		assert.ErrorContains(t, err, "takes one value", arguments)
	}
	_, err := runSample(t, strings.Fields("show --max-amount 1wei --max-amount 1wei --json --json")...)
	assert.NoError(t, err)
}

func TestFalseBooleanFlagIsNotActive(t *testing.T) {
	_, err := runSample(t, "show", "--max-amount", "1wei", "--excluded=false")
	assert.NoError(t, err)
}

func TestFlagKeepsItsOwnValidator(t *testing.T) {
	checkLimit := func(limit int) error { return config.CheckRange("limit", limit, 1, 9) }
	err := Run(t.Context(), &cli.Command{
		Flags:  []cli.Flag{&cli.IntFlag{Name: "limit", Validator: checkLimit}},
		Action: func(context.Context, *cli.Command) error { return nil },
	}, []string{"sample", "--limit", "0"})
	assert.ErrorContains(t, err, checkLimit(0).Error())
}
