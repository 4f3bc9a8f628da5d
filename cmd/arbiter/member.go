package main

import (
	"context"
	"fmt"

	"github.com/urfave/cli/v3"

	"arbiter/internal/node/replica"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/pki"
)

type memberOperation func(context.Context, *cli.Command, replica.Admin) (replica.Membership, error)

func newMemberCommand() *cli.Command {
	newNameFlag := func() cli.Flag { return &cli.StringFlag{Name: "name", Usage: "`NAME` of the replica", Required: true} }
	return &cli.Command{Name: "member", Usage: "list and change the replicas of a cluster", Commands: []*cli.Command{
		newMemberSubcommand("list", "show the members as one replica sees them",
			func(ctx context.Context, _ *cli.Command, admin replica.Admin) (replica.Membership, error) {
				return admin.List(ctx)
			}),
		newMemberSubcommand("add", "add a learner, which becomes a voter once it has caught up", addMember, newNameFlag(),
			&cli.StringFlag{Name: "address", Usage: "`HOST:PORT` of the replica's peer listener", Required: true},
			&cli.StringFlag{Name: "signer", Usage: "`ADDRESS` of the replica's key", Required: true}),
		newMemberSubcommand("remove", "remove a member",
			func(ctx context.Context, command *cli.Command, admin replica.Admin) (replica.Membership, error) {
				return admin.Remove(ctx, command.String("name"))
			}, newNameFlag()),
		newMemberSubcommand("transfer", "make a voter the leader",
			func(ctx context.Context, command *cli.Command, admin replica.Admin) (replica.Membership, error) {
				return admin.TransferLeadership(ctx, command.String("name"))
			}, newNameFlag()),
	}}
}

func newMemberSubcommand(name, usage string, operate memberOperation, flags ...cli.Flag) *cli.Command {
	flags = append(append(flags, newAdminFlags()...), cliutil.NewJSONFlag())
	return &cli.Command{Name: name, Usage: usage, Flags: flags, Action: func(ctx context.Context, command *cli.Command) error {
		admin, err := loadAdmin(command)
		if err != nil {
			return err
		}
		membership, err := operate(ctx, command, admin)
		if err != nil {
			return err
		}
		return cliutil.Print(command, membership, func(table *cliutil.Table) { addMemberRows(table, membership) })
	}}
}

func addMember(ctx context.Context, command *cli.Command, admin replica.Admin) (replica.Membership, error) {
	member := replica.Member{Name: command.String("name"), Address: command.String("address")}
	if err := member.Signer.UnmarshalText([]byte(command.String("signer"))); err != nil {
		return replica.Membership{}, fmt.Errorf("--signer: %w", err)
	}
	return admin.Add(ctx, member)
}

func addMemberRows(table *cliutil.Table, membership replica.Membership) {
	table.AddRow("NAME", "ROLE", "ADDRESS", "SIGNER", "REACHABLE", "READY", "APPLIED")
	for _, member := range membership.Members {
		role := "learner"
		if member.Name == membership.Leader {
			role = "leader"
		} else if member.Voter {
			role = "voter"
		}
		table.AddRow(member.Name, role, membership.Addresses[member.Name], member.Signer, member.Reachable, member.Ready, uint64(member.AppliedIndex))
	}
}

// newAdminFlags returns the flags that loadAdmin reads.
func newAdminFlags() []cli.Flag {
	return []cli.Flag{
		&cli.StringSliceFlag{Name: "peer", Usage: "`HOST:PORT` of a replica's peer listener; repeat it for failover", Required: true},
		&cli.StringFlag{Name: "tls-dir", Usage: "`DIR` with an operator's certificate", Required: true, TakesFile: true},
	}
}

func loadAdmin(command *cli.Command) (replica.Admin, error) {
	identity, err := pki.GetFiles(command.String("tls-dir")).Load(pki.RoleOperator)
	if err != nil {
		return replica.Admin{}, err
	}
	return replica.Admin{Addresses: command.StringSlice("peer"), TLS: identity.NewClientConfig(pki.RoleReplica, "")}, nil
}
