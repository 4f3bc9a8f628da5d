package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/math"
	"github.com/urfave/cli/v3"

	"arbiter/internal/node/recorder"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/pki"
	"arbiter/internal/timeline"
)

// maxListedTasks keeps the table short. The JSON has all tasks.
const maxListedTasks = 20

func newTimelineCommand() *cli.Command {
	return &cli.Command{
		Name: "timeline", Usage: "show the wall-clock time of each phase of an epoch, and why it was late",
		ArgsUsage: "EPOCH", Flags: cliutil.NewClientFlags(), Action: showTimeline,
	}
}

func showTimeline(ctx context.Context, command *cli.Command) error {
	var epoch math.HexOrDecimal64
	if err := cliutil.ParseArgument(command, &epoch); err != nil {
		return err
	}
	network, err := cliutil.LoadNetwork(command)
	if err != nil {
		return err
	}
	if len(network.ArbiterURLs) == 0 {
		return errors.New("--network or --rpc-url is required")
	}
	tlsConfig, err := pki.LoadPublicClientConfig(network.ArbiterCA)
	if err != nil {
		return fmt.Errorf("arbiter_ca: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, command.Duration("timeout"))
	defer cancel()
	result, err := recorder.FetchTimeline(ctx, network.ArbiterURLs, tlsConfig, uint64(epoch))
	if err != nil {
		return err
	}
	return cliutil.Print(command, result, func(table *cliutil.Table) { addTimelineRows(table, result) })
}

func formatUnixMs(unixMs int64) string {
	return time.UnixMilli(unixMs).UTC().Format("2006-01-02 15:04:05.0")
}

// formatInterval returns the cells of a row that starts with name.
func formatInterval(name any, interval timeline.Interval, rest ...any) []any {
	end := formatUnixMs(interval.EndUnixMs)
	if interval.IsOpen {
		end = "not yet"
	}
	duration := timeline.FormatDuration(interval.GetDurationMs())
	return append([]any{name, formatUnixMs(interval.StartUnixMs), end, duration}, rest...)
}

func addTimelineRows(table *cliutil.Table, t *timeline.Timeline) {
	addHeader := func(name string, rowCount int, rest ...any) {
		if rowCount > 0 {
			table.AddRow()
			table.AddRow(append([]any{name, "START (UTC)", "END", "DURATION"}, rest...)...)
		}
	}
	table.AddRow(t.CriticalPath)
	addHeader("PHASE", len(t.Phases), "DELAY")
	for _, phase := range t.Phases {
		table.AddRow(formatInterval(phase.Name, phase.Interval, timeline.FormatDuration(phase.DelayMs))...)
	}
	addHeader("OUTAGE", len(t.Outages), "DESCRIPTION")
	for _, outage := range t.Outages {
		table.AddRow(formatInterval(outage.Service, outage.Interval, outage.Description)...)
	}
	addHeader("PROOF OF SEGMENT", len(t.Proofs), "TASKS", "CPU")
	for _, proof := range t.Proofs {
		cpuTime := timeline.FormatDuration(proof.CPUTimeMs)
		table.AddRow(formatInterval(proof.Segment, proof.Interval, proof.TaskCount, cpuTime)...)
	}
	critical := slices.DeleteFunc(slices.Clone(t.Tasks), func(task timeline.Task) bool { return !task.IsCritical })
	addHeader("CRITICAL TASK", len(critical), "CPU", "SLOT WAIT", "SEGMENT", "MACHINE")
	for _, task := range critical[max(0, len(critical)-maxListedTasks):] {
		interval := timeline.Interval{StartUnixMs: task.StartUnixMs, EndUnixMs: task.EndUnixMs}
		table.AddRow(formatInterval(task.Kind, interval, timeline.FormatDuration(task.CPUTimeMs),
			timeline.FormatDuration(task.StartUnixMs-task.ReadyUnixMs), task.Segment, task.Machine)...)
	}
	if t.Cause.Kind != timeline.CauseNone {
		table.AddRow()
		table.AddRow("CAUSE", "DELAY", "MACHINE")
		for _, cause := range t.Causes {
			table.AddRow(cause.Kind, timeline.FormatDuration(cause.DurationMs), cause.Machine)
		}
	}
	table.AddRow()
	table.AddRow(fmt.Sprintf("Recorded by %s, with %d tasks and %d omitted.",
		t.Replica, len(t.Tasks), t.OmittedTaskCount))
}
