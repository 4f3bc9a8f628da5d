package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/replica"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	confirmFlagName     = "confirm-signer-change"
	memberRetryInterval = 200 * time.Millisecond
)

// errRemovalAccepted marks an error that follows an accepted removal, which retryAdminRequest must not repeat.
var errRemovalAccepted = protocol.Errorf(protocol.ReasonOutcomeUnknown, "the removal has taken effect")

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
		newMemberSubcommand("remove", "remove a member and revoke its certificates", new(memberRemoval).run,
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
		err = retryAdminRequest(ctx, func() (err error) {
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

// memberRemoval can be repeated after an unknown outcome, within one command or by the next one.
type memberRemoval struct {
	// wasMember is set once an attempt has found the member, whose later absence is then no error.
	wasMember bool
}

func (r *memberRemoval) run(
	ctx context.Context, command *cli.Command, admin replica.Admin,
) (replica.Membership, error) {
	if err := checkPinnedSigners(ctx, command, admin); err != nil {
		return replica.Membership{}, err
	}
	certificates, listError := listMemberCertificates(command)
	remaining, err := r.commit(ctx, admin, command.String("name"), len(certificates) > 0)
	if err != nil {
		return remaining, err
	}
	err = revokeMemberCertificates(ctx, admin, certificates, remaining.HasRevokedCertificate)
	if err = errors.Join(listError, err); err != nil {
		err = fmt.Errorf("%s is removed, but its certificate may still be valid: run arbiter certificate revoke: %w",
			command.String("name"), err)
	}
	if err := errors.Join(err, recordMemberRemoval(ctx, command)); err != nil {
		return remaining, fmt.Errorf("%w: %w", errRemovalAccepted, err)
	}
	return remaining, nil
}

// commit removes the member. A name that is absent and was never known, such as a misspelled one, is an error.
func (r *memberRemoval) commit(
	ctx context.Context, admin replica.Admin, name string, hasCertificate bool,
) (replica.Membership, error) {
	hasName := func(member protocol.Member) bool { return member.Name == name }
	current, err := admin.List(ctx)
	if err != nil {
		return current, err
	}
	r.wasMember = r.wasMember || slices.ContainsFunc(current.Members, hasName)
	remaining, err := admin.Remove(ctx, name)
	if !membership.IsAbsenceError(err) || (!r.wasMember && !hasCertificate) {
		return remaining, err
	}
	// Only the refusal is linearizable. The list can be that of a replica that lags.
	current.Members = slices.DeleteFunc(current.Members, hasName)
	return current, nil
}

// listMemberCertificates returns the revocable certificates of --name that the deployment's directory has. The
// replicas know only the last one, and forget it when they restart.
func listMemberCertificates(command *cli.Command) ([]*x509.Certificate, error) {
	certificates, listError := listKnownCertificates(command)
	operator, err := loadOperator(command)
	if err := errors.Join(listError, err); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(certificates, func(certificate *x509.Certificate) bool {
		isHolder := pki.GetName(certificate) == command.String("name") && pki.GetRole(certificate) == pki.RoleReplica
		return !isHolder || operator.CheckRevocable(certificate) != nil
	}), nil
}

func revokeMemberCertificates(
	ctx context.Context, admin replica.Admin, certificates []*x509.Certificate, hasRevokedCertificate bool,
) error {
	for _, certificate := range certificates {
		hasRevokedCertificate = true
		err := retryAdminRequest(ctx, func() error { return admin.RevokeCertificate(ctx, pki.GetSerial(certificate)) })
		if err != nil {
			return err
		}
	}
	if !hasRevokedCertificate {
		return errors.New("neither the called replica nor the directory of --network has its serial number")
	}
	return nil
}

// retryAdminRequest repeats sendRequest while its error is retryable.
func retryAdminRequest(ctx context.Context, sendRequest func() error) error {
	return service.WaitUntil(ctx, memberRetryInterval, func() error {
		err := sendRequest()
		if err != nil && (!protocol.GetReason(err).IsRetryable() || errors.Is(err, errRemovalAccepted)) {
			return service.MarkPermanent(err)
		}
		return err
	})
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
	signers := added
	for _, member := range current.Members {
		switch {
		case member.Name == command.String("name"):
			if !member.Voter {
				return nil
			}
		case member.Voter, len(added) > 0 && !member.NonVoting: // Earlier learners become voters too.
			signers = append(signers, member.Signer)
		}
	}
	if !membership.SatisfiesPins(signers, network.Signers) {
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
