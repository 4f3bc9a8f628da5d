package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/node/replica"
	"arbiter/internal/ops/members"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

const confirmFlagName = "confirm-signer-change"

type memberOperation func(context.Context, *cli.Command, replica.Admin) (replica.Membership, error)

func newMemberCommand() *cli.Command {
	newNameFlag := func() cli.Flag {
		return &cli.StringFlag{Name: "name", Usage: "`NAME` of the replica", Required: true}
	}
	return &cli.Command{Name: "member", Usage: "list and change the replicas of a cluster", Commands: []*cli.Command{
		newMemberSubcommand("list", "show the members as one replica sees them",
			func(ctx context.Context, _ *cli.Command, admin replica.Admin) (replica.Membership, error) {
				return admin.List(ctx)
			}),
		newMemberSubcommand("add", "add a learner, which becomes a voter once it has caught up", addMember,
			appendPinFlags(newNameFlag(),
				&cli.StringFlag{Name: "address", Usage: "`HOST:PORT` of the replica's peer listener", Required: true},
				cliutil.NewRequiredTextFlag("signer", "`ADDRESS` of the replica's key", new(protocol.Address)),
				&cli.BoolFlag{Name: "non-voting", Usage: "add a replica that serves clients and never becomes a voter"},
			)...),
		newMemberSubcommand("remove", "remove a member and revoke its certificates", newRemovalOperation(),
			appendPinFlags(newNameFlag())...),
		newMemberSubcommand("transfer", "make a voter the leader",
			func(ctx context.Context, command *cli.Command, admin replica.Admin) (replica.Membership, error) {
				return admin.TransferLeadership(ctx, command.String("name"))
			}, newNameFlag()),
	}}
}

func appendPinFlags(flags ...cli.Flag) []cli.Flag {
	return append(flags,
		&cli.StringFlag{
			Name: "network", TakesFile: true,
			Usage: "`PATH` of the network.toml, or of its directory, whose signers the bridges and clients pin",
		},
		&cli.BoolFlag{Name: confirmFlagName, Usage: "make the change even if the pinned signers then refuse new roots"},
	)
}

func newMemberSubcommand(name, usage string, operate memberOperation, flags ...cli.Flag) *cli.Command {
	action := func(ctx context.Context, command *cli.Command) error {
		admin, err := loadAdmin(command)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, command.Duration("timeout"))
		defer cancel()
		var result replica.Membership
		err = members.RetryRequest(ctx, func() (err error) {
			result, err = operate(ctx, command, admin)
			return err
		})
		if err != nil {
			return err
		}
		return cliutil.Print(command, result, func(table *cliutil.Table) { addMemberRows(table, result) })
	}
	flags = append(append(flags, newAdminFlags()...), cliutil.NewJSONFlag(), &cli.DurationFlag{
		Name: "timeout", Usage: "time limit, within which a request without a quorum is repeated", Value: time.Minute,
	})
	return &cli.Command{Name: name, Usage: usage, Flags: flags, Action: action}
}

func addMember(ctx context.Context, command *cli.Command, admin replica.Admin) (replica.Membership, error) {
	member := replica.Member{
		Name: command.String("name"), Address: command.String("address"),
		Signer: *command.Generic("signer").Get().(*protocol.Address), IsNonVoting: command.Bool("non-voting"),
	}
	if !member.IsNonVoting {
		if err := checkPinnedSigners(ctx, command, admin, member.Signer); err != nil {
			return replica.Membership{}, err
		}
	}
	return admin.Add(ctx, member)
}

func newRemovalOperation() memberOperation {
	var removal members.Removal
	return func(ctx context.Context, command *cli.Command, admin replica.Admin) (replica.Membership, error) {
		return removeMember(ctx, command, admin, &removal)
	}
}

func removeMember(
	ctx context.Context, command *cli.Command, admin replica.Admin, removal *members.Removal,
) (replica.Membership, error) {
	if err := checkPinnedSigners(ctx, command, admin); err != nil {
		return replica.Membership{}, err
	}
	certificates, listError := listMemberCertificates(command)
	remaining, err := removal.Commit(ctx, admin, command.String("name"), len(certificates) > 0)
	if err != nil {
		return remaining, err
	}
	err = members.RevokeCertificates(ctx, admin, certificates, remaining.HasRevokedCertificate)
	if err = errors.Join(listError, err); err != nil {
		err = fmt.Errorf("%s is removed, but its certificate may still be valid: run arbiter certificate revoke: %w",
			command.String("name"), err)
	}
	if err := errors.Join(err, recordMemberRemoval(ctx, command)); err != nil {
		return remaining, fmt.Errorf("%w: %w", members.ErrRemovalAccepted, err)
	}
	return remaining, nil
}

// listMemberCertificates returns the revocable certificates of --name that the deployment's directory has. The
// replicas know only the last one, and forget it when they restart.
func listMemberCertificates(command *cli.Command) ([]*x509.Certificate, error) {
	certificates, listError := listKnownCertificates(command)
	operator, err := loadOperator(command)
	if err := errors.Join(listError, err); err != nil {
		return nil, err
	}
	return members.SelectRevocable(certificates, command.String("name"), operator), nil
}

// checkPinnedSigners checks the replacement of the signer of --name by added against the signers of --network, if any.
func checkPinnedSigners(
	ctx context.Context, command *cli.Command, admin replica.Admin, added ...protocol.Address,
) error {
	if command.Bool(confirmFlagName) {
		return nil
	}
	network, err := cliutil.LoadNetwork(command)
	if err != nil || len(network.Signers) == 0 {
		return err
	}
	current, err := admin.List(ctx)
	if err != nil {
		return err
	}
	if !members.KeepsPinsValid(current.Members, command.String("name"), network.Signers, added...) {
		return errors.New("after this change, a majority of the voters is no longer a majority of the signers in " +
			"--network, so bridges and clients would refuse new roots; update their signers, or pass --" +
			confirmFlagName)
	}
	return nil
}

func addMemberRows(table *cliutil.Table, result replica.Membership) {
	table.AddRow("NAME", "ROLE", "ADDRESS", "SIGNER", "REACHABLE", "READY", "APPLIED")
	for _, member := range result.Members {
		role := "learner"
		switch {
		case member.Name == result.Leader:
			role = "leader"
		case member.Voter:
			role = "voter"
		case member.NonVoting:
			role = "non-voting"
		}
		table.AddRow(member.Name, role, result.Addresses[member.Name], member.Signer, member.Reachable, member.Ready,
			uint64(member.AppliedIndex))
	}
}

// newAdminFlags returns the flags that loadAdmin reads.
func newAdminFlags() []cli.Flag {
	return []cli.Flag{
		&cli.StringSliceFlag{
			Name: "peer", Usage: "`HOST:PORT` of a replica's peer listener; repeat it for failover", Required: true,
		},
		&cli.StringFlag{
			Name:      "tls-dir",
			Usage:     "`DIR` with an operator's certificate",
			Required:  true,
			TakesFile: true,
		},
	}
}

func loadAdmin(command *cli.Command) (replica.Admin, error) {
	identity, err := loadOperator(command)
	if err != nil {
		return replica.Admin{}, err
	}
	return replica.Admin{
		Addresses: command.StringSlice("peer"),
		TLS:       identity.NewClientConfig(pki.RoleReplica, ""),
	}, nil
}
