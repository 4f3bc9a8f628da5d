package main

import (
	"context"
	"errors"

	"github.com/urfave/cli/v3"

	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/internal/rollup"
	"arbiter/internal/rollup/group"
)

func newRollupCommand() *cli.Command {
	const usage = "run a node of the reference rollup, or manage the nodes"
	command := cliutil.NewServiceCommand("rollup", usage, rollup.DefaultConfig, rollup.Run)
	// The subcommands would inherit a required flag.
	configFlag := command.Flags[0].(*cli.StringFlag)
	configFlag.Required = false
	configFlag.Local = true
	runService := command.Action
	command.Action = func(ctx context.Context, command *cli.Command) error {
		if command.String("config") == "" {
			return errors.New("--config is required (see arbiter rollup --help)")
		}
		return runService(ctx, command)
	}
	newNameFlag := func() cli.Flag { return &cli.StringFlag{Name: "name", Usage: "`NAME` of the node", Required: true} }
	command.Commands = []*cli.Command{
		newRollupSubcommand("promote", "make the node at --peer the sequencer", readPromotion, &cli.BoolFlag{
			Name:  "accept-data-loss",
			Usage: "after the loss of a majority's data, continue from the best copy among the nodes that answer",
		}),
		{Name: "member", Usage: "list and change the rollup nodes that vote", Commands: []*cli.Command{
			newRollupSubcommand("list", "show the nodes as one of them sees them",
				func(*cli.Command) group.Command { return group.Command{} }),
			newRollupSubcommand(
				"add",
				"give a running follower a vote",
				readMemberChange,
				newNameFlag(),
				&cli.StringFlag{
					Name: "address", Usage: "`HOST:PORT` of the new node's replication listener", Required: true,
					Validator: func(address string) error { return config.CheckAddress("--address", address) },
				},
			),
			newRollupSubcommand("remove", "remove a member", readMemberChange, newNameFlag()),
		}},
	}
	return command
}

func readPromotion(command *cli.Command) group.Command {
	return group.Command{Promotion: &group.Promotion{AcceptsDataLoss: command.Bool("accept-data-loss")}}
}

func readMemberChange(command *cli.Command) group.Command {
	change := group.MemberChange{Name: command.String("name"), Address: command.String("address")}
	return group.Command{MemberChange: &change}
}

func newRollupSubcommand(
	name, usage string, readRequest func(*cli.Command) group.Command, flags ...cli.Flag,
) *cli.Command {
	flags = append(
		flags,
		&cli.StringFlag{Name: "peer", Usage: "`HOST:PORT` of a rollup node's replication listener", Required: true},
		&cli.StringFlag{
			Name:      "tls-dir",
			Usage:     "`DIR` with an operator's certificate",
			Required:  true,
			TakesFile: true,
		},
		cliutil.NewJSONFlag(),
	)
	action := func(ctx context.Context, command *cli.Command) error {
		operator, err := loadOperator(command)
		if err != nil {
			return err
		}
		nodes, err := group.RunCommand(ctx, command.String("peer"), operator, readRequest(command))
		if err != nil {
			return err
		}
		return cliutil.Print(command, nodes, func(table *cliutil.Table) {
			table.AddRow("NAME", "ROLE", "ADDRESS", "TERM", "BLOCK")
			for _, node := range nodes {
				table.AddRow(
					node.Name,
					describeRollupRole(node),
					node.Address,
					uint64(node.Term),
					uint64(node.ExecutedBlock),
				)
			}
		})
	}
	return &cli.Command{Name: name, Usage: usage, Flags: flags, Action: action}
}

func describeRollupRole(node group.NodeInfo) string {
	switch {
	case !node.IsReachable:
		return "unreachable"
	case node.IsSequencer:
		return "sequencer"
	case node.IsVoting:
		return "voter"
	case node.IsMember:
		return "recovering"
	default:
		return "non-member"
	}
}
